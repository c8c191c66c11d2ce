"""Credentials of the admin API. A secret has 256 random bits, so its stored digest needs no salt."""

import hashlib
import re
from collections.abc import Collection
from enum import StrEnum

import msgspec

from splitrank.access.records import AccessFollower, AccessRecord, AccessRecords
from splitrank.environment import generate_secret, get_unix_time
from splitrank.errors import SplitRankError
from splitrank.runtime.secrets import SecretFiles, read_secret
from splitrank.store.interface import Store

ADMIN_NAME = "admin"  # The credential whose secret is each node's `admin-credential` file.
MAX_CREDENTIAL_COUNT = 256
_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._@-]{0,63}")
_RECORD_NAME = "credentials"


class Scope(StrEnum):
    METRICS = "metrics"
    TOKENS = "tokens"
    CATALOG = "catalog"
    OPERATION = "operation"
    CREDENTIALS = "credentials"


class UnknownCredentialError(SplitRankError):
    """No credential has the given name."""


class Credential(msgspec.Struct, frozen=True):
    name: str
    scopes: tuple[Scope, ...]
    created_at: int | None = None  # Unix time.


class IssuedCredential(Credential, frozen=True, kw_only=True):
    secret: str


class _Entry(msgspec.Struct, frozen=True):
    credential: Credential
    digest: bytes | None  # None for the secret in the `admin-credential` file.


def _compute_digest(secret: bytes) -> bytes:
    return hashlib.sha256(secret).digest()


def _decode_entries(content: bytes) -> dict[str, _Entry]:
    if not content:
        return {ADMIN_NAME: _Entry(Credential(ADMIN_NAME, tuple(Scope)), None)}
    return msgspec.msgpack.decode(content, type=dict[str, _Entry])


async def list_credentials(records: AccessRecords) -> list[Credential]:
    entries = _decode_entries((await records.read_record(_RECORD_NAME)).content)
    return [entry.credential for entry in entries.values()]


async def create_credential(records: AccessRecords, name: str, scopes: Collection[Scope]) -> IssuedCredential:
    if not _NAME_PATTERN.fullmatch(name):
        raise SplitRankError(f"name must match {_NAME_PATTERN.pattern}, got {name[:100]!r}")
    if not scopes:
        raise SplitRankError(f"scopes must have at least one of {', '.join(Scope)}")
    credential = Credential(name, tuple(scope for scope in Scope if scope in scopes), int(get_unix_time()))
    secret = f"splitrank_{generate_secret()}"

    def add_entry(content: bytes) -> bytes:
        if name in (entries := _decode_entries(content)):
            raise SplitRankError(f"the credential {name!r} exists; revoke it, or choose another name")
        if len(entries) >= MAX_CREDENTIAL_COUNT:
            raise SplitRankError(f"a cluster has at most {MAX_CREDENTIAL_COUNT} credentials; revoke one")
        return msgspec.msgpack.encode(entries | {name: _Entry(credential, _compute_digest(secret.encode()))})

    await records.update_record(_RECORD_NAME, add_entry)
    return IssuedCredential(*msgspec.structs.astuple(credential), secret=secret)


async def revoke_credential(records: AccessRecords, name: str) -> None:
    def remove_entry(content: bytes) -> bytes:
        if (entries := _decode_entries(content)).pop(name, None) is None:
            raise UnknownCredentialError(f"no credential has the name {name[:100]!r}")
        return msgspec.msgpack.encode(entries)

    await records.update_record(_RECORD_NAME, remove_entry)


class CredentialVerifier(AccessFollower):
    """Answers from memory. It starts from the node's copy, so it needs no store."""

    def __init__(self, store: Store, files: SecretFiles) -> None:
        super().__init__(store, _RECORD_NAME, self._load_credentials)
        if not (admin_secret := read_secret(files.admin_credential).strip()):
            raise SplitRankError(f"{files.admin_credential} is empty; write a long random string to it")
        self._admin_digest = _compute_digest(admin_secret)
        self._load_credentials(_RECORD_NAME, AccessRecord())
        self.offer_record(_RECORD_NAME, AccessRecords(store, files.access_directory).load_copy(_RECORD_NAME))

    async def poll_store(self) -> None:
        await self.refresh()

    def _load_credentials(self, _: str, record: AccessRecord) -> None:
        entries = _decode_entries(record.content).values()
        self._credentials = {entry.digest or self._admin_digest: entry.credential for entry in entries}

    def find_credential(self, secret: str) -> Credential | None:
        """The time of the lookup depends only on digests, which reveal nothing about a secret."""
        return self._credentials.get(_compute_digest(secret.encode(errors="replace")))
