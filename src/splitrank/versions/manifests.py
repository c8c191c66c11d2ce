"""Reading the manifests of published versions from the store."""

from splitrank.aggregation.encoding import decode_versioned
from splitrank.aggregation.version_records import MAX_VERSION, VersionError
from splitrank.protocol.versions import Manifest
from splitrank.store.interface import StoreReader


def get_manifest_key(version: int) -> str:
    return f"versions/manifests/{version:010}"


async def read_manifest(store: StoreReader, version: int) -> Manifest | None:
    value = await store.get_value(get_manifest_key(version))
    return None if value is None else decode_versioned(value, Manifest)


async def require_manifest_and_frame(store: StoreReader, version: int) -> tuple[Manifest, bytes]:
    """The frame has the published bytes, to which a new encoding would add later releases' fields."""
    if (value := await store.get_value(get_manifest_key(version))) is None:
        raise VersionError(
            f"version {version} was never published; `splitrank versions` lists those that were"
        )
    return decode_versioned(value, Manifest), value[1:]


async def require_manifest(store: StoreReader, version: int) -> Manifest:
    return (await require_manifest_and_frame(store, version))[0]


async def read_manifests(store: StoreReader, first_version: int, limit: int) -> list[Manifest]:
    """Return up to `limit` manifests from `first_version` on. Numbers are skipped only by a restore."""
    entries = await store.get_range(
        get_manifest_key(max(first_version, 1)), get_manifest_key(MAX_VERSION + 1), limit
    )
    return [decode_versioned(value, Manifest) for _, value in entries]


async def count_versions_after(store: StoreReader, base_version: int, last: Manifest) -> int:
    """Return the number of versions in (base_version, last]. An epoch skips numbers."""
    count = 0
    while last.epoch > base_version:
        count += last.model.version - last.epoch + 1
        last = await require_manifest(store, (await require_manifest(store, last.epoch)).parent_version)
    return count + last.model.version - base_version


async def read_last_manifests(store: StoreReader, last_version: int, limit: int) -> list[Manifest]:
    """Return the last `limit` manifests through `last_version`, oldest first and across epochs."""
    manifests: list[Manifest] = []
    while last_version and (count := limit - len(manifests)) > 0:
        start_key = get_manifest_key(max(last_version - count + 1, 1))
        if not (entries := await store.get_range(start_key, get_manifest_key(last_version + 1), count)):
            break
        manifests[:0] = [decode_versioned(value, Manifest) for _, value in entries]
        last_version = manifests[0].parent_version
    return manifests
