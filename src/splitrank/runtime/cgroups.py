"""The CPU quota of this process's control group, which is how a container runtime or systemd limits it."""

import math
from collections.abc import Iterator
from pathlib import Path, PurePosixPath


def _list_group_directories(process_directory: Path) -> Iterator[Path]:
    """Yield the process's group and its visible ancestors, in each hierarchy that may control the CPU."""
    group_paths = {}  # By file system type.
    for line in (process_directory / "cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if not controllers or "cpu" in controllers.split(","):
            group_paths["cgroup" if controllers else "cgroup2"] = PurePosixPath(path)
    for line in (process_directory / "mountinfo").read_text(errors="replace").splitlines():
        mount_fields, _, file_system_fields = line.partition(" - ")
        if group_path := group_paths.get(file_system_fields.split()[0]):
            root, mount_point = mount_fields.split()[3:5]
            parts = group_path.relative_to(root).parts if group_path.is_relative_to(root) else ()
            yield from (Path(mount_point, *parts[:count]) for count in range(len(parts) + 1))


def _read_group_quota(directory: Path) -> float:
    for names in (("cpu.max",), ("cpu.cfs_quota_us", "cpu.cfs_period_us")):
        if (directory / names[0]).exists():
            quota, period = " ".join((directory / name).read_text() for name in names).split()
            return math.inf if quota in ("max", "-1") else int(quota) / int(period)
    return math.inf


def read_cpu_quota(process_directory: Path = Path("/proc/self")) -> float:
    """Return the quota in cores, under cgroup v1 or v2, or infinity."""
    try:
        return min(map(_read_group_quota, _list_group_directories(process_directory)), default=math.inf)
    except OSError:  # The system has no control groups, or hides them.
        return math.inf
