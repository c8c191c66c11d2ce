# The capacity of release 0.5.0

**Problem.** [200,000 devices a core passed two runs of three](capacity-after-the-stalls.md), with a retry port that was then off by default. It is on now, and [a short lapse of the lease](seconds-after-a-loss.md) no longer refuses syncs.

## Method

It is [the earlier one](capacity-with-compiled-transport.md#method), on a fresh 32-core AMD EPYC VM. The loads, and this text, were fixed before the first round. The series ran once.

```sh
for round in 1 2 3; do
    taskset -c 0-15 python -m benchmarks.fleet.parallel --directory /tmp/fleet-0.4.0 \
        --release ../splitrank-0.4.0/.venv/bin/python reference:2500 simple:41100 &
    taskset -c 16-31 python -m benchmarks.fleet.parallel --directory /tmp/fleet-benchmark reference:50000:fallback
    wait
    python -m benchmarks.fleet.parallel --directory /tmp/fleet-benchmark reference:170000 reference:200000
done
```

- The reference fleet alternated with 0.4.0. The fleet without UDP ran beside 0.4.0, on other cores.
- The settings are those of `splitrank cluster init`, with one exception. The fleet without UDP gets two workers a node, because its connections exceed the VM's limit of 20,000 open files.
- The verdict is unchanged. The generator follows the SDKs, so a hundredth of its sessions now verify the retry port with their upload (05e092b6).
