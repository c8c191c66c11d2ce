"""Interpreted kernels write the same bytes as their machine code, without an overflow of NumPy's integers."""

import hashlib
import json
import os
import subprocess
import sys
from pathlib import Path
from random import Random

import pytest

from fixtures.catalog import CompactClient, create_items, create_model
from fixtures.clocks import override_clock
from fixtures.libraries import draw_changes
from splitrank.candidates.local import LocalCatalog


def list_response_digests():
    rng, items = Random(1), create_items(1500)
    related_items = {each.item_id: [other.item_id for other in rng.sample(items, 6)] for each in items[:200]}
    catalog, digests = LocalCatalog(items, related_items=related_items, slot_count=1280), []
    catalog.revision = 2**53 - 100  # As after a restore. The first rows have revision 1.
    clients = [
        CompactClient(
            device=f"phone-{index}", region=region, orders=[f"item-{rng.randrange(200)}" for _ in range(4)]
        )
        for index, region in enumerate(("", "DE", ""))
    ]
    for step in range(12):
        stored = {key: entry.item for key, entry in catalog.entries.items() if entry.item}
        catalog.apply_changes(*draw_changes(rng, stored))
        if step == 7:
            catalog.reencode()
        for client in rng.sample(clients, 2):
            request, model = client.create_request(), create_model(catalog.feature_space)
            with override_clock(get_monotonic_time=lambda step=step: 60.0 * step):
                content = catalog.answer_sync(
                    request,
                    client.claims,
                    model,
                    max_bytes=rng.choice((1100, 11_000)),
                    unix_time=2**32 - 1 - step,
                )
                client.install_response(content, catalog)
            digests.append(hashlib.sha256(content).hexdigest())
    return digests


@pytest.mark.slow
def test_interpreter_and_machine_code_agree():
    program = f"from {__name__} import *; print(json.dumps(list_response_digests()))"
    output = subprocess.check_output(
        [sys.executable, "-W", "error::RuntimeWarning", "-c", program],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"NUMBA_DISABLE_JIT": "1"},
    )
    assert json.loads(output) == list_response_digests()
