"""Writes down what a site holds, as `farpoint site top` would show it, until it is ended."""

import argparse
import threading
import time

import farpoint as fp
from farpoint.config import load_site_config
from farpoint.site.door.admin import query
from tests.history.history import Log

PERIOD_S = 0.25


def sample(config, folder, stopped):
    log = Log(folder, f"samples-{config.name}")
    while not stopped.wait(PERIOD_S):
        begin = time.time()
        try:
            report = query(config)
        except fp.SiteUnreachable:
            continue
        log.write(
            "sample",
            site=config.name,
            begin=begin,
            end=time.time(),
            sessions=[[each.researcher, each.objects, each.bytes] for each in report.sessions],
            parked_bytes=report.parked_bytes,
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="the history's folder")
    parser.add_argument("config", help="the site's settings")
    options = parser.parse_args()
    sample(load_site_config(options.config), options.folder, threading.Event())
