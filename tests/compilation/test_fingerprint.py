import sys

import pytest

from splitrank.compilation import fingerprint
from splitrank.compilation.errors import CompilationError
from splitrank.compilation.fingerprint import Fingerprinter

SOURCE = """
import enum
from typing import Annotated, Any

import numpy as np
from splitrank.compilation import kernel
from splitrank.compilation.memory import define_record, view_array

class Kind(enum.IntEnum):
    FIRST = 11

class Limits:
    MAX_COUNT = 12

class FirstError(Exception): ...
class SecondError(Exception): ...

SIZE, TABLE, PAIR = 13, np.int64([14]), (15, b"16")
INNER = define_record("left", values=("u1", 17))
STATE = define_record("count", inner=INNER)
VIEWED = define_record("first", "second")
Error = FirstError

@kernel
def read_inner(state, default=18):
    if state.count > Limits.MAX_COUNT:
        raise Error
    return Kind.FIRST + SIZE + TABLE[0] + PAIR[0] + view_array(state, VIEWED)[0].first + 19

def read_state(state: Annotated[Any, STATE], scale: float) -> int:
    return read_inner(state)

kernel(read_state)
"""


def compute_fingerprint(source):
    namespace = {"__name__": "example"}
    exec(source, namespace)
    return Fingerprinter().compute_fingerprint([namespace["read_state"]])


@pytest.mark.parametrize(
    ("old", "new"),
    [
        *((str(number), "99") for number in range(11, 20)),
        ("13", "13.0"),
        ("np.int64", "np.uint64"),
        ('"u1"', '"i1"'),
        ('"left"', '"right"'),
        ('"first", "second"', '"second", "first"'),
        ("Error = FirstError", "Error = SecondError"),
        ("count >", "count >="),
        ("scale: float", "scale: int"),
        ("-> int", "-> bool"),
    ],
)
def test_each_input_of_the_compiler_changes_the_fingerprint(old, new):
    assert compute_fingerprint(SOURCE.replace(old, new)) != compute_fingerprint(SOURCE)


def test_comments_and_unused_variables_do_not_change_the_fingerprint():
    assert compute_fingerprint("# A comment.\nUNUSED = 1" + SOURCE) == compute_fingerprint(SOURCE)


def test_toolchain_and_processor_change_the_fingerprint(monkeypatch):
    fingerprints = {compute_fingerprint(SOURCE)}
    for replacement in (
        (sys, "version", "3.99"),
        (fingerprint.importlib.metadata, "version", str),
        (fingerprint, "describe_processor", lambda: ("x86_64", "other", "")),
    ):
        monkeypatch.setattr(*replacement)
        fingerprints.add(compute_fingerprint(SOURCE))
    assert len(fingerprints) == 4


def test_global_variable_without_a_description_is_refused():
    with pytest.raises(CompilationError, match="global variable of <class 'list'>"):
        compute_fingerprint(SOURCE.replace('(15, b"16")', "[15]"))
