"""The life of a node's or a runner's processes. Worker 0 is the first, and starts the others."""

import asyncio
import logging
import os
import resource
import signal
import sys
import threading
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

import uvloop
from msgspec.structs import replace

from keelhaul.api.batch.feeder import run_batches
from keelhaul.api.server import ApiServer
from keelhaul.config.discovery import Discovery
from keelhaul.config.error import ConfigError
from keelhaul.config.load import load_config
from keelhaul.config.paths import anchored
from keelhaul.config.rules import is_loopback
from keelhaul.config.schema import Cluster, Config, Node, split_address
from keelhaul.config.throwaway import THROWAWAY, is_throwaway
from keelhaul.config.tls import api_context
from keelhaul.config.watching import FileWatch
from keelhaul.eventloop.cores import usable_cores
from keelhaul.eventloop.garbage import collect_garbage
from keelhaul.eventloop.sockets import bind
from keelhaul.eventloop.threads import on_own_thread
from keelhaul.gateway.sending.service import NodeService
from keelhaul.jobs.ledger import acceptance
from keelhaul.leader.protocol import Profile
from keelhaul.membership.generations import Generations
from keelhaul.membership.identity import CannotStart, ClusterLayout
from keelhaul.runtime import signals, tracing
from keelhaul.runtime.bugs import handle_loop_error
from keelhaul.runtime.cluster_settings import ClusterSettings
from keelhaul.runtime.file_alerts import FileAlerts
from keelhaul.runtime.file_changes import FileChanges
from keelhaul.runtime.reloading import take_reloadable
from keelhaul.runtime.siblings import Siblings, follow_parent, stop_parent
from keelhaul.runtime.stopping import Drain, stop_working
from keelhaul.runtime.worker import Worker
from keelhaul.settings.queries import with_queries_apart
from keelhaul.telemetry.alerts import Alert
from keelhaul.telemetry.logs import configure_logging

_log = logging.getLogger(__name__)

_DISCOVER_S = 2.0
_WATCH_S = 1.0
_READY_POLL_S = 0.1
# A reload waits this long for its commit, before the next may begin.
_COMMIT_S = 2.0
_T = TypeVar("_T")


class Process(ABC):
    def __init__(
        self,
        file: Path,
        config: Config,
        own: Node,
        profile: Profile,
        workers: int | None,
        *,
        watch_config: bool,
    ) -> None:
        """Worker 0 decides how many `workers` there are, and tells the others."""
        self._settings = ClusterSettings(
            config,
            profile,
            is_exposed=not is_loopback(split_address(own.api)[0]),
            on_change=self._configure,
        )
        self._discovery = Discovery()
        self._discovery.refresh(config, _DISCOVER_S)
        self._config = config = self._in_force()
        self.service = NodeService[Worker](
            own.name, config.for_steps(), self._settings, is_runner=profile.is_runner
        )
        self._settings.starting = self.service.starting
        self._file = anchored(file)
        self._own = own
        self._profile = profile
        self._workers = workers or config.cluster.workers or self.count_workers(config)
        self._siblings = Siblings(first=profile.worker == 0)
        self._stop = asyncio.Event()
        self._starts_again = False
        # Replaced when the stop begins, with the settings of that moment.
        self._drain = Drain(Cluster(drain_s=0.0), self._siblings)
        # Why the last reload was refused, if it was.
        self._refusal = ""
        self._reload_wanted = asyncio.Event()
        self._watches = watch_config
        # Only a node's first worker commits anything of the file.
        self._changes: FileChanges | None = None
        self._file_alerts = FileAlerts(own.name, self._file)

    @abstractmethod
    def count_workers(self, config: Config) -> int:
        """The default for `cluster.workers` on this machine."""

    @abstractmethod
    def arguments(self) -> list[str]:
        """The command and options that start another worker, apart from `--config`."""

    @abstractmethod
    async def join(self) -> tuple[ClusterLayout, Generations]:
        """Wait until there is a cluster to work for."""

    async def work(self, worker: Worker) -> None:
        """Does the process's work until it is cancelled."""
        await worker.run()

    def check(self, config: Config) -> None:  # noqa: B027
        """Raise `CannotStart` if a reloaded file must not be used."""

    def run(self) -> None:
        """Runs until SIGTERM or SIGINT."""
        name, number = self._own.name, self._profile.worker
        if number == 0:
            _check_api_is_free(self._own.api)
        configure_logging(f"{name}/{number}" if number else name)
        if number == 0 and is_throwaway():
            _log.warning(
                "%s is set, so this is a throwaway cluster: empty folders form a new one unasked, "
                "and the API may be plain text on any address",
                THROWAWAY,
            )
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        # While another thread runs Python, the loop waits this long before each of its callbacks.
        # A disk thread that has finished waits as long to say so.
        sys.setswitchinterval(0.0002)
        uvloop.run(self._run())
        signals.handle_without_loop()
        if spans := tracing.spans():
            spans.close()
        self._start_again_if_wanted()

    def stop(self, *, and_start_again: bool = False) -> None:
        """Stops the process as SIGTERM would."""
        if not self._stop.is_set():
            self._starts_again = and_start_again
            self._drain = Drain(self.service.config.cluster, self._siblings)
            self._stop.set()
            threading.Thread(target=self._end_if_overdue, daemon=True).start()

    def _terminate(self) -> None:
        if self._profile.worker and not self._stop.is_set():
            # The workers stop together, whichever of them was told to.
            stop_parent()
        self._stop_or_hurry()
        self._starts_again = False

    def _stop_or_hurry(self) -> None:
        if self._stop.is_set():
            self._drain.hurry()
        self.stop()

    def _end_if_overdue(self) -> None:
        """To the other nodes this is a crash, which loses nothing."""
        self._drain.sleep_until_overdue()
        _log.error("the process did not stop in time, and ends at once")
        self._siblings.kill()
        self._start_again_if_wanted()
        os._exit(0)

    def _start_again_if_wanted(self) -> None:
        if self._starts_again:
            with signals.held_back():
                os.execv(sys.executable, self._command())

    def _command(self) -> list[str]:
        """The paths in the command that started this process may no longer lead anywhere."""
        # With -P, no file in the working directory can stand in for a module.
        program = sys.executable, "-P", "-m", "keelhaul"
        watching = ["--watch-config"] * self._watches
        return [*program, *self.arguments(), "--config", str(self._file), *watching]

    async def _run(self) -> None:
        loop, service = asyncio.get_running_loop(), self.service
        loop.set_exception_handler(handle_loop_error)
        loop.add_signal_handler(signal.SIGTERM, self._terminate)
        loop.add_signal_handler(signal.SIGINT, self._terminate)
        loop.add_signal_handler(signal.SIGHUP, self._reload_wanted.set)
        if self._profile.worker:
            follow_parent(self._stop_or_hurry)
        watch = None if self._profile.worker else await _on_thread(partial(FileWatch, self._file))
        await self._reload()
        api, tls = ApiServer(service), api_context(lambda: service.config)
        api.shared.is_starting = True
        listen = partial(api.listen, self._own.api, reuse_port=True, tls=tls)
        if not (is_late := self._profile.is_runner and self._profile.worker > 0):
            await listen()
        try:
            async with asyncio.TaskGroup() as tasks:
                loops = [self._start_working(tasks), self._reload_on_signal(), self._discover()]
                loops += [self._watch_file(watch)] if watch else []
                loops.append(self._end_the_start(api, listen if is_late else None))
                loops.append(run_batches(api.shared, self._led_jobs))
                collecting = collect_garbage(
                    partial(self._items_in_hand, api), partial(self._bytes_in_hand, api)
                )
                running = [tasks.create_task(each) for each in (*loops, collecting)]
                await self._stop.wait()
                await stop_working(api, self.service.worker, self._siblings, self._drain)
                for task in running:
                    task.cancel()
        except* (OSError, CannotStart) as errors:
            raise CannotStart(str(_first(errors))) from errors

    async def _end_the_start(
        self, api: ApiServer, listen: Callable[[], Awaitable[None]] | None
    ) -> None:
        """A runner's first worker says that it is ready without asking the others, so they wait."""
        while (await self.service.health()).unready is not None:
            await asyncio.sleep(_READY_POLL_S)
        api.shared.is_starting = False
        if listen is not None and not self._stop.is_set():
            await listen()

    def _led_jobs(self, tag: str) -> dict[str, str]:
        worker = self.service.worker
        replicas = [each.replica for each in worker.partitions.values()] if worker else []
        led = [shard for each in replicas for shard in each.shards if each.serves(shard.number)]
        jobs = [acceptance(job) for shard in led for job in shard.ledger.live_candidates(tag)]
        return {job.job_id: job.tenant for job in jobs}

    def _items_in_hand(self, api: ApiServer) -> int:
        core = self.service.worker.executor.core if self.service.worker else None
        steps = len(core.runs) + core.branching.count if core else 0
        return len(api.shared.waiting) + steps

    def _bytes_in_hand(self, api: ApiServer) -> int:
        capacity, worker = api.shared.capacity, self.service.worker
        size = capacity.memory.used
        for partition in worker.partitions.values() if worker else ():
            size += partition.leader.account.total_text_bytes
            size += sum(s.ledger.live_bytes + s.log.size for s in partition.replica.shards)
        return size

    async def _start_working(self, tasks: asyncio.TaskGroup) -> None:
        service, workers, joined = self.service, self._workers, await self.join()
        if self._stop.is_set():
            return
        command = [*self._command(), "--workers", str(workers)]
        for number in range(1, workers) if self._profile.worker == 0 else ():
            numbered = [*command, "--worker", str(number)]
            tasks.create_task(self._siblings.run(numbered, self._settings.file))
        worker = Worker(
            self._profile,
            workers,
            *joined,
            lambda: service.config,
            self._settings,
            service.counters,
            service.vitals,
        )
        service.worker = worker
        await self.work(worker)

    async def _reload_on_signal(self) -> None:
        while await self._reload_wanted.wait():
            self._reload_wanted.clear()
            if await self._reload():
                if self._changes is not None:
                    await self._changes.see_through(_COMMIT_S)
                    self._settings.on_operators_word()
                _log.info("reloaded the settings")

    async def _reload(self) -> bool:
        try:
            # A file of many servers takes long enough to read to cost a leader its lead.
            config = await _on_thread(lambda: load_config(self._file))
            self.check(config)
            file = take_reloadable(self._settings.file, config, self._own)
        except (ConfigError, CannotStart, OSError) as error:
            _log.error("the new settings are refused", extra={"cause": str(error)})
            self._refusal = str(error)
            return False
        self._refusal = ""
        self._siblings.reload()
        # A model must not be left without servers meanwhile, but a slow name server must not hold
        # up the other settings for long either.
        await self._discovery.read_new_sources(self._settings.file, file, _DISCOVER_S)
        self._settings.take_file(file)
        self._configure()
        return True

    async def _discover(self) -> None:
        while True:
            await asyncio.sleep(_DISCOVER_S)
            # The file's are read too, since they may be committed at any moment.
            config = self._config
            models = *self._settings.file.models, *config.models
            if any(model.servers_file or model.servers_dns for model in models):
                await self._discovery.read_again(replace(config, models=models), _DISCOVER_S / 2)
                if (config := self._in_force()) != self._config:
                    counts = {model.name: len(model.servers) for model in config.models}
                    _log.info("the servers changed", extra={"servers": counts})
                    self._configure()

    async def _watch_file(self, watch: FileWatch) -> None:
        """The file on disk is compared with the cluster's settings, reloaded or not."""
        settings, now = self._settings, asyncio.get_running_loop().time
        while True:
            await asyncio.sleep(_WATCH_S)
            in_force = settings.file
            if await _on_thread(watch.look) and self._watches:
                self._reload_wanted.set()
            if settings.committed is not None and settings.is_in_touch:
                self._file_alerts.compare(now(), watch.config or settings.file, settings.committed)
                matching, is_still = self._file_alerts.matching, not watch.is_changing
                if self._changes and matching and is_still and settings.file is in_force:
                    self._changes.note_applied(matching)
            if self.service.worker is not None:
                self.service.worker.alerts = self._alerts(now(), watch.error)

    def _alerts(self, now: float, file_error: str | None) -> list[Alert]:
        config, name = self._config, self._own.name
        alerts = [
            Alert("servers_unreadable", "ticket", f"{cause}.", (model,))
            for model, cause in self._discovery.errors(config).items()
        ]
        if self._refusal:
            message = f"{name} refused its file, and took nothing from it: {self._refusal}."
            alerts.append(Alert("reload_refused", "ticket", message, (name,)))
        if self._settings.committed is not None and self._settings.committed.awaits_apply:
            message = "The cluster was recovered, so no job expires until `keelhaul apply` is run."
            alerts.append(Alert("expiry_suspended", "ticket", message))
        left_out = self._changes.left_out if self._changes else ()
        return [*alerts, *self._file_alerts.alerts(now, self._settings, left_out, file_error)]

    def _in_force(self) -> Config:
        config = self._discovery.apply(self._settings.config)
        return replace(config, models=with_queries_apart(config.models))

    def _configure(self) -> None:
        self._config = config = self._in_force()
        self.service.config = config.for_steps()
        self.service.forwarded = tuple([each for each in config.models if each.serves != "chat"])
        if self.service.worker is not None:
            self.service.worker.configure()


def cores_for(config: Config, peer: str) -> int:
    """This machine's cores, shared with any other node of the file that is on it."""
    host = split_address(peer)[0]
    sharing = len({peer} | {n.peer for n in config.nodes if split_address(n.peer)[0] == host})
    # A machine that runs several nodes is likely to run their clients and servers too. They count
    # as one more node.
    return usable_cores() // (sharing + (sharing > 1))


def _check_api_is_free(address: str) -> None:
    """Workers share the API's port, so binding it would not show that a stranger has it too."""
    try:
        for listening in bind(*split_address(address), reuse_port=False):
            listening.close()
    except OSError as error:
        raise CannotStart(f"cannot listen on {address}: {error.strerror}") from error


def _on_thread(work: Callable[[], _T]) -> Awaitable[_T]:
    return asyncio.wrap_future(on_own_thread(work))


def _first(error: BaseException) -> BaseException:
    return _first(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error
