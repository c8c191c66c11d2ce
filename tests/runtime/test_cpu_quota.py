import math

import pytest

from splitrank.config.gateway import GatewayConfig
from splitrank.runtime import resources
from splitrank.runtime.cgroups import read_cpu_quota

V1_PERIOD = {"cpu.cfs_period_us": "100000"}


@pytest.mark.parametrize(
    ("group_line", "mount_root", "files", "expected"),
    [
        ("0::/", "/", {"cpu.max": "150000 100000"}, 1.5),
        ("0::/", "/", {"cpu.max": "max 100000"}, math.inf),
        ("0::/pod/app", "/", {"pod/cpu.max": "200000 100000", "pod/app/cpu.max": "max 100000"}, 2),
        ("0::/pod/app", "/", {"pod/cpu.max": "200000 100000", "pod/app/cpu.max": "25000 50000"}, 0.5),
        ("0::/pod/app", "/", {"other/cpu.max": "200000 100000"}, math.inf),
        ("4:cpu,cpuacct:/docker/app", "/docker/app", {"cpu.cfs_quota_us": "300000", **V1_PERIOD}, 3),
        ("4:cpu,cpuacct:/", "/", {"cpu.cfs_quota_us": "-1", **V1_PERIOD}, math.inf),
        ("1:cpu:/app", "/", {"app/cpu.cfs_quota_us": "50000", "app/cpu.cfs_period_us": "50000"}, 1),
    ],
)
def test_quota_is_the_lowest_of_the_group_and_its_ancestors(
    tmp_path, group_line, mount_root, files, expected
):
    mount_point, file_system = tmp_path / "mount", "cgroup2" if group_line.startswith("0:") else "cgroup"
    (tmp_path / "cgroup").write_text(f"{group_line}\n7:cpuset:/other\n")
    (tmp_path / "mountinfo").write_text(
        "27 1 8:1 / / rw - ext4 /dev/root rw\n"
        f"37 36 0:33 {mount_root} {mount_point} rw shared:9 - {file_system} cgroup rw\n"
    )
    for name, content in files.items():
        (mount_point / name).parent.mkdir(parents=True, exist_ok=True)
        (mount_point / name).write_text(content + "\n")
    assert read_cpu_quota(tmp_path) == expected


def test_system_without_control_groups_has_no_quota(tmp_path):
    assert read_cpu_quota(tmp_path) == math.inf


@pytest.mark.parametrize(("quota", "expected_count"), [(0.5, 1), (2.5, 3), (math.inf, 32)])
def test_worker_count_follows_the_quota(monkeypatch, quota, expected_count):
    monkeypatch.setattr(resources, "get_available_cores", lambda: list(range(32)))
    monkeypatch.setattr(resources, "_get_cpu_quota", lambda: quota)
    assert (
        resources.get_worker_count(GatewayConfig(load_balancer_url="https://feed.example")) == expected_count
    )
