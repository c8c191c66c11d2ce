import contextlib
import itertools
import json
import os
import shutil
import signal
import socket
import stat
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest
import typer.main

from splitrank.cli.main import app
from splitrank.cluster.launcher import LocalCluster
from splitrank.cluster.ports import reserve_port_block
from splitrank.config.node import load_node_config
from splitrank.device import BackgroundRunner, Device, MemoryStorage
from splitrank.protocol.token_format import parse_token

pytestmark = pytest.mark.slow

EXECUTABLE = Path(sys.executable).with_name("splitrank")


def run_command(directory, *arguments, **options):
    return subprocess.run(
        [EXECUTABLE, *map(str, arguments)], cwd=directory, capture_output=True, text=True, **options
    )


def read_json(directory, *arguments):
    result = run_command(directory, *arguments, "--json")
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def assert_one_line_error(result, *causes):
    lines = [line for line in result.stderr.splitlines() if not line.endswith("...")]
    assert result.returncode == 1 and len(lines) == 1, result.stderr
    assert lines[0].startswith("error: ") and all(cause in lines[0] for cause in causes), lines[0]


def write_catalog(path, item_count):
    rows = (f"sku-{index},Product {index},Shoes,Acme,{10 + index}.00\n" for index in range(item_count))
    path.write_text("item_id,title,category,brand,price\n" + "".join(rows))
    return path


@pytest.fixture
def base_port():
    port, reservation = reserve_port_block()
    with reservation:
        yield port


@contextlib.contextmanager
def run_up(directory, *arguments):
    command = [EXECUTABLE, "up", *map(str, arguments)]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any("Running" in line for line in process.stdout)
            yield process
        finally:
            process.terminate()


def list_commands(command, path=()):
    yield path, command
    for name, subcommand in getattr(command, "commands", {}).items():
        yield from list_commands(subcommand, (*path, name))


def test_every_command_has_an_example_of_itself():
    for path, command in list_commands(typer.main.get_command(app)):
        assert " ".join(["Example: splitrank", *path]) in " ".join(command.help.split()), path


def test_catalog_commands_take_a_source_version(tmp_path, base_port):
    def run_catalog_command(*arguments):
        return run_command(tmp_path, "catalog", *arguments, check=True).stdout

    (tmp_path / "price.csv").write_text("item_id,price\nsku-1,1.00\n")
    with run_up(tmp_path, "--base-port", base_port, "--catalog", write_catalog(tmp_path / "all.csv", 5)):
        run_catalog_command("remove", "sku-2", "--source-version", 9)
        assert "newer change has set: 'sku-2'" in run_catalog_command(
            "import", "all.csv", "--source-version", 8
        )
        assert "newer change has set: 'sku-1'" in run_catalog_command(
            "update", "price.csv", "--source-version", 7
        )
        run_catalog_command("reset-source-versions")
        assert "updated 1" in run_catalog_command("update", "price.csv", "--source-version", 7)


def test_operator_commands_on_a_running_cluster(tmp_path, base_port):
    with run_up(tmp_path, "--base-port", base_port):
        assert "no catalog" in run_command(tmp_path, "status").stdout
        assert_one_line_error(run_command(tmp_path, "publish"), "import")
        assert_one_line_error(run_command(tmp_path, "training", "off"), "the store is empty")
        path = write_catalog(tmp_path / "all.csv", 50)
        run_command(tmp_path, "catalog", "import", path, "--new-cluster", check=True)
        run_command(tmp_path, "catalog", "remove", "sku-1", "sku-2", check=True)
        partial_path = write_catalog(tmp_path / "partial.csv", 2)
        assert_one_line_error(run_command(tmp_path, "catalog", "import", partial_path), "--allow-shrink")
        run_command(tmp_path, "catalog", "update", partial_path, check=True)
        (tmp_path / "bad.csv").write_text("item_id,price\nsku-90,1.00\nsku-91,free\n")
        assert_one_line_error(run_command(tmp_path, "catalog", "update", "bad.csv"), "line 3", "free")
        run_command(tmp_path, "training", "off", check=True)
        run_command(tmp_path, "catalog", "reencode", check=True)
        assert read_json(tmp_path, "rollback", 1)["source_version"] == 1
        assert_one_line_error(run_command(tmp_path, "rollback", 99), "99")
        assert read_json(tmp_path, "audit")["is_match"]
        assert parse_token(run_command(tmp_path, "token", "phone", "--order", "sku-3").stdout.strip())
    with run_up(tmp_path):
        versions = read_json(tmp_path, "versions")
        assert [version["kind"] for version in versions] == ["initial", "fold", "feature_space", "rollback"]
        assert versions[0]["feature_space"] == versions[3]["feature_space"] != versions[2]["feature_space"]
        status = read_json(tmp_path, "status")
        assert status["catalog"]["item_count"] == 49
        assert status["controls"] == {"is_training_enabled": False, "is_reranking_enabled": True}
    assert_one_line_error(run_command(tmp_path, "up", "--nodes", 3), "--directory")


def test_catalog_update_names_what_it_skips(tmp_path, base_port):
    header = "ID,Type,SKU,Name,Regular price,Parent\n"
    with run_up(tmp_path, "--base-port", base_port, "--catalog", write_catalog(tmp_path / "all.csv", 3)):
        for content, expected in [
            ("ID,Type,SKU,Regular price,Parent\n11,variation,J-S,95,JACKET\n", "variation of JACKET"),
            ("Handle,Title,Option1 Value,Available\nsku-1,Boots,41,0\n", "Ignored the columns 'Available'"),
            ("id,google_product_category\nsku-1,Hats\n", "Kept the category of 'sku-1'"),
            (f"{header}7,variable,COAT,Coat,,\n8,variation,C-S,S,9,COAT\n", "added 1"),
            (f"{header}8,variation,C-S,S,5,COAT\n", "updated 1"),
        ]:
            (tmp_path / "changes.csv").write_text(content)
            result = run_command(tmp_path, "catalog", "update", "changes.csv", check=True)
            assert expected in result.stdout + result.stderr


def test_catalog_update_removes_excluded_products(tmp_path, base_port):
    with run_up(tmp_path, "--base-port", base_port, "--catalog", write_catalog(tmp_path / "all.csv", 6)):
        for rows in (
            "sku-0,0,yes\nsku-1,5,no\nnever-listed,0,yes\nsku-2,5,yes\nuntitled,5,yes\n",
            "sku-3,0,yes\n",  # No available product.
        ):
            (tmp_path / "changes.csv").write_text("item_id,stock,published\n" + rows)
            run_command(tmp_path, "catalog", "update", "changes.csv", check=True)
        token = run_command(tmp_path, "token", "phone").stdout.strip()

        def list_served_item_ids():
            device = Device(gateways=[f"http://127.0.0.1:{base_port}"], token=token, storage=MemoryStorage())
            with BackgroundRunner(device):
                device.start_session()
                assert device.wait_for_slate(timeout_seconds=60)
                return {tile.item_id for tile in device.get_next_tiles(100)}

        expected_item_ids = {"sku-2", "sku-4", "sku-5"}
        deadline = time.monotonic() + 60
        while (item_ids := list_served_item_ids()) != expected_item_ids and time.monotonic() < deadline:
            time.sleep(0.5)
        assert item_ids == expected_item_ids


def test_interrupt_during_the_imports_prints_no_traceback(tmp_path):
    (tmp_path / "typer.py").write_text("import signal\nsignal.raise_signal(signal.SIGINT)\n")
    result = run_command(
        tmp_path,
        "--help",
        env={**os.environ, "PYTHONPATH": str(tmp_path)},
        # A shell starts a background job with SIGINT ignored, and its descendants inherit that.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    assert (result.returncode, result.stderr) == (130, "")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_no_process_outlives_up(tmp_path, base_port, signal_number):
    with run_up(
        tmp_path, "--base-port", base_port, "--catalog", write_catalog(tmp_path / "a.csv", 5)
    ) as process:
        descendants = psutil.Process(process.pid).children(recursive=True)
        process.send_signal(signal_number)
        process.wait()
    assert len(descendants) >= 4
    _, alive = psutil.wait_procs(descendants, timeout=60)
    assert all(process.status() == psutil.STATUS_ZOMBIE for process in alive)


def test_taken_port_is_named(tmp_path, base_port):
    with socket.create_server(("127.0.0.1", base_port), reuse_port=True):
        assert_one_line_error(
            run_command(tmp_path, "up", "--base-port", base_port), str(base_port), "--base-port"
        )
    assert not any(tmp_path.iterdir())


def test_missing_etcd_is_named(tmp_path, base_port):
    result = run_command(
        tmp_path, "up", "--nodes", 3, "--base-port", base_port, env=os.environ | {"PATH": ""}
    )
    assert_one_line_error(result, "etcd", "install")
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["up", "--nodes", 2], "at least 3"),
        (["up", "--set", "gateway.workers=2"], "workers"),
        (["up", "--set", "gateway.worker_count=0"], "worker_count"),
        (["up", "--set", "gateway=1"], "gateway"),
        (["up", "--set", "time_scale"], "TOML"),
        (["up", "--base-port", 70000], "base_port"),
        (["up", "--catalog", "absent.csv"], "absent.csv"),
        (["node", "absent.toml"], "absent.toml"),
        (["status"], "splitrank up"),
        (["cluster", "init", "a", "a", "b"], "differ"),
        (["cluster", "init", "http://a"], "host"),
        (["keys", "add"], "no cluster"),
    ],
)
def test_bad_input_gets_one_line_and_writes_nothing(tmp_path, arguments, cause):
    assert_one_line_error(run_command(tmp_path, *arguments), cause)
    assert not any(tmp_path.iterdir())


def test_argument_that_is_not_utf_8_gets_one_line(tmp_path):
    config_path = LocalCluster.create(tmp_path).nodes[0].config_path
    assert_one_line_error(
        run_command(tmp_path, "device", "revoke", "a\udcff", "--config", config_path), "UTF-8"
    )


def test_cluster_init_writes_private_files_once(tmp_path):
    arguments = ["cluster", "init", "a.internal=a.shop.example@eu/west-1", "b.internal", "c.internal"]
    run_command(tmp_path, *arguments, "--set", "aggregation.buffer_size=500", check=True)
    node_directory = tmp_path / "deployment" / "node-1"
    config = load_node_config(node_directory / "node.toml")
    assert config.get_gateway_address(config.address).url == "https://a.shop.example:7400"
    assert (config.address.pool, config.address.zone) == ("eu", "west-1")
    assert (config.store.backend, config.aggregation.buffer_size) == ("etcd", 500)
    assert "splitrank node /etc/splitrank/node.toml" in (node_directory / "splitrank.service").read_text()
    assert "RequiresMountsFor=/var/lib/splitrank\n" in (node_directory / "splitrank.service").read_text()
    assert {stat.S_IMODE(path.stat().st_mode) for path in config.secrets_directory.iterdir()} == {0o600}
    assert_one_line_error(run_command(tmp_path, *arguments), "already holds")


def test_copy_of_a_node_directory_starts_a_cluster_only_on_request(tmp_path):
    run_command(tmp_path, "cluster", "init", "127.0.0.1", "--data-directory", "data", check=True)
    shutil.copytree(tmp_path / "deployment/node-1", tmp_path / "etc/splitrank")
    (tmp_path / "etc/splitrank/data").mkdir()
    path = write_catalog(tmp_path / "products.csv", 3)
    arguments = ["catalog", "import", path, "--config", "etc/splitrank/node.toml"]
    assert_one_line_error(run_command(tmp_path, *arguments), "--new-cluster", "store restore")
    run_command(tmp_path, *arguments, "--new-cluster", check=True)
    assert_one_line_error(run_command(tmp_path, *arguments, "--new-cluster"), "first import")


def test_catalog_check_refuses_an_item_that_import_would_refuse(tmp_path):
    row = f"long,{'靴' * 400},https://cdn.test/{'a' * 1900}"
    (tmp_path / "long.csv").write_bytes(f"item_id,title,image\n{row}\n".encode())
    assert_one_line_error(run_command(tmp_path, "catalog", "check", "long.csv"), "'long'", "3000 bytes")


def test_demo_reranks_a_small_catalog_and_cleans_up_after_sigterm(tmp_path):
    temporary_directory = tmp_path / "tmp"
    temporary_directory.mkdir()
    command = [EXECUTABLE, "demo", "--catalog", write_catalog(tmp_path / "small.csv", 3)]
    environment = os.environ | {"TMPDIR": str(temporary_directory)}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            output = "".join(itertools.takewhile(lambda line: not line.startswith("3. "), process.stdout))
        finally:
            process.terminate()
            process.communicate()
    assert output.count("ok    chose 3 tiles from the library") == 2
    assert not any(temporary_directory.iterdir())


def test_import_advises_reencoding_when_most_items_are_new(tmp_path, base_port):
    with run_up(tmp_path, "--base-port", base_port, "--catalog", write_catalog(tmp_path / "a.csv", 3)):
        for item_count, is_advised in ((4, False), (40, True)):
            path = write_catalog(tmp_path / "a.csv", item_count)
            result = run_command(tmp_path, "catalog", "import", path, check=True)
            assert ("catalog reencode" in result.stdout) == is_advised


def test_import_prints_the_counts_of_the_stored_catalog(tmp_path, base_port):
    def apply_file(command, lines, *options):
        (tmp_path / "file.csv").write_text("".join(lines))
        return run_command(tmp_path, "catalog", command, "file.csv", *options)

    lines = ["item_id,title,price,cost\n", "untitled,,5,1\n", *(f"00{n},A,5,1\n" for n in range(6))]
    output = apply_file("check", lines).stdout
    assert "6 items" in output and "1 without description" in output and "columns 'cost'" in output
    with run_up(tmp_path, "--base-port", base_port, "--catalog", "file.csv"):
        assert_one_line_error(apply_file("import", [lines[0], *lines[2:-1]]), "truncated", "--allow-shrink")
        output = apply_file("import", lines[:-1], "--allow-shrink").stdout
        assert "Imported 5 items (revision 2); left out 1" in output and "columns 'cost'" in output
        assert_one_line_error(apply_file("update", [lines[0], "1,A,4,1\n"]), "'001'", "--allow-similar-ids")
        assert "added 1" in apply_file("update", [lines[0], "1,A,4,1\n"], "--allow-similar-ids").stdout
        assert "'region'" in apply_file("import-orders", "order_id,item_id,region\n1,001,DE\n").stderr


def test_partial_files_and_a_repeated_up_keep_the_other_data(tmp_path, base_port):
    def apply_file(command, text):
        (tmp_path / "partial.csv").write_text(text)
        return run_command(tmp_path, "catalog", command, "partial.csv", check=True).stdout

    header = "item_id,title,brand,price,regions,stock\n"
    (tmp_path / "all.csv").write_text(header + "knife,Knife,Acme,40,US,1\nmug,Mug,Acme,5,,0\ncup,Cup,,3,,1\n")
    with run_up(tmp_path, "--base-port", base_port, "--catalog", "all.csv"):
        assert "removed 1" in apply_file("import", "item_id,price\nmug,5\nknife,38\n")
        assert "Skipped 'cup'" in apply_file("update", "item_id,price\nknife,35\ncup,2\n")
        assert "updated 1" in apply_file("update", "item_id,stock,brand\nmug,7,\n")
    with run_up(tmp_path, "--catalog", "all.csv"):
        assert "Nothing changed" in apply_file("import", header + "knife,Knife,Acme,35,US,1\nmug,Mug,,5,,1\n")
        assert "Not in the catalog: 'cup'" in run_command(tmp_path, "catalog", "remove", "cup ").stdout
        assert "2 items have" in apply_file("import-orders", "order_id,item_id\n1,mug\n1,knife\n")
        assert "1 items have" in apply_file("import-related", "item_id,related_item_id\nmug,knife\n")
        result = run_command(tmp_path, "catalog", "show", "knife ", "fork", check=True)
        assert json.loads(result.stdout)[0]["regions"] == ["US"]
        assert result.stderr == "warning: the catalog lacks 'fork'\n"
        assert "hidden if added: 'cup'" in run_command(tmp_path, "catalog", "recall", "cup").stdout
        output = run_command(tmp_path, "catalog", "import", "all.csv").stdout
        assert "includes 1 out of stock" in output and "stored but not shown: 'cup'" in output
        assert read_json(tmp_path, "catalog", "recalls") == ["cup"]
        assert "recall of 1 stored" in run_command(tmp_path, "catalog", "lift-recall", "cup").stdout
        apply_file("update", "item_id,parent_id,sku,title,price\nhat,,HAT,Hat,\ns,hat,S,Hat,9\n")
        assert "Not unlisted: 'HAT'" in apply_file("update", "item_id,sku,published\nhat,HAT,0\n")
        assert "removed 1" in apply_file("update", "item_id,published\nhat,0\n")


def test_credentials_devices_and_the_change_log(tmp_path, base_port):
    catalog = write_catalog(tmp_path / "catalog.csv", 50)
    with run_up(tmp_path, "--base-port", base_port, "--catalog", catalog):
        result = run_command(
            tmp_path, "credential", "create", "shop", "--scope", "tokens", "--scope", "catalog"
        )
        assert result.stdout.startswith("splitrank_") and result.stdout.count("\n") == 1
        for arguments in ("credential revoke admin", "device revoke a b --days 2", "device reinstate a"):
            assert run_command(tmp_path, *arguments.split()).returncode == 0
        assert_one_line_error(run_command(tmp_path, "credential", "revoke", "\x1b[2J"), "no credential")
        assert [each["scopes"] for each in read_json(tmp_path, "credential", "list")] == [
            ["tokens", "catalog"]
        ]
        assert read_json(tmp_path, "device", "erase", "phone-42") == {"device_count": 1, "upload_count": 0}
        run_command(tmp_path, "catalog", "remove", "sku-3")
        read_json(tmp_path, "store", "backup", "file")
        table = run_command(tmp_path, "changes").stdout
        assert table.count("user:") == 9 and "remove sku-3" in table
        assert "phone-42" not in table and "\x1b" not in table
    assert "/v1/tokens" in json.loads(run_command(tmp_path, "openapi").stdout)["paths"]
