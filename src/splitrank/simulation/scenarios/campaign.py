"""Runs seeds in parallel, in interpreters whose hashes and arithmetic do not depend on the machine."""

import gc
import logging
import multiprocessing
import os
import platform
import sys
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from splitrank.cluster.children import SINGLE_THREADED_NUMPY
from splitrank.simulation.scenarios.scenario import SeedResult, run_seed


def _create_pinned_variables() -> dict[str, str]:
    """NumPy, OpenBLAS and glibc each select code by the processor, and the variants round differently."""
    extensions = np.show_config("dicts")["SIMD Extensions"]
    return {
        **SINGLE_THREADED_NUMPY,
        "PYTHONHASHSEED": "0",
        "SUDO_USER": "operator",  # The change log names the user.
        "NPY_DISABLE_CPU_FEATURES": " ".join(
            [*extensions.get("found", ()), *extensions.get("not found", ())]
        ),
        "OPENBLAS_CORETYPE": "Nehalem" if platform.machine() == "x86_64" else "ARMV8",
        "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX,-AVX2,-FMA,-FMA4",
    }


def _run_in_worker(seed: int, prints_log: bool) -> SeedResult:
    logging.getLogger().setLevel(logging.INFO if prints_log else logging.ERROR)
    result = run_seed(seed, sys.stdout if prints_log else None)
    gc.collect()
    return result


def run_seeds(seeds: Sequence[int], process_count: int, *, prints_log: bool = False) -> Iterator[SeedResult]:
    """Yield the results in the order of `seeds`. This changes the environment variables of later children."""
    os.environ.update(_create_pinned_variables())
    executor = ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))
    try:
        yield from executor.map(_run_in_worker, seeds, [prints_log] * len(seeds))
    finally:
        executor.shutdown(cancel_futures=True)
