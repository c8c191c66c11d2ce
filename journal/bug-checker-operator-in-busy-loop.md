# The independent check's operator queued behind its own clients

**Found by** `python -m benchmarks.independent_check --seed 801`, three times on a busy machine.

**Symptom.** The steps of "suspend publications" exceeded their 270 s. No other check failed.

**Cause.** The fault ran two re-encodings and a publication in the harness's event loop, beside 160 clients. That loop got half a core, and lagged 0.14 s
(p90 0.49 s). A profile showed the time spread over all store requests. A rollback took 15 to 57 s there, and 8 s as a command, with its start.

**Fix.** Those three steps run as commands. The limit, the load and the seed are unchanged. The fault then took 170 s on a busier machine.
Another model read the change, and found it as strict.

**Remaining.** The background operators still use that loop, and a restore waits for them. That exceeded the same limit once. Which action was slow, and whether it
had to repeat itself, was not established. So the check still needs an idle machine.

**Test.** `test_promises_hold_under_faults_and_every_planted_violation_is_detected` runs this fault.
