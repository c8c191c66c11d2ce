"""Play a hostile server to the SDKs over real sockets. See journal/independent-check.md."""

import argparse
import asyncio
import re
import sys

from benchmarks.independent_check.apps import COMMANDS, DATAGRAM_SDK_NAMES, HOST_NAMES
from benchmarks.independent_check.hostile_server import checks
from benchmarks.independent_check.hostile_server.attack_runs import find_attack_violations
from benchmarks.independent_check.hostile_server.attacks import ATTACKS
from benchmarks.independent_check.hostile_server.recording import Barriers, record_trace
from benchmarks.independent_check.hostile_server.scenarios import SCENARIOS

_MIN_TIMED_PAIR_COUNT = 5


async def find_violations(sdk_name, scenario, pair_count):
    """Return the violations, and the planted ones that were not detected. Times need several pairs."""
    list(scenario.create_steps())  # Fills the caches, so that encoding delays no measurement.
    is_timed = pair_count >= _MIN_TIMED_PAIR_COUNT
    barrier = asyncio.Barrier(2 * pair_count)
    pairs = [Barriers(barrier, asyncio.Barrier(2)) if is_timed else None for _ in range(pair_count)]
    traces = await asyncio.gather(
        *(record_trace(sdk_name, scenario, is_active, each) for each in pairs for is_active in (False, True))
    )
    selected = [checks.check_content, checks.check_installs, checks.check_uploads]
    selected += [checks.check_times] * is_timed
    violations = [violation for check in selected for violation in check(scenario, traces)]
    for check, name, mutated in checks.list_mutations(traces):
        if set(check(scenario, mutated)) <= set(check(scenario, traces)):
            violations.append(f"the planted violation {name!r} was not detected")
    return list(dict.fromkeys(violations))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sdks", nargs="+", choices=[*COMMANDS, *HOST_NAMES], default=COMMANDS)
    parser.add_argument("--scenarios", default="", help="run only those whose name matches this pattern")
    parser.add_argument("--pairs", type=int, default=5, help="pairs of an idle and an active device")
    arguments, violation_count = parser.parse_args(), 0
    for sdk_name in arguments.sdks:
        attacks = ATTACKS if sdk_name in DATAGRAM_SDK_NAMES + HOST_NAMES else {}
        for name, scenario in (SCENARIOS | attacks).items():
            if re.search(arguments.scenarios, name):
                violations = asyncio.run(
                    find_attack_violations(sdk_name, scenario)
                    if name in ATTACKS
                    else find_violations(sdk_name, scenario, arguments.pairs)
                )
                violation_count += len(violations)
                print(
                    f"{sdk_name}, {name}: {len(violations)} violations", *violations, sep="\n  ", flush=True
                )
    sys.exit(bool(violation_count))


if __name__ == "__main__":
    main()
