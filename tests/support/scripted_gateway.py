"""An in-memory gateway whose versions and catalog a test controls, and a device driven on a virtual clock."""

import base64
import math
from random import Random

import msgspec
import numpy as np

from splitrank.device import Device, DeviceOptions, MemoryStorage, Observer
from splitrank.device.clock import Clock
from splitrank.device.exchange import Response
from splitrank.model.weights import FEATURE_SCHEMA, create_initial_weights, encode_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import decode_frame, encode_frame
from splitrank.protocol.groups import DisplayFields, encode_group
from splitrank.protocol.items import ITEM_DTYPE, VECTOR_DIMENSION, pack_vectors
from splitrank.protocol.messages import (
    SYNC_PATH,
    CatalogChanges,
    GatewayAddress,
    Outcome,
    OutcomeStatus,
    PriceChange,
    SyncRequest,
    SyncResponse,
    UploadRequest,
    UploadResponse,
)
from splitrank.protocol.refusals import HTTP_STATUSES, Refusal
from splitrank.protocol.token_format import TOKEN_SIZE
from splitrank.protocol.versions import Model

GATEWAYS = tuple(GatewayAddress(f"https://{name}.test", f"https://{name}.test:444") for name in "abc")
GROUP_SIZE = 10
CATEGORY_COUNT = 15
DICTIONARY = b"https://images.test/Category Brand "


def create_token(device_byte=1, nonce_byte=0):
    token = b"\x01\x01" + bytes([device_byte]) * 16
    return base64.urlsafe_b64encode(token.ljust(TOKEN_SIZE, bytes([nonce_byte]))).decode()


def create_group(feature_space, group_number):
    """Return consecutive items of one category, with vectors that depend on `feature_space`."""
    numbers = np.arange(GROUP_SIZE) + group_number * GROUP_SIZE
    category = group_number % CATEGORY_COUNT + 1
    items = np.zeros(GROUP_SIZE, ITEM_DTYPE)
    items["item_number"] = numbers
    items["category"] = category
    items["department"] = category // 3 + 1
    items["brand"] = numbers * 5 % 23
    items["price_bucket"] = 40 + numbers * 7 % 20
    items["typical_price_bucket"] = 50 * (numbers % 5 > 0)
    items["popularity"] = 150 + numbers * 37 % 50
    center = np.random.default_rng([*feature_space, category]).normal(size=VECTOR_DIMENSION)
    vectors = center + np.random.default_rng(group_number).normal(size=(GROUP_SIZE, VECTOR_DIMENSION))
    items["vector"] = pack_vectors(vectors / np.linalg.norm(vectors, axis=1, keepdims=True))
    displays = [
        DisplayFields(
            f"item-{number}", f"Café item {number}", f"Category {category}", "Brand", "10.00",
            f"https://images.test/{number}.jpg",
        )
        for number in numbers
    ]  # fmt: skip
    return encode_group(feature_space, items, displays, DICTIONARY)


def create_refusal(code, retry_after_ms=0):
    return int(HTTP_STATUSES[code]), msgspec.json.encode(Refusal(code, "refused", retry_after_ms))


class VirtualClock(Clock):
    def __init__(self):
        self.now = 0.0
        self.unix_offset = 1_800_000_000.0

    def get_monotonic_time(self):
        return self.now

    def get_unix_time(self):
        return self.now + self.unix_offset


class ScriptedGateway:
    def __init__(self, clock, group_count=30):
        self.clock = clock
        self.group_count = group_count
        self.models = {}
        self.model = None
        self.removed_item_numbers = []  # The catalog revision is its length plus that of `price_changes`.
        self.price_changes = []
        self.response_overrides = {}
        self.uploads = {}
        self.counted_versions = {}
        self.publish(feature_space=b"A" * 16)

    def publish(self, **overrides):
        weights = overrides.pop("weights", None) or encode_weights(create_initial_weights())
        fields = {
            "version": len(self.models) + 1,
            "feature_space": self.model and self.model.feature_space,
            "feature_schema": FEATURE_SCHEMA,
            "weights": weights,
            "weights_digest": compute_digest(weights),
            "privacy": DEFAULT_PRIVACY,
            "reference_version": 0,
            "reference_weights": b"",
            "comparison_fraction": 0.0,
        }
        self.model = self.models[len(self.models) + 1] = Model(**fields | overrides)
        for upload_id in self.uploads:
            self.counted_versions.setdefault(upload_id, self.model.version)

    def change_price(self, item_number, price):
        self.price_changes.append(PriceChange(item_number, 99, price))

    def answer(self, path, body):
        if path == SYNC_PATH:
            return 200, self.build_sync_response(decode_frame(body, SyncRequest))
        upload = decode_frame(body, UploadRequest)
        saved = self.uploads.setdefault(upload.upload_id, upload)
        assert (saved.base_version, saved.payload) == (upload.base_version, upload.payload)
        return 200, encode_frame(UploadResponse(upload.upload_id, upload.upload_id))

    def build_sync_response(self, request):
        model = self.model
        needs_model = request.model_version < model.version or request.feature_space != model.feature_space
        group_numbers = range(request.slate_counter * 30, request.slate_counter * 30 + self.group_count)
        evicted = np.array(self.removed_item_numbers, "<u4").tobytes()
        versions = [self.counted_versions.get(receipt, 0) for receipt in request.receipts]
        fields = {
            "feature_space": model.feature_space,
            "catalog_revision": len(self.removed_item_numbers) + len(self.price_changes),
            "model_version": model.version,
            "model": model if needs_model else None,
            "changes": CatalogChanges(False, evicted, tuple(self.price_changes)),
            "group_scores": bytes(number * 11 % 32 for number in group_numbers),
            "display_dictionary": DICTIONARY,
            "outcomes": tuple(Outcome(OutcomeStatus(min(version, 1)), version) for version in versions),
            "gateways": GATEWAYS,
            "next_sync_ms": 60_000,
            "is_training_enabled": True,
            "is_reranking_enabled": True,
            "server_time": int(self.clock.now) + 1_800_000_000,
        }
        groups = b"".join(create_group(model.feature_space, number) for number in group_numbers)
        return encode_frame(SyncResponse(**fields | self.response_overrides)) + groups


class RecordingObserver(Observer):
    def __init__(self):
        self.rankings = []
        self.installed_versions = []
        self.trained = []
        self.outcomes = {}
        self.refusals = {}
        self.token_refusal_count = 0

    def on_install(self, cache):
        self.installed_versions.append(cache.model_version)

    def on_rank(self, ranking):
        self.rankings.append(ranking)

    def on_train(self, upload, cache, clipped_delta):
        self.trained.append((upload, clipped_delta))

    def on_upload_refusal(self, upload_id, refusal):
        self.refusals[upload_id] = refusal.code

    def on_outcome(self, upload_id, outcome):
        self.outcomes[upload_id] = outcome

    def on_token_refusal(self):
        self.token_refusal_count += 1


class VirtualPhone:
    """`answer` maps a path and a body to a status and a body, or to None for a network failure."""

    def __init__(self, storage=None, seed=0, **options):
        self.clock = VirtualClock()
        self.gateway = ScriptedGateway(self.clock)
        self.answer = self.gateway.answer
        self.storage = storage or MemoryStorage()
        self.observer = RecordingObserver()
        self.options = DeviceOptions(
            observer=self.observer, clock=self.clock, random_source=Random(seed), **options
        )
        self.sent = []  # Pairs of time and request.
        self.restart()

    def restart(self, has_consent=True):
        self.device = Device(
            gateways=GATEWAYS,
            token=create_token(),
            storage=self.storage,
            has_consent=has_consent,
            options=self.options,
        )

    def go_offline(self):
        self.answer = lambda path, body: None

    def go_online(self):
        self.answer = self.gateway.answer

    def run_for(self, seconds):
        end_time = self.clock.now + seconds
        client = self.device.client
        while (due_time := client.get_due_time()) <= end_time:
            self.clock.now = max(self.clock.now, due_time)
            request = client.poll_request()
            self.sent.append((self.clock.now, request))
            answer = self.answer(request.path, request.body)
            if answer is None:
                client.handle_failure(request)
            else:
                client.handle_response(request, Response(*answer, request.gateways[0]))
        self.clock.now = end_time

    def open_feed(self):
        self.device.start_session()
        self.run_for(1)

    def sync_again(self):
        assert self.device.client.get_due_time() < math.inf
        self.run_for(max(self.device.client.get_due_time() - self.clock.now, 0) + 1e-6)

    def run_session(self, seconds=5):
        self.open_feed()
        for index, tile in enumerate(self.device.get_next_tiles(6)):
            self.device.record_dwell(tile, 9000 if index == 2 else 500)
        self.run_for(seconds)
        self.device.end_session()

    def upload_in_background(self):
        self.device.allow_background_upload()
        self.run_for(100)

    def get_requests(self, path):
        return [request for _, request in self.sent if request.path == path]
