# A local cluster could get a port that browsers and Node refuse

- **Found by** a CI run, in which the TypeScript example failed with `bad port`.
- **Cause.** The launcher chose a random block from port 10000 on. One in 1,100 begins at 10080, which the Fetch standard blocks. `splitrank demo --web` could get it too.
- **Fix.** The blocks begin at 10100.
- **Cost.** None.
- **Test.** `tests/cluster/test_reserved_ports.py`.

In the same run, a test of flipped bits read the report of a node that had not answered one request during its rebuild. Such tests now wait for the report, with the same assertions.
