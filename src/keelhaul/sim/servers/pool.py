"""A pool of simulated servers, running on this machine for as long as a `with` block."""

import time
from pathlib import Path
from typing import Self

import msgspec

from keelhaul.local.ports import require_free
from keelhaul.local.processes import PYTHON_MODULE, Child
from keelhaul.sim.servers.control import PoolControl
from keelhaul.sim.servers.spec import PoolSpec

_START_TIMEOUT_S = 120.0


class LocalPool:
    def __init__(self, spec: PoolSpec, *, log: Path | None = None) -> None:
        self.spec = spec
        self.control = PoolControl(spec.control_url)
        self._log = log

    def __enter__(self) -> Self:
        # Without this check, another pool's control port could be mistaken for ours.
        require_free(self.spec.listen or self.spec.hosts[self.spec.part], self.spec.first_port)
        argv = [
            *PYTHON_MODULE,
            "keelhaul.sim.servers",
            msgspec.json.encode(self.spec).decode(),
        ]
        self.child = Child(argv, log=self._log)
        try:
            deadline = time.monotonic() + _START_TIMEOUT_S
            self.child.wait_until(self.control.answers, "The simulated pool", deadline)
        except BaseException:
            self.child.kill()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.child.stop(timeout_s=10.0)
