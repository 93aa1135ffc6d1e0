"""The files of a local cluster: keys, settings, stores and logs under one root."""

import fcntl
import hashlib
import os
from pathlib import Path
from typing import Any

from farpoint import config
from farpoint.cluster.processes import close_unshared, keep_from_forks
from farpoint.config import Address, Credentials, SiteConfig
from farpoint.errors import SetupError
from farpoint.site.durable import make_directory
from farpoint.site.folders import Folders
from farpoint.trust.authority import Authority, make_request
from farpoint.trust.tls import Identity

STORES_PER_SITE = 2


class Folder:
    """Keys and data are kept from an earlier run; certificates and settings are written anew."""

    def __init__(self, root: Path) -> None:
        self.root = root
        try:
            (root / "logs").mkdir(parents=True, exist_ok=True)
            self._lock_fd = os.open(root / "lock", os.O_RDWR | os.O_CREAT, 0o600)
        except OSError as error:
            raise SetupError(f"cannot use {root} ({error.strerror}): choose another root") from None
        keep_from_forks(self._lock_fd)
        try:
            fcntl.flock(self._lock_fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            keys = root / "authority"
            self._authority = Authority(keys) if keys.exists() else Authority.create(keys)
        except BlockingIOError:
            self.close()
            raise SetupError(f"a cluster is running in {root}: stop it, or use another") from None
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        close_unshared(self._lock_fd)

    def log(self, name: str) -> Path:
        return self.root / "logs" / f"{name}.log"

    def config_path(self, site: str) -> Path:
        return self.root / site / "site.toml"

    def credentials(self, identity: Identity) -> Credentials:
        home = self.root / identity.name
        if identity.role == "researcher":
            home = self.root / "researchers" / identity.name
        key, certificate = home / "key.pem", home / "certificate.pem"
        certificate.write_bytes(self._authority.issue(make_request(key), identity))
        return Credentials(self._authority.certificate_path, certificate, key)

    def write_site(
        self, name: str, listen: Address, peers: dict[str, Address], settings: dict[str, Any]
    ) -> SiteConfig:
        home = self.root / name
        stores = [home / f"store-{index}" for index in range(STORES_PER_SITE)]
        folders = [home / "state", *stores]
        for folder in folders:
            if not folder.exists():
                make_directory(folder)
        credentials = self.credentials(Identity("site", name))
        site = SiteConfig(name, listen, credentials, stores, home / "state", peers, **settings)
        if all(each.is_dir() and not os.listdir(each) for each in folders):
            Folders(site).create()
        config.write_site_config(site, self.config_path(name))
        # Reading it back checks the caller's settings just as the site will.
        return config.load_site_config(self.config_path(name))

    def write_profile(self, profile: config.Profile, restricted: bool) -> Path:
        sites_digest = hashlib.sha256(" ".join(profile.sites).encode()).hexdigest()[:12]
        name = f"profile-{sites_digest}.toml" if restricted else "profile.toml"
        path = profile.credentials.key.with_name(name)
        config.write_profile(profile, path)
        return path
