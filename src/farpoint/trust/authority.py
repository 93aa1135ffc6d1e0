"""The consortium's certificate authority. Keys are made where they are used, and never travel."""

import datetime
import os
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from farpoint.errors import SetupError
from farpoint.trust.tls import Identity, server_hostname

AUTHORITY_DAYS = 3650
CERTIFICATE_DAYS = 365
# A new certificate must work at once on a machine whose clock is a little behind.
CLOCK_SKEW = datetime.timedelta(hours=1)

_CERTIFICATE_FILE = "authority.pem"
_KEY_FILE = "authority.key"
_PEM = serialization.Encoding.PEM


class Authority:
    """An authority kept in a folder. Hand out `certificate_path`; the key stays here."""

    def __init__(self, folder: Path) -> None:
        self.certificate_path = folder / _CERTIFICATE_FILE
        try:
            certificate = x509.load_pem_x509_certificate(self.certificate_path.read_bytes())
            key = serialization.load_pem_private_key((folder / _KEY_FILE).read_bytes(), None)
        except (OSError, ValueError, TypeError):
            raise SetupError(
                f"{folder} holds no readable {_CERTIFICATE_FILE} and {_KEY_FILE}: "
                "name the authority's folder, or create an authority first"
            ) from None
        if (
            not isinstance(key, ec.EllipticCurvePrivateKey)
            or key.public_key() != certificate.public_key()
        ):
            raise SetupError(f"{folder / _KEY_FILE} is not this authority's key: restore it")
        self._key = key
        self._subject = certificate.subject

    @classmethod
    def create(cls, folder: Path, days: int = AUTHORITY_DAYS) -> "Authority":
        if (folder / _CERTIFICATE_FILE).exists():
            raise SetupError(f"{folder} already holds an authority: use it, or name a new folder")
        subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "Farpoint consortium")])
        key = _new_key()
        certificate = _draft(subject, key.public_key(), days, None, signs_certificates=True)
        signed = certificate.issuer_name(subject).sign(key, hashes.SHA256())
        _write_key(key, folder / _KEY_FILE)
        _write_new(folder / _CERTIFICATE_FILE, signed.public_bytes(_PEM), mode=0o644)
        return cls(folder)

    def issue(
        self,
        request: bytes,
        identity: Identity,
        days: int = CERTIFICATE_DAYS,
        starts: datetime.datetime | None = None,
    ) -> bytes:
        """A PEM certificate for `identity`. Of the request, only the public key is used."""
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, identity.role),
                x509.NameAttribute(NameOID.COMMON_NAME, identity.name),
            ]
        )
        certificate = _draft(
            subject, _requested_key(request), days, starts, signs_certificates=False
        )
        purposes = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if identity.role == "site":
            purposes.append(ExtendedKeyUsageOID.SERVER_AUTH)
            hosts = x509.SubjectAlternativeName([x509.DNSName(server_hostname(identity.name))])
            certificate = certificate.add_extension(hosts, critical=False)
        issuer_key = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        return (
            certificate.issuer_name(self._subject)
            .add_extension(x509.ExtendedKeyUsage(purposes), critical=True)
            .add_extension(issuer_key, critical=False)
            .sign(self._key, hashes.SHA256())
            .public_bytes(_PEM)
        )


def make_request(key_path: Path) -> bytes:
    """A PEM signing request for the key at `key_path`, which is made if there is none yet."""
    if key_path.is_file() and not key_path.stat().st_size:
        # A command was killed while it made this one.
        key_path.unlink()
    if not key_path.exists():
        _write_key(_new_key(), key_path)
    try:
        key = serialization.load_pem_private_key(key_path.read_bytes(), None)
    except (OSError, ValueError, TypeError):
        key = None
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise SetupError(f"{key_path} is not a readable Farpoint key: name a new file for one")
    request = x509.CertificateSigningRequestBuilder().subject_name(x509.Name([]))
    return request.sign(key, hashes.SHA256()).public_bytes(_PEM)


def _requested_key(request: bytes) -> ec.EllipticCurvePublicKey:
    try:
        parsed = x509.load_pem_x509_csr(request)
        key = parsed.public_key() if parsed.is_signature_valid else None
    except (ValueError, UnsupportedAlgorithm):
        key = None
    if not isinstance(key, ec.EllipticCurvePublicKey) or not isinstance(key.curve, ec.SECP256R1):
        raise SetupError("this is not an intact signing request for a P-256 key: ask for a new one")
    return key


def _draft(
    subject: x509.Name,
    key: ec.EllipticCurvePublicKey,
    days: int,
    starts: datetime.datetime | None,
    signs_certificates: bool,
) -> x509.CertificateBuilder:
    if not 0 < days <= AUTHORITY_DAYS:
        raise SetupError(f"a certificate cannot last {days} days: choose 1 to {AUTHORITY_DAYS}")
    starts = starts or datetime.datetime.now(datetime.UTC)
    usage = x509.KeyUsage(
        digital_signature=not signs_certificates,
        key_cert_sign=signs_certificates,
        crl_sign=signs_certificates,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    constraints = x509.BasicConstraints(signs_certificates, 0 if signs_certificates else None)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(starts - CLOCK_SKEW)
        .not_valid_after(starts + datetime.timedelta(days=days))
        .add_extension(constraints, critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
    )


def _new_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def _write_key(key: ec.EllipticCurvePrivateKey, path: Path) -> None:
    text = key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    _write_new(path, text, mode=0o600)


def _write_new(path: Path, content: bytes, mode: int) -> None:
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            file.write(content)
    except OSError as error:
        raise SetupError(f"cannot write {path} ({error.strerror}): choose another place") from None
