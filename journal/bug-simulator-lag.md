# The simulator lagged on an idle host

- **Found by** model-run measurements on a 32-core Xeon: a lag p99 of 15 to 96 ms with 20,000 to 50,000 devices, while no simulator process was more than half busy.
- **Causes.**
  1. The number of processes came from costs with warm caches, and real ones are 2 to 3 times as high. `headline.toml` got 8 processes on 29 free cores. A process serves
     steps of up to 30 ms in order, so half a core already means a queue. Workloads without a bound on a duration aimed at 80% to 120% of a core, and so lagged by seconds.
  2. Each arrival of a session set the timer of the next, so one iteration of the loop started at most one session. After an overloaded ramp, the median action was 2 ms late and
     arrivals 15 s. In `late-deltas.toml` on too few cores, a version had 95 uploads instead of 1,370.
- **Fix.** The target loads are 0.06 and 0.2 instead of 0.2 and 0.4, so `headline.toml` gets 26 processes. An iteration starts up to 9 overdue sessions. A lag over 1 s marks the model's gains as invalid.
- **Cost.** About 600 MB for each further process.
- **Wrong guesses.** Garbage collection took 3% of the CPU time, and paused for over 10 ms only during the overloaded ramp. Timers add under 1 ms. The rest of the profile is flat.
- **Test.** The last three tests of `tests/simulation/test_lag.py`.

Each row is one run of one process with its share of `headline.toml`, on a shared EPYC, with 100,000 items, the release, and no lost machine. The whole workload was not run again, and nothing on a Xeon.

| Share | Devices | Load | Lag p99 |
|---|--:|--:|--:|
| An eighth, under a profiler, after its backlog | 4,500 | 60% | 11.4 ms |
| An eighth | 4,500 | 39% | 5.6 ms |
| **A 26th** | 1,385 | 14% | 3.3 ms |
