import ast
import graphlib
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow

SDK_DIRECTORY = Path(__file__).parents[1] / "sdk/python/splitrank"
SOURCE_DIRECTORIES = (SDK_DIRECTORY, Path(__file__).parents[1] / "src/splitrank")
PURE = {"errors", "protocol", "model", "privacy"}
SERVER_BASE = PURE | {"environment", "config", "runtime", "store", "files", "tables", "compilation"}
SERVICES = SERVER_BASE | {"access", "membership", "catalog", "candidates", "aggregation", "versions"}
SERVICES |= {"feed_settings"}
SERVER = SERVICES | {"gateway", "admin", "cluster"}
ALLOWED_IMPORTS = {
    "protocol": {"errors"},
    "model": {"errors", "protocol"},
    "privacy": {"errors", "protocol"},
    "device": PURE,
    "config": PURE,
    "environment": set(),
    "compilation": {"errors"},
    "runtime": PURE | {"environment", "config"},
    "store": {"errors", "protocol", "environment", "config", "runtime"},
    "files": {"errors", "environment", "config", "runtime", "store"},
    "tables": {"errors", "protocol"} | {"environment"},
    "access": SERVER_BASE,
    "membership": SERVER_BASE,
    "catalog": SERVER_BASE | {"aggregation", "versions"},
    "feed_settings": SERVER_BASE | {"versions"},
    "candidates": SERVER_BASE | {"catalog", "feed_settings"},
    "aggregation": SERVER_BASE | {"access", "membership"},
    "versions": SERVER_BASE | {"aggregation", "membership"},
    "gateway": SERVICES,
    "admin": SERVICES,
    "cluster": SERVER,
    "previews": SERVICES | {"admin"},
    "evaluation": SERVER_BASE | {"catalog", "candidates", "device", "feed_settings", "versions"},
    "simulation": SERVER | {"device"},
    "demo": SERVER | {"previews", "device", "simulation"},
    "cli": SERVER | {"previews", "device", "evaluation", "simulation", "demo"},
}
IO_MODULES = {"asyncio", "socket", "ssl", "sqlite3", "pathlib", "subprocess", "aiohttp"}


def list_file_imports(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name.split(".") for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"relative import in {path}"
            yield from ([*node.module.split("."), alias.name] for alias in node.names)


def list_imports(package):
    for directory in SOURCE_DIRECTORIES:
        for path in (directory / package).rglob("*.py"):
            yield from list_file_imports(path)


def test_no_modules_import_each_other():
    """Imports under TYPE_CHECKING and within functions count too."""
    paths = {
        ".".join(path.relative_to(directory.parent).with_suffix("").parts).removesuffix(".__init__"): path
        for directory in SOURCE_DIRECTORIES
        for path in directory.rglob("*.py")
    }
    imports = {
        module: {
            ".".join(parts if ".".join(parts) in paths else parts[:-1]) for parts in list_file_imports(path)
        }
        for module, path in paths.items()
    }
    assert set(graphlib.TopologicalSorter(imports).static_order()) >= set(paths)  # CycleError names a cycle.


def test_every_package_has_a_rule():
    paths = [path for directory in SOURCE_DIRECTORIES for path in directory.glob("*/__init__.py")]
    assert {path.parent.name for path in paths} == set(ALLOWED_IMPORTS)


@pytest.mark.parametrize("package", ALLOWED_IMPORTS)
def test_package_imports_only_lower_layers(package):
    imported = {parts[1] for parts in list_imports(package) if parts[0] == "splitrank"}
    assert imported - {package} <= ALLOWED_IMPORTS[package]


@pytest.mark.parametrize("package", ["protocol", "model", "privacy"])
def test_pure_package_imports_no_io_module(package):
    assert not {parts[0] for parts in list_imports(package)} & IO_MODULES


def test_device_loads_no_server_dependency():
    program = "import sys, splitrank.device; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert not {"grpc", "aiohttp", "scipy", "prometheus_client", "numba", "llvmlite"} & set(modules)


def test_only_the_compiler_process_imports_numba():
    paths = SOURCE_DIRECTORIES[1].rglob("*.py")
    importers = {path.name for path in paths if any(each[0] == "numba" for each in list_file_imports(path))}
    assert importers == {"compiler.py", "lowering.py"}
    modules = "splitrank.cli.main, splitrank.cluster.supervisor, splitrank.gateway.worker"
    program = f"import sys, {modules}; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", program], text=True).split()
    assert not {"numba", "llvmlite"} & set(loaded)


def test_no_process_of_a_node_imports_scipy_at_its_start():
    modules = ["cli.main", "cluster.supervisor", "cluster.control", "cluster.follower", "gateway.worker"]
    program = "".join(f"import splitrank.{name};" for name in modules) + "import sys; print(*sys.modules)"
    assert "scipy" not in subprocess.check_output([sys.executable, "-c", program], text=True).split()
