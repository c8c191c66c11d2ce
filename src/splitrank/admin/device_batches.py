"""Merging concurrent requests that name devices. See journal/bug-concurrent-commands-collapse.md."""

from collections import Counter
from collections.abc import Awaitable, Callable, Hashable, Mapping
from typing import NamedTuple

from splitrank.access.revocations import MAX_REQUEST_DEVICE_COUNT
from splitrank.errors import SplitRankError
from splitrank.runtime.authorization import Authorization, current_authorization
from splitrank.runtime.batching import Batcher

# It may return a count for each device.
_DeviceAction = Callable[[set[bytes]], Awaitable[Mapping[bytes, int] | None]]


class _Request(NamedTuple):
    device_ids: set[bytes]
    action: _DeviceAction
    authorization: Authorization | None


async def _run_requests(key: Hashable, requests: list[_Request]) -> list[int | Exception]:
    current_authorization.set(requests[0].authorization)
    try:
        counts = Counter(await requests[0].action(set().union(*(each.device_ids for each in requests))))
    except SplitRankError as error:
        if type(error) is not SplitRankError:
            raise
        if len(requests) == 1:
            return [error]
        # One request may be the cause, as when its device's bucket is full.
        return [result for each in requests for result in await _run_requests(key, [each])]
    return [sum(counts.pop(device_id, 0) for device_id in each.device_ids) for each in requests]


class DeviceBatcher:
    def __init__(self) -> None:
        self._batcher: Batcher[Hashable, _Request, int] = Batcher(
            _run_requests, MAX_REQUEST_DEVICE_COUNT, lambda request: len(request.device_ids)
        )

    async def run_action(self, key: Hashable, device_ids: set[bytes], action: _DeviceAction) -> int:
        """Return the total count of `device_ids`. Calls with equal keys must have equivalent actions.

        A batch has one credential's requests, so that a revocation of the credential stops it.
        """
        request = _Request(device_ids, action, authorization := current_authorization.get())
        return await self._batcher.submit_item((key, authorization and authorization.secret), request)
