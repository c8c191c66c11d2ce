"""Linux namespaces that end with the harness, so that even SIGKILL leaves no link or mount behind."""

import asyncio
from asyncio.subprocess import PIPE
from pathlib import Path
from typing import Literal, Self

from splitrank.errors import SplitRankError


class FaultNotExercisedError(SplitRankError):
    """This host or cluster cannot apply the fault."""


async def _start_command(*arguments: object) -> asyncio.subprocess.Process:
    try:
        return await asyncio.create_subprocess_exec(
            *map(str, arguments), stdin=PIPE, stdout=PIPE, stderr=PIPE, start_new_session=True
        )
    except OSError as error:
        raise FaultNotExercisedError(f"cannot run {arguments[0]}: {error.strerror}") from error


async def run_command(*arguments: object, input_text: str = "") -> str:
    process = await _start_command(*arguments)
    output, error_output = await process.communicate(input_text.encode())
    if process.returncode:
        command = " ".join(map(str, arguments))
        raise FaultNotExercisedError(f"`{command}` failed: {' '.join(error_output.decode().split())}")
    return output.decode()


class Namespace:
    """Held open by a process that exits when the harness closes its standard input."""

    def __init__(self, kind: str, holder: asyncio.subprocess.Process) -> None:
        self._holder = holder
        self.pid = holder.pid
        self.command_prefix = ("nsenter", f"--target={holder.pid}", f"--{kind}")

    @classmethod
    async def create(cls, kind: Literal["net", "mount"]) -> Self:
        holder = await _start_command("unshare", f"--{kind}", "sh", "-c", "echo ready; exec cat")
        if holder.stdout is None or not await holder.stdout.readline():
            error_output = (await holder.communicate())[1].decode().strip()
            raise FaultNotExercisedError(
                f"cannot create a {kind} namespace, which requires root: {error_output}"
            )
        return cls(kind, holder)

    def resolve_path(self, path: Path) -> Path:
        """Return the name under which the harness reaches this namespace's `path`."""
        return Path(f"/proc/{self.pid}/root{path}")

    async def run_command(self, *arguments: object, input_text: str = "") -> str:
        return await run_command(*self.command_prefix, *arguments, input_text=input_text)

    async def start_command(self, *arguments: object) -> asyncio.subprocess.Process:
        return await _start_command(*self.command_prefix, *arguments)

    async def close(self) -> None:
        await close_input(self._holder)


async def close_input(process: asyncio.subprocess.Process) -> None:
    """Close the standard input of `process`, and wait for its exit."""
    if process.stdin is not None:
        process.stdin.close()
    await process.wait()
