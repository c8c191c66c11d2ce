"""The CPU time and peak memory of deriving related items from titles, and of planning the library.

python -m benchmarks.feed.related_items 100000 1000000 10000000
"""

import json
import sys
import time
import tracemalloc

from splitrank.candidates.local import LocalCatalog
from splitrank.catalog.plans import plan_libraries
from splitrank.catalog.related_items import relate_items
from splitrank.simulation.shop.synthetic import SyntheticCatalog
from splitrank.simulation.workload import CatalogConfig


def measure_step(run_step, view):
    cpu_seconds = []
    for _ in range(3):
        start_time = time.process_time()
        run_step(view, 2)
        cpu_seconds.append(round(time.process_time() - start_time, 2))
    tracemalloc.start()
    run_step(view, 2)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    return {"cpu_seconds": cpu_seconds, "peak_mib": peak_bytes >> 20}


def main():
    for item_count in map(int, sys.argv[1:]):
        view = LocalCatalog(SyntheticCatalog(CatalogConfig(item_count=item_count), 1, 0).create_items()).view
        figures = {step.__name__: measure_step(step, view) for step in (relate_items, plan_libraries)}
        print(json.dumps({"item_count": item_count} | figures), flush=True)


if __name__ == "__main__":
    main()
