"""Mutual TLS 1.3, and the identity that a certificate proves.

The authority writes the role and the name into the subject. Only a site's certificate carries a
host name and may serve, so OpenSSL itself refuses a researcher who answers for a site.
"""

import contextlib
import dataclasses
import math
import ssl
import time
from typing import Any

from farpoint.config import Credentials, Role, check_name
from farpoint.errors import AccessDenied, SetupError

# OpenSSL's X509_V_ERR_ codes.
_NOT_YET_VALID = 9
_EXPIRED = 10
_HOSTNAME_MISMATCH = 62


@dataclasses.dataclass(frozen=True, slots=True)
class Identity:
    role: Role
    name: str
    expires_at: float = dataclasses.field(default=math.inf, compare=False, repr=False)
    """When the certificate that proved it, or its authority's, ends: in seconds since 1970."""

    def __post_init__(self) -> None:
        check_name(self.role, self.name)

    @property
    def has_expired(self) -> bool:
        return time.time() > self.expires_at


def server_hostname(site_name: str) -> str:
    """What a dialler passes as `server_hostname`, so that the handshake proves the site's name."""
    return f"{site_name}.farpoint.invalid"


def server_context(credentials: Credentials) -> ssl.SSLContext:
    identity = own_identity(credentials)
    if identity.role != "site":
        raise SetupError(
            f"{credentials.certificate} is researcher {identity.name}'s certificate: "
            "ask the consortium for a site's"
        )
    return _context(credentials, serving=True)


def client_context(credentials: Credentials) -> ssl.SSLContext:
    own_identity(credentials)
    return _context(credentials, serving=False)


def peer_identity(ssl_object: ssl.SSLObject | ssl.SSLSocket) -> Identity:
    """Who is at the other end of a finished handshake."""
    certificate: dict[str, Any] = ssl_object.getpeercert() or {}
    match certificate.get("subject", ()):
        case [[("organizationalUnitName", "site")], [("commonName", str(name))]]:
            return Identity("site", name, _expiry(certificate, ssl_object.context))
        case [[("organizationalUnitName", "researcher")], [("commonName", str(name))]]:
            return Identity("researcher", name, _expiry(certificate, ssl_object.context))
    raise AccessDenied("the certificate names neither a site nor a researcher")


def own_identity(credentials: Credentials) -> Identity:
    """Check the credentials as any peer would, by a handshake with ourselves in memory."""
    server_side = _context(credentials, serving=True)
    client_side = _context(credentials, serving=False)
    # A researcher's certificate cannot serve, so only the server side of this handshake verifies.
    client_side.check_hostname = False
    client_side.verify_mode = ssl.CERT_NONE
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_side.wrap_bio(down, up)
    server = server_side.wrap_bio(up, down, server_side=True)
    try:
        for end in (client, server, client):
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
        server.do_handshake()
        return peer_identity(server)
    except (ssl.SSLError, AccessDenied) as error:
        raise SetupError(f"{credentials.certificate} {_why_refused(error, credentials)}") from None


def why_distrusted(error: ssl.SSLCertVerificationError) -> str:
    """The cause and the cure, to follow the name of the site whose certificate was refused."""
    return {
        _EXPIRED: "has an expired certificate: ask its steward to renew it",
        _NOT_YET_VALID: "has a certificate that is not valid yet: check this machine's clock",
        _HOSTNAME_MISMATCH: "is certified under another name: correct the name or the address",
    }.get(
        error.verify_code,
        f"is not certified as a site by your authority ({error.verify_message}): "
        "check the address, and that one consortium issued both certificates",
    )


def _expiry(certificate: dict[str, Any], context: ssl.SSLContext) -> float:
    def end_of(each: dict[str, Any]) -> float:
        return ssl.cert_time_to_seconds(each["notAfter"])

    issuers = [each for each in context.get_ca_certs() if each["subject"] == certificate["issuer"]]
    return min(end_of(certificate), max(map(end_of, issuers), default=math.inf))


def _why_refused(error: Exception, credentials: Credentials) -> str:
    code = error.verify_code if isinstance(error, ssl.SSLCertVerificationError) else None
    if code == _EXPIRED:
        return "or its authority has expired: ask the consortium for a new certificate"
    if code == _NOT_YET_VALID:
        return "is not valid yet: check this machine's clock"
    return (
        f"was not issued to a site or researcher by {credentials.authority}: "
        "use the certificate and the authority that the consortium sent together"
    )


def _context(credentials: Credentials, serving: bool) -> ssl.SSLContext:
    # OpenSSL's first choice is AES-GCM, the fastest kind wherever the processor has AES.
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if serving else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    context.hostname_checks_common_name = False
    if serving:
        # No resumption: every connection shows a certificate that is valid now.
        context.num_tickets = 0
    _load_files(context, credentials)
    return context


def _load_files(context: ssl.SSLContext, credentials: Credentials) -> None:
    authority, certificate, key = credentials.authority, credentials.certificate, credentials.key
    for path in (authority, certificate, key):
        try:
            path.open("rb").close()
        except OSError as error:
            raise SetupError(
                f"cannot read {path} ({error.strerror}): put the file there, "
                "or correct the path under [credentials]"
            ) from None
    try:
        context.load_verify_locations(authority)
    except ssl.SSLError:
        raise SetupError(
            f"{authority} is not a PEM certificate: use the consortium's authority file"
        ) from None
    try:
        # An empty password, or OpenSSL would ask for one on the terminal.
        context.load_cert_chain(certificate, key, password="")
    except ssl.SSLError:
        raise SetupError(
            f"{certificate} is not a PEM certificate for the key {key}: "
            "use the unencrypted key that made its signing request"
        ) from None
