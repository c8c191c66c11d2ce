"""The operator's commands, with random arguments. Each enters what it writes and reads in the ledger."""

import itertools
from collections.abc import Awaitable, Callable
from pathlib import Path
from random import Random

from msgspec.structs import replace

from splitrank.access.credentials import Scope
from splitrank.admin.backup import create_backup
from splitrank.admin.operator import Operator
from splitrank.catalog.differences import ChangeResult
from splitrank.catalog.item import CatalogItem
from splitrank.cluster.key_rotation import activate_key, add_key, update_key_files
from splitrank.membership.heartbeats import MembershipFollower
from splitrank.simulation.fleet.plan import create_catalog
from splitrank.simulation.scenarios.ledger import Ledger, get_true_time
from splitrank.simulation.server_faults.procedures import ignore_progress
from splitrank.simulation.workload import Workload
from splitrank.store.fencing import fence_store

DEVICE_NAMES = ("0", "1", "2")  # The fleet's most active devices.
_CHANGED_ITEM_COUNT = 3
_NAMES = ("first", "second")
_SWITCHES = ("is_training_enabled", "is_reranking_enabled")


class Commands:
    def __init__(self, ledger: Ledger, workload: Workload, directory: Path, rng: Random) -> None:
        items = create_catalog(workload).create_items()
        self.changed_items = (
            [] if workload.catalog.churn_fraction_per_sim_hour else items[:_CHANGED_ITEM_COUNT]
        )
        self.revision_times: dict[int, float] = {}  # When each catalog revision was acknowledged.
        self.backup_times: dict[Path, float] = {}  # When each successful backup began.
        self._ledger, self._items, self._directory, self._rng = ledger, items, directory, rng
        self.secrets: dict[str, str] = {}
        self._numbers = itertools.count(1)
        with ledger.record_write({f"price {item.item_id}": item.price for item in self.changed_items}):
            pass

    def _record_revision(self, result: ChangeResult) -> None:
        self.revision_times.setdefault(result.revision, get_true_time())

    def _draw_price(self, item: CatalogItem) -> CatalogItem:
        return replace(item, price=self._rng.choice((item.price, "1.00", "2.00")))

    async def import_catalog(self, operator: Operator) -> None:
        changed = [self._draw_price(item) for item in self.changed_items if self._rng.random() < 0.8]
        others = self._items[_CHANGED_ITEM_COUNT:]
        items = [*changed, *(map(self._draw_price, others) if self._rng.random() < 0.3 else others)]
        prices = {item.item_id: item.price for item in changed}
        values = {f"price {item.item_id}": prices.get(item.item_id) for item in self.changed_items}
        with self._ledger.record_write(values) as write:

            def record_comparison(_: int) -> None:
                """Changes that are made while an import runs take precedence over it."""
                write.precedence_time = get_true_time()

            result = await operator.import_catalog(
                items, check_replacement=record_comparison, may_start_cluster=False
            )
            self._record_revision(result)

    async def update_item(self, operator: Operator) -> None:
        item = self._draw_price(self._rng.choice(self.changed_items))
        with self._ledger.record_write({f"price {item.item_id}": item.price}):
            self._record_revision(await operator.apply_catalog_changes([item]))

    async def remove_item(self, operator: Operator) -> None:
        item_id = self._rng.choice(self.changed_items).item_id
        with self._ledger.record_write({f"price {item_id}": None}):
            self._record_revision(await operator.apply_catalog_changes([], [item_id]))

    async def set_recall(self, operator: Operator) -> None:
        item_id, is_recalled = self._rng.choice(self.changed_items).item_id, self._rng.random() < 0.6
        with self._ledger.record_write({f"recall {item_id}": is_recalled or None}):
            self._record_revision(await operator.set_recalls([item_id], is_recalled=is_recalled))

    async def import_orders(self, operator: Operator) -> None:
        items = self._rng.choices(self._items[:30], k=40)
        await operator.import_orders([(str(index % 8), item.item_id) for index, item in enumerate(items)])

    async def reencode_catalog(self, operator: Operator) -> None:
        await operator.reencode_catalog()

    async def compact_catalog(self, operator: Operator) -> None:
        await (await operator.start_command()).catalog.compact()

    async def publish_version(self, operator: Operator) -> None:
        await operator.publish()

    async def roll_back(self, operator: Operator) -> None:
        await operator.roll_back(await operator.get_latest_version() - self._rng.randrange(3))

    async def set_switch(self, operator: Operator) -> None:
        name, is_disabled = self._rng.choice(_SWITCHES), self._rng.random() < 0.3
        with self._ledger.record_write({f"disabled {name}": is_disabled or None}):
            await operator.set_controls(**{name: not is_disabled})

    async def change_experiment(self, operator: Operator) -> None:
        name, fraction = self._rng.choice(_NAMES), self._rng.choice((0, 0.1, 0.2, 0.3))
        if fraction:
            with self._ledger.record_write({f"arm {name}": fraction}):
                await operator.feed.set_arm(name, "treatment", fraction=fraction)
        else:
            with self._ledger.record_write({f"stopped {name}": True}):
                await operator.feed.stop_experiment(name)

    async def change_campaign(self, operator: Operator) -> None:
        name, item = self._rng.choice(_NAMES), self._rng.choice([None, *self._items[:3]])
        with self._ledger.record_write({f"campaign {name}": item and item.item_id}):
            if item:
                await operator.set_campaign(name, item_ids=[item.item_id])
            else:
                await operator.feed.delete_campaign(name)

    async def change_credential(self, operator: Operator) -> None:
        if self.secrets and self._rng.random() < 0.6:
            name = self._rng.choice(list(self.secrets))
            with self._ledger.record_write({f"credential {name}": None, f"accepted {name}": None}):
                await operator.revoke_credential(name)
        else:
            name = f"client-{next(self._numbers)}"
            with self._ledger.record_write({f"credential {name}": True, f"accepted {name}": True}):
                self.secrets[name] = (await operator.create_credential(name, [Scope.TOKENS])).secret

    async def change_device(self, operator: Operator) -> None:
        name, is_revoked = self._rng.choice(DEVICE_NAMES), self._rng.random() < 0.7
        values = {f"revoked {name}": is_revoked or None} | ({} if is_revoked else {f"erased {name}": None})
        with self._ledger.record_write(values):
            await (operator.revoke_devices([name]) if is_revoked else operator.reinstate_devices([name]))

    async def erase_device(self, operator: Operator) -> None:
        name = self._rng.choice(DEVICE_NAMES)
        with self._ledger.record_write({f"erased {name}": True}):
            await operator.erase_devices([name])

    async def rotate_token_keys(self, operator: Operator) -> None:
        update_key_files(self._directory, self._rng.choice((add_key, activate_key)))

    async def back_up_store(self, operator: Operator) -> None:
        path, start_time = self._directory / f"{next(self._numbers)}.backup", get_true_time()
        await create_backup(operator, path, ignore_progress)
        self.backup_times[path] = start_time

    async def show_status(self, operator: Operator) -> None:
        await operator.get_status()

    async def read_values(self, operator: Operator) -> dict[str, object]:
        """Return the store's value of each register. Raise if the store is being restored."""
        store = await fence_store(operator.stores.control)
        items = await operator.catalog.find_items(item.item_id for item in self.changed_items)
        recalled_ids = await operator.catalog.list_recalls()
        settings, membership = await operator.feed.read_settings(), MembershipFollower(operator.config, store)
        credential_names = {credential.name for credential in await operator.list_credentials()}
        await membership.poll_store()
        await store.check_incarnation()
        values: dict[str, object] = {f"credential {name}": name in credential_names for name in self.secrets}
        values |= {f"disabled {name}": not getattr(membership.controls, name) for name in _SWITCHES}
        for item_id in (item.item_id for item in self.changed_items):
            values[f"price {item_id}"] = item_id in items and items[item_id].price
            values[f"recall {item_id}"] = (
                items[item_id].is_recalled if item_id in items else item_id in recalled_ids
            )
        for name in _NAMES:
            experiment, campaign = settings.experiments.get(name), settings.campaigns.get(name)
            values[f"arm {name}"] = experiment and experiment.arms[-1].fraction
            values[f"stopped {name}"] = experiment and bool(experiment.stopped_at)
            values[f"campaign {name}"] = campaign and campaign.item_ids[0]
        return {key: value or None for key, value in values.items()}

    async def check_values(self, operator: Operator) -> None:
        start_time = get_true_time()
        for key, value in (await self.read_values(operator)).items():
            self._ledger.check_read("acknowledged changes persist", key, value, start_time)


Command = Callable[[Commands, Operator], Awaitable[None]]
ITEM_COMMANDS: list[Command] = [
    Commands.import_catalog,
    Commands.update_item,
    Commands.remove_item,
    Commands.set_recall,
]
OTHER_COMMANDS: list[Command] = [
    *(Commands.import_orders, Commands.reencode_catalog, Commands.compact_catalog),
    *(Commands.publish_version, Commands.roll_back, Commands.set_switch),
    *(Commands.change_experiment, Commands.change_campaign),
    *(Commands.change_credential, Commands.change_device, Commands.erase_device, Commands.rotate_token_keys),
    *(Commands.back_up_store, Commands.show_status, Commands.check_values),
]
