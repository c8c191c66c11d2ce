"""The links, commands and settings that the manual names exist."""

import inspect
import re
from operator import attrgetter
from pathlib import Path

import pytest
import typer

from splitrank.cli.main import app
from splitrank.config.aggregation import AggregationConfig
from splitrank.config.gateway import GatewayConfig
from splitrank.config.node import load_node_config
from splitrank.config.store import StoreConfig

ROOT = Path(__file__).parents[2]
PAGES = [
    ROOT / "README.md",
    ROOT / "CHANGELOG.md",
    *sorted(ROOT.glob("docs/**/*.md")),
    *sorted(ROOT.glob("sdk/*/*.md")),
]
CONFIGURATION_PAGE = ROOT / "docs/operator/configuration.md"

for_each_page = pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)


def read_prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def is_resolvable(page, link):
    relative_path, _, anchor = link.partition("#")
    target = page.parent / relative_path if relative_path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


@for_each_page
def test_relative_links_and_anchors_resolve(page):
    links = re.findall(r'(?:\]\(|src=")([^)"\s]+)', read_prose(page))
    assert [link for link in links if "://" not in link and not is_resolvable(page, link)] == []


@pytest.fixture(scope="module")
def root_command():
    return typer.main.get_command(app)


@for_each_page
def test_commands_and_their_options_exist(page, root_command):
    text = page.read_text().replace("\\\n", "")
    if page.name == "CHANGELOG.md":  # Earlier releases had other commands.
        text = text.split("\n## ")[1]
    for line in re.findall(r"(?:^|`|\$\(|bin/|until )splitrank ([a-z][^`\n#;|&)]*)", text, re.MULTILINE):
        command, words = root_command, line.split()
        while words and hasattr(command, "commands") and not words[0].startswith("-"):
            assert words[0] in command.commands, line
            command = command.commands[words.pop(0)]
        options = {name for each in command.params for name in (*each.opts, *each.secondary_opts)}
        assert set(re.findall(r" (--[a-z-]+)", line)) <= {"--help", *options}, line


@pytest.mark.parametrize("section", [AggregationConfig, GatewayConfig, StoreConfig])
def test_every_setting_is_in_the_manual_or_has_a_comment(section):
    text = CONFIGURATION_PAGE.read_text()
    # Consecutive fields of one type can share the comment above them.
    commented_pattern = r"    #.*\n    \w+(: .*\n)(?:    \w+\1)*|    \w+: .*  # "
    text += "".join(match[0] for match in re.finditer(commented_pattern, inspect.getsource(section)))
    assert [name for name in section.__struct_fields__ if not re.search(rf"\b{name}[`:]", text)] == []


def test_example_configuration_loads_and_has_the_stated_defaults(tmp_path):
    text = CONFIGURATION_PAGE.read_text()
    (tmp_path / "node.toml").write_text(re.search(r"```toml\n(.*?)```", text, re.DOTALL)[1])
    config = load_node_config(tmp_path / "node.toml")
    rows = re.findall(r"^\| `(\w+\.\w+)` \| ([\d,]+) \|", text, re.MULTILINE)
    expected_defaults = {key: int(value.replace(",", "")) for key, value in rows}
    assert expected_defaults
    assert {key: attrgetter(key)(config) for key in expected_defaults} == expected_defaults


def test_pages_that_the_code_names_exist():
    patterns = (
        "src/**/*.py",
        "sdk/python/splitrank/**/*.py",
        "sdk/python/splitrank/**/*.proto",
        "sdk/typescript/src/**/*.ts",
        "benchmarks/**/*.py",
        "deploy/*",
    )
    text = "".join(path.read_text() for pattern in patterns for path in ROOT.glob(pattern))
    page_names = set(re.findall(r"\b(?:docs|journal)/[\w/.-]+\.md", text))
    assert page_names
    assert [name for name in page_names if not (ROOT / name).exists()] == []
