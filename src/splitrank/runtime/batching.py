"""Batches of concurrent requests that would otherwise repeat a compare-and-set of the same key."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Sequence
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from splitrank.runtime.shared_calls import create_neutral_context

_Key = TypeVar("_Key", bound=Hashable)
_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


@dataclass
class _Queue(Generic[_Item, _Result]):
    items: dict[asyncio.Future[_Result], _Item] = field(default_factory=dict)  # Also the running batch's.
    task: asyncio.Task[None] = field(init=False)


class Batcher(Generic[_Key, _Item, _Result]):
    """The items of one key that arrive while a batch runs share the next, up to a total of `max_size`.

    `run_batch` returns each item's result or error. An error that it raises is that of the waiting items too,
    or an outage would cost them one timeout for each batch. It is cancelled once no caller is left.
    """

    def __init__(
        self,
        run_batch: Callable[[_Key, list[_Item]], Awaitable[Sequence[_Result | Exception]]],
        max_size: int,
        get_size: Callable[[_Item], int] = lambda _: 1,
    ) -> None:
        self._run_batch = run_batch
        self._max_size = max_size
        self._get_size = get_size
        self._queues: dict[_Key, _Queue[_Item, _Result]] = {}

    async def submit_item(self, key: _Key, item: _Item) -> _Result:
        if (queue := self._queues.get(key)) is None:
            queue = self._queues[key] = _Queue()
            queue.task = asyncio.create_task(self._drain_queue(key, queue), context=create_neutral_context())
        future: asyncio.Future[_Result] = asyncio.get_running_loop().create_future()
        queue.items[future] = item
        try:
            return await future
        except asyncio.CancelledError:
            queue.items.pop(future, None)
            if not queue.items and self._queues.get(key) is queue:
                del self._queues[key]
                queue.task.cancel()
                await asyncio.wait([queue.task])
            raise

    def _select_batch(self, queue: _Queue[_Item, _Result]) -> list[asyncio.Future[_Result]]:
        futures: list[asyncio.Future[_Result]] = []
        size = 0
        for future, item in queue.items.items():
            if (size := size + self._get_size(item)) > self._max_size and futures:
                break
            futures.append(future)
        return futures

    async def _drain_queue(self, key: _Key, queue: _Queue[_Item, _Result]) -> None:
        while futures := self._select_batch(queue):
            try:
                results = await self._run_batch(key, [queue.items[each] for each in futures])
            except Exception as error:
                futures, results = list(queue.items), [error] * len(queue.items)
            for future, result in zip(futures, results, strict=True):
                queue.items.pop(future, None)
                if future.done():
                    continue
                if isinstance(result, Exception):
                    future.set_exception(result)
                else:
                    future.set_result(result)
        if self._queues.get(key) is queue:
            del self._queues[key]
