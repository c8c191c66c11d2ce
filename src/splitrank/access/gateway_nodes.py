"""The credential with which a gateway node identifies itself to store nodes, and its revocation."""

import hmac

import msgspec

from splitrank.access.formats import GATEWAYS_NAME, decode_gateways
from splitrank.access.records import AccessFollower, AccessRecord, AccessRecords, load_copy, merge_records
from splitrank.config.node import NodeAddress
from splitrank.errors import SplitRankError
from splitrank.runtime.files import get_file_stamp
from splitrank.runtime.secrets import SecretFiles, read_secret
from splitrank.store.interface import StoreReader


class NodeCredentialError(SplitRankError):
    """A node credential is malformed, of another cluster, or revoked."""


class GatewayIdentity(msgspec.Struct, frozen=True, array_like=True):
    name: str
    hosts: tuple[str, str]  # `host` and `public_host`, which its certificates name.
    revocation_revision: int  # Of the name's last revocation before the node joined.


async def revoke_gateway_node(records: AccessRecords, name: str) -> None:
    """Revoke the credentials issued so far for `name`. A later machine may join under that name."""
    await records.update_record(
        GATEWAYS_NAME,
        lambda content, revision: msgspec.msgpack.encode(decode_gateways(content) | {name: revision}),
    )


class GatewayAuthenticator(AccessFollower):
    """Issues and verifies node credentials on a store node.

    A credential is an identity and its MAC. The key is the authority's, which no gateway node knows, together
    with the join secret. So deleting a join secret revokes every node that has joined with it.
    """

    def __init__(self, store: StoreReader, files: SecretFiles) -> None:
        super().__init__(store, (GATEWAYS_NAME,), self._load_revocations)
        self._files = files
        self._record = AccessRecord()
        self._load_revocations(GATEWAYS_NAME, load_copy(files, GATEWAYS_NAME))
        self._keys: list[bytes] = []
        self._key_stamps: object = None

    def _load_revocations(self, name: str, record: AccessRecord) -> None:
        self._record = merge_records(name, self._record, record)
        self._revocation_revisions = decode_gateways(self._record.content)

    def _compute_macs(self, encoded_identity: bytes) -> list[bytes]:
        files = self._files
        if (
            stamps := [get_file_stamp(files.authority), get_file_stamp(files.join_secret)]
        ) != self._key_stamps:
            authority = read_secret(files.authority).strip()
            self._keys = [authority + secret for secret in read_secret(files.join_secret).split()]
            self._key_stamps = stamps
        return [hmac.digest(key, encoded_identity, "sha256").hex().encode() for key in self._keys]

    def issue_credential(self, address: NodeAddress) -> bytes:
        revision = self._revocation_revisions.get(address.name, 0)
        encoded = msgspec.json.encode(
            GatewayIdentity(address.name, (address.host, address.public_host), revision)
        )
        return self._compute_macs(encoded)[0] + b"." + encoded

    def verify_credential(self, credential: bytes) -> GatewayIdentity:
        mac, _, encoded = credential.partition(b".")
        if any(hmac.compare_digest(mac, expected) for expected in self._compute_macs(encoded)):
            identity = msgspec.json.decode(encoded, type=GatewayIdentity)
            if identity.revocation_revision >= self._revocation_revisions.get(identity.name, 0):
                return identity
        raise NodeCredentialError("this gateway node's credential is revoked, or is of another cluster")
