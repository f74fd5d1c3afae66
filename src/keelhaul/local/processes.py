"""Child processes, each in a process group of its own, that never outlive this one."""

import atexit
import contextlib
import functools
import os
import resource
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path

from keelhaul.config.schema import Cluster
from keelhaul.local import guardian

# With -P, a queue.py in the working directory cannot stand in for the real one.
PYTHON_MODULE = (sys.executable, "-P", "-m")
KEELHAUL = (*PYTHON_MODULE, "keelhaul")

# The child reports itself to the guardian, so there is no moment at which it runs unguarded.
_REPORT_AND_RUN = 'echo "+$$" >&0; exec "$@" </dev/null'
_MOST_OPEN_FILES = 1 << 20
# What a node may take to exit after its `cluster.drain_s`, with some slack.
EXIT_S = 6.0
STOP_S = Cluster().least_drain_s + EXIT_S


class StartError(Exception):
    """A process ended early or did not get ready."""


class Child:
    def __init__(
        self,
        argv: Sequence[str | Path],
        *,
        log: Path | None = None,
        env: Mapping[str, str] | None = None,
    ) -> None:
        """Output is appended to `log`, or shares ours. `env` is added to our environment."""
        raise_open_file_limit()
        self.log = log
        self._guardian = _guardian_pipe()
        self._ended = False
        with log.open("ab") if log else contextlib.nullcontext() as output:
            self._process = subprocess.Popen(
                ["/bin/sh", "-c", _REPORT_AND_RUN, "sh", *argv],
                stdin=self._guardian,
                stdout=output,
                stderr=output,
                env={**os.environ, **(env or {})},
                start_new_session=True,
            )
        self.pid = self._process.pid

    @property
    def exit_code(self) -> int | None:
        return self._process.poll()

    @property
    def alive(self) -> bool:
        return self.exit_code is None

    def signal(self, number: int) -> None:
        """Signals the first process only, as a service manager would."""
        self._process.send_signal(number)

    def pause(self) -> None:
        self._signal_group(signal.SIGSTOP)

    def resume(self) -> None:
        self._signal_group(signal.SIGCONT)

    def kill(self) -> None:
        kill_all([self])

    def stop(self, timeout_s: float = STOP_S) -> int:
        """SIGTERM, then SIGKILL if that is not enough. Returns the exit code."""
        return stop_all([self], timeout_s)[0]

    def wait(self, timeout_s: float) -> int:
        """Wait for the end, kill whatever is left after `timeout_s`, and return the exit code."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(max(timeout_s, 0.0))
        self._signal_group(signal.SIGKILL)
        code = self._process.wait()
        if not self._ended:
            self._ended = True
            os.write(self._guardian, b"-%d\n" % self.pid)
        return code

    def wait_until(self, ready: Callable[[], bool], name: str, deadline: float) -> None:
        """Raise `StartError` if the process ends, or `time.monotonic()` passes `deadline`."""
        while not ready():
            self.require_alive(name)
            if time.monotonic() > deadline:
                raise StartError(f"{name} did not get ready in time.{self.last_output()}")
            time.sleep(0.02)

    def require_alive(self, name: str) -> None:
        if not self.alive:
            raise StartError(f"{name} ended with code {self.exit_code}.{self.last_output()}")

    def last_output(self) -> str:
        if self.log is None:
            return ""
        with self.log.open("rb") as file:
            file.seek(max(0, self.log.stat().st_size - 3000))
            return "\n" + file.read().decode(errors="replace").rstrip()

    def _signal_group(self, number: int) -> None:
        if not self._ended:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.killpg(self.pid, number)


def kill_all(children: Iterable[Child]) -> None:
    """Kill them at the same moment, as a power cut would."""
    doomed = list(children)
    for child in doomed:
        child._signal_group(signal.SIGKILL)
    for child in doomed:
        child.wait(0)


def stop_all(children: Iterable[Child], timeout_s: float = STOP_S) -> list[int]:
    stopping = list(children)
    for child in stopping:
        child.resume()
        child.signal(signal.SIGTERM)
    deadline = time.monotonic() + timeout_s
    return [child.wait(deadline - time.monotonic()) for child in stopping]


def raise_open_file_limit() -> int:
    """Raise the limit as far as allowed, and return it."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = _MOST_OPEN_FILES if hard == resource.RLIM_INFINITY else hard
    try:
        resource.setrlimit(resource.RLIMIT_NOFILE, (wanted, hard))
    except (ValueError, OSError):
        return soft
    return wanted


def interrupt_on_termination() -> None:
    """Make SIGTERM unwind the stack as Ctrl-C does, so that children and folders are cleaned up."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)


@functools.cache
def _guardian_pipe() -> int:
    read_end, write_end = os.pipe()
    process = subprocess.Popen(
        [sys.executable, "-I", "-S", guardian.__file__], stdin=read_end, start_new_session=True
    )
    os.close(read_end)
    atexit.register(_dismiss_guardian, os.getpid(), process, write_end)
    return write_end


def _dismiss_guardian(parent: int, process: subprocess.Popen[bytes], pipe: int) -> None:
    """Stops the guardian at a normal exit, so that no process of ours outlives this one."""
    if os.getpid() == parent:
        with contextlib.suppress(BrokenPipeError):
            os.write(pipe, b"\n")
            process.wait()
