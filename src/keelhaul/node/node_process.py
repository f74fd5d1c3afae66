"""A process of `keelhaul node`: it forms or joins the cluster, and keeps partitions on disk."""

import asyncio
import os
from pathlib import Path

from keelhaul.config.load import load_config
from keelhaul.config.schema import Config
from keelhaul.config.tls import renew_certificates
from keelhaul.leader.protocol import Profile
from keelhaul.leader.sizing import default_workers
from keelhaul.node.formation import Formation, open_identity
from keelhaul.node.identity import CannotStart, Charter, check_settings, node_names
from keelhaul.node.process import Process, cores_for
from keelhaul.node.roles import Worker
from keelhaul.storage.files import lock_folder, make_private_folder


class NodeProcess(Process):
    def __init__(
        self, file: Path, name: str, data: Path, *, vouch: bool, worker: int, workers: int | None
    ) -> None:
        config = load_config(file)
        renew_certificates(config)
        own = next((node for node in config.nodes if node.name == name), None)
        if own is None:
            known = ", ".join(node_names(config))
            raise CannotStart(f"{file} has no node {name!r}; it has {known}")
        os.umask(0o077)
        if worker == 0:
            make_private_folder(data)
            lock_folder(data)
        self._data, self._vouch = data, vouch
        self._identity = open_identity(data, name, config)
        super().__init__(file, config, own, Profile(name, worker), workers)

    def count_workers(self, config: Config) -> int:
        return default_workers(config.models, len(config.nodes), cores_for(config, self._own.peer))

    def arguments(self) -> list[str]:
        vouch = ["--vouch"] if self._vouch else []
        return ["node", "--name", self._own.name, "--data", str(self._data), *vouch]

    def check(self, config: Config) -> None:
        check_settings(self._identity, config)

    async def join(self) -> Charter:
        service = self.service
        while (charter := self._identity.charter) is None:
            service.formation = Formation(self._data, self._identity, lambda: service.config)
            self._identity = await service.formation.run()
        return charter

    async def work(self, worker: Worker) -> None:
        async with asyncio.TaskGroup() as tasks:
            for number in worker.kept:
                keeping = worker.keep(number, self._data, self._identity, vouched=self._vouch)
                tasks.create_task(keeping)
            await worker.run()
