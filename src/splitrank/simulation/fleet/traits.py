"""The properties of a device that are drawn once, from the workload's fractions."""

from dataclasses import dataclass
from random import Random

from splitrank.simulation.sampling import draw_bernoulli
from splitrank.simulation.workload import Workload


@dataclass(frozen=True, slots=True, kw_only=True)
class DeviceTraits:
    pair_member: int | None  # Twice the privacy pair's index, plus 0 or 1.
    is_slow: bool
    is_opted_out: bool
    is_late: bool
    is_inverted: bool
    has_backup: bool
    is_old_app: bool  # It cannot run the served model.


def draw_traits(workload: Workload, rng: Random, pair_member: int | None) -> DeviceTraits:
    """Members of a privacy pair always train and upload, so that their traffic can reveal the most."""
    population, misbehaviour, is_ordinary = workload.population, workload.misbehaviour, pair_member is None
    return DeviceTraits(
        pair_member=pair_member,
        is_slow=draw_bernoulli(rng, population.slow_device_fraction),
        is_opted_out=draw_bernoulli(rng, population.opt_out_fraction * is_ordinary),
        is_late=draw_bernoulli(rng, workload.connectivity.late_upload_fraction),
        is_inverted=draw_bernoulli(rng, misbehaviour.inverted_delta_fraction * is_ordinary),
        has_backup=rng.random() < misbehaviour.backup_restore_fraction * is_ordinary,
        is_old_app=draw_bernoulli(rng, population.old_app_fraction) and is_ordinary,
    )
