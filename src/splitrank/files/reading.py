"""Reading a file from whichever of its copies are valid and answer first."""

import asyncio
from collections.abc import AsyncIterator, Collection, Sequence

from splitrank.files.entries import ContentHash, FileEntry
from splitrank.files.format import PAGE_BYTES, DamagedFileError
from splitrank.files.holders import PART_BYTES, CopySource, FileLostError, FileUnavailableError
from splitrank.runtime.events import discard_future
from splitrank.store.interface import StoreUnavailableError

_HEDGE_DELAY_SECONDS = 0.25
_READ_TIMEOUT_SECONDS = 10.0


class CopyReader:
    def __init__(self, sources: Sequence[CopySource], required_sources: Collection[CopySource]) -> None:
        """`sources` are in the order of preference. A file is lost once all `required_sources` lack it."""
        self._sources = sources
        self._required_sources = required_sources

    async def _read_hedged(
        self, entry: FileEntry, offset: int, length: int, sources: Sequence[CopySource]
    ) -> bytes | dict[CopySource, Exception]:
        """Return the first valid answer, or else each source's error."""
        idle_sources = sorted(sources, key=lambda source: source.is_suspected)
        attempts: dict[asyncio.Task[bytes], CopySource] = {}
        errors: dict[CopySource, Exception] = {}
        try:
            while idle_sources or attempts:
                if idle_sources:
                    source = idle_sources.pop(0)
                    attempts[asyncio.create_task(source.read_range(entry, offset, length))] = source
                timeout = _HEDGE_DELAY_SECONDS if idle_sources else _READ_TIMEOUT_SECONDS
                await asyncio.wait(attempts, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
                if not (finished := [attempt for attempt in attempts if attempt.done()]):
                    for source in attempts.values():
                        source.set_suspected(True)
                    if timeout == _READ_TIMEOUT_SECONDS:
                        return errors | dict.fromkeys(attempts.values(), StoreUnavailableError("no answer"))
                for attempt in finished:
                    source = attempts.pop(attempt)
                    try:
                        content = attempt.result()
                    except (DamagedFileError, StoreUnavailableError) as error:
                        errors[source] = error
                    else:
                        source.set_suspected(False)
                        return content
            return errors
        finally:
            for attempt in attempts:
                discard_future(attempt)

    async def _read_part(
        self, entry: FileEntry, offset: int, length: int, sources: Sequence[CopySource]
    ) -> bytes:
        """If every copy is damaged somewhere in the range, combine their valid pages."""
        if isinstance(result := await self._read_hedged(entry, offset, length, sources), bytes):
            return result
        damaged_sources = [each for each in sources if isinstance(result[each], DamagedFileError)]
        page_count = (offset + length - 1) // PAGE_BYTES - offset // PAGE_BYTES + 1
        if len(damaged_sources) > 1 and page_count > 1:
            middle = (offset // PAGE_BYTES + page_count // 2) * PAGE_BYTES
            first_half = await self._read_part(entry, offset, middle - offset, damaged_sources)
            return first_half + await self._read_part(
                entry, middle, offset + length - middle, damaged_sources
            )
        is_lost = all(source in damaged_sources for source in self._required_sources)
        causes = "; ".join(f"{source.name}: {error}" for source, error in result.items())
        raise (FileLostError if is_lost else FileUnavailableError)(
            f"no {'' if is_lost else 'reachable '}node has a valid copy of the file {entry.key} ({causes})"
        )

    async def read_range(self, entry: FileEntry, offset: int, length: int) -> bytes:
        if not 0 <= offset <= (end := offset + length) <= entry.size:
            raise ValueError(f"the range must be within [0, {entry.size}), got [{offset}, {end})")
        return b"".join(
            [
                await self._read_part(entry, start, min(PART_BYTES, end - start), self._sources)
                for start in range(offset, end, PART_BYTES)
            ]
        )

    async def read_parts(self, entry: FileEntry, *, checks_digest: bool = True) -> AsyncIterator[bytes]:
        """Each part has passed its pages' checksums. The digest is checked before the last is yielded."""
        content_hash = ContentHash()
        for offset in range(0, entry.size, PART_BYTES):
            part = await self.read_range(entry, offset, min(PART_BYTES, entry.size - offset))
            if checks_digest:
                await asyncio.to_thread(content_hash.add_part, part)
                if offset + len(part) == entry.size and content_hash.get_digest() != entry.digest:
                    raise FileUnavailableError(f"a copy of the file {entry.key} does not match its digest")
            yield part
