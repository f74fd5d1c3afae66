"""A machine's other worker processes, which live and die with the first."""

import asyncio
import os
import signal
import sys
import threading

from keelhaul.membership.identity import CannotStart

_BARRIERS = "KEELHAUL_STOP_BARRIERS"
_MEETINGS = 2


class Siblings:
    def __init__(self, *, first: bool) -> None:
        # Pipes that nothing is written to. A reader sees the end of one once every worker has
        # closed its copy of the other end, or has died.
        self._barriers = (
            [end for _ in range(_MEETINGS) for end in os.pipe()]
            if first
            else [int(end) for end in os.environ[_BARRIERS].split()]
        )
        self._processes: list[asyncio.subprocess.Process] = []
        self._stopping = False

    async def run(self, arguments: list[str]) -> None:
        """Run one worker. If it dies, the whole node must, or a partition could lack a copy."""
        process = await asyncio.create_subprocess_exec(
            # With -P, no file in the working directory can stand in for a module.
            *(sys.executable, "-P", "-m", "keelhaul", *arguments),
            stdin=asyncio.subprocess.PIPE,
            pass_fds=self._barriers,
            env=os.environ | {_BARRIERS: " ".join(map(str, self._barriers))},
            # A reload must not kill a worker that has no handler yet.
            preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_IGN),
        )
        self._processes.append(process)
        if self._stopping:
            process.terminate()
        if (code := await process.wait()) and not self._stopping:
            raise CannotStart(f"a worker process ended with status {code}")
        # A signal to the whole process group may reach a worker first.
        signal.raise_signal(signal.SIGTERM)

    def signal(self, number: int) -> None:
        for process in self._processes:
            if process.returncode is None:
                process.send_signal(number)

    def stop(self) -> None:
        self._stopping = True
        self.signal(signal.SIGTERM)

    async def meet(self) -> None:
        """Return once every worker has got this far in stopping."""
        reader, writer, *self._barriers = self._barriers
        os.close(writer)
        await asyncio.to_thread(os.read, reader, 1)

    async def wait(self) -> None:
        for process in self._processes:
            await process.wait()


def exit_with_parent() -> None:
    """Standard input is a pipe from worker 0, which closes however that process ends."""

    def watch() -> None:
        os.read(0, 1)
        os._exit(1)

    threading.Thread(target=watch, daemon=True).start()
