"""The procedures of docs/operator/recovery.md and maintenance.md, step by step."""

import asyncio
import shutil

from fixtures.admin import fetch_status_code
from fixtures.waiting import wait_until
from splitrank.membership.connections import create_group_client
from splitrank.membership.placement import get_supervised_groups
from tests.procedures.machines import run_command


def save_topology(machines):
    """The last step of every change of the store nodes."""
    path = machines.store_nodes[0].config.secrets_directory / "topology.json"
    for directory in machines.saved_directory.glob("*/secrets") if path.exists() else ():
        shutil.copy(path, directory)


async def install_new_node(machines, replaced_node=None, base_port=None):
    command = ("replace-node", replaced_node.config.name) if replaced_node else ("add-node",)
    host, output_directory = f"127.0.0.1:{base_port or machines.reserve_port()}", machines.directory / "new"
    await machines.run_command("store", *command, host, "--output", output_directory)
    (node_directory,) = output_directory.iterdir()
    await machines.install_node(node_directory)
    if replaced_node:
        shutil.rmtree(machines.saved_directory / replaced_node.config.name)
    shutil.move(node_directory, machines.saved_directory)


async def replace_lost_machine(machines, traffic, keeps_address=False):
    await machines.destroy_nodes([node := machines.store_nodes[0]])
    await install_new_node(machines, node, keeps_address and node.config.address.base_port)
    await machines.wait_until_ready()
    save_topology(machines)


async def replace_at_same_address(machines, traffic):
    await replace_lost_machine(machines, traffic, keeps_address=True)


async def replace_running_node(machines, traffic):
    await install_new_node(machines, node := machines.store_nodes[1])
    await machines.wait_for_store()
    await machines.destroy_nodes([node])
    save_topology(machines)


async def add_store_node(machines, traffic):
    await install_new_node(machines)
    await machines.wait_until_ready()
    save_topology(machines)


async def remove_store_node(machines, traffic):
    node = machines.store_nodes[1]
    await machines.run_command("store", "remove-node", node.config.name)
    await machines.destroy_nodes([node])
    shutil.rmtree(machines.saved_directory / node.config.name)
    save_topology(machines)


async def add_gateway_node(machines, traffic):
    await machines.start_gateway_node()


async def restart_each_node(machines, traffic):
    for node in machines.store_nodes:
        await node.drain()
        await node.start()
        await machines.wait_until_ready()


async def rotate_token_keys(machines, traffic):
    for step in ("add", "activate", "retire"):
        await run_command("keys", step, "--directory", machines.saved_directory)
        for node in machines.store_nodes:
            path = machines.saved_directory / node.config.name / "secrets/token-keys.json"
            shutil.copy(path, node.config.secrets_directory)


async def stop_up_to_date_node(node):
    """Stop `node` once it holds every write that was acknowledged before this call."""
    for group_index in get_supervised_groups(node.config):
        client = create_group_client(node.config, group_index)
        await client.call_any_member(lambda _, client=client: client.members[0].commit_probe(), timeout=120)
        await client.close()
    await node.kill()


async def confirm_credentials(machines):
    async with machines.open_operator() as operator:
        await operator.confirm_credentials(["admin"])
    secret = (machines.store_nodes[0].config.secrets_directory / "admin-credential").read_text()

    async def is_accepted():
        return await fetch_status_code(machines.store_nodes[-1], "/v1/status", secret) == 200

    await wait_until(is_accepted)


async def recover_from_lost_majority(machines, traffic):
    """The only node left is in every group, but lacks the last writes."""
    *lost_nodes, survivor = sorted(
        machines.store_nodes, key=lambda node: len(get_supervised_groups(node.config))
    )
    with traffic.allow_loss():
        await stop_up_to_date_node(survivor)
        await traffic.write_lost_data()
        await machines.destroy_nodes(lost_nodes)
        await survivor.start()
        await machines.run_command("store", "recover", "--accept-data-loss")
    for node in lost_nodes:
        await install_new_node(machines, node)
    await machines.wait_until_ready()
    save_topology(machines)
    await confirm_credentials(machines)


async def resume_without_lost_machine(machines, traffic):
    """The power fails, and one machine does not return. Nothing may be lost."""
    await asyncio.gather(*(node.kill() for node in machines.store_nodes))
    lost_node = max(machines.store_nodes, key=lambda node: len(get_supervised_groups(node.config)))
    await machines.destroy_nodes([lost_node])
    await asyncio.gather(*(node.start() for node in machines.store_nodes))
    await machines.run_command("store", "resume", "--lost", lost_node.config.name)
    await traffic.write_everything()
    await install_new_node(machines, lost_node)
    await machines.wait_until_ready()
    save_topology(machines)
    await confirm_credentials(machines)


async def restore_backup(machines, traffic, loses_machines=False):
    """Every data directory is lost, or with `loses_machines` everything but the saved files."""
    backup_path = machines.directory / "store.backup"
    with traffic.allow_loss():
        await machines.run_command("store", "backup", backup_path)
        await traffic.write_lost_data()
        await machines.destroy_nodes(machines.nodes if loses_machines else [])
        await asyncio.gather(*(node.kill() for node in machines.store_nodes))
        for node in machines.store_nodes:
            shutil.rmtree(node.config.data_directory)
            await node.start()
        await (machines.install_saved_nodes() if loses_machines else machines.wait_for_store())
    await machines.run_command("store", "restore", backup_path)
    await confirm_credentials(machines)
    backup_path.unlink()


PROCEDURES = [
    replace_lost_machine,
    replace_at_same_address,
    recover_from_lost_majority,
    restore_backup,
    add_gateway_node,
    add_store_node,
    replace_running_node,
    remove_store_node,
    restart_each_node,
    rotate_token_keys,
    resume_without_lost_machine,
]
