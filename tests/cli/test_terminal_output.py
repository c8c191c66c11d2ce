import json

import pytest

from splitrank.cli.common import console, error_console, print_json, print_table


@pytest.mark.parametrize("control", ["\x1b[2J", "\x9b2J", "\x1b]0;title\x07", "\x7f", "\u202e"])
def test_no_output_function_passes_a_control_character_to_the_terminal(capsys, control):
    text = f"Größe {control} [red]"
    print_json(text)
    json_output = capsys.readouterr().out
    assert json.loads(json_output) == text
    console.print(text)
    error_console.print(text)
    print_table(["Label"], [[text + "\nforged row"]])
    lines = (json_output + "".join(capsys.readouterr())).split("\n")
    assert all(line.isprintable() for line in lines)
    assert len(lines) == 6 and sum("Größe" in line and "[red]" in line for line in lines) == 4
