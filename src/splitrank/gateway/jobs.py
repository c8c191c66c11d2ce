"""The table in which a transport passes a batch of requests to the service, and gets the responses."""

from collections.abc import Sequence
from enum import IntEnum
from typing import Annotated, TypeAlias

import numpy as np
from numpy.typing import NDArray

from splitrank.compilation.memory import INT64, SPAN, UINT8, Fields, Record, define_record

MAX_JOB_COUNT = 128


class JobKind(IntEnum):
    SYNC = 0
    UPLOAD = 1
    PROBE = 2  # A sync that repeats a datagram.
    RESUMED_SYNC = 3  # An earlier batch has counted it against the device's limit.


_COLUMN = INT64, MAX_JOB_COUNT
JOB_TABLE = define_record(
    "job_count",
    messages=SPAN,
    kinds=_COLUMN,
    message_starts=_COLUMN,
    message_ends=_COLUMN,
    byte_limits=_COLUMN,  # A response exceeds its limit only if no smaller one would be valid.
    statuses=_COLUMN,  # The transport sets Status.RECEIVED, and the service the rest.
    output=SPAN,  # Valid until the service's next batch.
    response_starts=_COLUMN,
    response_ends=_COLUMN,
)
Jobs: TypeAlias = Annotated[Fields, JOB_TABLE]


class JobTable:
    """Owns the `record` that the kernels take as `table`. A kernel or `load_jobs` fills it."""

    def __init__(self) -> None:
        self.record = Record(JOB_TABLE)
        self.set_messages(np.empty(0, UINT8))
        self._job_count: memoryview[int] = self.record.view_field("job_count")
        self.kinds, self.byte_limits = self.record.view_field("kinds"), self.record.view_field("byte_limits")
        self.statuses = self.record.view_field("statuses")
        self.response_starts = self.record.view_field("response_starts")
        self.response_ends = self.record.view_field("response_ends")
        self._message_starts = self.record.view_field("message_starts")
        self._message_ends = self.record.view_field("message_ends")

    def __len__(self) -> int:
        return self._job_count[0]

    def load_jobs(self, kinds: Sequence[int], messages: Sequence[bytes], byte_limits: Sequence[int]) -> None:
        """Start a batch of at most MAX_JOB_COUNT jobs. Each of `kinds` is a JobKind."""
        if (byte_count := sum(map(len, messages))) > len(self._messages):
            self.set_messages(np.empty(2 * byte_count, UINT8))
        end = 0
        for index, message in enumerate(messages):
            start, end = end, end + len(message)
            self._messages[start:end] = message
            self._message_starts[index], self._message_ends[index] = start, end
            self.kinds[index], self.byte_limits[index] = kinds[index], byte_limits[index]
            self.statuses[index] = 0
        self._job_count[0] = len(messages)

    def set_messages(self, messages: NDArray[np.uint8]) -> None:
        self._messages = messages.data
        self.record.set_fields(messages=messages)

    def read_message(self, index: int) -> bytes:
        return bytes(self._messages[self._message_starts[index] : self._message_ends[index]])
