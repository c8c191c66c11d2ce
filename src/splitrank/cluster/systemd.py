"""The systemd unit of a node."""

import shlex
import tomllib
from pathlib import Path

from splitrank.cluster.deployment import CONFIG_FILE_NAME

CONFIG_DIRECTORY = "/etc/splitrank"

_UNIT_TEMPLATE = """\
[Unit]
Description=SplitRank node
Wants=network-online.target
After=network-online.target
RequiresMountsFor={data_directory}

[Service]
User=splitrank
ExecStart={executable} node {config_directory}/{config_file_name}
Restart=always
RestartSec=2
# SIGTERM goes to the supervisor alone, which drains the gateways before it stops etcd.
KillMode=mixed
TimeoutStopSec=150
LimitNOFILE=1048576
StateDirectory=splitrank
StateDirectoryMode=0700
AmbientCapabilities=CAP_NET_BIND_SERVICE
NoNewPrivileges=yes
ProtectSystem=full
# The node renews its certificates and records changes of the store nodes there.
ReadWritePaths={config_directory}/secrets
PrivateTmp=yes

[Install]
WantedBy=multi-user.target
"""


def _quote_path(path: Path | str) -> str:
    return shlex.quote(str(path)).replace("%", "%%")


def write_unit_file(node_directory: Path, executable: str) -> None:
    settings = tomllib.loads((node_directory / CONFIG_FILE_NAME).read_text())
    unit = _UNIT_TEMPLATE.format(
        executable=_quote_path(executable),
        data_directory=_quote_path(Path(CONFIG_DIRECTORY, settings["data_directory"])),
        config_directory=CONFIG_DIRECTORY,
        config_file_name=CONFIG_FILE_NAME,
    )
    (node_directory / "splitrank.service").write_text(unit)
