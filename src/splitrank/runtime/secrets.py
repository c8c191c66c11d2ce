"""The files of a secrets directory."""

from dataclasses import dataclass
from pathlib import Path

import msgspec

from splitrank.errors import SplitRankError
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.tokens import TokenKeys

KEY_ID_COUNT = 256  # A token names its key in one byte.


def read_secret(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise SplitRankError(
            f"cannot read {path}: {error.strerror}; copy it from the output of `splitrank cluster init`"
        ) from error


def load_token_keys(path: Path | str) -> TokenKeys:
    try:
        return msgspec.json.decode(read_secret(Path(path)), type=TokenKeys)
    except msgspec.DecodeError as error:
        raise SplitRankError(f"{path} is not a token key file: {error}") from error


def is_later_key_id(key_id: int, other_key_id: int) -> bool:
    """Identifiers wrap around."""
    return 0 < (key_id - other_key_id) % KEY_ID_COUNT < KEY_ID_COUNT // 2


def get_missed_rotation_path(unsaved_keys_path: Path) -> Path:
    """The file exists while a gateway node knows of later token keys, which it cannot get."""
    return unsaved_keys_path.with_name("missed-key-rotation")


def compute_token_key_digests(token_keys: TokenKeys) -> dict[int, bytes]:
    """Return a digest for each key identifier. Nodes compare their keys by it."""
    return {key_id: compute_digest(b"token key " + key)[:4] for key_id, key in token_keys.keys.items()}


@dataclass(frozen=True, slots=True)
class SecretFiles:
    directory: Path

    @property
    def token_keys(self) -> Path:
        """Shared with the shop's backend. Gateways reload it when it changes."""
        return self.directory / "token-keys.json"

    @property
    def receipt_key(self) -> Path:
        """Never rotated: a receipt must be verifiable at any later time."""
        return self.directory / "receipt.key"

    @property
    def admin_credential(self) -> Path:
        return self.directory / "admin-credential"

    @property
    def access_directory(self) -> Path:
        """A store node's copy of the credentials' digests and of the revoked devices."""
        return self.directory / "access"

    @property
    def authority(self) -> Path:
        """On store nodes: the key and certificate with which they issue certificates."""
        return self.directory / "authority.pem"

    @property
    def join_secret(self) -> Path:
        """On store nodes. Its first line admits gateway nodes. A later line keeps those that it admitted."""
        return self.directory / "join-secret"

    @property
    def node_credential(self) -> Path:
        """On gateway nodes only, in place of a client certificate."""
        return self.directory / "node-credential"

    @property
    def topology(self) -> Path:
        """Not secret, but like the secrets it must outlive the data directory."""
        return self.directory / "topology.json"

    @property
    def epoch(self) -> Path:
        """The highest epoch that this store node has seen. It too must outlive the data directory."""
        return self.directory / "epoch"

    @property
    def ca_certificate(self) -> Path:
        return self.directory / "ca.crt"

    @property
    def node_certificate(self) -> Path:
        """For TLS between machines. Only a store node's is valid for a client."""
        return self.directory / "node.crt"

    @property
    def node_key(self) -> Path:
        return self.directory / "node.key"

    @property
    def gateway_certificate(self) -> Path:
        """Presented to devices. Replace it and its key with a publicly trusted pair in production."""
        return self.directory / "gateway.crt"

    @property
    def gateway_key(self) -> Path:
        return self.directory / "gateway.key"


def compute_receipt_key_digest(files: SecretFiles) -> str:
    """Return a value that identifies the cluster. A trial restore has no key."""
    return compute_digest(read_secret(files.receipt_key) if files.receipt_key.exists() else b"").hex()
