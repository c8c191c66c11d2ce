import asyncio
import inspect


async def wait_until(get_result, timeout=120):
    """Return the first truthy result of `get_result`, which may be a coroutine function."""
    async with asyncio.timeout(timeout):
        while True:
            result = get_result()
            if inspect.isawaitable(result):
                result = await result
            if result:
                return result
            await asyncio.sleep(0.05)
