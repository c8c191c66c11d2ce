import contextlib
import datetime
import ssl
import subprocess

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, ed448, ed25519, rsa

from splitrank.cluster.launcher import LocalCluster
from splitrank.gateway.certificate import (
    GatewayCertificate,
    find_identity_error,
    get_expiry_time,
    get_renewal_deadline,
)
from splitrank.runtime.certificate_files import read_certificates

KEY_FACTORIES = {
    "P-256": lambda: ec.generate_private_key(ec.SECP256R1()),
    "P-384": lambda: ec.generate_private_key(ec.SECP384R1()),
    "P-521": lambda: ec.generate_private_key(ec.SECP521R1()),
    "secp256k1": lambda: ec.generate_private_key(ec.SECP256K1()),
    "RSA-1024": lambda: rsa.generate_private_key(65537, 1024),
    "RSA-2048": lambda: rsa.generate_private_key(65537, 2048),
    "Ed25519": ed25519.Ed25519PrivateKey.generate,
    "Ed448": ed448.Ed448PrivateKey.generate,
}


def create_certificate(key_name="P-256", issuer_key_name="P-256", lifetime_days=90):
    name, now = x509.Name.from_rfc4514_string("CN=feed.example"), datetime.datetime.now(datetime.UTC)
    builder = x509.CertificateBuilder(
        name, name, KEY_FACTORIES[key_name]().public_key(), 1, now, now + datetime.timedelta(lifetime_days)
    )
    algorithm = None if issuer_key_name.startswith("Ed") else hashes.SHA256()
    return builder.sign(KEY_FACTORIES[issuer_key_name](), algorithm)


@pytest.mark.parametrize("key_name", KEY_FACTORIES)
def test_only_keys_that_browsers_support_are_accepted(key_name):
    error = find_identity_error(create_certificate(key_name), None)
    assert ("browsers accept only" in error) == (key_name not in ("P-256", "P-384", "RSA-2048"))


@pytest.mark.parametrize("curve_name", ["prime239v1", "sect283k1"])
def test_curve_that_the_parser_does_not_support_is_refused(tmp_path, curve_name):
    command = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:{curve_name} -nodes -subj /CN=feed"
    subprocess.run([*command.split(), "-keyout", "key", "-out", "crt"], cwd=tmp_path, check=True)
    assert "browsers" in find_identity_error(read_certificates(tmp_path / "crt")[0], None)


def test_signature_that_browsers_do_not_support_is_refused():
    assert "signatures" in find_identity_error(create_certificate(issuer_key_name="Ed25519"), None)


@pytest.mark.parametrize(
    ("lifetime_days", "expected_notice_days"), [(6, 1.5), (44, 11), (90, 14), (3650, 14)]
)
def test_renewal_deadline_scales_with_the_lifetime(lifetime_days, expected_notice_days):
    chain = [create_certificate(lifetime_days=lifetime_days), create_certificate(lifetime_days=7300)]
    assert get_expiry_time(chain) - get_renewal_deadline(chain) == expected_notice_days * 86400


def complete_handshake(terminator, context, session=None):
    """Return the client's side, after it has received a response."""
    incoming, outgoing, server = ssl.MemoryBIO(), ssl.MemoryBIO(), terminator.create_session()
    client = context.wrap_bio(incoming, outgoing, session=session)
    remainder = None
    while remainder is None:
        with contextlib.suppress(ssl.SSLWantReadError):
            client.do_handshake()
        reply, remainder, error = terminator.continue_handshake(server, outgoing.read())
        assert not error
        incoming.write(reply)
    incoming.write(terminator.encrypt(server, b"response", is_last=False))
    assert client.read() == b"response"
    return client


@pytest.mark.parametrize(
    ("key", "is_slow"),
    [
        ("rsa:2048", True),
        ("ec -pkeyopt ec_paramgen_curve:P-384", True),
        ("ec -pkeyopt ec_paramgen_curve:P-256", False),
    ],
)
def test_slow_key_is_reported_and_returning_clients_skip_its_signature(tmp_path, caplog, key, is_slow):
    cluster = LocalCluster.create(tmp_path)
    command = f"openssl req -x509 -newkey {key} -nodes -subj /CN=feed -keyout gateway.key -out gateway.crt"
    subprocess.run(command.split(), cwd=cluster.secret_files.directory, check=True)
    terminator = GatewayCertificate(cluster.config).terminator
    assert ("no ECDSA P-256 key" in caplog.text) == is_slow
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    session = complete_handshake(terminator, context).session
    assert complete_handshake(terminator, context, session).session_reused == is_slow
