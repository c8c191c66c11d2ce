# The simulator stays in the server's distribution

**Problem.** A production node installs `simulation/` and `demo/`, and never runs them. They should ship separately, but only if that costs no user a command.

**Decision.** They stay, because every way of separating them adds a command or saves nothing.

| Option | Why it lost |
|---|---|
| A second distribution | `splitrank demo` runs a simulated fleet. Whoever installs the wheel or the git URL to try the product would need a second installation |
| An extra, `splitrank[demo]` | An extra selects dependencies, and not files. It needs the second distribution, which pip cannot find without a registry |
| A second distribution for the server alone | Each operator's installation and upgrade commands would change, to save under 1 MB of source |

None was built. The commands import both packages only when they run, so a node loads neither.
