"""Clusters and device storage that each release wrote, upgraded as CHANGELOG.md says."""

import asyncio
import itertools
import json
import os
import random
import shutil
import threading
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import psutil
import pytest
import tomli_w

from fixtures.bulk_uploads import SEGMENT_SIZE, BulkLog, UploadLoad
from fixtures.releases import Machine, Phone, Release, list_values, poll_until, run_process
from fixtures.waiting import wait_until
from splitrank.cluster.ports import reserve_port_block
from splitrank.config.node import load_node_config
from splitrank.membership.connections import open_stores
from splitrank.protocol.token_format import compute_shard, get_device_id, parse_token
from splitrank.protocol.tokens import issue_token
from splitrank.runtime.secrets import load_token_keys
from splitrank.versions.erasure import erase_uploads

pytestmark = [
    pytest.mark.slow,
    pytest.mark.timeout(1200),  # Each step has its own timeout. A rolling upgrade needs 500 s of CPU time.
    pytest.mark.skipif("RELEASES_DIRECTORY" not in os.environ, reason="run `make test-upgrade`"),
]

LANGUAGES = ("python", "typescript")
TAPPED_CATEGORY = "Department 7 > Category 7"
SHARD_COUNT = 4
REGIONS = ("DE", "FR", "IT", "ES", "NL", "BE", "AT", "PL", "SE")
COLLECTION_SECONDS = 45  # The previous release collects a blob that has been unreferenced for 30 s.
# What the apps of a release report if they must upgrade before they can sync.
SYNC_ERRORS = {
    "0.1.0": {"python": "upgrade the app", "typescript": "404 not_found"},
    "0.2.0": {"python": "upgrade this app", "typescript": "400 malformed"},
}
# Without `base_port` and `hosts`, 0.1.0 and 0.2.0 would probe ports that other tests have reserved.
CREATE_CLUSTER = """
import json, pathlib, sys
from splitrank.cluster.launcher import LocalCluster
settings = {"gateway": {"worker_count": 1, "tls_enabled": True}, **json.loads(sys.argv[2])}
directory, hosts = pathlib.Path(sys.argv[1]), ["127.0.0.1"] * 3
LocalCluster.create(directory, node_count=3, base_port=7400, hosts=hosts, settings=settings)
"""


def run_in_parallel(function, arguments):
    with ThreadPoolExecutor(4) as executor:
        return list(executor.map(function, arguments))


@contextmanager
def repeat_in_background(*functions):
    is_stopped = threading.Event()

    def repeat_function(function):
        while not is_stopped.wait(0.1):
            function()

    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(repeat_function, function) for function in functions]
        try:
            yield
        finally:
            is_stopped.set()
    for future in futures:
        future.result()


class Shop:
    """The operator's and the phones' side of an upgrade, and all that the cluster has acknowledged."""

    def __init__(self, directory, resources, release):
        self.directory, self.resources, self.release = directory, resources, release
        self.machines, self.phones, self.numbers = [], [], itertools.count()
        self.backup_path, self.catalog_path = directory / "released.backup", directory / "catalog.csv"
        self.items = {f"item-{index}": self.create_item(f"item-{index}", index) for index in range(120)}
        rows = [self.items["item-0"].keys(), *(item.values() for item in self.items.values())]
        self.catalog_path.write_text("\n".join(map(",".join, rows)))

    @staticmethod
    def create_item(item_id, index):
        category = f"Department {index % 12} > Category {index % 12}"
        return {"item_id": item_id, "title": f"Café {item_id}", "category": category, "price": f"{index}.50"}

    def add_machine(self, name, node_directory):
        machine = Machine(self.directory / name, node_directory, self.release)
        self.resources.callback(lambda: print(name, machine.process and machine.log_path.read_text()[-1500:]))
        self.resources.callback(machine.stop)
        return machine

    def reserve_base_port(self):
        base_port, reservation = reserve_port_block()
        self.resources.enter_context(reservation)
        return base_port

    def create_phone(self, language, token=None, machines=None):
        name, machines = f"phone-{next(self.numbers)}", machines or self.machines
        command = [self.release.python, "-m", "splitrank", "token", name, "--config", machines[0].config_path]
        token = token or run_process(*command).stdout.strip()
        return Phone(self.directory / name, language, token, machines, TAPPED_CATEGORY, self.release)

    def issue_shard_token(self, shard):
        keys = load_token_keys(self.machines[0].node_directory / "secrets/token-keys.json")
        tokens = (issue_token(keys, f"phone-{number}") for number in self.numbers)
        return next(
            each for each in tokens if compute_shard(get_device_id(parse_token(each)), SHARD_COUNT) == shard
        )

    def copy_phone(self, phone):
        copy = self.create_phone(phone.language, phone.settings["token"])
        shutil.copytree(phone.directory, copy.directory, dirs_exist_ok=True)
        return copy

    def upload_from_new_phone(self, language, machines=None, is_upgraded=False, token=None):
        self.phones.append(phone := self.create_phone(language, token, machines))
        phone.is_upgraded = is_upgraded
        phone.run_app("sync", "browse", "upload")
        return phone

    def upsert_item(self, machine, item):
        if (status := machine.post_change(upserts=[item])) == 200:
            self.items[item["item_id"]] = item
        return status

    def use_previous_release(self):
        """Leave two feature spaces, a folded and two unfolded uploads, two queued ones, and a backup."""
        machine = self.machines[0]
        machine.run_command("catalog", "remove", self.items.pop("item-1")["item_id"])
        machine.run_command("catalog", "reencode")
        assert self.upsert_item(machine, self.items["item-2"] | {"price": "7.25"}) == 200
        for index, region in enumerate(REGIONS if self.release.version != "0.1.0" else ()):
            item = self.items[f"item-{100 + index}"] | {"offers": {region: {"available": False}}}
            assert self.upsert_item(machine, item) == 200
        self.upload_from_new_phone("python")
        assert machine.read_json("publish", "--json")["counted_upload_count"] == 1
        self.returning_phones = run_in_parallel(self.upload_from_new_phone, LANGUAGES)
        for phone in self.returning_phones:
            assert list_values(phone.run_app("browse", is_online=False), "queued", "uploadId")
        self.outdated_phones = list(map(self.copy_phone, self.returning_phones))
        machine.run_command("store", "backup", self.backup_path)
        self.first_manifest = machine.fetch_manifest(1)
        self.released_items, self.released_versions = dict(self.items), self.list_versions()

    def import_large_blob(self):
        """Add sold-out items, which no phone shows, whose random URLs fill a blob of over 1 MiB."""
        rng, path = random.Random(0), self.directory / "large.csv"
        rows = (
            f"large-{index},Large,Department 0,1.00,false,https://cdn.test/{rng.randbytes(500).hex()}.jpg"
            for index in range(2400)
        )
        path.write_text("\n".join(["item_id,title,category,price,available,image", *rows]))
        self.machines[0].run_command("catalog", "update", path)

    def list_versions(self):
        versions = self.machines[0].read_json("versions", "--json", "--limit", 10_000)
        return {version["version"]: version for version in versions}

    def is_converted_model_served(self):
        """An upgraded phone trains only on a version in this release's shape."""
        if self.release.version != "0.1.0":
            return True
        numbers = [number for number, each in self.list_versions().items() if each["kind"] == "shape"]
        nodes = self.machines[0].read_json("status", "--json")["nodes"]
        return bool(numbers) and all(node["report"]["model_version"] >= min(numbers) for node in nodes)

    def check_store(self, expected_items):
        machine, versions = self.machines[0], self.list_versions()
        items = machine.read_json("catalog", "show", "item-1", *self.items)
        assert {item["item_id"]: item for item in items} == expected_items
        for number, expected_fields in self.released_versions.items():
            assert {name: versions[number][name] for name in expected_fields} == expected_fields
        run_in_parallel(lambda number: machine.run_command("audit", number), versions)

    def check_cached_feed(self, phone):
        (tiles,) = list_values(phone.run_app("list_tiles", is_online=False), "tiles", "tiles")
        assert len(tiles) >= 100
        for item_id, _, price, is_reranked in tiles:
            assert is_reranked and price == self.released_items[item_id]["price"]
        assert [category for _, category, *_ in tiles[:10]].count(TAPPED_CATEGORY) >= 4

    def upgrade_returning_phone(self, phone):
        phone.is_upgraded = True
        self.check_cached_feed(phone)
        phone.run_app("upload", "sync")
        assert not list_values(phone.run_app("browse", is_online=False), "queued", "uploadId")
        assert list_values(phone.run_app("browse", "upload", daily_epsilon=12), "queued", "uploadId")

    def upgrade_outdated_phone(self, phone):
        """Its original has already sent the same queued upload."""
        if expected_errors := SYNC_ERRORS.get(self.release.version):
            assert list_values(phone.run_app("fail_sync"), "error", "error")
            # An app of 0.2.0 that has synced before uses only the background port, which is closed.
            refused_phone = phone if self.release.version == "0.1.0" else self.create_phone(phone.language)
            error = list_values(refused_phone.run_app("fail_sync"), "error", "error")[0]
            assert expected_errors[phone.language] in error
        self.check_cached_feed(phone)
        phone.is_upgraded = True
        phone.run_app("upload")

    def use_released_client(self, language):
        """An app with compact syncs keeps re-ranking and uploading."""
        phone = self.upload_from_new_phone(language)
        (tiles,) = list_values(phone.run_app("sync", "list_tiles", "upload"), "tiles", "tiles")
        assert len(tiles) >= 100
        for item_id, _, price, is_reranked in tiles:
            assert is_reranked and (item_id.startswith("added-") or price == self.items[item_id]["price"])

    def check_price_change(self, writer, gateway, price, is_gateway_upgraded):
        """A change through one release reaches a device through the other."""

        def get_shown_prices():
            events = phone.run_app("sync", "list_tiles", daily_epsilon=0.01)  # Too little for an upload.
            (tiles,) = list_values(events, "tiles", "tiles")
            return [price for item_id, _, price, _ in tiles if item_id == "item-3"]

        phone = self.create_phone("python", machines=[gateway])
        phone.is_upgraded = is_gateway_upgraded and self.release.version in SYNC_ERRORS
        poll_until(lambda: self.upsert_item(writer, self.items["item-3"] | {"price": price}) == 200)
        poll_until(lambda: get_shown_prices() == [price])

    def resolve_receipts(self, phone):
        phone.is_upgraded = True
        upload_ids = list_values(phone.events, "queued", "uploadId")
        poll_until(
            lambda: (
                phone.run_app("sync")
                and len(list_values(phone.events, "outcome", "status")) >= len(upload_ids)
            )
        )
        (tiles,) = list_values(phone.run_app("sync", "list_tiles"), "tiles", "tiles")
        assert sorted(list_values(phone.events, "outcome", "uploadId")) == sorted(upload_ids)
        assert set(list_values(phone.events, "outcome", "status")) == {"counted"}
        assert len(tiles) >= 100 and "item-1" not in [item_id for item_id, *_ in tiles]

    def check_upgraded_cluster(self):
        machine = self.machines[0]
        assert machine.fetch_manifest(1) == self.first_manifest
        poll_until(self.is_converted_model_served)
        run_in_parallel(self.upgrade_returning_phone, self.returning_phones)
        run_in_parallel(self.upgrade_outdated_phone, self.outdated_phones)
        if self.release.version not in SYNC_ERRORS:
            run_in_parallel(self.use_released_client, LANGUAGES)
        machine.run_command("publish")
        run_in_parallel(self.resolve_receipts, self.phones)
        counts = Counter(
            {number: each["counted_upload_count"] for number, each in self.list_versions().items()}
        )
        events = [event for phone in self.phones for event in phone.events]
        assert Counter(list_values(events, "outcome", "version")) == counts
        first_space = self.released_versions[1]["feature_space"]
        assert len({version["feature_space"] for version in self.released_versions.values()}) == 2
        assert machine.read_json("rollback", 1, "--json")["feature_space"] == first_space
        self.check_store(self.items)
        for machine in self.machines:
            for log_path in machine.list_log_paths():
                assert "Traceback" not in log_path.read_text()

    def check_restored_backup(self):
        run_in_parallel(Machine.stop, self.machines)
        for machine in self.machines:
            shutil.rmtree(machine.node_directory / "data")
            machine.start()
        poll_until((machine.node_directory / "data").is_dir)  # With SQLite, `store status` asks no node.
        poll_until(machine.has_healthy_store)
        machine.run_command("store", "restore", self.backup_path)
        run_in_parallel(Machine.wait_until_ready, self.machines)
        self.check_store(self.released_items)
        poll_until(self.is_converted_model_served)
        phone = self.upload_from_new_phone("python", is_upgraded=True)
        machine.run_command("publish")
        self.resolve_receipts(phone)
        for phone in self.outdated_phones:  # The backup has its first upload, but not its second.
            assert list_values(phone.run_app("sync"), "outcome", "status") == ["counted", "lost"]


@pytest.fixture
def shop(tmp_path, released_version):
    with ExitStack() as resources:
        yield Shop(tmp_path, resources, Release(released_version))


@pytest.mark.parametrize("released_version", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"])
def test_single_node_under_up(shop):
    cluster_directory = shop.directory / "splitrank-data"
    shop.machines.append(machine := shop.add_machine("machine", cluster_directory / "node-1"))
    command = ["up", "--directory", cluster_directory, "--catalog", shop.catalog_path]
    machine.start(*command, "--base-port", shop.reserve_base_port(), "--set", "gateway.worker_count=1")
    machine.wait_until_ready()
    shop.use_previous_release()

    machine.stop()
    machine.install_wheel()
    machine.start(*command)
    machine.wait_until_ready()
    shop.check_upgraded_cluster()
    shop.check_restored_backup()


@pytest.mark.parametrize("released_version", ["0.1.0"])
def test_comparison_that_an_app_queued_before_the_upgrade_is_acknowledged(shop):
    cluster_directory = shop.directory / "splitrank-data"
    shop.machines.append(machine := shop.add_machine("machine", cluster_directory / "node-1"))
    command = ["up", "--directory", cluster_directory, "--catalog", shop.catalog_path]
    machine.start(*command, "--base-port", shop.reserve_base_port(), "--set", "gateway.worker_count=1")
    machine.wait_until_ready()
    shop.upload_from_new_phone("python")
    machine.run_command("publish")
    phones = list(map(shop.create_phone, LANGUAGES))
    for phone in phones:
        phone.settings |= {"drawRange": (0, 0.1), "timeoutSeconds": 20}
        phone.run_app("sync")
        assert list_values(phone.run_app("browse", is_online=False), "queued", "uploadId")

    machine.stop()
    machine.install_wheel()
    machine.start(*command)
    machine.wait_until_ready()
    for phone in phones:
        phone.is_upgraded = True
        phone.run_app("upload")


def start_three_nodes(shop, **settings):
    deployment = shop.directory / "deployment"
    run_process(shop.release.python, "-c", CREATE_CLUSTER, deployment, json.dumps(settings))
    base_ports = {f"node-{number}": shop.reserve_base_port() for number in (1, 2, 3)}

    def start_machine(name):
        machine = shop.add_machine(name, shutil.copytree(deployment / name, shop.directory / name / "etc"))
        config = tomllib.loads(machine.config_path.read_text())
        config["nodes"] = [node | {"base_port": base_ports[node["name"]]} for node in config["nodes"]]
        machine.config_path.write_text(tomli_w.dumps(config))
        machine.start()
        return machine

    shop.machines = machines = run_in_parallel(start_machine, base_ports)
    poll_until(machines[0].has_healthy_store)
    options = ["--new-cluster"] * (shop.release.version >= "0.5.0")
    machines[0].run_command("catalog", "import", shop.catalog_path, *options)
    run_in_parallel(Machine.wait_until_ready, machines)
    run_process("splitrank", "cluster", "upgrade", "--directory", deployment)
    return machines


def prepare_three_nodes(shop):
    machines = start_three_nodes(shop)
    shop.use_previous_release()
    return machines


def upgrade_stopped_machine(machine):
    secrets_directory = machine.directory.parent / "deployment" / machine.directory.name / "secrets"
    for name in ("ca.crt", "authority.pem", "join-secret"):
        shutil.copy(secrets_directory / name, machine.ca_path.parent)
    machine.install_wheel()
    machine.start()


@pytest.mark.parametrize("released_version", ["0.1.0"])
def test_upgrade_of_three_stopped_nodes(shop):
    machines = prepare_three_nodes(shop)
    for step in (Machine.stop, upgrade_stopped_machine, Machine.wait_until_ready):
        run_in_parallel(step, machines)
    shop.check_upgraded_cluster()
    shop.check_restored_backup()


@pytest.mark.parametrize("released_version", ["0.2.0", "0.3.0", "0.4.0", "0.5.0"])
def test_rolling_upgrade_of_three_nodes(shop):
    machines = prepare_three_nodes(shop)
    serving_machines, change_statuses = set(machines), Counter()

    def check_readiness():
        for machine in list(serving_machines):
            assert machine.is_ready() or machine not in serving_machines

    def send_changes():
        for machine in list(serving_machines):
            change_statuses[
                shop.upsert_item(machine, shop.create_item(f"added-{next(shop.numbers)}", 0))
            ] += 1

    def list_files(machine):
        return list((machine.node_directory / "data/store/group-0/files").glob("catalog_*"))

    has_files = shop.release.version >= "0.5.0"
    if has_large_blob := shop.release.version >= "0.4.0":
        shop.import_large_blob()
    with repeat_in_background(check_readiness, send_changes):
        for index, machine in enumerate(machines):
            assert any(map(list_files, machines)) == has_files
            serving_machines.remove(machine)
            machine.stop()
            upgrade_stopped_machine(machine)
            machine.wait_until_ready()
            serving_machines.add(machine)
            if index == 0:
                migration_time = time.monotonic()

            def upload_to_shard(shard, index=index):
                """Each shard has its own order of aggregators. Use an upgraded and an outdated gateway."""
                for gateway in machines[index : index + 2]:
                    token, is_upgraded = shop.issue_shard_token(shard), gateway is machines[index]
                    shop.upload_from_new_phone(LANGUAGES[shard % 2], [gateway], is_upgraded, token)

            run_in_parallel(upload_to_shard, range(SHARD_COUNT))
            shop.check_price_change(machine, machines[-1], f"{index}.11", machine is machines[-1])
            shop.check_price_change(machines[-1], machine, f"{index}.22", True)
            # A release before 0.5.0 would fold a counter as a delta.
            if machine is not machines[-1] and not has_files:
                result = machine.run_command("metrics", "set", "--fraction", 0.1, check=False)
                assert result.returncode and "earlier release" in " ".join(result.stderr.split())
            publisher = machine
            if shop.release.version == "0.2.0" and machine is not machines[-1]:
                versions, result = shop.list_versions(), machine.run_command("publish", check=False)
                assert result.returncode and "earlier release" in " ".join(result.stderr.split())
                assert shop.list_versions() == versions
                publisher = machines[-1]
            assert publisher.read_json("publish", "--json")["counted_upload_count"] >= SHARD_COUNT
            if index == 1:
                time.sleep(max(migration_time + COLLECTION_SECONDS - time.monotonic(), 0))
    assert change_statuses[200] >= 30
    poll_until(lambda: not has_large_blob or all(map(list_files, machines)))
    shop.check_upgraded_cluster()
    shop.check_restored_backup()


def crash_machine(machine):
    supervisor = psutil.Process(machine.process.pid)
    for process in (processes := [supervisor, *supervisor.children(recursive=True)]):
        with suppress(psutil.NoSuchProcess):
            process.kill()
    psutil.wait_procs(processes, timeout=5)


def upgrade_to_small_files(machine):
    machine.stop()
    config = tomllib.loads(machine.config_path.read_text())
    config.setdefault("aggregation", {})["segment_file_bytes"] = 400_000
    machine.config_path.write_text(tomli_w.dumps(config))
    upgrade_stopped_machine(machine)
    machine.wait_until_ready()


@pytest.mark.parametrize("released_version", ["0.4.0"])
@pytest.mark.parametrize("is_full", [False, True])
async def test_uploads_move_to_files_in_a_rolling_upgrade_despite_a_crash_of_every_node(shop, is_full):
    store_settings = {"quota_bytes": 32 << 20} if is_full else {}
    machines = await asyncio.to_thread(start_three_nodes, shop, store=store_settings)
    async with await open_stores(config := load_node_config(machines[0].config_path)) as stores:
        logs = [BulkLog(stores, shard, 24 * SEGMENT_SIZE) for shard in range(SHARD_COUNT)]

        async def count_files():
            return [len(await log.log.files.list_files(0)) for log in logs]

        async def has_files():
            return any(await count_files())

        async def is_backlog_filed():
            return min(await count_files()) >= 12

        await asyncio.gather(*(log.fill_log(writes_files=False) for log in logs))
        load = UploadLoad(config, stores, logs, rate=400)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(load.run())
            for machine in machines[:-1]:
                await asyncio.to_thread(upgrade_to_small_files, machine)
            assert not await has_files() and bool(load.refusal_counts["STORE_FULL"]) == is_full
            last_upgrade = tasks.create_task(asyncio.to_thread(upgrade_to_small_files, machines[-1]))
            await wait_until(has_files, timeout=90)
            for machine in machines:
                crash_machine(machine)
            for machine in machines:
                machine.start()
            await last_upgrade
            await asyncio.to_thread(run_in_parallel, Machine.wait_until_ready, machines)
            await wait_until(is_backlog_filed, timeout=90)
            upload_count = load.count_uploads()
            await wait_until(lambda: load.count_uploads() > upload_count + 1000, timeout=90)
            await load.repeat_uploads(stride=101)
            load.stop()
        assert (
            await erase_uploads(config, stores, logs[0].list_device_ids([12 * SEGMENT_SIZE - 1]))
        ).total() == 2
    machines[0].read_json("publish", "--json")
    # A run of over min_publish_interval_seconds has periodic versions too.
    versions = machines[0].read_json("versions", "--json", "--limit", 10_000)
    assert sum(each["counted_upload_count"] for each in versions) == load.count_uploads()
    for machine in machines:
        assert "Traceback" not in machine.log_path.read_text()
