# Timing a TypeScript call in the hostile server's check

**Problem.** `skewed costs` [raised an alarm](fault-runs-0.5.0.md#runs) in 4 of 10 runs. The app reported the lower of the elapsed time, which includes the other devices, and the process's time, which includes the compiler's threads.

**Change.** It reports the calling thread's time, from `/proc/thread-self/schedstat`. That is exact to a scheduler's tick, and the threshold stays at 30 ms. The native hosts still report the elapsed time.

| Measurement | Runs of `skewed costs`, with five pairs on three cores | Alarms |
|---|--:|--:|
| Before | 2 | 0 |
| After | 2, and 1 over a WebSocket | 0 |

The old alarm did not recur here, so these runs do not show that it is gone. The evidence for that is still the earlier copy's four of four. No planted delay was run through the new clock.

No device differed in its use of POST in the run over a WebSocket. A suspension of an idle device [reproduces that difference](fault-runs-0.5.0.md#the-post-over-a-websocket), and the check still cannot tell it from a leak.
The run with ten devices on one core was not repeated.
