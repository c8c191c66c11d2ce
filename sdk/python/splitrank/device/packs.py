"""The downloads of the packs that the last response listed, within the app's budget. No I/O."""

from collections.abc import Sequence

import msgspec

from splitrank.device.exchange import Download
from splitrank.device.options import DeviceOptions
from splitrank.protocol.digests import compute_digest
from splitrank.protocol.framing import Message, ProtocolError
from splitrank.protocol.messages import MAX_PACK_BYTES, PackReference

PACK_SPENDING_KEY = "pack_spending"
MAX_CDN_FAILURE_COUNT = 2
_UNMETERED_DAILY_BYTES = 100_000_000  # Only a faulty server reaches it.
_MAX_ERROR_PAGE_BYTES = 8192
_DAY_SECONDS = 86400


class PackSpending(Message, frozen=True):
    day: int = 0  # Since the Unix epoch.
    metered_bytes: int = 0
    unmetered_bytes: int = 0


class PackDownloads:
    """Only the next response can apply a pack, so downloads are kept in memory."""

    def __init__(self, options: DeviceOptions, spending: PackSpending | None) -> None:
        self.spending = spending or PackSpending()
        self.is_metered = True
        self.cdn_failure_count = 0
        self.contents: list[bytes] = []  # Of the leading packs, verified.
        self._options = options
        self._references: Sequence[PackReference] = ()
        self._partial_content = bytearray()  # Of the next pack.

    def set_references(self, references: Sequence[PackReference]) -> None:
        """Keep what was downloaded for the leading `references`."""
        verified = {
            each.digest: content for each, content in zip(self._references, self.contents, strict=False)
        }
        partial_digests = [each.digest for each in self._list_missing()[:1]]
        self._references, self.contents = references, []
        while (missing := self._list_missing()) and missing[0].digest in verified:
            self.contents.append(verified[missing[0].digest])
        if [each.digest for each in missing[:1]] != partial_digests:
            self._partial_content = bytearray()

    @property
    def is_complete(self) -> bool:
        return bool(self.contents) and not self._list_missing()

    def get_max_pack_bytes(self) -> int:
        held_bytes = sum(map(len, self.contents)) + len(self._partial_content)
        return min(self._get_remaining_bytes() + held_bytes, MAX_PACK_BYTES)

    def get_next_reference(self) -> PackReference | None:
        """Return None if no pack is missing, or if the next one exceeds the budget."""
        total_bytes = sum(each.size for each in self._references[: len(self.contents) + 1])
        missing = self._list_missing()
        return missing[0] if missing and total_bytes <= self.get_max_pack_bytes() else None

    def start_download(self, reference: PackReference) -> Download:
        """Its `on_chunk` raises ProtocolError for a body that is too long, which aborts the request."""
        content, offset, byte_count = self._partial_content, len(self._partial_content), 0

        def add_chunk(status: int, chunk: bytes) -> None:
            nonlocal byte_count
            if status == 200 and not byte_count:  # A cache may ignore the range.
                content.clear()
            byte_count += len(chunk)
            self.spend_bytes(len(chunk))
            if status in (200, 206):
                content.extend(chunk)
            if len(content) > reference.size or byte_count > max(reference.size, _MAX_ERROR_PAGE_BYTES):
                content.clear()
                raise ProtocolError(f"the pack {reference.name} exceeds its size of {reference.size} bytes")

        return Download(offset, add_chunk)

    def finish_download(self, reference: PackReference) -> None:
        content, self._partial_content = bytes(self._partial_content), bytearray()
        if len(content) != reference.size or compute_digest(content) != reference.digest:
            raise ProtocolError(f"the pack {reference.name} does not match its size and digest")
        self.contents.append(content)

    def _list_missing(self) -> Sequence[PackReference]:
        return self._references[len(self.contents) :]

    def _get_remaining_bytes(self) -> int:
        self.spend_bytes(0)
        if self.is_metered:
            return max(self._options.metered_daily_pack_bytes - self.spending.metered_bytes, 0)
        return max(_UNMETERED_DAILY_BYTES - self.spending.unmetered_bytes, 0)

    def spend_bytes(self, byte_count: int) -> None:
        if (day := int(self._options.clock.get_unix_time() // _DAY_SECONDS)) != self.spending.day:
            self.spending = PackSpending(day)
        name = "metered_bytes" if self.is_metered else "unmetered_bytes"
        self.spending = msgspec.structs.replace(
            self.spending, **{name: getattr(self.spending, name) + byte_count}
        )
