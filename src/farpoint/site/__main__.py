"""Runs a site for a parent process: `python -m farpoint.site CONFIG [--lifeline-fd N]`."""

import argparse
import os
import sys
import threading
from pathlib import Path

from farpoint.config import load_site_config
from farpoint.errors import FarpointError
from farpoint.site.door.server import serve


def _exit_with_parent(lifeline: int) -> None:
    os.read(lifeline, 1)
    os._exit(1)


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("config", type=Path)
    parser.add_argument("--lifeline-fd", type=int, help="exit when this pipe is closed")
    arguments = parser.parse_args()
    if arguments.lifeline_fd is not None:
        threading.Thread(
            target=_exit_with_parent, args=[arguments.lifeline_fd], daemon=True
        ).start()
    try:
        serve(load_site_config(arguments.config), lambda: print("ready", flush=True))
    except FarpointError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
