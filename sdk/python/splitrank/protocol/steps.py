"""Long computations that can pause, so that an install blocks neither an event loop nor the app's thread."""

from collections.abc import Generator
from typing import TypeVar, cast

ResultT = TypeVar("ResultT")
Steps = Generator[None, None, ResultT]  # It yields wherever it may be paused or abandoned.


def run_steps(steps: Steps[ResultT]) -> ResultT:
    try:
        while True:
            next(steps)
    except StopIteration as stop:
        return cast(ResultT, stop.value)
