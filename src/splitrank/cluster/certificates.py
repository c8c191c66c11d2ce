"""Generation of a cluster's keys and certificates."""

import datetime
import ipaddress
import secrets
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from splitrank.config.node import NodeAddress
from splitrank.protocol.tokens import TokenKeys
from splitrank.runtime.files import write_atomically
from splitrank.runtime.secrets import SecretFiles

_AUTHORITY_VALIDITY = datetime.timedelta(days=3680)
_SERVER_VALIDITY = datetime.timedelta(days=824)  # Apple's systems refuse more than 825 days, from any CA.
_BACKDATING = datetime.timedelta(days=30)  # Tolerates a peer whose clock is behind.
_AUTHORITY_NAME = "SplitRank CA"
_AUTHORITY_KEY_USAGE = x509.KeyUsage(
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    key_cert_sign=True,
    crl_sign=True,
    encipher_only=False,
    decipher_only=False,
)


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _create_certificate(
    common_name: str,
    key: ec.EllipticCurvePrivateKey,
    authority_key: ec.EllipticCurvePrivateKey,
    extensions: Iterable[x509.ExtensionType],
) -> bytes:
    start_time = datetime.datetime.now(datetime.UTC).replace(tzinfo=None) - _BACKDATING
    builder = x509.CertificateBuilder(
        issuer_name=_create_name(_AUTHORITY_NAME),
        subject_name=_create_name(common_name),
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=start_time,
        not_valid_after=start_time + (_AUTHORITY_VALIDITY if key is authority_key else _SERVER_VALIDITY),
    )
    for extension in (
        x509.SubjectKeyIdentifier.from_public_key(key.public_key()),
        x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()),
        *extensions,
    ):
        is_critical = isinstance(extension, x509.BasicConstraints | x509.KeyUsage)
        builder = builder.add_extension(extension, critical=is_critical)
    return builder.sign(authority_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)


def _format_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


@dataclass(frozen=True, slots=True, kw_only=True, repr=False)
class ClusterSecrets:
    authority_key: ec.EllipticCurvePrivateKey
    authority_certificate: bytes
    token_keys: TokenKeys
    receipt_key: bytes
    admin_credential: str


def generate_cluster_secrets() -> ClusterSecrets:
    authority_key = ec.generate_private_key(ec.SECP256R1())
    extensions = [x509.BasicConstraints(ca=True, path_length=0), _AUTHORITY_KEY_USAGE]
    return ClusterSecrets(
        authority_key=authority_key,
        authority_certificate=_create_certificate(_AUTHORITY_NAME, authority_key, authority_key, extensions),
        token_keys=TokenKeys(active_key_id=1, keys={1: secrets.token_bytes(32)}),
        receipt_key=secrets.token_bytes(32),
        admin_credential=secrets.token_urlsafe(32),
    )


def write_node_secrets(cluster_secrets: ClusterSecrets, node: NodeAddress, directory: Path) -> None:
    """Write the secrets directory of `node`, with new certificates for its hosts."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    files = SecretFiles(directory)
    write_atomically(files.token_keys, msgspec.json.encode(cluster_secrets.token_keys))
    write_atomically(files.receipt_key, cluster_secrets.receipt_key)
    write_atomically(files.admin_credential, cluster_secrets.admin_credential.encode())
    write_atomically(files.ca_certificate, cluster_secrets.authority_certificate)
    hosts = sorted({node.host, node.public_host or node.host, "localhost", "127.0.0.1"})
    server_usage, client_usage = ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH
    for certificate_path, key_path, usages in (
        (files.node_certificate, files.node_key, [server_usage, client_usage]),
        (files.gateway_certificate, files.gateway_key, [server_usage]),
    ):
        key = ec.generate_private_key(ec.SECP256R1())
        extensions = [x509.SubjectAlternativeName(map(_parse_host, hosts)), x509.ExtendedKeyUsage(usages)]
        certificate = _create_certificate(node.name, key, cluster_secrets.authority_key, extensions)
        write_atomically(key_path, _format_key(key))
        write_atomically(certificate_path, certificate)
