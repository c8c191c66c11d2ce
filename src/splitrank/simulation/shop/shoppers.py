"""The hidden preference model. Nothing outside the simulator may import it.

Its parameters were fixed before the ranker was tuned, and must not be changed to reach a bound.

A user has persistent category interests, a price level, favourite brands and favourite styles. A session's
intent is one of those interests half of the time, and otherwise a popular category. Taps and dwell rise with
each match and with an item's hidden quality, and fall with repeated skips of its category.
"""

import math
from dataclasses import dataclass
from functools import cached_property
from random import Random
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy.optimize import brentq
from scipy.special import expit

from splitrank.simulation.sampling import create_generator, create_random, draw_rounded, draw_zipf_index
from splitrank.simulation.shop.inventory import STYLE_COUNT, Inventory
from splitrank.simulation.shop.vocabulary import REGIONS
from splitrank.simulation.workload import BehaviourConfig, Workload

VIEWPORT_TILE_COUNT = 4
NO_ORDER_FRACTION = 0.4
LONG_DWELL_FACTOR = 2.5  # A dwell of this many medians is long; one below the median is a skip.
_DWELL_SENSITIVITY = 0.5  # Log dwell per unit of utility.
_DWELL_SIGMA = 0.5
_MAX_FATIGUE_COUNT = 8
CALIBRATION_SESSION_COUNT = 200
_CALIBRATION_TILE_COUNT = 120


class Coefficients(NamedTuple):
    """Contributions to the log odds of a tap."""

    intent: float = 2.0
    intent_department: float = 0.4
    interest: float = 1.0
    complement: float = 0.5
    style: float = 0.7
    brand: float = 0.7
    price: float = 0.8  # Lost per unit of log price away from the shopper's level.
    quality: float = 0.35
    fatigue: float = 0.12  # Lost per consecutive skip of the category.


@dataclass(frozen=True, slots=True, kw_only=True)
class Profile:
    """What persists between a user's sessions. Only `region` and `order_indexes` reach the server."""

    region: str
    interests: tuple[int, ...]
    order_indexes: tuple[int, ...]


class Reaction(NamedTuple):
    kind: Literal["tap", "dwell", "skip"]
    dwell_seconds: float
    tap_probability: float  # The tile's quality.


class PreferenceModel:
    """The population. Any user is derived from the seed and an index, so none is stored."""

    def __init__(
        self, inventory: Inventory, behaviour: BehaviourConfig, seed: int, late_interest_skew: float = 0.0
    ) -> None:
        self.inventory = inventory
        self.behaviour = behaviour
        self.seed = seed
        self.coefficients = Coefficients()
        self.demand_shifts: list[tuple[int, float]] = []  # (category, fraction of intents)
        self.drift_fractions: list[float] = []
        self._late_interest_skew = late_interest_skew
        generator = create_generator(seed, "preferences")
        category_count = len(inventory.category_names)
        self._category_range = range(category_count)
        self._cumulative_popularity = np.cumsum(inventory.category_popularity).tolist()
        self._late_categories = generator.permutation(category_count).tolist()
        self.category_appeal = generator.normal(0, 0.2, category_count)
        self.complements = generator.choice(
            category_count, (category_count, 2), p=inventory.category_popularity
        )
        self.attention = np.arange(1.0, VIEWPORT_TILE_COUNT + 1) ** -behaviour.position_bias_exponent

    def draw_popular_category(self, rng: Random) -> int:
        return rng.choices(self._category_range, cum_weights=self._cumulative_popularity)[0]

    def draw_popular_item(self, rng: Random, category: int) -> int:
        best_sellers = self.inventory.category_best_sellers[category]
        return int(best_sellers[draw_zipf_index(rng, len(best_sellers), self.inventory.item_zipf_exponent)])

    def create_profile(self, user_index: int, *, is_late_cohort: bool = False) -> Profile:
        rng = create_random(self.seed, "profile", user_index)
        interest_count = max(1, draw_rounded(rng, self.behaviour.interest_count * rng.uniform(0.5, 1.5)))
        interests: dict[int, None] = {}
        for _ in range(min(4 * interest_count, 10_000)):
            category = self.draw_popular_category(rng)
            is_skewed = rng.random() < self._late_interest_skew and is_late_cohort
            interests[self._late_categories[category] if is_skewed else category] = None
            if len(interests) == interest_count:
                break
        order_count = 0 if rng.random() < NO_ORDER_FRACTION else rng.randint(1, 5)
        order_categories = rng.choices(list(interests), k=order_count)
        return Profile(
            region=REGIONS[draw_zipf_index(rng, len(REGIONS), 1.0)],
            interests=tuple(interests),
            order_indexes=tuple(self.draw_popular_item(rng, category) for category in order_categories),
        )

    def apply_drift(self, fraction: float) -> None:
        """Redraw `fraction` of the coefficients, of the category appeals and of the users' tastes."""
        _ = self.calibration  # Calibrated once, on the initial preferences.
        generator = create_generator(self.seed, "drift", len(self.drift_fractions))
        self.drift_fractions.append(fraction)
        count = len(self.coefficients)
        is_redrawn = generator.permutation(count) < round(fraction * count)
        redrawn = np.array(Coefficients()) * np.exp(generator.uniform(-1, 1, count))
        self.coefficients = Coefficients(*np.where(is_redrawn, redrawn, self.coefficients).tolist())
        count = len(self.category_appeal)
        self.category_appeal = np.where(
            generator.random(count) < fraction, generator.normal(0, 0.2, count), self.category_appeal
        )

    def get_popular_tiles(self, first_position: int, count: int) -> NDArray[np.int32]:
        """Return consecutive tiles of the global popularity order, which wraps in a small catalog."""
        positions = np.arange(first_position, first_position + count)
        return self.inventory.popularity_order.take(positions, mode="wrap")

    calibration_session_count = CALIBRATION_SESSION_COUNT

    @cached_property
    def calibration(self) -> tuple[float, float]:
        """Return the bias that yields `tap_probability` under popularity order, and the median utility."""
        demand_shifts, self.demand_shifts = self.demand_shifts, []
        viewports = []
        for session_index in range(self.calibration_session_count):
            session = ShopperSession(self, -1 - session_index, session_index=0)
            for position in range(0, _CALIBRATION_TILE_COUNT, VIEWPORT_TILE_COUNT):
                tiles = self.get_popular_tiles(position, VIEWPORT_TILE_COUNT)
                viewports.append(session.compute_utilities(tiles))
                session.react_to_tiles(tiles, viewports[-1], bias=-3.5, median_utility=0.0)
        self.demand_shifts = demand_shifts
        utilities = np.array(viewports)
        target = np.clip(self.behaviour.tap_probability, 1e-9, 0.999 * self.attention.mean())
        bias = brentq(lambda bias: (expit(utilities + bias) * self.attention).mean() - target, -60, 60)
        return float(bias), float(np.median(utilities))


def create_preferences(inventory: Inventory, workload: Workload) -> PreferenceModel:
    return PreferenceModel(
        inventory, workload.behaviour, workload.run.seed, workload.connectivity.late_interest_skew
    )


class ShopperSession:
    """One visit. Sessions with equal arguments have the same sequence of intents, whatever they are shown."""

    def __init__(
        self, model: PreferenceModel, user_index: int, session_index: int, *, is_late_cohort: bool = False
    ) -> None:
        self._model = model
        self.profile = model.create_profile(user_index, is_late_cohort=is_late_cohort)
        self._intent_rng = create_random(model.seed, "intent", user_index, session_index)
        self._reaction_rng = create_random(model.seed, "reaction", user_index, session_index)
        category_count = len(model.inventory.category_names)
        self._is_interest = np.zeros(category_count, bool)
        self._is_interest[list(self.profile.interests)] = True
        self._is_complement = np.zeros(category_count, bool)
        self._skip_counts = np.zeros(category_count, np.int8)
        self._draw_tastes(user_index)
        self.intent = self._draw_intent()

    def _draw_tastes(self, user_index: int) -> None:
        model, inventory = self._model, self._model.inventory
        rng = create_random(model.seed, "taste", user_index)
        is_redrawn = any(
            create_random(model.seed, "drift", user_index, drift_index).random() < fraction
            for drift_index, fraction in enumerate(model.drift_fractions)
        )
        # Orders reveal tastes imperfectly: the first one is of a favourite style, brand and price level.
        orders = () if is_redrawn else self.profile.order_indexes
        anchors = [*orders[:1], *(model.draw_popular_item(rng, c) for c in self.profile.interests[:3])]
        if is_redrawn:
            rng = create_random(model.seed, "taste", user_index, len(model.drift_fractions))
            anchors = [model.draw_popular_item(rng, category) for category in self.profile.interests[:3]]
        self._favourite_brands = np.array([brand for brand in inventory.brands[anchors] if brand >= 0], int)
        self._price_level = 0.6 * float(inventory.relative_log_prices[anchors[0]]) + rng.gauss(0, 0.3)
        generator = np.random.default_rng(rng.getrandbits(64))
        category_count = len(inventory.category_names)
        self._favourite_styles = np.where(
            generator.random(category_count) < 0.6,
            inventory.styles[anchors[0]],
            generator.integers(STYLE_COUNT, size=category_count),
        )

    def _draw_intent(self) -> int:
        rng = self._intent_rng
        for category, fraction in self._model.demand_shifts:
            if rng.random() < fraction:
                return category
        if rng.random() < 0.5:
            return rng.choice(self.profile.interests)
        return self._model.draw_popular_category(rng)

    def compute_utilities(self, item_indexes: ArrayLike) -> NDArray[np.float64]:
        inventory, weights = self._model.inventory, self._model.coefficients
        indexes = np.asarray(item_indexes)
        categories = inventory.categories[indexes]
        departments = inventory.category_departments
        utilities: NDArray[np.float64] = (
            self._model.category_appeal[categories]
            + weights.intent * (categories == self.intent)
            + weights.intent_department * (departments[categories] == departments[self.intent])
            + weights.interest * self._is_interest[categories]
            + weights.complement * self._is_complement[categories]
            + weights.style * (inventory.styles[indexes] == self._favourite_styles[categories])
            + weights.brand * (inventory.brands[indexes][:, None] == self._favourite_brands).any(axis=1)
            - weights.price * np.abs(inventory.relative_log_prices[indexes] - self._price_level)
            - self._model.behaviour.price_aversion * inventory.relative_log_prices[indexes]
            + weights.quality * inventory.qualities[indexes]
            - weights.fatigue * self._skip_counts[categories]
        )
        return utilities

    def compute_tap_probabilities(self, item_indexes: ArrayLike) -> NDArray[np.float64]:
        """Return each item's tap probability at the first position of the next viewport."""
        return np.asarray(expit(self.compute_utilities(item_indexes) + self._model.calibration[0]))

    def view_tiles(self, item_indexes: ArrayLike) -> list[Reaction]:
        """Show one viewport of at most VIEWPORT_TILE_COUNT tiles, and advance the session's state."""
        bias, median_utility = self._model.calibration
        indexes = np.asarray(item_indexes, int)
        return self.react_to_tiles(indexes, self.compute_utilities(indexes), bias, median_utility)

    def _get_reaction_rng(self, item_index: int) -> Random:
        return self._reaction_rng

    def react_to_tiles(
        self,
        item_indexes: NDArray[np.integer],
        utilities: NDArray[np.float64],
        bias: float,
        median_utility: float,
    ) -> list[Reaction]:
        model, reactions = self._model, []
        for rng, category, utility, attention in zip(
            map(self._get_reaction_rng, item_indexes.tolist()),
            model.inventory.categories[item_indexes].tolist(),
            utilities.tolist(),
            model.attention.tolist(),
            strict=False,
        ):
            tap_probability = attention / (1 + math.exp(-utility - bias))
            is_tap = rng.random() < tap_probability
            dwell_factor = math.exp(
                _DWELL_SENSITIVITY * attention * (utility - median_utility) + rng.gauss(0, _DWELL_SIGMA)
            )
            kind: Literal["tap", "dwell", "skip"] = (
                "tap" if is_tap else "skip" if dwell_factor < 1 else "dwell"
            )
            if kind == "skip":
                self._skip_counts[category] = min(self._skip_counts[category] + 1, _MAX_FATIGUE_COUNT)
            elif is_tap or dwell_factor >= LONG_DWELL_FACTOR:
                self._skip_counts[category] = 0
                self._is_complement[model.complements[category]] = True
            reactions.append(
                Reaction(kind, dwell_factor * model.behaviour.dwell_median_sim_s, tap_probability)
            )
        for _ in range(VIEWPORT_TILE_COUNT):
            if self._intent_rng.random() < model.behaviour.intent_shift_probability:
                self.intent = self._draw_intent()
        return reactions


class HeldOutSession(ShopperSession):
    """A visit that is shown each item at most once, and whose reaction draws follow the item, not its index.

    The distribution is unchanged. But two models that order the same items differently then get similar
    reactions, so their sessions diverge less, and a lift needs about a third fewer of them.
    """

    @cached_property
    def _reaction_seed(self) -> int:
        return self._reaction_rng.getrandbits(64) << 32

    def _get_reaction_rng(self, item_index: int) -> Random:
        return Random(self._reaction_seed + item_index)
