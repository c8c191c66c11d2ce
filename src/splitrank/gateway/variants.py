"""Following the shop's experiments and campaigns, and selecting those of a device."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from splitrank.aggregation.version_records import LATEST_KEY
from splitrank.candidates.region_variants import RegionVariants, VariantCache
from splitrank.candidates.variants import CampaignTracker, FeedVariant
from splitrank.compilation.fragments import FragmentTable
from splitrank.errors import SplitRankError
from splitrank.feed_settings.experiments import MAX_ARM_COUNT, Arm
from splitrank.feed_settings.records import (
    MIN_RENEWED_REVISION,
    SETTINGS_KEY,
    TOKEN_ARMS_PREFIX,
    FeedSettings,
    decode_settings,
    list_frozen_versions,
    overlay_settings,
)
from splitrank.membership.heartbeats import Controls
from splitrank.model.shapes import DEFAULT_SHAPE, convert_weights, decode_manifest_weights
from splitrank.model.weights import carry_over_weights, encode_weights
from splitrank.protocol.digests import compute_digest, compute_name_code
from splitrank.protocol.messages import SyncResponse
from splitrank.protocol.rules import ArmAssignment, CounterRules, FeedRules
from splitrank.protocol.versions import Manifest, Model
from splitrank.protocol.wire import encode_fields
from splitrank.store.follower import KeyFollower
from splitrank.store.interface import Store
from splitrank.versions.counters import encode_arm_code
from splitrank.versions.manifests import require_manifest

_RETRY_DELAY_SECONDS = 30.0
_MAX_VARIANT_COUNT = 8192
_MAX_RULE_BYTES = 16 << 20


class ServedSettings(NamedTuple):
    settings: FeedSettings
    frozen_manifests: Mapping[int, Manifest]
    record_token_arm: Callable[[str], None] = lambda experiment_name: None


class SettingsFollower(KeyFollower):
    """Keeps the last settings while the store is down. Until a restore, it applies changes on top of them."""

    def __init__(self, store: Store) -> None:
        super().__init__(store, SETTINGS_KEY)
        self._served: ServedSettings | None = None
        self._stored = FeedSettings()  # With ended campaigns, because the clock may be set back.
        self._complete = FeedSettings()  # Without the changes in a store that has no version.
        self._is_complete = False
        self._commit = store.commit
        self._token_arm_tasks: dict[str, asyncio.Task[None]] = {}

    @property
    def revision(self) -> int:
        return self._stored.revision

    def get_settings(self, unix_time: float) -> ServedSettings | None:
        """Return the same object until the settings change or a campaign ends; None before the first read."""
        if self._served:
            settings = self._stored.drop_ended_campaigns(unix_time)
            if len(settings.campaigns) != len(self._served.settings.campaigns):
                self._served = self._served._replace(settings=settings)
        return self._served

    def export_state(self) -> object:
        return self._stored, self._served and self._served.frozen_manifests

    async def import_state(self, state: Any, confirmed_at: float) -> None:
        settings, manifests = msgspec.convert(state, tuple[FeedSettings, dict[int, Manifest]])
        self._stored = self._complete = settings
        self._served, self.confirmed_at = (
            ServedSettings(settings, manifests, self._record_token_arm),
            confirmed_at,
        )

    async def _has_version(self) -> bool:
        return await self._store.get_value(LATEST_KEY) is not None

    async def _is_adoption_outdated(self) -> bool:
        return not self._is_complete and await self._has_version()

    async def _adopt_value(self, value: bytes | None) -> None:
        is_complete = decode_settings(value).revision >= MIN_RENEWED_REVISION
        if not is_complete and await self._has_version():
            # If this process was paused, `value` may be from an empty store that a volume has since replaced.
            value = await self._store.get_value(SETTINGS_KEY)
            is_complete = await self._has_version()
        settings, manifests = decode_settings(value), dict[int, Manifest]()
        if value is None and self._served and not is_complete:
            self._complete, self._is_complete = self._stored, False
            return
        if self._served and not is_complete:
            with contextlib.suppress(SplitRankError):  # Together, they may exceed a limit.
                settings = overlay_settings(self._complete, settings)
            manifests |= self._served.frozen_manifests
        for version in list_frozen_versions(settings) - manifests.keys():
            manifests[version] = await require_manifest(self._store, version)
        self._stored, self._complete = settings, settings if is_complete else self._complete
        self._served = ServedSettings(settings, manifests, self._record_token_arm)
        self._is_complete = is_complete

    def _record_token_arm(self, experiment_name: str) -> None:
        """The experiment's report must then not derive the arms from the identifiers."""

        async def write_record() -> None:
            while True:
                with contextlib.suppress(SplitRankError):
                    await self._commit(expected={}, puts={TOKEN_ARMS_PREFIX + experiment_name: b"1"})
                    return
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

        if experiment_name not in self._token_arm_tasks:
            self._token_arm_tasks[experiment_name] = asyncio.create_task(write_record())


def _create_frozen_model(manifest: Manifest, feature_space: bytes) -> Model:
    """Return the weights of `manifest` for `feature_space`. They may differ, so they have no version."""
    weights = convert_weights(decode_manifest_weights(manifest), manifest.shape, DEFAULT_SHAPE)
    if manifest.model.feature_space != feature_space:
        weights = carry_over_weights(weights)
    encoded = encode_weights(weights)
    return replace(
        manifest.model,
        version=0,
        feature_space=feature_space,
        feature_schema=DEFAULT_SHAPE.feature_schema,
        dimensions=DEFAULT_SHAPE.dimensions,
        weights=encoded,
        weights_digest=compute_digest(encoded),
        reference_version=0,
        reference_weights=b"",
        training_weights=b"",
        candidate_weights=b"",
    )


class VariantSelector:
    """The VariantSource of one state of the settings, the switches and the feature space."""

    def __init__(
        self,
        served: ServedSettings,
        controls: Controls,
        feature_space: bytes,
        switch_revision: int = 0,
        previous: "VariantSelector | None" = None,
    ) -> None:
        self.inputs = served, controls, feature_space, switch_revision
        self.experiments = served.settings.list_running_experiments()
        self._segments = {
            compute_name_code(name): name
            for each in served.settings.campaigns.values()
            for name in each.segments
        }
        self.segment_codes = sorted(self._segments)
        self._variants: dict[tuple[int, int, str | None, str], FeedVariant] = {}
        self._campaign_regions = {
            name for each in served.settings.campaigns.values() for name in each.regions
        }
        campaigns = served.settings.campaigns
        is_same = previous and list(previous.inputs[0].settings.campaigns.items()) == list(campaigns.items())
        self.campaigns: CampaignTracker = (
            previous.campaigns if previous and is_same else CampaignTracker(campaigns)
        )
        self.rules, self.cache = FragmentTable(_MAX_RULE_BYTES), VariantCache()
        self.regions: dict[str, RegionVariants] = {}
        self._frozen_models: dict[int, Model] = {}  # By version.

    def get_variant(
        self, arm_digits: int, arm_code: int, segment_code: int | None, region: str
    ) -> FeedVariant:
        segment = None if segment_code is None else self._segments[segment_code]
        key = arm_digits, arm_code, segment, region if region in self._campaign_regions else ""
        variant = self._variants.get(key)
        if variant is None:
            if len(self._variants) >= _MAX_VARIANT_COUNT:
                del self._variants[next(iter(self._variants))]
            variant = self._variants[key] = self._create_variant(*key)
        return variant

    def _list_arms(self, arm_digits: int, arm_code: int) -> dict[str, Arm]:
        """Return the arm of each experiment, the newest experiment first."""
        arms = {}
        for experiment in reversed(self.experiments):
            arm_digits, index = divmod(arm_digits, MAX_ARM_COUNT)
            arms[experiment.name] = next(
                (
                    arm
                    for arm in experiment.arms
                    if compute_name_code(f"{experiment.name}/{arm.name}") == arm_code
                ),
                experiment.arms[index],
            )
            if arms[experiment.name] is not experiment.arms[index]:
                self.inputs[0].record_token_arm(experiment.name)
        return arms

    def _create_variant(
        self, arm_digits: int, arm_code: int, segment: str | None, region: str
    ) -> FeedVariant:
        (settings, manifests, _), controls, feature_space, switch_revision = self.inputs
        arms = self._list_arms(arm_digits, arm_code)
        arm_paths = {f"{name}/{arm.name}" for name, arm in arms.items()}
        campaign_indexes = tuple(
            index
            for index, each in enumerate(settings.campaigns.values())
            if (not each.regions or region in each.regions)
            and (not each.segments or segment in each.segments)
            and (not each.arms or arm_paths.intersection(each.arms))
        )
        frozen = next((manifests[arm.frozen_version] for arm in arms.values() if arm.frozen_version), None)
        if frozen and frozen.model.version not in self._frozen_models:
            self._frozen_models[frozen.model.version] = _create_frozen_model(frozen, feature_space)
        counters, metrics = None, settings.metrics
        # A frozen arm gets `is_training_enabled` false in any case, so only this stops its uploads.
        if metrics and metrics.fraction and (controls.is_training_enabled or not frozen):
            arm_codes = b"".join(map(encode_arm_code, sorted(arm_paths)))
            counters = CounterRules(fraction=metrics.fraction, surfaces=metrics.surfaces, arm_codes=arm_codes)
        rules = FeedRules(
            arms=tuple(ArmAssignment(name, arm.name) for name, arm in arms.items()),
            frozen_model=self._frozen_models[frozen.model.version] if frozen else None,
            preview_index_url=settings.preview_index_url,
            counters=counters,
        )
        is_arm_reranked = all(arm.is_reranking_enabled for arm in arms.values())
        switch_fields = encode_fields(
            SyncResponse,
            is_training_enabled=controls.is_training_enabled and not frozen,
            is_reranking_enabled=controls.is_reranking_enabled and is_arm_reranked,
            is_reranking_disabled_by_arm=controls.is_reranking_enabled and not is_arm_reranked,
            switch_revision=switch_revision,
        )
        excluded_sources = {source for arm in arms.values() for source in arm.excluded_sources}
        return FeedVariant(
            rules,
            settings.revision,
            self.campaigns,
            campaign_indexes,
            excluded_sources,
            switch_fields,
            frozen.model if frozen else None,
        )
