"""A private network: one namespace for each machine, on a bridge that the harness's host also joins.

Every machine's neighbour entry is static. A fault points one at an unused hardware address, or unplugs a
machine, so packets vanish without any error, as they do when a real machine or link fails.
"""

from collections import Counter
from collections.abc import Iterable

from splitrank.environment import get_random
from splitrank.simulation.server_faults.namespaces import Namespace, run_command

# RFC 2544 reserves this range for tests.
PRIVATE_PREFIXES = frozenset(f"198.{second}.{third}" for second in (18, 19) for third in range(256))
DEVICE_OCTETS = range(128, 254)  # Source addresses of devices, which would run out of ports on a single one.
_HARNESS_INDEX = 253
_UNUSED_INDEX = 254


def _format_hardware_address(index: int) -> str:
    return f"02:00:00:00:00:{index + 1:02x}"


class PrivateNetwork:
    def __init__(self, machine_count: int) -> None:
        self._machine_count = machine_count
        self._prefix = ""
        self._switch: Namespace | None = None
        self._namespaces: dict[int, Namespace] = {}
        self._blocked_links: Counter[tuple[int, int]] = Counter()

    def get_host(self, index: int) -> str:
        return f"{self._prefix}.{index + 1}"

    def get_command_prefix(self, index: int) -> tuple[str, ...]:
        return self._namespaces[index].command_prefix

    async def create(self) -> None:
        self._switch = await Namespace.create("net")
        await self._run_on_switch("link add switch up type bridge")
        routes = await run_command("ip", "route")
        self._prefix = get_random().choice([key for key in PRIVATE_PREFIXES if f"{key}." not in routes])
        link_name = f"splitr{self._switch.pid}"
        commands = [self._format_link_setup(_HARNESS_INDEX, link_name)]
        commands += [f"address add {self._prefix}.{octet}/32 dev {link_name}" for octet in DEVICE_OCTETS]
        await run_command("ip", "-batch", "-", input_text="\n".join(commands))
        await self._run_on_switch(f"link set port{_HARNESS_INDEX} up master switch")

    def _format_neighbour(self, source: int, destination: int, link_name: str = "eth0") -> str:
        address = _format_hardware_address(
            _UNUSED_INDEX if self._blocked_links[source, destination] else destination
        )
        return f"neigh replace {self.get_host(destination)} lladdr {address} dev {link_name} nud permanent"

    def _format_link_setup(self, index: int, link_name: str) -> str:
        others = [other for other in (*range(self._machine_count), _HARNESS_INDEX) if other != index]
        return "\n".join(
            [
                f"link add {link_name} address {_format_hardware_address(index)} type veth "
                f"peer name port{index} netns {self._get_switch().pid}",
                f"address add {self.get_host(index)}/24 dev {link_name}",
                f"link set {link_name} up",
                *(self._format_neighbour(index, other, link_name) for other in others),
            ]
        )

    def _get_switch(self) -> Namespace:
        if self._switch is None:
            raise RuntimeError("call create() first")
        return self._switch

    async def _run_on_switch(self, command: str) -> None:
        await self._get_switch().run_command("ip", *command.split())

    async def connect_machine(self, index: int) -> None:
        """Give a disconnected machine a new namespace, which like a rebooted kernel has no connection."""
        if index not in self._namespaces:
            namespace = self._namespaces[index] = await Namespace.create("net")
            commands = f"link set lo up\n{self._format_link_setup(index, 'eth0')}"
            await namespace.run_command("ip", "-batch", "-", input_text=commands)
            await self._run_on_switch(f"link set port{index} up master switch")

    async def disconnect_machine(self, index: int) -> None:
        if namespace := self._namespaces.pop(index, None):
            await self._run_on_switch(f"link delete port{index}")
            await namespace.close()

    async def change_blocks(self, links: Iterable[tuple[int, int]], change: int) -> None:
        """Add (1) or remove (-1) a block on each link, a pair of source and destination."""
        for source, destination in links:
            self._blocked_links[source, destination] += change
            if namespace := self._namespaces.get(source):
                await namespace.run_command("ip", *self._format_neighbour(source, destination).split())

    async def close(self) -> None:
        if self._prefix:
            await self._run_on_switch(f"link delete port{_HARNESS_INDEX}")
        for namespace in filter(None, [*self._namespaces.values(), self._switch]):
            await namespace.close()
