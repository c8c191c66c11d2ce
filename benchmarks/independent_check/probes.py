"""Catalog changes after the traffic has ended, whose effect is certain.

An unconfirmed change may take effect at any later revision, so the checks accept its values forever. On a
busy machine most changes of the traffic time out, and then a lost overlay may contradict none of them.
"""

import asyncio
from dataclasses import replace
from types import SimpleNamespace

from benchmarks.independent_check.faults import RECOVERY_TIMEOUT_SECONDS
from benchmarks.independent_check.history import PROBE_ITEM_IDS
from benchmarks.independent_check.library_checks import CatalogModel
from benchmarks.independent_check.mutations import list_offer_mutations


def _has_certain_offers(history, clients):
    names = {client.name for client in clients}
    installs = [each for each in history.installs if each.client in names]
    mutations = list_offer_mutations(replace(history, installs=installs, displays=[]))
    catalog = CatalogModel(history)  # Shared, because its caches take seconds to fill.
    return all(
        any(check(SimpleNamespace(history=mutated, catalog=catalog))) for check, _, mutated in mutations
    )


async def record_probes(history, operators, clients):
    """Send `clients` a confirmed price change and stockout as overlays.

    A new plan of the library may deliver a change as whole rows instead. The next probe item is then used.
    """
    try:
        async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
            await asyncio.gather(*(client.fill_library() for client in clients))
            for index in range(1, len(PROBE_ITEM_IDS)):
                revision = await operators.change_probe_items(index)
                await asyncio.gather(*(client.fill_library(revision) for client in clients))
                if _has_certain_offers(history, clients):
                    break
    except TimeoutError:
        history.stalls.append("a catalog change after the last fault was not confirmed and served")
