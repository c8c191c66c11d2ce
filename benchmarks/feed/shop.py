"""A synthetic shop behind the product's library and slate code, without a store or sockets."""

from msgspec.structs import replace

from splitrank.candidates.local import LocalCatalog
from splitrank.device.cache import Cache
from splitrank.evaluation.replay import sync_local_cache
from splitrank.model.weights import FEATURE_SCHEMA, Weights, encode_weights
from splitrank.privacy.randomizer import DEFAULT_PRIVACY
from splitrank.protocol.digests import compute_digest, compute_item_key
from splitrank.protocol.tokens import TokenClaims
from splitrank.protocol.versions import Model
from splitrank.simulation.shop.shoppers import PreferenceModel
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import BehaviourConfig, CatalogConfig


class Shop:
    def __init__(self, config: CatalogConfig, seed: int) -> None:
        self.seed = seed
        self.catalog = SyntheticCatalog(config, seed)
        self.preferences = PreferenceModel(self.catalog.inventory, BehaviourConfig(), seed)
        self.server = LocalCatalog(self.catalog.create_items())
        self.feature_space = self.server.feature_space
        self.model = Model(0, self.feature_space, FEATURE_SCHEMA, b"", b"", DEFAULT_PRIVACY, 0, b"", 0.0)
        self.full_cache = Cache()

    def publish_weights(self, weights: Weights) -> None:
        """Plan the slates for `weights`, and bring `full_cache` up to date."""
        encoded = encode_weights(weights)
        self.model = replace(
            self.model,
            version=self.model.version + 1,
            weights=encoded,
            weights_digest=compute_digest(encoded),
        )
        self.server.apply_model(self.model)
        while True:
            cache = self.full_cache = self.sync_cache(self.full_cache, TokenClaims(bytes(16), b"", b""))
            if cache.state.block_count == cache.state.total_block_count:
                return

    def create_claims(self, user_index: int) -> TokenClaims:
        """The synthetic catalog is the same in every region, so the claims name none."""
        item_ids = map(
            self.catalog.inventory.get_item_id, self.preferences.create_profile(user_index).order_indexes
        )
        return TokenClaims(compute_digest(b"%d" % user_index), b"", b"".join(map(compute_item_key, item_ids)))

    def sync_cache(self, cache: Cache, claims: TokenClaims) -> Cache:
        return sync_local_cache(self.server, cache, claims, self.model)
