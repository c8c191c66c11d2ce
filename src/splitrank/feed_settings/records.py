"""The one record of the store that holds every experiment and campaign, and the commands that change it."""

import contextlib
import functools
import logging
import zlib
from collections.abc import Callable, Iterable, Mapping
from contextlib import AbstractAsyncContextManager
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec.structs import asdict, replace

from splitrank.environment import get_unix_time
from splitrank.errors import SplitRankError
from splitrank.feed_settings.campaigns import Campaign, check_device_limits
from splitrank.feed_settings.experiments import Arm, ArmAssigner, Experiment, Fraction, Name
from splitrank.protocol.digests import compute_name_code
from splitrank.store.compatibility import ClusterFormat, require_cluster_format
from splitrank.store.interface import Store, StoreFormatError
from splitrank.store.stores import Stores
from splitrank.versions import voter_limits
from splitrank.versions.counters import CounterNames, encode_added_names
from splitrank.versions.manifests import require_manifest
from splitrank.versions.pacing import wait_until_unix_time

SETTINGS_PREFIX = "settings/"
SETTINGS_KEY = voter_limits.SETTINGS_KEY
TOKEN_ARMS_PREFIX = "token-arms/"  # Gateways append the name of each experiment whose arm a token has named.
FORMAT_VERSION = 1
MAX_RUNNING_COUNT = 4
MAX_STOPPED_COUNT = 32  # The latest ones stay available for reports.
MAX_CAMPAIGN_COUNT = 256
MIN_RENEWED_REVISION = 10**9  # Only the start of an epoch raises a revision this high.
_MAX_RECORD_BYTES = 500_000  # A commit holds the previous value too.

_CommandRunner = Callable[[str, str], AbstractAsyncContextManager[tuple[Stores, object, bytes]]]

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")


_SurfaceName = Annotated[str, msgspec.Meta(min_length=1, max_length=64)]
SurfaceNames = Annotated[tuple[_SurfaceName, ...], msgspec.Meta(max_length=32)]


class MetricsSettings(msgspec.Struct, frozen=True, kw_only=True):
    """`fraction` of the uploads are counters. They cover the home feed, the campaigns and `surfaces`."""

    fraction: Fraction = 0.0
    surfaces: SurfaceNames = ()


class FeedSettings(msgspec.Struct, kw_only=True):
    revision: int = 0
    experiments: dict[str, Experiment] = {}
    campaigns: dict[str, Campaign] = {}
    preview_index_url: str = ""
    metrics: MetricsSettings | None = None  # None until they are first set.

    def list_running_experiments(self) -> list[Experiment]:
        return [each for each in self.experiments.values() if each.stopped_at is None]

    def drop_ended_campaigns(self, unix_time: float) -> "FeedSettings":
        current = {name: each for name, each in self.campaigns.items() if not each.has_ended(unix_time)}
        return replace(self, campaigns=current)

    def find_arms(self, units: Iterable[str]) -> dict[str, dict[str, str]]:
        """Return each unit's arm by running experiment, for tokens that name no arm."""
        assigners = [(each, ArmAssigner(each).assign_arms) for each in self.list_running_experiments()]
        return {
            unit: {each.name: each.arms[assign(compute_name_code(unit))].name for each, assign in assigners}
            for unit in units
        }


@functools.lru_cache(MAX_CAMPAIGN_COUNT)  # Once for each process.
def _report_invalid_campaign(name: str, cause: str) -> None:
    logger.error("ignoring the invalid campaign %r (%s); set it again if it is needed", name, cause)


def _decode_without_invalid_campaigns(content: bytes) -> tuple[FeedSettings, list[str]]:
    fields, invalid_names = msgspec.msgpack.decode(content, type=dict[str, Any]), []
    for name, campaign in list(fields.get("campaigns", {}).items()):
        try:
            msgspec.convert(campaign, Campaign)
        except msgspec.ValidationError as error:
            _report_invalid_campaign(name, str(error))
            invalid_names.append(name)
            del fields["campaigns"][name]
    return msgspec.convert(fields, FeedSettings), invalid_names


def _decode_valid_settings(encoded: bytes | None) -> tuple[FeedSettings, list[str]]:
    """Return the settings, and the names of the invalid campaigns that they omit."""
    if not encoded:
        return FeedSettings(), []
    if encoded[0] != FORMAT_VERSION:
        raise StoreFormatError(
            f"the stored experiments and campaigns have format {encoded[0]}, but this release reads format "
            f"{FORMAT_VERSION}; upgrade SplitRank on this node"
        )
    content = zlib.decompress(encoded[1:])
    try:
        return msgspec.msgpack.decode(content, type=FeedSettings), []
    except msgspec.ValidationError:
        return _decode_without_invalid_campaigns(content)


def decode_settings(encoded: bytes | None) -> FeedSettings:
    """Omit invalid campaigns, which release 0.3.0 could store. The next change deletes them."""
    return _decode_valid_settings(encoded)[0]


async def read_settings(store: Store) -> FeedSettings:
    return decode_settings(await store.get_value(SETTINGS_KEY))


def _retry_without_ended_campaigns(settings: FeedSettings, check_limits: Callable[[], ResultT]) -> ResultT:
    """Delete ended campaigns, earliest first, only while `check_limits` fails: the clock may be ahead."""
    campaigns = settings.campaigns
    end_times = {name: each.end for name, each in campaigns.items() if each.end}
    for name in sorted(end_times, key=end_times.__getitem__):
        if campaigns[name].has_ended(get_unix_time()):
            with contextlib.suppress(SplitRankError):
                return check_limits()
            del campaigns[name]
    return check_limits()


def _encode_settings(settings: FeedSettings) -> bytes:
    return _retry_without_ended_campaigns(settings, lambda: _encode_within_limits(settings))


def _encode_within_limits(settings: FeedSettings) -> bytes:
    """Raise SplitRankError if `settings` exceed a limit, or if a reader could not decode them."""
    if len(settings.list_running_experiments()) > MAX_RUNNING_COUNT:
        raise SplitRankError(f"at most {MAX_RUNNING_COUNT} experiments run at a time; stop one first")
    if len(settings.campaigns) > MAX_CAMPAIGN_COUNT:
        raise SplitRankError(f"a cluster has at most {MAX_CAMPAIGN_COUNT} campaigns")
    try:
        msgspec.msgpack.decode(content := msgspec.msgpack.encode(settings), type=FeedSettings)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise SplitRankError(f"invalid feed settings: {error}") from error
    encoded = bytes([FORMAT_VERSION]) + zlib.compress(content)
    if len(encoded) > _MAX_RECORD_BYTES:
        raise SplitRankError(f"the campaigns exceed {_MAX_RECORD_BYTES} compressed bytes; delete some")
    return encoded


def _add_campaigns(settings: FeedSettings, campaigns: Mapping[str, Campaign]) -> None:
    settings.campaigns = dict(sorted({**settings.campaigns, **campaigns}.items()))
    _retry_without_ended_campaigns(settings, lambda: check_device_limits(settings.campaigns.values()))


def overlay_settings(earlier: FeedSettings, changes: FeedSettings) -> FeedSettings:
    """An experiment or campaign of `changes` replaces that of `earlier` with the same name.

    The revision stays: a gateway refuses a device with a higher one, and the store of `earlier` may return.
    """
    metrics = changes.metrics or earlier.metrics
    if metrics and earlier.metrics and not metrics.surfaces:
        metrics = replace(metrics, surfaces=earlier.metrics.surfaces)
    settings = replace(
        earlier,
        experiments=earlier.experiments | changes.experiments,
        preview_index_url=changes.preview_index_url or earlier.preview_index_url,
        metrics=metrics,
    )
    if changes.campaigns:
        _add_campaigns(settings, changes.campaigns)
    return decode_settings(_encode_settings(settings))  # This checks the other limits.


def merge_settings(earlier: bytes | None, later: bytes | None) -> bytes:
    return _encode_settings(overlay_settings(decode_settings(earlier), decode_settings(later)))


async def _encode_writes(store: Store, settings: FeedSettings) -> dict[str, bytes]:
    """Return the record of `settings`, and that of the names which counters may have from then on."""
    puts = {SETTINGS_KEY: _encode_settings(settings)}
    if settings.metrics:
        arms = [
            f"{each.name}/{arm.name}" for each in settings.list_running_experiments() for arm in each.arms
        ]
        names = CounterNames(settings.metrics.surfaces, tuple(settings.campaigns), tuple(arms))
        puts |= await encode_added_names(store, names)
    return puts


async def renew_settings(store: Store, epoch: int) -> None:
    """Give the settings of a new epoch a revision above the lost ones. `store` has no other writer."""
    settings = await read_settings(store)
    settings.revision = max(settings.revision + 1, epoch, MIN_RENEWED_REVISION)
    await store.commit(expected={}, puts=await _encode_writes(store, settings))


def _convert_value(value: object, value_type: Any, description: str) -> Any:
    try:
        return msgspec.convert(value, value_type)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise SplitRankError(f"invalid {description}: {error}") from error


def _check_name(name: str, kind: str) -> None:
    try:
        msgspec.convert(name, Name)
    except msgspec.ValidationError:
        raise SplitRankError(
            f"the {kind} name must be 1 to 40 characters from a-z, 0-9, '_' and '-', and start with a letter "
            f"or digit, got {name[:100]!r}"
        ) from None


class SettingsEditor:
    """Each command is one compare-and-set, through the fenced stores that `run_command` yields."""

    def __init__(self, store: Store, run_command: _CommandRunner) -> None:
        self._store = store
        self._run_command = run_command

    async def read_settings(self) -> FeedSettings:
        """Return the settings without the campaigns that have ended."""
        return (await read_settings(self._store)).drop_ended_campaigns(get_unix_time())

    async def has_token_arms(self, experiment_name: str) -> bool:
        return await self._store.get_value(TOKEN_ARMS_PREFIX + experiment_name) is not None

    async def set_arm(self, experiment_name: str, arm_name: str, /, **changes: object) -> Experiment:
        """Set the given fields of `Arm`. The experiment and the arm are created if they are absent."""
        _check_name(experiment_name, "experiment")
        _check_name(arm_name, "arm")

        def change_arm(settings: FeedSettings) -> None:
            experiment = settings.experiments.get(experiment_name, Experiment(name=experiment_name))
            fields = next((asdict(arm) for arm in experiment.arms if arm.name == arm_name), {})
            arm = _convert_value(fields | changes | {"name": arm_name}, Arm, "arm")
            settings.experiments[experiment_name] = experiment.set_arm(arm, int(get_unix_time()))

        detail = f"{experiment_name}/{arm_name}: {changes}"
        return (await self._update_settings("experiment set", detail, change_arm)).experiments[
            experiment_name
        ]

    async def stop_experiment(self, name: str) -> Experiment:
        def record_stop(settings: FeedSettings) -> None:
            experiments = settings.experiments
            require_name(experiments, name, "experiment")
            if experiments[name].stopped_at is None:
                experiments[name] = replace(experiments.pop(name), stopped_at=int(get_unix_time()))
            for stopped in [each for each in experiments.values() if each.stopped_at][:-MAX_STOPPED_COUNT]:
                del experiments[stopped.name]

        return (await self._update_settings("experiment stop", name, record_stop)).experiments[name]

    async def set_campaign(self, name: str, /, **fields: object) -> Campaign:
        """Create or replace a campaign with the given fields of `Campaign`."""
        _check_name(name, "campaign")
        campaign: Campaign = _convert_value(fields, Campaign, "campaign")
        if campaign.has_ended(get_unix_time()):
            raise SplitRankError(f"end must be in the future, got {campaign.end}")

        def add_campaign(settings: FeedSettings) -> None:
            running = settings.list_running_experiments()
            arms = {f"{each.name}/{arm.name}": arm for each in running for arm in each.arms}
            for arm_path in campaign.arms:
                require_name(arms, arm_path, "running arm")
            _add_campaigns(settings, {name: campaign})

        await self._update_settings(
            "campaign set", f"{name}: {campaign.action} {len(campaign.item_ids)} items", add_campaign
        )
        return campaign

    async def delete_campaign(self, name: str) -> None:
        _, invalid_names = _decode_valid_settings(await self._store.get_value(SETTINGS_KEY))

        def remove_campaign(settings: FeedSettings) -> None:
            if name not in invalid_names:
                require_name(settings.campaigns, name, "campaign")
            settings.campaigns.pop(name, None)

        await self._update_settings("campaign delete", name, remove_campaign)

    async def set_metrics(self, **changes: object) -> MetricsSettings:
        """Set the given fields of `MetricsSettings`."""
        await require_cluster_format(self._store, ClusterFormat.RELEASE_0_5, "sending counters")

        def change_metrics(settings: FeedSettings) -> None:
            fields = asdict(settings.metrics or MetricsSettings()) | changes
            metrics = _convert_value(fields, MetricsSettings, "metrics settings")
            settings.metrics = replace(metrics, surfaces=tuple(dict.fromkeys(metrics.surfaces)))

        settings = await self._update_settings("metrics set", str(changes), change_metrics)
        return settings.metrics or MetricsSettings()

    async def set_preview_index(self, url: str) -> None:
        def set_url(settings: FeedSettings) -> None:
            settings.preview_index_url = url

        await self._update_settings("catalog build-previews", url, set_url)

    async def _update_settings(
        self, action: str, detail: str, change_settings: Callable[[FeedSettings], None]
    ) -> FeedSettings:
        async with self._run_command(action, detail) as (stores, *_):
            store = stores.control
            while True:
                stored = await store.get_value(SETTINGS_KEY)
                change_settings(settings := decode_settings(stored))
                for version in list_frozen_versions(settings):
                    await require_manifest(store, version)
                settings.revision += 1
                puts = await _encode_writes(store, settings)
                await wait_until_unix_time(settings.revision)
                puts |= await voter_limits.encode_replaced_limit(store, stored, puts[SETTINGS_KEY])
                if await store.commit(expected={SETTINGS_KEY: stored}, puts=puts):
                    return settings


def list_frozen_versions(settings: FeedSettings) -> set[int]:
    return {arm.frozen_version for each in settings.list_running_experiments() for arm in each.arms} - {0}


def require_name(values: Mapping[str, object], name: str, kind: str) -> None:
    if name not in values:
        raise SplitRankError(f"the {kind} must be one of {sorted(values)}, got {name[:100]!r}")
