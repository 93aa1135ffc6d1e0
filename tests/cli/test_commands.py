"""The steward's guide, followed from an empty folder."""

import contextlib
import datetime
import json
import os
import re
import signal
import socket
import sqlite3
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from shlex import split

import numpy as np
import psutil
import pytest
import torch

import farpoint as fp
from farpoint.cli import main
from farpoint.cli.cluster import spread
from farpoint.cli.shared import steward_of
from farpoint.config import load_site_config
from farpoint.trust.authority import Authority, make_request
from farpoint.trust.tls import Identity
from farpoint.wire import caller

SCANS = np.arange(24 * 4, dtype=np.float32).reshape(24, 4)


@pytest.fixture
def farpoint(tmp_path, monkeypatch, capsys):
    """Run a command line. Gives what it printed, or its one line of error."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("FARPOINT_CONFIG", str(tmp_path / "north/site.toml"))

    def run(line, code=0):
        with pytest.raises(SystemExit) as ended:
            main(split(line))
        out, err = capsys.readouterr()
        assert ended.value.code == code, err
        if code and err:
            assert re.fullmatch("error: .*\n", err)
        return err if code and err else out

    return run


@contextlib.contextmanager
def reserved_port():
    """Bound but not listening, this keeps the port from other tests and lets a site take it."""
    with socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        yield reserved.getsockname()[1]


@pytest.fixture
def north(farpoint):
    """A stopped site with a dataset, and a researcher with a profile."""
    with reserved_port() as port:
        address = f"127.0.0.1:{port}"
        farpoint("authority create ca")
        farpoint(f"site init north --name north --listen {address} --store d1 --store d2")
        keys = "north/credentials"
        farpoint(f"authority issue ca {keys}/request.pem --site north --out {keys}")
        farpoint("credentials request ada")
        farpoint("authority issue ca ada/request.pem --researcher ada --out ada")
        farpoint(f"credentials profile ada --site north={address} --out ada.toml")
        np.save("scans.npy", SCANS)
        Path("labels.csv").write_text("Diagnosis\n" + "ill\nwell\n" * 12)
        labels = "--labels labels.csv --label diagnosis --classes well,ill"
        farpoint(f"site import chest scans.npy {labels}")
        yield


@contextlib.contextmanager
def running(line):
    command = [sys.executable, "-m", "farpoint.cli", *split(line)]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(command, **options, start_new_session=True) as process:
        try:
            yield process
            process.terminate()
            assert process.wait(90) == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def line_with(process, text):
    lines = []
    for line in process.stdout:
        if text in line:
            return line
        lines.append(line)
    pytest.fail("".join(lines))


def fails_within_5_s(error, fetch):
    deadline = time.monotonic() + 5
    with pytest.raises(error):
        while time.monotonic() < deadline:
            fetch()


def test_a_site_set_up_by_hand_serves_what_its_steward_allows(farpoint, north):
    with running("site serve") as site:
        line_with(site, "site ready")
        assert "already running" in farpoint("site serve", 1)
        assert "recover a whole scan" in farpoint("site grant chest ada --release aggregates")
        status = json.loads(farpoint("status ada.toml --json"))["north"]
        assert status["reachable"] and status["round_trip_ms"] > 0
        assert status["datasets"][0]["fields"]["scans"] == {"dtype": "float32", "shape": [24, 4]}
        assert "aggregates over 10 or more records" in farpoint("status ada.toml")

        session = fp.connect("ada.toml")
        with contextlib.closing(session):
            data = session.sites["north"].dataset("chest")
            assert data["scans"].sum(0).tolist() == SCANS.sum(0).tolist()
            assert data["labels"].sum().item() == 12
            with pytest.raises(fp.ReleaseRefused):
                data["scans"][0].cpu()
            top = json.loads(farpoint("site top --json --interval 1.5"))
            assert {each["researcher"] for each in top["sessions"]} == {"ada"}
            totals = top["researchers"]["ada"]["totals"]
            assert min(totals["cpu_s"], totals["disk_wait_s"], totals["sent_bytes"]) > 0
            assert "ada" in farpoint("site top --interval 0.1")

            farpoint("site import later scans.npy")
            farpoint("site grant later ada --epsilon 3")
            shown = farpoint("status ada.toml")
            assert "within epsilon 3, of which 0 is spent" in shown and "waits for cores" in shown
            farpoint("site grant later ada --release aggregates")
            assert session.sites["north"].dataset("later")["scans"].shape == (24, 4)

            farpoint("site stop-releases")
            fails_within_5_s(fp.ReleaseRefused, lambda: data["scans"].sum().item())
            farpoint("site resume-releases")
            assert data["scans"].sum().item() == SCANS.sum()
            farpoint("site revoke chest ada")
            fails_within_5_s(fp.AccessDenied, lambda: data["scans"].sum().item())
    entries = map(json.loads, farpoint("site audit --json --researcher ada").splitlines())
    assert {entry["event"] for entry in entries} == {
        "grant",
        "open",
        "release",
        "refusal",
        "revoke",
    }


def edit(path, old, new):
    text = Path(path).read_text()
    assert old in text
    Path(path).write_text(text.replace(old, new, 1))


def certify(folder, identity, lasts_s):
    starts = datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=1, seconds=-lasts_s)
    certificate = Authority(Path("ca")).issue(
        make_request(Path(folder, "key.pem")), identity, days=1, starts=starts
    )
    Path(folder, "certificate.pem").write_bytes(certificate)


def refusal_to_serve():
    """In a process of its own, so that all that its executor prints is seen too."""
    command = [sys.executable, "-m", "farpoint.cli", "site", "serve"]
    run = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert run.returncode == 1
    assert re.fullmatch("error: .*\n", run.stderr), run.stderr
    return run.stderr


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("sessions_max", "session_max", "unknown field `session_max`"),
        ("[peers]", "[peers]\nmetrics_port = 9440", "above the first"),
        ('"north"', '"nord"', "for the site north, not for the site nord"),
        ("key.pem", "kee.pem", "put the file there"),
        ("/d1", "/scans.npy/d1", "correct `stores`"),
    ],
)
def test_a_wrong_setting_stops_the_site_with_one_line(north, old, new, cause):
    edit("north/site.toml", old, new)
    assert cause in refusal_to_serve()


def test_a_busy_port_a_later_store_and_an_expired_certificate_give_one_line(north):
    listen = load_site_config("north/site.toml").listen
    with socket.create_server((listen.host, listen.port)):
        assert "stop what uses the port" in refusal_to_serve()
    Path("d1/format-3").mkdir()
    assert "upgrade Farpoint" in refusal_to_serve()
    certify("north/credentials", Identity("site", "north"), lasts_s=-60)
    assert "ask the consortium for a new certificate" in refusal_to_serve()


def test_a_researcher_s_mistakes_name_their_cures(farpoint, north, monkeypatch):
    assert "ask its steward to start" in farpoint("status ada.toml", 1)
    with running("site serve") as site:
        line_with(site, "site ready")
        with monkeypatch.context() as patched:
            patched.setattr(caller, "VERSION", caller.VERSION + 1)
            assert "install the same release" in farpoint("status ada.toml", 1)
        with fp.connect("ada.toml") as session, pytest.raises(KeyError, match="choose from north"):
            session.sites["nord"]

        edit("ada.toml", "north =", "nord =")
        assert "correct the name or the address" in farpoint("status ada.toml", 1)
        edit("ada.toml", "nord =", "north =")

        certify("ada", Identity("researcher", "ada"), lasts_s=-60)
        assert "ask the consortium for a new certificate" in farpoint("status ada.toml", 1)

        Path("ada/authority.pem").unlink()
        farpoint("authority create other")
        farpoint("authority issue other ada/request.pem --researcher ada --out ada")
        assert "one consortium issued both" in farpoint("status ada.toml", 1)


def test_metrics_stay_on_loopback_and_saves_within_their_quota(farpoint, north):
    with reserved_port() as port:
        settings = f"metrics_port = {port}\nresearcher_disk_bytes = 100_000\nname ="
        edit("north/site.toml", "name =", settings)
        with running("site serve") as process:
            line_with(process, "site ready")
            sockets = psutil.Process(process.pid).net_connections()
            assert [each.laddr.ip for each in sockets if each.laddr.port == port] == ["127.0.0.1"]
            with fp.connect("ada.toml") as session:
                site = session.sites["north"]
                site.save("small", {"x": torch.ones(10, device=site.device)})
                with pytest.raises(fp.QuotaExceeded, match="researcher_disk_bytes"):
                    site.save("large", {"x": torch.ones(25_000, device=site.device)})
                direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
                with direct.open(f"http://127.0.0.1:{port}/metrics") as page:
                    metrics = page.read()
                assert b"farpoint_sessions 1.0" in metrics
                assert b'farpoint_researcher_cpu_seconds_total{researcher="ada"}' in metrics


def test_a_stopped_site_is_reported(farpoint, north):
    assert "farpoint site serve" in farpoint("site top", 1)
    assert json.loads(farpoint("status ada.toml --json", 1))["north"]["reachable"] is False


def test_datasets_and_grants_on_a_stopped_site(farpoint, north):
    assert "scans float32[24, 4], labels int64[24]" in farpoint("site datasets")
    assert "exists already" in farpoint("site import chest scans.npy", 1)
    assert "private sums within epsilon 8" in farpoint("site grant chest ada --expires 2d")
    [grant] = json.loads(farpoint("site grants --json"))["grants"]
    assert grant["expires"] == pytest.approx(time.time() + 2 * 86_400, abs=600)
    assert "Granted to: ada" in farpoint("site import chest x=scans.npy --overwrite")
    assert list(json.loads(farpoint("site datasets --json"))[0]["fields"]) == ["x"]
    farpoint("site delete chest --yes")
    assert json.loads(farpoint("site datasets --json")) == []
    assert "ada" not in farpoint("site grants")


def test_overwriting_with_more_records_of_the_same_kind_names_append(farpoint, north):
    farpoint("site grant chest ada")
    before = farpoint("site datasets --json")
    np.save("scans.npy", np.zeros((30, 4), np.float32))
    np.save("labels.npy", np.zeros(30, np.int64))
    command = "site import chest scans.npy labels.npy --overwrite"
    assert "only the new ones with --append" in farpoint(command, 1)
    assert farpoint("site datasets --json") == before
    assert "scans float32[30, 4]" in farpoint(f"{command} --yes")


def test_the_audit_command_shows_text_safely_and_finds_a_cut(farpoint, north):
    steward_of(Path("north/site.toml")).audit.record("refusal", "ada", ["\x1b[2J\nfake"])
    assert "\\x1b[2J\\nfake" in farpoint("site audit")
    head = json.loads(farpoint("site audit --verify --json"))["head"]
    assert "Verified 2 entries" in farpoint(f"site audit --verify --head {head}")
    with contextlib.closing(sqlite3.connect("north/state/audit.sqlite")) as connection:
        connection.executescript("DELETE FROM entries WHERE number = 2")
    assert "removed" in farpoint("site audit", 1)


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("authority create ca", "already holds"),
        ("authority issue ca ada/request.pem --out x", "--researcher"),
        ("authority issue ca ada/key.pem --site x --out x", "signing request"),
        ("authority issue ca none.pem --site x --out x", "none.pem"),
        ("credentials profile north/credentials --site north=a:1", "a researcher's"),
        ("credentials profile ada --site north", "NAME=VALUE"),
        ("credentials profile ada --site north=a:1 --out ada.toml", "exists already"),
        ("site init north --name north --listen a:1", "exists already"),
        ("site init south --name South --listen a:1", "lower-case"),
        ("site grants --config none.toml", "none.toml"),
        ("site grant chets ada", "no dataset 'chets'"),
        ("site grant chest ada --expires 01/02/2031", "not a time"),
        ("site grant chest ada --expires 2001-01-01", "future"),
        ("site revoke chest bob", "no grant"),
        ("site import x none.npy", "none.npy"),
        ("site import x scans.npy --shape a,b", "numbers"),
        ("site import x scans.npy --dtype scan=float16", "choose from scans"),
        ("site import x scans.npy --classes a,b", "--labels"),
        ("site import x labels.csv", "--labels"),
        ("cluster up --rtt fast", "20-80"),
    ],
)
def test_a_mistake_gives_one_line_with_its_cause(farpoint, north, line, cause):
    assert cause in farpoint(line, 1)


def test_round_trips_are_spread_evenly():
    assert spread("20-80", 4) == [20, 40, 60, 80]
    assert spread("0.5", 2) == [0.5, 0.5]


def test_cluster_up_prints_a_working_profile_and_stops_cleanly(farpoint):
    with running("cluster up --sites 2 --rtt 20-80 --root cluster") as cluster:
        profile = line_with(cluster, "Profile: ").removeprefix("Profile: ").strip()
        status = json.loads(farpoint(f"status {profile} --json"))
        assert status["site-00"]["round_trip_ms"] >= 20
        assert status["site-01"]["round_trip_ms"] >= 80
    farpoint(f"status {profile}", 1)
