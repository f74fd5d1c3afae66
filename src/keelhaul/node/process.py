"""A node's processes. Worker 0 is the first; it forms the cluster and starts the others."""

import asyncio
import logging
import os
import resource
import signal
import sys
import traceback
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import uvloop

from keelhaul.api.listener import bind
from keelhaul.api.server import start_api
from keelhaul.config.error import ConfigError
from keelhaul.config.load import load_config
from keelhaul.config.schema import Config, split_address
from keelhaul.config.tls import api_context, renew_certificates
from keelhaul.jobs.problem import Problem
from keelhaul.node.disk.keeper import ArchiveDamaged
from keelhaul.node.disk.opening import open_worker_disk
from keelhaul.node.formation import Formation, open_identity
from keelhaul.node.garbage import collect_garbage
from keelhaul.node.identity import CannotStart, Identity, check_settings, node_names, worker_folder
from keelhaul.node.reloading import take_reloadable
from keelhaul.node.service import NodeService
from keelhaul.node.siblings import Siblings, exit_with_parent
from keelhaul.node.worker import Worker
from keelhaul.storage.files import lock_folder, make_private_folder, set_aside
from keelhaul.telemetry.logs import configure_logging

_log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Options:
    config: Path
    name: str
    data: Path
    vouch: bool
    lane: int


def run_node(options: Options) -> None:
    """Run until SIGTERM or SIGINT."""
    config = load_config(options.config)
    renew_certificates(config)
    if options.name not in node_names(config):
        known = ", ".join(node_names(config))
        raise CannotStart(f"{options.config} has no node {options.name!r}; it has {known}")
    os.umask(0o077)
    if options.lane == 0:
        make_private_folder(options.data)
        lock_folder(options.data)
        _check_api_is_free(config, options.name)
    else:
        exit_with_parent()
    identity = open_identity(options.data, options.name, config)
    configure_logging(f"{options.name}/{options.lane}" if options.lane else options.name)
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


def _stop_on_bug(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """An exception that escaped replication or the node may have left state half updated.

    Any other, such as from parsing a stranger's bytes, must not be a way to stop the node.
    """
    error = context.get("exception")
    frames = traceback.walk_tb(error.__traceback__) if error else ()
    modules = [frame.f_globals.get("__name__", "") for frame, _ in frames]
    ours = any(module.startswith(("keelhaul.node.", "keelhaul.replication.")) for module in modules)
    if not ours or isinstance(error, Problem):
        _log.warning(context["message"], exc_info=error)
        return
    _log.critical("stopping on an internal error", exc_info=error)
    os._exit(70)


class _Process:
    def __init__(self, options: Options, config: Config, identity: Identity) -> None:
        self._options = options
        self._identity = identity
        self._service = NodeService(options.name, options.lane, config)
        self._siblings = Siblings()
        self._stop = asyncio.Event()

    async def run(self) -> None:
        loop, service = asyncio.get_running_loop(), self._service
        loop.set_exception_handler(_stop_on_bug)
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
                self._siblings.stop()
                if service.worker is not None:
                    await service.worker.hand_over()
                closing = tasks.create_task(api.stop())
                if service.worker is not None:
                    service.worker.path.end_waits()
                await closing
                await self._siblings.wait()
                working.cancel()
                collecting.cancel()
        except* (OSError, CannotStart) as errors:
            raise CannotStart(str(_first(errors))) from errors

    async def _work(self, tasks: asyncio.TaskGroup) -> None:
        options, service = self._options, self._service
        if self._identity.charter is None:
            service.formation = Formation(options.data, self._identity, lambda: service.config)
            self._identity = await service.formation.run()
        service.charter = charter = self._identity.charter
        if options.lane == 0 and charter is not None and not self._stop.is_set():
            for lane in range(1, charter.workers):
                tasks.create_task(self._siblings.run(self._arguments(lane)))
        folder, vouched = worker_folder(options.data, options.lane), options.vouch
        while True:
            now = asyncio.get_running_loop().time()
            disk = await asyncio.to_thread(
                open_worker_disk, folder, self._identity, options.lane, now, vouched=vouched
            )
            worker = Worker(self._identity, options.lane, service.config, disk, service.tally)
            service.worker = worker
            try:
                await worker.run()
            except* ArchiveDamaged:
                _log.error("the archive is damaged; copying it again from the other nodes")
            service.worker, vouched = None, False
            set_aside(folder / "archive")

    def _arguments(self, lane: int) -> list[str]:
        options = self._options
        return [
            *("--config", str(options.config), "--name", options.name),
            *("--data", str(options.data), "--worker", str(lane)),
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
            service.worker.configure(config)
        self._siblings.signal(signal.SIGHUP)
        if not quietly:
            _log.info("reloaded the settings")


def _first(error: BaseException) -> BaseException:
    return _first(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error
