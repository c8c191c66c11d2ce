# One admission controller

**Problem.** Eleven flags described a worker's load. `LoadMonitor` held six that both transports wrote and read, the datagram server and its endpoint three more, and the worker copied three into `PackLister` on different timers.
Each reader combined them in its own way, so no test could state what an overloaded worker does, and a compiled answer could not read them.

**Design.** Transports report observations to an `AdmissionController`, which performs no I/O. It reduces them to one tuple, and a pure, cached function maps that to a `RoundBudget`: a flat record of numbers.
No other code knows a threshold. The policy is unchanged; [overload.md](overload.md) and [datagram-overload.md](datagram-overload.md) explain it.

HTTPS and WebSocket requests used to reach the service one at a time. Connections already ran in stages, so the stage that parses requests now collects them, and all transports call `DeviceService.answer_batch`.

| Option | Result |
|---|---|
| One budget for each window of 0.25 s | Rejected on paper: whether urgent datagrams wait changes within a round, and refusals must stop at once |
| Build the budget in every round | An idle round would pay for 18 fields. It is now rebuilt only when an input changes |
| A NumPy record | Field access from the interpreter is several times slower than a named tuple's, which Numba also accepts |

**One change of behaviour.** Transports now report the queueing delay, and the service does not. For datagrams, only admitted requests are samples, so a flood of invalid tokens cannot raise the shed level by itself.

**Check.** In the surge of `tests/gateway/test_overload_recovery.py` (three times the capacity for 60 s, in virtual time):

| Normal load | Code | Syncs answered in the surge, of 6,000 possible | Waiting 120 s later | Probes |
|---|---|--:|--:|--:|
| 25% | Before | 5,787 | 8,281 | 1,178 |
| 25% | After | 5,787 | 8,281 | 1,178 |
| 60% | Before | 5,787 | 11,343 | 3,465 |
| 60% | After | 5,787 | 11,343 | 3,465 |
