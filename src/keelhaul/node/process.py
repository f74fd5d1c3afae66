"""A node's processes. Worker 0 is the first; it forms the cluster and starts the others."""

import asyncio
import logging
import os
import resource
import signal
import sys
from dataclasses import dataclass
from pathlib import Path

import uvloop

from keelhaul.api.listener import bind
from keelhaul.api.server import ApiServer, start_api
from keelhaul.config.error import ConfigError
from keelhaul.config.load import load_config
from keelhaul.config.schema import Config, split_address
from keelhaul.config.tls import api_context, renew_certificates
from keelhaul.leader.protocol import Profile
from keelhaul.leader.sizing import default_workers
from keelhaul.node.formation import Formation, open_identity
from keelhaul.node.identity import CannotStart, Identity, check_settings, node_names
from keelhaul.node.reloading import take_reloadable
from keelhaul.node.roles import Worker
from keelhaul.node.service import NodeService
from keelhaul.node.siblings import Siblings, exit_with_parent
from keelhaul.runtime.bugs import handle_loop_error
from keelhaul.runtime.garbage import collect_garbage
from keelhaul.storage.files import lock_folder, make_private_folder
from keelhaul.telemetry.logs import configure_logging

_log = logging.getLogger(__name__)

# A node exits within 30 s of SIGTERM. Callers, and then steps, may go on until this long after it.
_DRAIN_S = 22.0
_FINISH_S = 26.0


@dataclass(frozen=True)
class Options:
    config: Path
    name: str
    data: Path
    vouch: bool
    worker: int
    # Worker 0 decides this, and tells the others.
    workers: int | None


def run_node(options: Options) -> None:
    """Run until SIGTERM or SIGINT."""
    config = load_config(options.config)
    renew_certificates(config)
    if options.name not in node_names(config):
        known = ", ".join(node_names(config))
        raise CannotStart(f"{options.config} has no node {options.name!r}; it has {known}")
    os.umask(0o077)
    if options.worker == 0:
        make_private_folder(options.data)
        lock_folder(options.data)
        _check_api_is_free(config, options.name)
    else:
        exit_with_parent()
    identity = open_identity(options.data, options.name, config)
    configure_logging(f"{options.name}/{options.worker}" if options.worker else options.name)
    _tune_process()
    uvloop.run(_Process(options, config, identity).run())


def _check_api_is_free(config: Config, name: str) -> None:
    """Workers share the API's port, so binding it would not show that a stranger has it too."""
    address = next(node.api for node in config.nodes if node.name == name)
    host, port = split_address(address)
    try:
        for listening in bind(host, port, reuse_port=False):
            listening.close()
    except OSError as error:
        raise CannotStart(f"cannot listen on {address}: {error.strerror}") from error


def _tune_process() -> None:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    # A disk thread that has finished should not wait 5 ms for its turn to say so.
    sys.setswitchinterval(0.001)


def _count_workers(config: Config, name: str) -> int:
    hosts = {node.name: split_address(node.peer)[0] for node in config.nodes}
    neighbours = list(hosts.values()).count(hosts[name])
    # A machine that runs several nodes is likely to run their clients and servers too.
    cores = len(os.sched_getaffinity(0)) // neighbours - (neighbours > 1)
    return config.cluster.workers or default_workers(config.models, len(config.nodes), cores)


class _Process:
    def __init__(self, options: Options, config: Config, identity: Identity) -> None:
        self._options = options
        self._identity = identity
        self._service = NodeService(options.name, config)
        self._siblings = Siblings(first=options.worker == 0)
        self._stop = asyncio.Event()

    async def run(self) -> None:
        loop, service = asyncio.get_running_loop(), self._service
        loop.set_exception_handler(handle_loop_error)
        loop.add_signal_handler(signal.SIGTERM, self._stop.set)
        loop.add_signal_handler(signal.SIGINT, self._stop.set)
        loop.add_signal_handler(signal.SIGHUP, self._reload)
        self._reload(quietly=True)
        tls = api_context(lambda: service.config)
        api = await start_api(service, reuse_port=True, tls=tls)
        try:
            async with asyncio.TaskGroup() as tasks:
                working = tasks.create_task(self._work(tasks))
                collecting = tasks.create_task(collect_garbage())
                await self._stop.wait()
                await self._stop_working(api)
                working.cancel()
                collecting.cancel()
        except* (OSError, CannotStart) as errors:
            raise CannotStart(str(_first(errors))) from errors

    async def _work(self, tasks: asyncio.TaskGroup) -> None:
        options, service = self._options, self._service
        if self._identity.charter is None:
            service.formation = Formation(options.data, self._identity, lambda: service.config)
            self._identity = await service.formation.run()
        if (charter := self._identity.charter) is None or self._stop.is_set():
            return
        workers = options.workers or _count_workers(service.config, options.name)
        for number in range(1, workers) if options.worker == 0 else ():
            tasks.create_task(self._siblings.run(self._arguments(number, workers)))
        profile = Profile(options.name, options.worker)
        worker = Worker(profile, workers, charter, lambda: service.config, service.tally)
        service.worker = worker
        async with asyncio.TaskGroup() as roles:
            for number in worker.kept:
                keeping = worker.keep(number, options.data, self._identity, vouched=options.vouch)
                roles.create_task(keeping)
            await worker.run()

    async def _stop_working(self, api: ApiServer) -> None:
        """Let callers and then steps finish. Either may need another worker, so all wait."""
        worker, siblings = self._service.worker, self._siblings
        until = asyncio.get_running_loop().time() + _FINISH_S
        siblings.stop()
        draining = asyncio.create_task(api.drain(_DRAIN_S))
        if worker is not None:
            await worker.hand_over()
        await draining
        await siblings.meet()
        closing = asyncio.create_task(api.stop())
        if worker is not None:
            for partition in worker.partitions.values():
                partition.path.end_waits()
            await worker.finish_steps(until)
        await closing
        await siblings.meet()
        await siblings.wait()

    def _arguments(self, number: int, workers: int) -> list[str]:
        options = self._options
        return [
            *("node", "--config", str(options.config), "--name", options.name),
            *("--data", str(options.data), "--worker", str(number), "--workers", str(workers)),
            *(["--vouch"] if options.vouch else []),
        ]

    def _reload(self, *, quietly: bool = False) -> None:
        service = self._service
        try:
            config = load_config(self._options.config)
            check_settings(self._identity, config)
            config = take_reloadable(service.config, config, service.name)
        except (ConfigError, CannotStart) as error:
            _log.error("the new settings are refused", extra={"cause": str(error)})
            return
        service.config = config
        if service.worker is not None:
            service.worker.configure()
        self._siblings.signal(signal.SIGHUP)
        if not quietly:
            _log.info("reloaded the settings")


def _first(error: BaseException) -> BaseException:
    return _first(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error
