"""The errors that Farpoint raises."""

import functools
from typing import Any


class FarpointError(Exception):
    """Base of every error that Farpoint raises."""


class OperationFailed(FarpointError, RuntimeError):
    """An operation or request failed, or it depends on one that did."""


class ObjectLost(FarpointError):
    """The object went with its site, its executor or its session, whatever ended that."""


class LeaseExpired(FarpointError):
    """The site heard nothing for a whole lease and reclaimed the session."""


class SiteUnreachable(FarpointError):
    """The site refused the connection or stayed silent."""


class AccessDenied(FarpointError):
    """The credentials or the grants do not allow this."""


class ReleaseRefused(FarpointError):
    """The value may not leave its site."""


class QuotaExceeded(FarpointError):
    """A memory quota or another stated limit would be passed."""


class PlanError(FarpointError):
    """A function cannot be replayed faithfully, or run on one record at a time."""


class SetupError(FarpointError):
    """A setting, credential or input file is wrong. The message names the cause and the cure."""


class ProtocolError(FarpointError):
    """The other end sent something that the protocol does not allow."""


class BuildWarning(UserWarning):
    """Machines differ in a way that changes their results' last bits, or lack native modules."""


def error_of(kinds: tuple[Any, ...], message: str) -> FarpointError:
    """An error that is of all these kinds, and is named for the first."""
    kind: type[FarpointError] = kinds[0] if len(kinds) == 1 else _combined(*kinds)
    return kind(message)


@functools.cache
def _combined(*kinds: Any) -> type[FarpointError]:
    def reduce(error: FarpointError) -> tuple[object, ...]:
        """Pickle would look the class up by its name."""
        return error_of, (kinds, str(error))

    return type(kinds[0].__name__, kinds, {"__module__": __name__, "__reduce__": reduce})
