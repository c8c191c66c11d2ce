# A killed simulated app showed a viewport

**Found by** a model-run investigation of the hostile run in `tests/simulation/test_simulate.py`, which failed D6 on a loaded
machine: "device 122 holds other items than it was sent". That failure was [a killed app's reported install](bug-killed-app-reports-install.md).
After its fix, with `app_kill_fraction = 1`, every ranking sampled and 600 ms of generator lag, six devices still failed D6.

**Cause.** A kill happens inside a storage operation, and the restart followed by `call_soon`. A lagging generator has overdue
actions in the loop's ready queue, which ran first. A viewport then ranked the killed app's last install, which is not in the
history. A new session could likewise inherit the killed app's unstored cache. The virtual scheduler runs one timer at a time,
so no seed showed it. The SDK was right.

**Fix.** `PartContext.call_before_next_action` restarts the app before any other action of the fleet. The checker is unchanged.

**Test.** `tests/simulation/test_app_kills.py` queues a viewport before each kill. It fails D6 without the fix.
