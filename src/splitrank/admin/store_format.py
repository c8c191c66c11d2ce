"""Whether this release can decode the records that the store holds."""

from collections.abc import Awaitable, Callable

import msgspec

from splitrank.aggregation.status import get_shard_statuses
from splitrank.aggregation.version_records import read_latest_record
from splitrank.catalog.head import read_head
from splitrank.catalog.item import CatalogError
from splitrank.config.node import NodeConfig
from splitrank.feed_settings.records import read_settings
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.protocol.framing import ProtocolError
from splitrank.store.interface import StoreFormatError
from splitrank.store.stores import Stores
from splitrank.versions.manifests import read_manifest


async def check_store_format(config: NodeConfig, stores: Stores) -> None:
    """Raise StoreFormatError unless the records from which every reader starts can be decoded."""

    async def read_latest_manifest() -> None:
        if record := await read_latest_record(stores.control):
            await read_manifest(stores.control, record.version)

    readers: dict[str, Callable[[], Awaitable[object]]] = {
        "latest version": read_latest_manifest,
        "upload logs": lambda: get_shard_statuses(stores),
        "catalog": lambda: read_head(stores.control),
        "experiments and campaigns": lambda: read_settings(stores.control),
        "membership": MembershipFollower(config, stores.control).poll_store,
    }
    if config.is_gateway_node:
        del readers["upload logs"]
    for name, read_records in readers.items():
        try:
            await read_records()
        except (msgspec.DecodeError, ProtocolError, CatalogError) as error:
            raise StoreFormatError(
                f"this release cannot read the format of the store's {name} ({error}); run the release "
                "that wrote the store, and see CHANGELOG.md for the upgrade steps"
            ) from error
