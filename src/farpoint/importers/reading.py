"""Turns whatever a format library raises into an error that names the file."""

import contextlib
import warnings
from collections.abc import Iterator
from pathlib import Path

from farpoint.errors import FarpointError, SetupError


@contextlib.contextmanager
def reading(path: Path) -> Iterator[None]:
    """Name the file in any failure. The format libraries raise errors of every type."""
    try:
        with warnings.catch_warnings():
            # Their warnings are about header fields that are never copied, and may quote them.
            warnings.simplefilter("ignore")
            yield
    except FarpointError:
        raise
    except Exception as error:
        cause = error.strerror if isinstance(error, OSError) and error.strerror else error
        cause = " ".join(str(cause).split())
        raise SetupError(f"cannot read {path} ({cause}): replace the file or move it out") from None
