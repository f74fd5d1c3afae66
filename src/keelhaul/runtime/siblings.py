"""A machine's other worker processes, which live and die with the first."""

import asyncio
import logging
import math
import os
import pickle
import signal
import socket
import struct
import subprocess
import threading
from collections.abc import Callable
from contextlib import suppress

from keelhaul.config.schema import Config
from keelhaul.eventloop.threads import on_own_thread
from keelhaul.membership.identity import CannotStart
from keelhaul.runtime import signals

_log = logging.getLogger(__name__)
_DESCRIPTORS = "KEELHAUL_DESCRIPTORS"
_PARENT = "KEELHAUL_FIRST_WORKER"
_SETTINGS = "KEELHAUL_FIRST_SETTINGS"
_MEETINGS = 3
_POLL_S = 0.02
_TIME = struct.Struct("d")


class Siblings:
    def __init__(self, *, first: bool) -> None:
        # The barriers are pipes that nothing is written to. A reader sees the end of one once every
        # worker has closed its copy of the other end, or has died.
        sender, receiver, *self._barriers = (
            [*_sockets_for_a_time(), *(end for _ in range(_MEETINGS) for end in os.pipe())]
            if first
            else _inherited_descriptors()[: 2 + 2 * _MEETINGS]
        )
        self._time_sender, self._time_receiver = sender, socket.socket(fileno=receiver)
        self._processes: list[subprocess.Popen[bytes]] = []
        self._stopping = False
        # Further descriptors for the workers to inherit.
        self.shared: list[int] = []

    async def run(self, command: list[str], settings: Config) -> None:
        """Run one worker. If it dies, the whole node must, or a partition could lack a copy."""
        if self._stopping:
            return
        passed = [self._time_sender, self._time_receiver.fileno(), *self._barriers, *self.shared]
        reader, writer = os.pipe()
        on_own_thread(lambda: _send(settings, writer))
        # The event loop's own way to start a process would reset the signals.
        with open(reader, "rb"), signals.held_back():
            process = subprocess.Popen(
                command,
                stdin=subprocess.PIPE,
                pass_fds=[*passed, reader],
                env=os.environ
                | {_DESCRIPTORS: " ".join(map(str, passed)), _PARENT: str(os.getpid())}
                | {_SETTINGS: str(reader)},
            )
        self._processes.append(process)
        code = await asyncio.wrap_future(on_own_thread(process.wait))
        if self._stopping:
            return
        if code:
            raise CannotStart(f"a worker process ended with status {code}")
        # It got SIGTERM while it was starting.
        signal.raise_signal(signal.SIGTERM)

    def reload(self) -> None:
        for process in self._processes:
            process.send_signal(signal.SIGHUP)

    def stop(self) -> None:
        self._stopping = True
        for process in self._processes:
            assert process.stdin is not None
            with suppress(OSError):
                os.write(process.stdin.fileno(), b".")

    def prolong(self, until: float) -> None:
        if until > self.prolonged_until:
            # The new time goes in before the old one comes out, so a reader always finds one.
            os.write(self._time_sender, _TIME.pack(until))
            self._time_receiver.recv(_TIME.size)

    @property
    def prolonged_until(self) -> float:
        """How long any worker wants the stop to last, by `time.monotonic`. Safe on any thread."""
        return float(_TIME.unpack(self._time_receiver.recv(_TIME.size, socket.MSG_PEEK))[0])

    async def meet(self, until: Callable[[], float]) -> None:
        """Return once every worker has got this far in stopping, or the time is up."""
        reader, writer, *self._barriers = self._barriers
        os.close(writer)
        now = asyncio.get_running_loop().time
        met = asyncio.wrap_future(on_own_thread(lambda: os.read(reader, 1)))
        try:
            while not met.done() and now() < until():
                await asyncio.wait([met], timeout=until() - now())
        finally:
            met.cancel()

    async def wait(self, until: float) -> None:
        now = asyncio.get_running_loop().time
        while now() < until and any(process.poll() is None for process in self._processes):
            await asyncio.sleep(_POLL_S)
        self.kill()

    def kill(self) -> None:
        for process in self._processes:
            if process.returncode is None:
                _log.error("a worker did not stop in time, and is killed")
                process.kill()


def _sockets_for_a_time() -> tuple[int, int]:
    """They hold it as an unread datagram. A file would not do, since the disk may be hung."""
    sender, receiver = socket.socketpair(type=socket.SOCK_DGRAM)
    sender.send(_TIME.pack(-math.inf))
    return sender.detach(), receiver.detach()


def _inherited_descriptors() -> list[int]:
    """A worker's own child that kept them would hold up a stop, and keep the folder locked."""
    descriptors = [int(each) for each in os.environ[_DESCRIPTORS].split()]
    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
    return descriptors


def _send(settings: Config, pipe: int) -> None:
    """This blocks if they are large, until the worker reads them or dies."""
    with suppress(BrokenPipeError), open(pipe, "wb") as sent:
        pickle.dump(settings, sent)


def inherited_settings() -> Config:
    """Those that worker 0 has in force. It may have waited long, and refused the file since."""
    with open(int(os.environ[_SETTINGS]), "rb") as saved:
        settings: Config = pickle.load(saved)
    return settings


def stop_parent() -> None:
    # If worker 0 has died, the parent is some other program.
    if (parent := os.getppid()) == int(os.environ[_PARENT]):
        os.kill(parent, signal.SIGTERM)


def follow_parent(stop: Callable[[], None]) -> None:
    """Standard input is a pipe from worker 0, which closes however that process ends.

    A byte on it says to stop. Unlike a signal, that waits for a worker that is still starting.
    """
    loop = asyncio.get_running_loop()

    def watch() -> None:
        while os.read(0, 1):
            with suppress(RuntimeError):  # The loop has ended already.
                loop.call_soon_threadsafe(stop)
        os._exit(1)

    threading.Thread(target=watch, daemon=True).start()
