"""The view log of the shop's web site. Its visitors have the shoppers' preferences, and no device."""

from collections.abc import Iterator

from splitrank.simulation.sampling import create_random
from splitrank.simulation.shop.shoppers import PreferenceModel, ShopperSession

_FIRST_VISITOR = 1 << 51
_SESSION_COUNT = 5200
_VIEWS_PER_SESSION = 4
_CATEGORIES_PER_PAGE = 8  # The visitor's intent, and popular ones.
_ITEMS_PER_CATEGORY = 3


def generate_views(model: PreferenceModel) -> Iterator[tuple[str, str]]:
    """Yield the session and the item identifier of each view."""
    for visitor in range(_FIRST_VISITOR, _FIRST_VISITOR + _SESSION_COUNT):
        session, rng = ShopperSession(model, visitor, 0), create_random(model.seed, "views", visitor)
        for _ in range(_VIEWS_PER_SESSION):
            categories = [
                session.intent,
                *(model.draw_popular_category(rng) for _ in range(_CATEGORIES_PER_PAGE - 1)),
            ]
            page = [model.draw_popular_item(rng, each) for each in categories * _ITEMS_PER_CATEGORY]
            viewed = rng.choices(page, session.compute_tap_probabilities(page).tolist())
            session.view_tiles(viewed)
            yield str(visitor), model.inventory.get_item_id(viewed[0])
