"""Uploads through the gateways' HTTP ports, and the checks of everything that the clients were told."""

import asyncio
import contextlib
import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass

import aiohttp

from fixtures.waiting import wait_until
from splitrank.protocol.messages import (
    MODELS_PATH,
    SYNC_PATH,
    UPLOADS_PATH,
    OutcomeStatus,
    SyncRequest,
    SyncResponse,
    UploadKind,
    UploadRequest,
    UploadResponse,
)
from splitrank.protocol.token_format import parse_token
from splitrank.protocol.tokens import issue_token
from splitrank.protocol.wire import decode_response, encode_message
from splitrank.runtime.secrets import load_token_keys
from splitrank.versions.manifests import read_manifests


@dataclass
class Upload:
    device: str
    receipt: bytes | None = None
    may_be_lost: bool = False
    is_lost: bool = False


class Traffic:
    def __init__(self, machines, session):
        self._machines, self._session = machines, session
        self._counter = itertools.count()
        self._uploads, self._catalog_revisions = [], []
        self._manifests = defaultdict(set)  # Every content that was seen under a version number.
        self._lost_versions, self._removed_item_ids = set(), []

    async def _send_request(self, node, path, message=None):
        url = f"http://127.0.0.1:{node.config.address.gateway_port}{path}"
        request = self._session.post(url, data=encode_message(message)) if message else self._session.get(url)
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with request as response:
                return await response.read() if response.ok else None

    def _issue_token(self, device):
        path = min(self._machines.saved_directory.glob("*/secrets/token-keys.json"))
        return parse_token(issue_token(load_token_keys(path), device))

    async def _send_sync(self, node, device, receipts=()):
        request = SyncRequest(token=self._issue_token(device), receipts=receipts)
        body = await self._send_request(node, SYNC_PATH, request)
        return body and decode_response(body, SyncResponse)

    async def attempt_upload(self, node):
        """Return the upload of a new device if it is acknowledged."""
        upload = Upload(f"phone-{next(self._counter)}")
        if not (response := await self._send_sync(node, upload.device)):
            return None
        version = response.model_version
        if manifest := await self._send_request(node, f"{MODELS_PATH}{version}"):
            self._manifests[version].add(manifest)
        self._uploads.append(upload)
        request = UploadRequest(self._issue_token(upload.device), bytes(16), version, UploadKind.DELTA, b"\1")
        if body := await self._send_request(node, UPLOADS_PATH, request):
            upload.receipt = decode_response(body, UploadResponse).receipt
        return body and upload

    async def send_upload(self, node):
        return await wait_until(lambda: self.attempt_upload(node))

    async def run(self):
        for index in itertools.count():
            if nodes := self._machines.nodes:
                await self.attempt_upload(nodes[index % len(nodes)])
            await asyncio.sleep(0.05)

    async def write_everything(self, index=0):
        """Change the catalog, publish a version and upload on it through every running node."""
        item_id = f"item-{len(self._catalog_revisions)}"
        nodes = [node for node in self._machines.nodes if node.is_running]
        await self.send_upload(self._machines.store_nodes[index])  # Waits for any election.
        async with self._machines.open_operator(index) as operator:
            self._catalog_revisions.append((await operator.apply_catalog_changes([], [item_id])).revision)
            version = (await operator.publish()).model.version
        self._removed_item_ids.append(item_id)

        async def upload_on_version(node):
            async def has_version():
                response = await self._send_sync(node, f"phone-{next(self._counter)}")
                return response and response.model_version >= version

            await wait_until(has_version)
            return await self.send_upload(node)

        return await asyncio.gather(*map(upload_on_version, nodes))

    async def write_lost_data(self, index=0):
        for upload in await self.write_everything(index):
            upload.is_lost = True
        self._removed_item_ids.pop()

    @contextlib.contextmanager
    def allow_loss(self):
        """What is first acknowledged or seen inside this block may be lost, and nothing else."""
        durable_devices = {upload.device for upload in self._uploads if upload.receipt}
        durable_versions = set(self._manifests)
        yield
        for upload in self._uploads:
            upload.may_be_lost |= upload.device not in durable_devices
        self._lost_versions |= self._manifests.keys() - durable_versions

    async def _fetch_outcome(self, upload):
        async def fetch_final_outcome():
            response = await self._send_sync(self._machines.nodes[-1], upload.device, (upload.receipt,))
            return response and response.outcomes[0].status != OutcomeStatus.PENDING and response.outcomes[0]

        return await wait_until(fetch_final_outcome)

    async def check_history(self):
        assert self._catalog_revisions == sorted(set(self._catalog_revisions))
        assert not [version for version, contents in self._manifests.items() if len(contents) > 1]
        async with self._machines.open_operator() as operator:
            await operator.publish()
            assert not await operator.catalog.find_items(self._removed_item_ids)
            receipt_counts = Counter()
            for upload in (upload for upload in self._uploads if upload.receipt):
                outcome = await self._fetch_outcome(upload)
                if outcome.status == OutcomeStatus.LOST:
                    assert upload.may_be_lost, upload
                else:
                    assert (outcome.status, upload.is_lost) == (OutcomeStatus.COUNTED, False), upload
                    receipt_counts[outcome.version] += 1
            tallied_counts = Counter(
                {
                    manifest.model.version: sum(tally.delta_count for tally in manifest.tallies)
                    for manifest in await read_manifests(operator.stores.control, 1, 10_000)
                }
            )
        assert self._manifests.keys() - self._lost_versions <= tallied_counts.keys()
        assert receipt_counts <= tallied_counts
        assert (tallied_counts - receipt_counts).total() <= sum(
            not upload.receipt for upload in self._uploads
        )


@contextlib.asynccontextmanager
async def run_traffic(machines):
    """Upload throughout the block, and check the history after it."""
    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(10)) as session:
        traffic = Traffic(machines, session)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(traffic.run()) for _ in range(2)]
            await traffic.write_everything()
            yield traffic
            await traffic.write_everything()
            for task in tasks:
                task.cancel()
        await traffic.check_history()
