import json
import shutil
import subprocess
import sys

from farpoint.config import Address, Credentials, SiteConfig
from farpoint.site.catalogue import Embedded
from farpoint.site.folders import Folders
from farpoint.site.policy.audit import Audit
from farpoint.site.policy.steward import Steward

FOLDERS = ("state", "disk-a", "disk-b")


def config_in(folder):
    unused = Credentials(folder, folder, folder)
    state, *stores = (folder / name for name in FOLDERS)
    return SiteConfig("north", Address("127.0.0.1", 1), unused, stores, state)


def steward_in(folder):
    config = config_in(folder)
    if not any(each.exists() for each in (config.state, *config.stores)):
        Folders(config).create()
    return Steward(config)


def audit_in(folder):
    return Audit(folder / "state", Embedded(folder / name for name in FOLDERS))


def back_up(folders, age):
    for folder in folders:
        shutil.rmtree(f"{folder}.{age}", ignore_errors=True)
        shutil.copytree(folder, f"{folder}.{age}", ignore=shutil.ignore_patterns("run"))


def restore(folders, ages):
    """Each folder comes back as the backup of that name, or "empty"."""
    for folder, age in zip(folders, ages, strict=True):
        shutil.rmtree(folder)
        if age == "empty":
            folder.mkdir()
        else:
            shutil.copytree(f"{folder}.{age}", folder)


def command(cluster, *words, site="site-00"):
    config = ["--config", str(cluster.config_path(site))]
    arguments = [sys.executable, "-m", "farpoint.cli", "site", *words, *config]
    return subprocess.run(arguments, capture_output=True, text=True, check=False)


def json_of(cluster, *words):
    return json.loads(command(cluster, *words, "--json").stdout)


def released(log):
    """The count and the bytes of all that the log shows as having left."""
    entries = [entry for entry in log.entries() if entry.event == "release"]
    return sum(each.count for each in entries), sum(each.size_bytes for each in entries)
