"""Whether devices will accept the gateway's certificate."""

import datetime
import ipaddress
import logging
from pathlib import Path

import utls
from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.x509.oid import ExtendedKeyUsageOID

from splitrank.config.node import NodeConfig
from splitrank.environment import get_unix_time
from splitrank.errors import SplitRankError
from splitrank.gateway import metrics
from splitrank.gateway.https.tls import TlsTerminator, create_gateway_tls_context
from splitrank.runtime.certificate_files import read_certificates
from splitrank.runtime.secrets import SecretFiles

_MAX_NOTICE = datetime.timedelta(days=14)

logger = logging.getLogger(__name__)


def get_expiry_time(chain: list[x509.Certificate]) -> float:
    return min(certificate.not_valid_after_utc for certificate in chain).timestamp()


def get_renewal_deadline(chain: list[x509.Certificate]) -> float:
    """Return the Unix time after which an automatic renewal must have failed."""
    return min(
        each.not_valid_after_utc
        - min((each.not_valid_after_utc - each.not_valid_before_utc) / 4, _MAX_NOTICE)
        for each in chain
    ).timestamp()


def export_expiry_times(path: Path, chain: list[x509.Certificate]) -> None:
    metrics.CERTIFICATE_EXPIRY_TIME.labels(path.name).set(get_expiry_time(chain))
    metrics.CERTIFICATE_RENEWAL_DEADLINE.labels(path.name).set(get_renewal_deadline(chain))


def _find_validity_error(certificate: x509.Certificate) -> str:
    now = datetime.datetime.fromtimestamp(get_unix_time(), datetime.UTC)
    if now > certificate.not_valid_after_utc:
        return f"{certificate.subject.rfc4514_string()!r} expired at {certificate.not_valid_after_utc}"
    if now < certificate.not_valid_before_utc:
        return (
            f"{certificate.subject.rfc4514_string()!r} is not valid until {certificate.not_valid_before_utc}"
        )
    return ""


def _is_host_named(names: x509.GeneralNames, host: str) -> bool:
    try:
        return ipaddress.ip_address(host) in names.get_values_for_type(x509.IPAddress)
    except ValueError:
        host = host.lower().removesuffix(".")
        patterns = {host, "*." + host.partition(".")[2]}
        return any(name.lower() in patterns for name in names.get_values_for_type(x509.DNSName))


def _find_algorithm_error(certificate: x509.Certificate) -> str:
    """OpenSSL accepts more algorithms than browsers and phones do."""
    match certificate.public_key():
        case ec.EllipticCurvePublicKey(curve=ec.SECP256R1() | ec.SECP384R1()):
            pass
        case rsa.RSAPublicKey(key_size=key_size) if 2048 <= key_size <= 8192:
            pass
        case _:
            return "browsers accept only ECDSA P-256 and P-384 keys, and RSA keys of 2,048 to 8,192 bits"
    algorithm = certificate.signature_hash_algorithm
    if algorithm is None or algorithm.name not in ("sha256", "sha384", "sha512"):
        return "browsers accept only RSA and ECDSA signatures with SHA-256, SHA-384 or SHA-512"
    return ""


def _has_slow_key(certificate: x509.Certificate) -> bool:
    try:
        return not isinstance(getattr(certificate.public_key(), "curve", None), ec.SECP256R1)
    except (UnsupportedAlgorithm, ValueError):
        return False


def find_identity_error(certificate: x509.Certificate, host: str | None) -> str:
    names = x509.GeneralNames([])
    for value in (extension.value for extension in certificate.extensions):
        if isinstance(value, x509.ExtendedKeyUsage) and ExtendedKeyUsageOID.SERVER_AUTH not in value:
            return "its extended key usage lacks serverAuth"
        if isinstance(value, x509.SubjectAlternativeName):
            names = x509.GeneralNames(value)
    if host and not _is_host_named(names, host):
        return f"it names {[str(name.value) for name in names]}, but this node's public_host is {host!r}"
    try:
        return _find_algorithm_error(certificate)
    except (UnsupportedAlgorithm, ValueError) as error:
        return f"browsers do not accept its key or signature: {error}"


class GatewayCertificate:
    """At start-up any certificate that loads is used; later only an acceptable one replaces it."""

    def __init__(self, config: NodeConfig) -> None:
        self._files = SecretFiles(config.secrets_directory)
        # Which name a load balancer expects of its backends, if any, is its own setting.
        address = config.address
        self._host = None if config.gateway.load_balancer_url else address.public_host or address.host
        self._reported_certificates: set[x509.Certificate] = set()
        self.chain = read_certificates(self._files.gateway_certificate)
        self.terminator = TlsTerminator(self._create_context(self.chain[0]))
        self._identity_error = find_identity_error(self.chain[0], self._host)

    def find_error(self) -> str:
        """Return why devices refuse the certificate now, or an empty string.

        Only the leaf counts: a device may know another path around an expired intermediate.
        """
        return self._format_error(_find_validity_error(self.chain[0]) or self._identity_error)

    def reload_files(self) -> None:
        chain = read_certificates(self._files.gateway_certificate)
        errors = [*map(_find_validity_error, chain), find_identity_error(chain[0], self._host)]
        if any(errors):
            raise SplitRankError(self._format_error("; ".join(filter(None, errors))))
        self.terminator.context = self._create_context(chain[0])
        self.chain, self._identity_error = chain, ""

    def _create_context(self, certificate: x509.Certificate) -> utls.SSLContext:
        has_slow_key = _has_slow_key(certificate)
        context = create_gateway_tls_context(self._files, allows_resumption=has_slow_key)
        if has_slow_key and certificate not in self._reported_certificates:
            self._reported_certificates.add(certificate)
            logger.warning(
                "%s has no ECDSA P-256 key, so a full TLS handshake takes several times the CPU time; "
                "request the certificate for such a key",
                self._files.gateway_certificate.name,
            )
        return context

    def _format_error(self, cause: str) -> str:
        return cause and f"devices refuse {self._files.gateway_certificate.name}: {cause}"
