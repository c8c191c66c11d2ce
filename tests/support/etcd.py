"""A store cluster without the other server processes: real etcd members under their real supervisors."""

import asyncio
import contextlib
import shutil

import psutil

from splitrank.cluster.launcher import LocalCluster
from splitrank.store.reports import ReportClient
from splitrank.store.stores import open_stores
from splitrank.store.supervision import run_etcd_members
from tests.support.waiting import wait_until


class EtcdCluster:
    """`async with EtcdCluster(directory) as cluster` gives `cluster.stores` and `cluster.configs`."""

    def __init__(self, directory, node_count=3, settings=None):
        settings = settings or {}
        settings = {**settings, "store": {"backend": "etcd", **settings.get("store", {})}}
        self._files = LocalCluster.create(directory, node_count=node_count, settings=settings)
        self.configs = [node.config for node in self._files.nodes]
        self._tasks = {}

    def start(self, *indexes):
        for index in indexes:
            self._tasks[index] = asyncio.create_task(run_etcd_members(self.configs[index]))

    def get_store_directory(self, index):
        return self.configs[index].data_directory / "store"

    def list_processes(self, index):
        flag = f"--data-dir={self.get_store_directory(index)}"
        processes = []
        for process in psutil.Process().children():
            with contextlib.suppress(psutil.NoSuchProcess):
                if any(argument.startswith(flag) for argument in process.cmdline()):
                    processes.append(process)
        return processes

    async def kill(self, *indexes):
        """Send SIGKILL to the members at once, and stop their supervisors."""
        tasks = [self._tasks.pop(index) for index in indexes]
        for process in [process for index in indexes for process in self.list_processes(index)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        for task in tasks:
            task.cancel()
        for task in tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    def erase_disk(self, index):
        shutil.rmtree(self.get_store_directory(index))

    async def fetch_reports(self, group_index=0, **options):
        for task in self._tasks.values():
            if task.done():
                task.result()
        return list((await self._report_client.fetch_reports(group_index, **options)).values())

    async def wait_until_healthy(self):
        """Wait until every started node is a voter with a leader, and has recorded the others as voters."""

        async def is_healthy():
            for group_index in range(len(self.stores.groups)):
                for report in filter(None, reports := await self.fetch_reports(group_index)):
                    voter_count = sum(member.is_voter for member in report.members)
                    if report.state not in ("leader", "follower") or voter_count < sum(map(bool, reports)):
                        return False
            return sum(map(bool, reports)) >= min(len(reports), len(self._tasks))

        await wait_until(is_healthy)

    async def find_leader(self):
        async def find_leaders():
            reports = await self.fetch_reports()
            return [index for index, report in enumerate(reports) if report and report.state == "leader"]

        return (await wait_until(find_leaders))[0]

    async def __aenter__(self):
        self.stores = await open_stores(self.configs[0])
        self._report_client = ReportClient(self.configs[0])
        self.start(*range(len(self.configs)))
        try:
            await self.wait_until_healthy()
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *_):
        await self.kill(*self._tasks)
        await self.stores.close()
        await self._report_client.close()
        for index in range(len(self.configs)):  # Each member preallocates 128 MB.
            shutil.rmtree(self.get_store_directory(index), ignore_errors=True)
        await self._files.__aexit__()
