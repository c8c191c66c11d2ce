"""CPU time of compact syncs, for devices at thousands of revisions while the catalog changes.

Usage: python -m benchmarks.compact_syncs [--items N]

It times CandidateIndex alone, including its encodings, without tokens and transports. The shop has a view
log, and orders follow Zipf's law.
"""

import argparse
import time
from collections import Counter

import numpy as np

from benchmarks.download_bytes import Shop
from fixtures.catalog import DATAGRAM_LIMIT, create_claims
from splitrank.candidates.replica import ADOPTION_INTERVAL_SECONDS
from splitrank.protocol.messages import MAX_PACK_BYTES, SyncRequest
from splitrank.protocol.tokens import TokenClaims

_HISTORY_SECONDS, _REVISION_SECONDS, _MEAN_ABSENCE_SECONDS = 86400, 30, 4.8 * 3600
_SESSIONS_PER_SECOND = 800  # Of 200,000 scrolling devices.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--items", type=int, default=1_000_000)
    shop, generator, revisions = Shop(parser.parse_args().items, 2, True), np.random.default_rng(1), []
    catalog, inventory = shop.catalog, shop.synthetic.inventory
    for seconds in range(0, _HISTORY_SECONDS, _REVISION_SECONDS):
        shop.advance_clock(seconds)
        revisions.append(catalog.revision)
    session_count = int(_SESSIONS_PER_SECOND * ADOPTION_INTERVAL_SECONDS)

    def draw_claims(index: int) -> TokenClaims:
        ranks = (inventory.listed_count ** generator.random(index % 4)).astype(int)
        orders = map(inventory.get_item_id, inventory.popularity_order[ranks - 1].tolist())
        return create_claims(str(index), orders=orders)

    model, seconds_by_kind, bytes_by_kind = shop.get_model(), Counter[str](), Counter[str]()
    for round_index in range(-2, round_count := 10):
        shop.advance_clock(shop.time + ADOPTION_INTERVAL_SECONDS)
        absences = generator.exponential(_MEAN_ABSENCE_SECONDS, session_count) / _REVISION_SECONDS
        for kind, ages in (("returning", absences), ("mid-session", generator.uniform(1, 3, session_count))):
            requests = [
                SyncRequest(
                    token=b"",
                    model_version=model.version,
                    feature_space=model.feature_space,
                    library_id=model.feature_space[:4],
                    catalog_revision=revisions[-min(int(age) + 1, len(revisions))],
                    block_count=255,
                    vector_block_count=255,
                    max_pack_bytes=MAX_PACK_BYTES,
                )
                for age in ages
            ]
            all_claims = list(map(draw_claims, range(session_count)))
            index, start_time, byte_count = catalog.get_index(), time.process_time(), 0
            for request, claims in zip(requests, all_claims, strict=True):
                inputs = request, claims, model, b"", int(shop.time), DATAGRAM_LIMIT
                byte_count += len(catalog.assembler.answer_sync(index, *inputs))
            seconds_by_kind[kind] += (time.process_time() - start_time) * (round_index >= 0)
            bytes_by_kind[kind] += byte_count * (round_index >= 0)
    for kind, seconds in seconds_by_kind.items():
        sync_count = round_count * session_count
        print(f"{kind}: {seconds / sync_count * 1e6:.1f} µs, {bytes_by_kind[kind] / sync_count:.0f} bytes")


if __name__ == "__main__":
    main()
