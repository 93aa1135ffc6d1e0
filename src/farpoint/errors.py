"""The errors that Farpoint raises."""


class FarpointError(Exception):
    """Base of every error that Farpoint raises."""


class OperationFailed(FarpointError, RuntimeError):
    """An operation or request failed, or it depends on one that did."""


class ObjectLost(FarpointError):
    """The object went with a crashed site, a crashed executor or a closed session."""


class LeaseExpired(FarpointError):
    """The site heard nothing for a whole lease and reclaimed the session."""


class SiteUnreachable(FarpointError):
    """The site refused the connection or stayed silent."""


class SilentForLease(LeaseExpired, SiteUnreachable):
    """The site was silent for a whole lease, so it is unreachable and the lease is over."""


class AccessDenied(FarpointError):
    """The credentials or the grants do not allow this."""


class ReleaseRefused(FarpointError):
    """The value may not leave its site."""


class QuotaExceeded(FarpointError):
    """A memory quota or another stated limit would be passed."""


class PlanError(FarpointError):
    """A function cannot be replayed faithfully."""


class SetupError(FarpointError):
    """A setting, credential or input file is wrong. The message names the cause and the cure."""


class ProtocolError(FarpointError):
    """The other end sent something that the protocol does not allow."""
