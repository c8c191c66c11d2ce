"""Credentials of the admin API. A secret has 256 random bits, so its stored digest needs no salt."""

import hashlib
import re
from collections.abc import Callable, Collection

import msgspec
from msgspec.structs import replace

from splitrank.access.formats import (
    CREDENTIALS_NAME,
    Credential,
    CredentialEntry,
    Scope,
    create_suspension_entry,
    decode_credentials,
    get_content_format,
)
from splitrank.access.records import AccessFollower, AccessRecord, AccessRecords, load_copy, merge_records
from splitrank.environment import generate_secret, get_unix_time
from splitrank.errors import SplitRankError
from splitrank.runtime.secrets import SecretFiles, read_secret
from splitrank.store.interface import StoreReader

__all__ = ["Credential", "Scope"]

MAX_CREDENTIAL_COUNT = 256
_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._@-]{0,63}")


class UnknownCredentialError(SplitRankError):
    """No credential has the given name."""


class IssuedCredential(Credential, frozen=True, kw_only=True):
    secret: str


def _compute_digest(secret: bytes) -> bytes:
    return hashlib.sha256(secret).digest()


def _list_unrevoked(content: bytes) -> list[Credential]:
    credentials = [entry.credential for entry in decode_credentials(content) if not entry.is_revoked]
    return sorted(credentials, key=lambda credential: credential.created_at or 0)


async def list_credentials(records: AccessRecords) -> list[Credential]:
    return _list_unrevoked((await records.read_record(CREDENTIALS_NAME)).content)


async def create_credential(records: AccessRecords, name: str, scopes: Collection[Scope]) -> IssuedCredential:
    if not _NAME_PATTERN.fullmatch(name):
        raise SplitRankError(f"name must match {_NAME_PATTERN.pattern}, got {name[:100]!r}")
    if not scopes:
        raise SplitRankError(f"scopes must have at least one of {', '.join(Scope)}")
    credential = Credential(name, tuple(scope for scope in Scope if scope in scopes), int(get_unix_time()))
    secret = f"splitrank_{generate_secret()}"

    def add_entry(content: bytes, revision: int) -> bytes:
        if name in (names := [each.name for each in _list_unrevoked(content)]):
            raise SplitRankError(f"the credential {name!r} exists; revoke it, or choose another name")
        if len(names) >= MAX_CREDENTIAL_COUNT:
            raise SplitRankError(f"a cluster has at most {MAX_CREDENTIAL_COUNT} credentials; revoke one")
        entry = CredentialEntry(credential, _compute_digest(secret.encode()), revision=revision)
        return msgspec.msgpack.encode([*decode_credentials(content), entry])

    await records.update_record(CREDENTIALS_NAME, add_entry)
    return IssuedCredential(*msgspec.structs.astuple(credential), secret=secret)


async def _update_entries(
    records: AccessRecords, names: Collection[str], update_entry: Callable[[CredentialEntry], CredentialEntry]
) -> None:
    """Update the unrevoked credentials with `names`."""

    def update_content(content: bytes, revision: int) -> bytes:
        if unknown_names := set(names) - {each.name for each in _list_unrevoked(content)}:
            raise UnknownCredentialError(f"no credential has the name {min(unknown_names)[:100]!r}")
        entries = decode_credentials(content)
        for index, entry in enumerate(entries):
            if not entry.is_revoked and entry.credential.name in names:
                entries[index] = replace(update_entry(entry), revision=revision)
        return msgspec.msgpack.encode(entries)

    await records.update_record(CREDENTIALS_NAME, update_content)


async def revoke_credential(records: AccessRecords, name: str) -> None:
    await _update_entries(records, [name], lambda entry: replace(entry, is_revoked=True))


async def confirm_credentials(records: AccessRecords, names: Collection[str]) -> None:
    all_names = [credential.name for credential in await list_credentials(records)]
    if repeated_names := [name for name in names if all_names.count(name) > 1]:
        raise SplitRankError(
            f"the backup and the new store each had a credential {repeated_names[0]!r}; revoke it, "
            "and create it again"
        )
    await _update_entries(
        records, names, lambda entry: replace(entry, credential=replace(entry.credential, is_suspended=False))
    )


async def suspend_credentials(records: AccessRecords, *merged_records: AccessRecord) -> None:
    """Suspend every credential. Those of `merged_records` are added in the same commit."""

    def update_content(content: bytes, revision: int) -> bytes:
        entries = [*decode_credentials(content), create_suspension_entry(revision)]
        return get_content_format(CREDENTIALS_NAME).merge_contents([msgspec.msgpack.encode(entries)])

    await records.update_record(CREDENTIALS_NAME, update_content, *merged_records)


class CredentialVerifier(AccessFollower):
    """Answers from memory. It starts from a store node's copy, so there it needs no store."""

    def __init__(self, store: StoreReader, files: SecretFiles) -> None:
        super().__init__(store, (CREDENTIALS_NAME,), self._load_credentials)
        self._admin_digest = b""  # A gateway node does not accept that credential.
        if not files.node_credential.exists():
            if not (admin_secret := read_secret(files.admin_credential).strip()):
                raise SplitRankError(f"{files.admin_credential} is empty; write a long random string to it")
            self._admin_digest = _compute_digest(admin_secret)
        self._record = AccessRecord()
        self._load_credentials(CREDENTIALS_NAME, load_copy(files, CREDENTIALS_NAME))

    def _load_credentials(self, name: str, record: AccessRecord) -> None:
        self._record = merge_records(name, self._record, record)
        self._credentials = {
            entry.digest or self._admin_digest: entry.credential
            for entry in decode_credentials(self._record.content)
            if not entry.is_revoked and not entry.credential.is_suspended
        }

    @property
    def has_credential_list(self) -> bool:
        return self.has_polled or self._record.revision > 0

    def is_initial_secret(self, secret: str) -> bool:
        return _compute_digest(secret.encode(errors="replace")) == self._admin_digest

    def find_credential(self, secret: str) -> Credential | None:
        """The time of the lookup depends only on digests, which reveal nothing about a secret."""
        return self._credentials.get(_compute_digest(secret.encode(errors="replace")))
