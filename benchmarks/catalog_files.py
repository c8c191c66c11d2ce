"""CPU time and memory to read a plain catalog of 1M items. Run: python -m benchmarks.catalog_files"""

import csv
import resource
import tempfile
import time
from pathlib import Path
from random import Random

from splitrank.catalog.readers.files import read_catalog

ITEM_COUNT = 1_000_000


def main():
    random = Random(1)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "catalog.csv"
        with path.open("w") as file:
            file.write("item_id,title,category,brand,price,image,sales_rank\n")
            for index in range(ITEM_COUNT):
                file.write(
                    f"I{index},Blue rain jacket {index},Apparel > Type {index % 2000},Brand {index % 5000},"
                    f"{random.uniform(1, 500):.2f},https://images.example/{index}.jpg,{index + 1}\n"
                )
        start_time = time.process_time()
        with path.open(newline="") as file:
            row_count = sum(1 for _ in csv.reader(file))
        split_time = time.process_time()
        item_count = len(read_catalog(path).items)
        print(f"csv.reader alone: {row_count} rows in {split_time - start_time:.1f} s")
        print(f"read_catalog: {item_count} items in {time.process_time() - split_time:.1f} s")
        print(f"peak memory: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024} MiB")


if __name__ == "__main__":
    main()
