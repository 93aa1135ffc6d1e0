import contextlib
import datetime
import ssl
import subprocess
import sys

import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from farpoint.config import Credentials
from farpoint.errors import SetupError
from farpoint.trust import tls
from farpoint.trust.authority import Authority, make_request
from farpoint.trust.tls import Identity

SITE = Identity("site", "north")
ADA = Identity("researcher", "ada")
PEM = serialization.Encoding.PEM


def enrol(authority, identity, request=None, **terms):
    folder = authority.certificate_path.parent
    key = folder / f"{identity.role}-{identity.name}.key"
    certificate = key.with_suffix(".pem")
    certificate.write_bytes(authority.issue(request or make_request(key), identity, **terms))
    return Credentials(authority.certificate_path, certificate, key)


def handshake(client_context, server_context, site_name="north"):
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(down, up, server_hostname=tls.server_hostname(site_name))
    server = server_context.wrap_bio(up, down, server_side=True)
    for end in (client, server) * 3:
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()
    return client, server


def refusal(credentials):
    with pytest.raises(SetupError) as caught:
        tls.client_context(credentials)
    assert "\n" not in str(caught.value)
    return str(caught.value)


@pytest.fixture
def authority(tmp_path):
    return Authority.create(tmp_path / "consortium")


@pytest.fixture
def stranger(tmp_path):
    return Authority.create(tmp_path / "other")


@pytest.fixture
def north(authority):
    return tls.server_context(enrol(authority, SITE))


@pytest.mark.parametrize(
    "dialler", [ADA, Identity("site", "south"), Identity("researcher", "north")]
)
def test_each_end_learns_who_the_other_is(authority, north, dialler):
    credentials = enrol(authority, dialler)
    client, server = handshake(tls.client_context(credentials), north)
    assert tls.peer_identity(client) == SITE
    assert tls.peer_identity(server) == tls.own_identity(credentials) == dialler
    assert client.version() == "TLSv1.3"


def test_one_site_cannot_answer_for_another(authority, north):
    with pytest.raises(ssl.SSLCertVerificationError, match="Hostname mismatch"):
        handshake(tls.client_context(enrol(authority, ADA)), north, site_name="south")


def test_a_researcher_cannot_serve(authority):
    namesake = enrol(authority, Identity("researcher", "north"))
    with pytest.raises(SetupError, match="ask the consortium for a site's"):
        tls.server_context(namesake)
    serving = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    serving.load_cert_chain(namesake.certificate, namesake.key)
    with pytest.raises(ssl.SSLCertVerificationError):
        handshake(tls.client_context(enrol(authority, ADA)), serving)


@pytest.mark.parametrize("flaw", ["no certificate", "other authority", "expired", "TLS 1.2"])
def test_a_site_refuses_a_flawed_dialler(authority, stranger, north, flaw):
    dialler = ssl.create_default_context(cafile=authority.certificate_path)
    starts = datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC) if flaw == "expired" else None
    credentials = enrol(stranger if flaw == "other authority" else authority, ADA, starts=starts)
    if flaw != "no certificate":
        dialler.load_cert_chain(credentials.certificate, credentials.key)
    if flaw == "TLS 1.2":
        dialler.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(ssl.SSLError):
        handshake(dialler, north)


def test_nothing_but_the_key_is_taken_from_a_request(authority):
    key = serialization.load_pem_private_key(enrol(authority, ADA).key.read_bytes(), None)
    request = (
        x509.CertificateSigningRequestBuilder()
        .subject_name(x509.Name([x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, "site")]))
        .add_extension(x509.BasicConstraints(True, None), critical=True)
        .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=True)
        .add_extension(x509.SubjectAlternativeName([x509.DNSName("*.farpoint.invalid")]), False)
        .sign(key, hashes.SHA256())
    )
    credentials = enrol(authority, ADA, request.public_bytes(PEM))
    issued = x509.load_pem_x509_certificate(credentials.certificate.read_bytes())
    granted = {type(extension.value): extension.value for extension in issued.extensions}
    assert tls.own_identity(credentials) == ADA
    assert not granted[x509.BasicConstraints].ca
    assert list(granted[x509.ExtendedKeyUsage]) == [ExtendedKeyUsageOID.CLIENT_AUTH]
    assert x509.SubjectAlternativeName not in granted


@pytest.mark.parametrize(("days_ago", "cure"), [(2, "renew it"), (-2, "clock")])
def test_a_site_s_certificate_out_of_its_dates_names_the_cure(authority, days_ago, cure):
    starts = datetime.datetime.now(datetime.UTC) - datetime.timedelta(days_ago)
    site = tls._context(enrol(authority, SITE, days=1, starts=starts), serving=True)
    with pytest.raises(ssl.SSLCertVerificationError) as caught:
        handshake(tls.client_context(enrol(authority, ADA)), site)
    assert cure in tls.why_distrusted(caught.value)


def test_bad_requests_are_refused(authority, tmp_path):
    empty = x509.CertificateSigningRequestBuilder().subject_name(x509.Name([]))
    weak = empty.sign(rsa.generate_private_key(65537, 1024), hashes.SHA256())
    signed = x509.load_pem_x509_csr(make_request(tmp_path / "key"))
    encoded = signed.public_bytes(serialization.Encoding.DER)
    altered = x509.load_der_x509_csr(encoded[:-1] + bytes([encoded[-1] ^ 1]))
    for request in (b"", b"hello", weak.public_bytes(PEM), altered.public_bytes(PEM)):
        with pytest.raises(SetupError, match="signing request"):
            authority.issue(request, ADA)


@pytest.mark.parametrize("role", ["site", "researcher"])
@pytest.mark.parametrize("name", ["", "*", "North", "a b", "../a", "a\n", "-a", "é", "a" * 64])
def test_bad_names_are_refused(role, name):
    with pytest.raises(SetupError, match="not a valid"):
        Identity(role, name)


def test_the_longest_site_name_works(authority):
    site = enrol(authority, Identity("site", "a" * 63))
    client, _ = handshake(tls.client_context(site), tls.server_context(site), "a" * 63)
    assert tls.peer_identity(client).name == "a" * 63


def test_keys_are_private_and_never_replaced(authority):
    folder, credentials = authority.certificate_path.parent, enrol(authority, ADA)
    keys = {key: key.read_bytes() for key in (credentials.key, folder / "authority.key")}
    with pytest.raises(SetupError, match="already holds an authority"):
        Authority.create(folder)
    assert tls.own_identity(enrol(Authority(folder), ADA)) == ADA
    for key, content in keys.items():
        assert (key.read_bytes(), key.stat().st_mode & 0o777) == (content, 0o600)


@pytest.mark.parametrize(("days_on", "cause"), [(-400, "has expired"), (2, "not valid yet")])
def test_a_certificate_out_of_its_dates_is_named_at_load(authority, days_on, cause):
    starts = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=days_on)
    assert cause in refusal(enrol(authority, ADA, starts=starts))


def test_mixed_up_files_are_named_at_load(authority, stranger, tmp_path):
    ada, other = enrol(authority, ADA), enrol(stranger, ADA)
    for change, cause in [
        ({"key": other.key}, "the unencrypted key that made its signing request"),
        ({"authority": other.authority}, "was not issued to a site or researcher by"),
        ({"authority": ada.key}, "is not a PEM certificate"),
        ({"certificate": ada.key}, "is not a PEM certificate"),
        ({"key": tmp_path / "missing"}, "cannot read"),
    ]:
        assert cause in refusal(msgspec.structs.replace(ada, **change))


def test_importing_tls_loads_neither_torch_nor_cryptography():
    program = "import sys, farpoint.trust.tls; print({'torch', 'cryptography'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", program]) == b"set()\n"
