# After one failover, a device stayed in another pool

**Found by** an independent test of the gateway. After its pool was back, 48 of 48 requests went to the other one.

**Cause.** The code of the unnamed pool is 0, which also stood for a device without a pool. And a worker that had not seen a device's pool since its start replaced the code with its own.

**Fix.** Only a device without a continuation is new. A worker keeps a code that it does not know, and meanwhile lists its own pool.

**Cost.** Each sync decodes the continuation once more. A device of a pool that was removed or renamed follows whichever gateway answers it.

**Test.** The last of `tests/gateway/test_directory.py`.
