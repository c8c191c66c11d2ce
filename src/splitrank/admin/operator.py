"""What an operator can do to a cluster. It acts on the store, so any node's configuration gives access."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncIterator, Callable, Collection, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitrank.access import credentials, gateway_nodes, revocations
from splitrank.access.change_log import ChangeLog
from splitrank.access.records import AccessRecords
from splitrank.admin.command_limits import CommandLimiter
from splitrank.admin.device_batches import DeviceBatcher
from splitrank.admin.epoch_numbers import describe_empty_store, require_restored_store
from splitrank.admin.erasures import record_erasure_bounds
from splitrank.admin.preloading import wait_for_preloading
from splitrank.admin.status import ClusterStatus, StatusReader
from splitrank.aggregation.version_records import read_latest_record
from splitrank.catalog.blobs import get_cache_directory
from splitrank.catalog.differences import Change, ChangeResult, RecallResult, create_change, list_operations
from splitrank.catalog.head import read_served_space, read_space_condition
from splitrank.catalog.held_out import Source, build_validation_set, refresh_validation_set
from splitrank.catalog.import_sources import ImportSource, ItemList
from splitrank.catalog.item import CatalogItem
from splitrank.catalog.lost_garbage import delete_lost_garbage
from splitrank.catalog.orders import RelatedItems, RelationCounts, Sequences
from splitrank.catalog.patches import Upsert
from splitrank.catalog.view import HELD_OUT, CatalogView
from splitrank.catalog.writer import CatalogSummary, CatalogWriter
from splitrank.config.node import NodeConfig
from splitrank.environment import wait_for_settled_time
from splitrank.errors import SplitRankError
from splitrank.feed_settings.campaigns import CampaignResult, list_conflicts
from splitrank.feed_settings.records import SettingsEditor
from splitrank.membership.connections import open_stores
from splitrank.membership.heartbeats import Controls, read_latest_time, update_controls
from splitrank.model.shapes import decode_manifest_weights, get_layout
from splitrank.model.weights import decode_weights
from splitrank.protocol.tokens import DEFAULT_LIFETIME_DAYS
from splitrank.protocol.versions import Manifest
from splitrank.runtime.secrets import SecretFiles, load_token_keys
from splitrank.runtime.shared_calls import SharedCall
from splitrank.runtime.tokens import issue_token
from splitrank.store.fencing import FencedStore, fence_store
from splitrank.store.interface import StoreUnavailableError
from splitrank.store.quota import StoreFullError
from splitrank.store.stores import Stores
from splitrank.versions import releases
from splitrank.versions.clock import read_cluster_time
from splitrank.versions.erasure import erase_uploads
from splitrank.versions.fitting import fit_weights
from splitrank.versions.lineage import Version, read_parent
from splitrank.versions.manifests import require_manifest

ProgressCallback = Callable[[str, float], None]

_PRELOAD_TIMEOUT_SECONDS = 10.0
_PRELOAD_TIMEOUT_SECONDS_PER_ITEM = 20e-6
_ROLLBACK_PRELOAD_TIMEOUT_SECONDS = 5.0  # A rollback is urgent, and only a restarted node lacks its space.
_CLOCK_TIMEOUT_SECONDS = 15.0
_MAX_LOGGED_NAME_COUNT = 200
_DEVICES_PER_COMMAND = 100  # They count as one more pending command.


class ErasureResult(msgspec.Struct, frozen=True):
    device_count: int
    upload_count: int


class CommandContext(NamedTuple):
    """What a command writes through, so that it cannot continue after a restore."""

    stores: Stores
    catalog: CatalogWriter
    incarnation: bytes


class Operator:
    def __init__(self, config: NodeConfig, stores: Stores) -> None:
        self.config = config
        self.stores = stores
        self.catalog = CatalogWriter(stores.control, get_cache_directory(config))  # Not fenced: for reads.
        self.change_log = ChangeLog(config.name)
        self.feed = SettingsEditor(stores.control, functools.partial(self.run_command, lock_name="settings"))
        self._limiter = CommandLimiter()
        self._device_batcher = DeviceBatcher()
        self._access_lock = asyncio.Lock()
        self._context: CommandContext | None = None
        self._shared_start = SharedCall(lambda: self.start_command())

    async def start_command(self) -> CommandContext:
        """Only the control group is fenced: commands write to no other, and must work while one is down."""
        control = await fence_store(self.stores.control)
        if not await wait_for_settled_time(_CLOCK_TIMEOUT_SECONDS):
            raise StoreUnavailableError("this node has not compared its clock with the others yet; try again")
        if self._context is None or self._context.incarnation != control.incarnation:
            catalog = CatalogWriter(control, get_cache_directory(self.config))
            self._context = CommandContext(self.stores.replace_control(control), catalog, control.incarnation)
        return self._context

    @contextlib.asynccontextmanager
    async def run_command(
        self, action: str, detail: str = "", *, lock_name: str = "", device_count: int = 0
    ) -> AsyncIterator[CommandContext]:
        """Start a command, and enter it in the change log with its outcome.

        Commands that repeat a compare-and-set of one key need a common `lock_name`, unless they are batched.
        """
        async with self._limiter.admit_command(action, 1 + device_count // _DEVICES_PER_COMMAND, lock_name):
            context = await self.start_command()
            async with self.change_log.record_command(context.stores.control, action, detail):
                yield context

    async def import_catalog(
        self,
        items: list[CatalogItem] | ImportSource,
        report_progress: ProgressCallback | None = None,
        *,
        check_replacement: Callable[[int], None] | None = None,
        may_start_cluster: bool = True,
        source_version: int | None = None,
        accepts_data_loss: bool = False,
    ) -> ChangeResult:
        """See `Importer.import_items`. With `may_start_cluster`, a first import publishes version 1."""
        source = items if isinstance(items, ImportSource) else ItemList(items)
        async with self.run_command("catalog import", source.size_text) as (stores, catalog, _):
            await require_restored_store(self.config, stores.control, may_start_cluster=may_start_cluster)
            if accepts_data_loss:
                await delete_lost_garbage(stores.control)
            result = await catalog.import_items(
                source,
                report_progress,
                check_replacement=check_replacement,
                source_version=source_version,
                accepts_data_loss=accepts_data_loss,
            )
            if source.file_layout:
                await catalog.set_file_layout(source.file_layout)
            feature_space = (await _require_summary(catalog)).feature_spaces[0]
            if not await self.get_latest_version():  # Devices may hold an erased cluster's switch revision.
                await update_controls(stores.control)
            await releases.publish_initial_version(self.config, stores, feature_space, read_space_condition)
            return result

    async def apply_catalog_changes(
        self,
        upserts: Sequence[Upsert] = (),
        removed_item_ids: Sequence[str] = (),
        *,
        source_version: int | None = None,
        allows_skus: bool = False,
    ) -> ChangeResult:
        operations = list_operations(upserts, removed_item_ids, source_version)
        return await self.submit_catalog_change(create_change(operations, allows_skus=allows_skus))

    async def submit_catalog_change(self, change: Change) -> ChangeResult:
        stores, catalog, _ = await self._shared_start.get_result()
        result = await catalog.submit_change(change)
        changes = {
            "upsert": [each.item_id for each in change.operations if each.upsert],
            "remove": [each.item_id for each in change.operations if not each.upsert],
        }
        detail = "; ".join(
            f"{verb} {_join_names(item_ids)}" for verb, item_ids in changes.items() if item_ids
        )
        await self.change_log.record_item_change(stores.control, detail)
        return result

    async def reset_source_versions(self) -> None:
        async with self.run_command("catalog reset-source-versions") as (_, catalog, _):
            await catalog.reset_source_versions()

    async def set_recalls(self, item_ids: Sequence[str], *, is_recalled: bool) -> RecallResult:
        action = "catalog recall" if is_recalled else "catalog lift-recall"
        async with self.run_command(action, _join_names(item_ids)) as (_, catalog, _):
            return await catalog.set_recalls(item_ids, is_recalled=is_recalled)

    async def import_orders(self, orders: Sequences, *, is_append: bool = False) -> RelationCounts:
        return await self._import_sequences("orders", orders, is_append)

    async def import_views(self, views: Sequences, *, is_append: bool = False) -> RelationCounts:
        return await self._import_sequences("views", views, is_append)

    async def _import_sequences(self, source: Source, rows: Sequences, is_append: bool) -> RelationCounts:
        """While `accepts_fitted_weights` holds, the import also publishes weights that are fitted to it."""
        async with self.run_command(f"catalog import-{source}", "--append" * is_append) as (
            stores,
            catalog,
            _,
        ):
            revision = (await catalog.load_view())[1].get_max_revision(HELD_OUT)
            counts = await catalog.import_sequences(source, rows, is_append=is_append)
            if (await catalog.load_view())[1].get_max_revision(HELD_OUT) == revision:  # Most appends.
                return counts
            latest, view = await self._refresh_validation_set(stores, catalog)
            if not await releases.accepts_fitted_weights(stores.control, latest):
                return counts
            base = latest.manifest
            validation_set = await asyncio.to_thread(build_validation_set, view, base.model.feature_space)
            if validation_set is None:
                return counts
            weights = await asyncio.to_thread(fit_weights, validation_set, decode_manifest_weights(base))
            if weights is None:
                return counts
            manifest = await releases.publish_fitted_weights(
                self.config, stores, weights, base, validation_set.source, view.get_max_revision(HELD_OUT)
            )
            return replace(counts, fitted_version=manifest.model.version) if manifest else counts

    async def _refresh_validation_set(
        self, stores: Stores, catalog: CatalogWriter
    ) -> tuple[Version, CatalogView]:
        """Make every fold after an import use its set. Return the version and the view that it is for."""
        latest = await read_parent(self.config.aggregation, stores.control)
        _, view = await catalog.load_view()
        with contextlib.suppress(StoreFullError):  # The import is committed, and maintenance retries this.
            await refresh_validation_set(
                stores.control, view, latest.manifest.model.feature_space, self.config.time_scale
            )
        return latest, view

    async def import_related_items(self, related_items: RelatedItems | None) -> RelationCounts:
        async with self.run_command("catalog import-related") as (stores, catalog, _):
            counts = await catalog.import_related_items(related_items)
            await self._refresh_validation_set(stores, catalog)
            return counts

    async def reencode_catalog(self, report_progress: ProgressCallback | None = None) -> Manifest:
        """Build a new feature space and publish a version in it once the nodes have loaded it."""
        async with self.run_command("catalog reencode") as (stores, catalog, _):
            feature_space = await catalog.reencode(report_progress)
            summary = await _require_summary(catalog)
            if report_progress:
                report_progress("Waiting for the nodes to load the feature space", 0.0)
            timeout_seconds = (
                _PRELOAD_TIMEOUT_SECONDS + _PRELOAD_TIMEOUT_SECONDS_PER_ITEM * summary.item_count
            )
            await wait_for_preloading(self.config, self.stores.control, feature_space, timeout_seconds)
            # Counts the buffered uploads, which the new space would make stale.
            await releases.publish_now(self.config, stores)
            return await releases.publish_feature_space(
                self.config, stores, feature_space, read_space_condition
            )

    async def get_latest_version(self) -> int:
        """Return 0 before the first import."""
        record = await read_latest_record(self.stores.control)
        return 0 if record is None else record.version

    async def publish(self) -> Manifest:
        async with self.run_command("publish", lock_name="publish") as (stores, _, _):
            return await releases.publish_now(self.config, stores)

    async def publish_weights(self, weights: NDArray[np.floating]) -> Manifest:
        async with self.run_command("publish weights") as (stores, _, _):
            return await releases.publish_weights(self.config, stores, weights)

    async def roll_back(self, version: int) -> Manifest:
        async with self.run_command("rollback", f"to version {version}", lock_name="rollback") as (
            stores,
            _,
            _,
        ):
            feature_space = (await require_manifest(stores.control, version)).model.feature_space
            is_served = feature_space == await read_served_space(stores.control)
            is_kept = await read_space_condition(stores.control, feature_space) is not None
            latest = (await read_parent(self.config.aggregation, stores.control)).manifest.model
            if not is_kept and latest.reference_weights and latest.reference_version == version:
                # The alert names this version, and its weights were carried into the current feature space.
                weights = decode_weights(latest.reference_weights, get_layout(latest.shape).weight_count)
                return await releases.publish_weights(self.config, stores, weights)
            if is_kept and not is_served:
                await wait_for_preloading(
                    self.config, stores.control, feature_space, _ROLLBACK_PRELOAD_TIMEOUT_SECONDS
                )
            return await releases.roll_back(self.config, stores, version, read_space_condition)

    async def set_controls(self, **changes: bool) -> Controls:
        detail = ", ".join(f"{name}={value}" for name, value in changes.items())
        async with self.run_command("switch", detail, lock_name="switch") as (stores, _, _):
            # Devices would keep the switch of an empty store after the real one has returned.
            if (record := await read_latest_record(stores.control)) is None:
                raise SplitRankError(f"cannot set a switch, because {describe_empty_store(self.config)}")
            return await update_controls(stores.control, record.epoch, **changes)

    def get_access_records(self, stores: Stores) -> AccessRecords:
        return AccessRecords(
            stores.control,
            SecretFiles(self.config.secrets_directory),
            lambda store: read_cluster_time(store, self.config.time_scale),
            read_latest_time,
            self._access_lock,
        )

    async def list_credentials(self) -> list[credentials.Credential]:
        return await credentials.list_credentials(self.get_access_records(self.stores))

    async def create_credential(
        self, name: str, scopes: Collection[credentials.Scope]
    ) -> credentials.IssuedCredential:
        detail = f"{name}: {', '.join(scopes)}"
        async with self.run_command("credential create", detail, lock_name="new credential") as (
            stores,
            _,
            _,
        ):
            return await credentials.create_credential(self.get_access_records(stores), name, scopes)

    async def revoke_credential(self, name: str) -> None:
        async with self.run_command("credential revoke", name, lock_name="credential") as (stores, _, _):
            await credentials.revoke_credential(self.get_access_records(stores), name)

    async def confirm_credentials(self, names: Sequence[str]) -> None:
        async with self.run_command("credential confirm", _join_names(names)) as (stores, _, _):
            await credentials.confirm_credentials(self.get_access_records(stores), names)

    async def revoke_gateway_node(self, name: str) -> None:
        async with self.run_command("cluster revoke-gateway", name) as (stores, _, _):
            await gateway_nodes.revoke_gateway_node(self.get_access_records(stores), name)

    async def revoke_devices(self, devices: Sequence[str], days: float | None = None) -> None:
        device_ids = revocations.compute_device_ids(devices)
        async with self.run_command(
            "device revoke", _join_names(devices), device_count=len(devices)
        ) as context:
            records = self.get_access_records(context.stores)
            await self._device_batcher.run_action(
                ("revoke", context.incarnation, days),
                device_ids,
                lambda ids: revocations.revoke_devices(records, ids, days),
            )

    async def reinstate_devices(self, devices: Sequence[str]) -> None:
        device_ids, detail = revocations.compute_device_ids(devices), _join_names(devices)
        async with self.run_command("device reinstate", detail, device_count=len(devices)) as context:
            await self._device_batcher.run_action(
                ("reinstate", context.incarnation), device_ids, functools.partial(self._end_refusals, context)
            )

    async def _end_refusals(self, context: CommandContext, device_ids: set[bytes]) -> None:
        records = self.get_access_records(context.stores)
        if erased_ids := await revocations.select_erased_devices(records, device_ids):
            await record_erasure_bounds(self.config, await self._fence_log_groups(context), erased_ids)
        await revocations.reinstate_devices(records, device_ids)

    async def _fence_log_groups(self, context: CommandContext) -> Stores:
        stores = Stores(
            (context.stores.control, *[await fence_store(each) for each in self.stores.groups[1:]])
        )
        # A restore takes the control group first, so after this check no fence is that of a restore.
        await FencedStore(self.stores.control, context.incarnation).check_incarnation()
        return stores

    async def erase_devices(
        self, devices: Sequence[str], days: float = DEFAULT_LIFETIME_DAYS
    ) -> ErasureResult:
        """Refuse the uploads of `devices` for `days`, and remove their identity from the stored uploads."""
        device_ids = revocations.compute_device_ids(devices)
        async with self.run_command(
            "device erase", f"count {len(device_ids)}", device_count=len(devices)
        ) as context:
            records, batcher = self.get_access_records(context.stores), self._device_batcher
            await batcher.run_action(
                ("list", context.incarnation, days),
                device_ids,
                lambda ids: revocations.record_erasures(records, ids, days),
            )
            stores = await self._fence_log_groups(context)
            upload_count = await batcher.run_action(
                ("erase", context.incarnation),
                device_ids,
                lambda ids: erase_uploads(self.config, stores, ids),
            )
            return ErasureResult(len(device_ids), upload_count)

    async def set_campaign(self, name: str, /, **fields: object) -> CampaignResult:
        """See `SettingsEditor.set_campaign`. The result names what keeps items from being placed."""
        campaign = await self.feed.set_campaign(name, **fields)
        items = await self.catalog.find_items(campaign.item_ids) if await self.catalog.get_summary() else {}
        product_ids = {sku: item.item_id for item in items.values() for sku in item.skus}
        product_ids |= {key: item.item_id for key, item in items.items()}
        warnings = list_conflicts(name, campaign, (await self.feed.read_settings()).campaigns, product_ids)

        def is_available(item: CatalogItem) -> bool:
            offers = map(item.resolve_offer, campaign.regions)
            return any(offer.available for offer in offers) if campaign.regions else item.is_listed

        unavailable_ids = sorted(item_id for item_id, item in items.items() if not is_available(item))
        if unavailable_ids and campaign.action != "bury":
            warnings.append(
                f"these items are not placed while they are unavailable: {', '.join(unavailable_ids)}"
            )
        return CampaignResult([item_id for item_id in campaign.item_ids if item_id not in items], warnings)

    async def get_status(self) -> ClusterStatus:
        return await StatusReader(self.config, self.stores, self.catalog).read_status()

    def issue_token(self, device: str, **claims: Any) -> str:
        """Read the key file and call `protocol.tokens.issue_token`. For many tokens, call that directly."""
        token_keys = load_token_keys(SecretFiles(self.config.secrets_directory).token_keys)
        return issue_token(token_keys, device, **claims)


def _join_names(names: Sequence[str]) -> str:
    prefix = f"{len(names)}, starting with " if len(names) > _MAX_LOGGED_NAME_COUNT else ""
    return prefix + ", ".join(names[:_MAX_LOGGED_NAME_COUNT])


async def _require_summary(catalog: CatalogWriter) -> CatalogSummary:
    if (summary := await catalog.get_summary()) is None:
        raise SplitRankError("the catalog was erased while this command ran; check `splitrank status`")
    return summary


async def _wait_for_store(stores: Stores, timeout: float) -> None:
    deadline = asyncio.get_running_loop().time() + timeout
    while True:
        try:
            await read_latest_record(stores.control)
            return
        except StoreUnavailableError as error:
            if asyncio.get_running_loop().time() > deadline:
                raise StoreUnavailableError(
                    f"{error}; start a majority of the nodes, or read in their logs what they wait for"
                ) from error
            await asyncio.sleep(0.2)


@contextlib.asynccontextmanager
async def open_operator(config: NodeConfig, *, timeout: float = 120.0) -> AsyncIterator[Operator]:
    """Yield an operator once the store answers, which must happen within `timeout` seconds."""
    stores = await open_stores(config, is_command=True)
    try:
        await _wait_for_store(stores, timeout)
        yield Operator(config, stores)
    finally:
        await stores.close()
