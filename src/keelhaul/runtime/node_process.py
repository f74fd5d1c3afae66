"""A process of `keelhaul node`: it forms or joins the cluster, and keeps partitions on disk."""

import asyncio
import os
import sys
from contextlib import suppress
from pathlib import Path

from keelhaul.config.load import load_config
from keelhaul.config.schema import Config
from keelhaul.config.tls import renew_certificates
from keelhaul.leader.protocol import Profile
from keelhaul.leader.sizing import default_workers
from keelhaul.membership.formation import Formation, open_identity
from keelhaul.membership.identity import (
    CannotStart,
    ClusterLayout,
    check_settings,
    node_names,
    read_identity,
)
from keelhaul.membership.own_identity import OwnIdentity, removal_notice
from keelhaul.runtime.process import Process, cores_for
from keelhaul.runtime.repartition import finish_repartition
from keelhaul.runtime.worker import Worker
from keelhaul.storage.errors import Damaged
from keelhaul.storage.files import lock_folder, make_private_folder


class Removed(Exception):
    """The node was removed from the cluster, so it exits without an error."""


class NodeProcess(Process):
    def __init__(
        self, file: Path, name: str, data: Path, *, vouch: bool, worker: int, workers: int | None
    ) -> None:
        config = load_config(file)
        renew_certificates(config)
        os.umask(0o077)
        own = next((node for node in config.nodes if node.name == name), None)
        if worker == 0:
            _refuse_if_removed(data, name, config, is_listed=own is not None)
        if own is None:
            known = ", ".join(node_names(config))
            raise CannotStart(f"{file} has no node {name!r}; it has {known}")
        if worker == 0:
            make_private_folder(data)
            lock_folder(data)
        self._data, self._vouch = data, vouch
        identity = open_identity(data, name, config, is_first=worker == 0)
        if worker == 0:
            finish_repartition(data, identity)
        self._identity = OwnIdentity(data, identity, is_first=worker == 0, on_removed=self.stop)
        super().__init__(file, config, own, Profile(name, worker), workers)

    def count_workers(self, config: Config) -> int:
        return default_workers(config.models, len(config.nodes), cores_for(config, self._own.peer))

    def arguments(self) -> list[str]:
        vouch = ["--vouch"] if self._vouch else []
        return ["node", "--name", self._own.name, "--data", str(self._data), *vouch]

    def check(self, config: Config) -> None:
        check_settings(self._identity.identity, config)
        if self._own.name not in node_names(config):
            raise CannotStart(f"the file has no node {self._own.name!r}")

    def run(self) -> None:
        super().run()
        if self._identity.must_wait_again:
            os.execv(sys.executable, sys.orig_argv)

    async def join(self) -> ClusterLayout:
        service, own = self.service, self._identity
        if own.identity.layout is not None and self._profile.worker == 0:
            await own.check_with_peers(lambda: service.config)
        while (layout := own.identity.layout) is None:
            service.formation = Formation(self._data, own.identity, lambda: service.config)
            own.identity = await service.formation.run()
        return layout

    async def work(self, worker: Worker) -> None:
        async with asyncio.TaskGroup() as tasks:
            for number in worker.kept:
                keeping = worker.keep(number, self._data, self._identity, vouched=self._vouch)
                tasks.create_task(keeping)
            await worker.run()


def _refuse_if_removed(data: Path, name: str, config: Config, *, is_listed: bool) -> None:
    identity = None
    with suppress(Damaged):
        identity = read_identity(data)
    if identity is None or identity.layout is None or identity.name != name:
        return
    own = OwnIdentity(data, identity, is_first=True, on_removed=lambda: None)
    if not is_listed and not identity.is_removed:
        # It may have been down during its removal, and been given the new file since.
        lock_folder(data)
        asyncio.run(own.check_with_peers(lambda: config))
    if own.identity.is_removed:
        raise Removed(removal_notice(own.identity))
