"""A cluster's keys, its certificate authority, and the issue and renewal of node certificates."""

import contextlib
import datetime
import ipaddress
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from splitrank.config.node import NodeAddress
from splitrank.environment import generate_secret, get_machine_time, get_random
from splitrank.errors import SplitRankError
from splitrank.protocol.tokens import TokenKeys
from splitrank.runtime.files import write_atomically
from splitrank.runtime.secrets import SecretFiles, read_secret

_AUTHORITY_VALIDITY = datetime.timedelta(days=3680)
_SERVER_VALIDITY = datetime.timedelta(days=824)  # Apple's systems refuse more than 825 days, from any CA.
_RENEWAL_MARGIN = _SERVER_VALIDITY / 3
_BACKDATING = datetime.timedelta(days=30)  # Tolerates a peer whose clock is behind.
_PEM = serialization.Encoding.PEM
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
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name[:64])])


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _generate_key() -> bytes:
    return ec.generate_private_key(ec.SECP256R1()).private_bytes(
        _PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def _parse_key(content: bytes) -> Any:
    return serialization.load_pem_private_key(content, password=None, unsafe_skip_rsa_key_validation=True)


class CertificateRequest(msgspec.Struct, frozen=True):
    """A renewal keeps the key, so a process that reads both files meanwhile still gets a matching pair."""

    public_key: bytes
    current_certificate: bytes  # Empty if there is none.


def create_certificate_request(certificate_path: Path, key_path: Path) -> CertificateRequest:
    """Generate a key unless both files exist: a certificate is public, so a new one revives a leaked key."""
    if not (key_path.exists() and (certificate_path.exists() or certificate_path.is_symlink())):
        write_atomically(key_path, _generate_key())
    public_key = _parse_key(read_secret(key_path)).public_key()
    return CertificateRequest(
        public_key.public_bytes(_PEM, serialization.PublicFormat.SubjectPublicKeyInfo),
        read_secret(certificate_path) if certificate_path.exists() else b"",
    )


def _sign_certificate(
    subject: x509.Name,
    public_key: Any,
    issuer: x509.Name,
    issuer_key: Any,
    extensions: Iterable[x509.ExtensionType],
) -> bytes:
    start_time = (
        datetime.datetime.fromtimestamp(get_machine_time(), datetime.UTC).replace(tzinfo=None) - _BACKDATING
    )
    builder = x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=public_key,
        serial_number=x509.random_serial_number(),
        not_valid_before=start_time,
        not_valid_after=start_time + (_AUTHORITY_VALIDITY if subject == issuer else _SERVER_VALIDITY),
    )
    for extension in (
        x509.SubjectKeyIdentifier.from_public_key(public_key),
        x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()),
        *extensions,
    ):
        is_critical = isinstance(extension, x509.BasicConstraints | x509.KeyUsage)
        builder = builder.add_extension(extension, critical=is_critical)
    return builder.sign(issuer_key, hashes.SHA256()).public_bytes(_PEM)


class Authority:
    """`content` is that of the file `authority.pem`: a private key and its certificate."""

    def __init__(self, content: bytes) -> None:
        self.content = content
        self._key = _parse_key(content)
        self.certificate = x509.load_pem_x509_certificate(content)

    def issue_certificate(
        self,
        request: CertificateRequest,
        node: NodeAddress,
        *,
        is_for_devices: bool,
        is_for_client: bool = False,
    ) -> bytes:
        """Return a certificate for `node`: the current one, unless it is due for renewal or does not fit.

        A certificate of another issuer is kept, since some peers may trust only that issuer. One for other
        nodes is replaced when it is due, because every node has come to trust this authority by then.
        """
        public_key = serialization.load_pem_public_key(request.public_key)
        hosts = sorted({node.host, node.public_host or node.host, "localhost", "127.0.0.1"})
        names = x509.SubjectAlternativeName(map(_parse_host, hosts))
        if request.current_certificate:
            current = x509.load_pem_x509_certificate(request.current_certificate)
            now = datetime.datetime.fromtimestamp(get_machine_time(), datetime.UTC)
            is_kept = current.not_valid_before_utc <= now < current.not_valid_after_utc - _RENEWAL_MARGIN
            is_kept |= now < self.certificate.not_valid_before_utc  # The clock is wrong.
            if current.issuer != self.certificate.subject:
                is_kept = is_for_devices or (is_kept and current.public_key() == public_key)
            else:
                is_kept &= current.public_key() == public_key
                is_kept &= any(extension.value == names for extension in current.extensions)
            if is_kept:
                return request.current_certificate
        usages = [
            ExtendedKeyUsageOID.SERVER_AUTH,
            *([ExtendedKeyUsageOID.CLIENT_AUTH] if is_for_client else []),  # This gives full access.
        ]
        extensions = [names, x509.ExtendedKeyUsage(usages)]
        return _sign_certificate(
            _create_name(node.name), public_key, self.certificate.subject, self._key, extensions
        )


def generate_authority() -> Authority:
    """The name is unique, so that it can share a trust bundle with an earlier authority."""
    content, name = _generate_key(), _create_name(f"SplitRank CA {get_random().randbytes(4).hex()}")
    key, extensions = (
        _parse_key(content),
        [x509.BasicConstraints(ca=True, path_length=0), _AUTHORITY_KEY_USAGE],
    )
    return Authority(content + _sign_certificate(name, key.public_key(), name, key, extensions))


def load_authority(files: SecretFiles) -> Authority:
    if not files.authority.exists():
        raise SplitRankError(
            f"{files.authority} is absent, so this node cannot issue certificates; use a store node, "
            "and for a cluster from release 0.1.0 run `splitrank cluster upgrade` first"
        )
    return Authority(read_secret(files.authority))


def write_authority(authority: Authority, join_secret: bytes, files: SecretFiles) -> None:
    """Make a store node trust `authority`, in addition to any other, and issue with it."""
    trusted, certificate = b"", authority.certificate.public_bytes(_PEM)
    with contextlib.suppress(FileNotFoundError):
        trusted = files.ca_certificate.read_bytes().rstrip() + b"\n"
    if certificate not in trusted:
        write_atomically(files.ca_certificate, trusted + certificate)
    write_atomically(files.join_secret, join_secret)
    write_atomically(files.authority, authority.content)


def is_outside_validity(content: bytes) -> bool:
    """Return whether `content` is a certificate that has expired or is not yet valid."""
    now = datetime.datetime.fromtimestamp(get_machine_time(), datetime.UTC)
    with contextlib.suppress(ValueError, x509.InvalidVersion):
        certificate = x509.load_pem_x509_certificate(content)
        return not certificate.not_valid_before_utc <= now <= certificate.not_valid_after_utc
    return False


def has_invalid_certificate(files: SecretFiles) -> bool:
    """Return whether the current time is outside the validity of a readable certificate of this node."""
    for path in (files.node_certificate, files.gateway_certificate):
        with contextlib.suppress(OSError):
            if is_outside_validity(path.read_bytes()):
                return True
    return False


def renew_certificates(files: SecretFiles, node: NodeAddress) -> list[Path]:
    """Issue a store node's certificates that are absent or due, and return their paths."""
    authority, renewed_paths = load_authority(files), []
    for path, key_path in (
        (files.node_certificate, files.node_key),
        (files.gateway_certificate, files.gateway_key),
    ):
        request = create_certificate_request(path, key_path)
        certificate = authority.issue_certificate(
            request,
            node,
            is_for_devices=path == files.gateway_certificate,
            is_for_client=path == files.node_certificate,
        )
        if certificate != request.current_certificate:
            write_atomically(path, certificate)
            renewed_paths.append(path)
    return renewed_paths


@dataclass(frozen=True, slots=True, kw_only=True, repr=False)
class ClusterSecrets:
    """What every store node holds."""

    authority: Authority
    trusted_certificates: bytes  # Includes the authority of release 0.1.0, in a cluster that it created.
    join_secret: bytes
    token_keys: bytes
    receipt_key: bytes
    admin_credential: bytes


def generate_cluster_secrets() -> ClusterSecrets:
    authority = generate_authority()
    return ClusterSecrets(
        authority=authority,
        trusted_certificates=authority.certificate.public_bytes(_PEM),
        join_secret=generate_secret().encode(),
        token_keys=msgspec.json.encode(TokenKeys(active_key_id=1, keys={1: get_random().randbytes(32)})),
        receipt_key=get_random().randbytes(32),
        admin_credential=generate_secret().encode(),
    )


def load_cluster_secrets(files: SecretFiles) -> ClusterSecrets:
    return ClusterSecrets(
        authority=load_authority(files),
        trusted_certificates=read_secret(files.ca_certificate),
        join_secret=read_secret(files.join_secret).strip(),
        token_keys=read_secret(files.token_keys),
        receipt_key=read_secret(files.receipt_key),
        admin_credential=read_secret(files.admin_credential),
    )


def write_node_secrets(cluster_secrets: ClusterSecrets, node: NodeAddress, directory: Path) -> None:
    """Write the secrets directory of the store node `node`, with new keys and certificates."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    files = SecretFiles(directory)
    for path in (*directory.glob("*.crt"), files.node_key, files.gateway_key):
        path.unlink(missing_ok=True)
    write_atomically(files.ca_certificate, cluster_secrets.trusted_certificates)
    write_atomically(files.token_keys, cluster_secrets.token_keys)
    write_atomically(files.receipt_key, cluster_secrets.receipt_key)
    write_atomically(files.admin_credential, cluster_secrets.admin_credential)
    write_authority(cluster_secrets.authority, cluster_secrets.join_secret, files)
    renew_certificates(files, node)
