"""What the manual promises beyond the checker's history, judged from outside the nodes."""

import asyncio
import contextlib
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

import aiohttp
from msgspec.structs import replace

from splitrank.admin.backup import restore_backup
from splitrank.admin.operator import Operator
from splitrank.aggregation.log import ShardLog
from splitrank.catalog.head import read_head
from splitrank.cluster.launcher import LocalCluster
from splitrank.config.node import DEFAULT_BASE_PORT, NodeConfig
from splitrank.errors import SplitRankError
from splitrank.membership.connections import open_stores
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.protocol.messages import MIN_BLOCK_COUNT, SYNC_PATH, SyncRequest, SyncResponse
from splitrank.protocol.token_format import get_device_id, parse_token
from splitrank.protocol.versions import Manifest, VersionKind
from splitrank.protocol.wire import decode_response, encode_message
from splitrank.simulation.scenarios.commands import DEVICE_NAMES, Commands
from splitrank.simulation.scenarios.ledger import Ledger, get_true_time
from splitrank.simulation.server_faults.procedures import ignore_progress, retry_while_unavailable
from splitrank.versions.audit import audit_version
from splitrank.versions.manifests import require_manifest

# A node that its heartbeats have called ready for this long serves every change from before that time.
MAX_READY_LAG_SECONDS = 30.0
_POLL_INTERVAL_SECONDS = 2.0
_PROBE_INTERVAL_SECONDS = 10.0


class Invariants:
    def __init__(self, cluster: LocalCluster, operator: Operator, commands: Commands, ledger: Ledger) -> None:
        self._cluster, self._operator, self._commands, self._ledger = cluster, operator, commands, ledger
        self._tokens = {name: parse_token(operator.issue_token(name)) for name in DEVICE_NAMES}
        self._publication_times: dict[Manifest, float] = {}  # When each was first seen.
        self._first_catalog_id = b""

    async def watch_cluster(self) -> NoReturn:
        store = self._operator.stores.control
        membership = MembershipFollower(self._operator.config, store)
        ready_times: dict[str, float] = {}
        if head := await retry_while_unavailable(lambda: read_head(store)):
            self._first_catalog_id = head.catalog_id
        while True:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
            previous_times, ready_times, now = ready_times, {}, get_true_time()
            with contextlib.suppress(SplitRankError):
                manifest = await require_manifest(store, await self._operator.get_latest_version())
                self._publication_times.setdefault(manifest, get_true_time())
                await membership.poll_store()
                for config in [node.config for node in self._cluster.nodes]:
                    if membership.is_ready(config.name) and config.name not in membership.list_silent_names(
                        1
                    ):
                        ready_times[config.name] = previous_times.get(config.name, now)
                        if now > ready_times[config.name] + MAX_READY_LAG_SECONDS + _PROBE_INTERVAL_SECONDS:
                            ready_times[config.name] = now - MAX_READY_LAG_SECONDS
                            await self.probe_node(config, MAX_READY_LAG_SECONDS + get_true_time() - now)

    async def probe_node(self, config: NodeConfig, max_age_seconds: float) -> None:
        """Check what the node answers, if it does, against everything older than `max_age_seconds`."""
        ledger, horizon = self._ledger, get_true_time() - max_age_seconds
        revisions = [revision for revision, time in self._commands.revision_times.items() if time < horizon]
        versions = [each.model.version for each, time in self._publication_times.items() if time < horizon]
        url = config.get_gateway_address(config.address).url + SYNC_PATH
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with asyncio.timeout(_POLL_INTERVAL_SECONDS), aiohttp.ClientSession() as session:
                for name, token in self._tokens.items():
                    request = SyncRequest(token=token, max_block_count=MIN_BLOCK_COUNT)
                    async with session.post(url, data=encode_message(request)) as answer:
                        body = await answer.read()
                    if answer.ok:
                        response = decode_response(body, SyncResponse)
                        served = response.catalog_revision, response.model_version
                        expected = max(revisions, default=0), max(versions, default=0)
                        ledger.expect(
                            "changes reach ready gateways",
                            served[0] >= expected[0] and served[1] >= expected[1],
                            f"{config.name} serves the revision and version {served}, expected {expected}",
                        )
                    if answer.ok or b"revoked" in body:
                        ledger.check_read(
                            "revocations last", f"revoked {name}", not answer.ok or None, horizon
                        )
                url = f"http://{config.address.host}:{config.address.admin_port}/v1/tokens"
                for name, secret in list(self._commands.secrets.items()):
                    headers = {"Authorization": f"Bearer {secret}"}
                    async with session.post(url, json={"device": "new"}, headers=headers) as answer:
                        if answer.ok:  # A restore may suspend a credential, so a refusal is no evidence.
                            ledger.check_read("revocations last", f"accepted {name}", True, horizon)

    async def _list_resumed_versions(self, manifests: Sequence[Manifest]) -> set[int]:
        """Return the first versions of the epochs that expired no upload of any shard."""
        stores, shards = self._operator.stores, range(len(manifests[0].log_ends))
        floors = [(await ShardLog(stores, shard).read_head()).expiry_floor for shard in shards]
        return {each.epoch for each in manifests if each.epoch > max(floors)}

    async def check_resumes(self, lost_upload_count: int) -> None:
        """Call this only if every epoch was that of a resume from intact disks."""
        head = await read_head(self._operator.stores.control)
        is_kept = head and head.catalog_id == self._first_catalog_id
        self._ledger.expect("a resume resets no library", is_kept, "the catalog has another identifier")
        self._ledger.expect(
            "a resume loses no upload", not lost_upload_count, f"{lost_upload_count} are lost"
        )

    async def check_lineage(self, manifests: Sequence[Manifest], *, allows_resume: bool) -> None:
        ledger = self._ledger
        resumed_versions = await self._list_resumed_versions(manifests) if allows_resume else set()
        for manifest, time in list(self._publication_times.items()):
            is_kept = manifest in manifests and (
                manifest.kind != VersionKind.RESTORE or manifest.epoch in resumed_versions
            )
            times = time, min(time, manifest.published_at)  # A later fault can delay the first read.
            ledger.expect(
                "only the operator accepts data loss",
                is_kept or any(ledger.may_be_lost("version", each) for each in times),
                f"version {manifest.model.version} was lost, or has started an epoch",
            )
        for version in (manifest.model.version for manifest in manifests):
            mismatches = (await audit_version(self._operator.stores, version)).mismatches
            ledger.expect(
                "every version passes its audit", not mismatches, f"version {version}: {mismatches}"
            )

    async def check_erasures(self) -> None:
        for store in self._operator.stores.groups:
            entries = [entry async for page in store.read_snapshot() for entry in page]
            for name, token in self._tokens.items():
                if any(
                    get_device_id(token) in value for key, value in entries if not key.startswith("access/")
                ):
                    self._ledger.check_read(
                        "erased devices leave no trace", f"erased {name}", None, get_true_time()
                    )

    async def check_backup(self, path: Path, start_time: float) -> None:
        """Restore the backup into a new cluster of one node."""
        cluster = LocalCluster.create(path.with_suffix(""), base_port=DEFAULT_BASE_PORT, hosts=["localhost"])
        config = replace(cluster.config, aggregation=self._operator.config.aggregation)
        async with await open_stores(config) as stores:
            operator = Operator(config, stores)
            try:
                await restore_backup(operator, path, ignore_progress)
                values = await self._commands.read_values(operator)
            except SplitRankError as error:
                return self._ledger.expect("a backup restores", False, str(error))
        for key, value in values.items():
            self._ledger.check_read("a backup restores", key, value, start_time)
        return None
