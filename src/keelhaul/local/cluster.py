"""The nodes of one config file, as processes on this machine."""

import signal
import ssl
import time
from collections.abc import Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Self

from keelhaul.config.addresses import api_url, join_address
from keelhaul.config.load import load_config
from keelhaul.config.schema import Node
from keelhaul.config.throwaway import THROWAWAY
from keelhaul.local.fetch import fetch
from keelhaul.local.ports import free_ports
from keelhaul.local.processes import EXIT_S, KEELHAUL, Child, kill_all, stop_all


class LocalCluster:
    """Methods that take names act on every node when given none. Leaving `with` kills the rest."""

    def __init__(
        self,
        config_path: Path,
        data: Path,
        *,
        command: Sequence[str] | None = None,
        env: Mapping[str, str] | None = None,
        throwaway: bool = True,
        watch_config: bool = False,
    ) -> None:
        """`command` replaces `keelhaul`, for example with that of another checkout."""
        self.config_path = config_path
        self.config = load_config(config_path)
        self.data = data
        self.command = command or KEELHAUL
        self.env = env
        self._own_env = {THROWAWAY: "1"} if throwaway else {}
        self._watches = watch_config
        self._urls = {node.name: api_url(self.config, node) for node in self.config.nodes}
        self.names = list(self._urls)
        self.urls = list(self._urls.values())
        # The latest process of each node that was ever started.
        self.children: dict[str, Child] = {}
        data.mkdir(mode=0o700, parents=True, exist_ok=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()

    def url(self, name: str) -> str:
        return self._urls[name]

    def folder(self, name: str) -> Path:
        return self.data / name

    def log(self, name: str) -> Path:
        return self.data / f"{name}.log"

    def running(self) -> list[str]:
        return [name for name, child in self.children.items() if child.alive]

    def start(self, *names: str, vouch: bool = False) -> None:
        for name in names or self.names:
            if earlier := self.children.get(name):
                if earlier.alive:
                    raise ValueError(f"Node {name} is already running.")
                earlier.kill()
            argv: list[str | Path] = [*self.command, "node", "--config", self.config_path]
            argv += ["--name", name, "--data", self.folder(name), *["--vouch"] * vouch]
            argv += ["--watch-config"] * self._watches
            self._spawn(name, argv)

    def start_runner(self) -> str:
        """On free ports. Returns its name, which is its API address."""
        name, peer = (join_address("127.0.0.1", port) for port in free_ports(2))
        argv: list[str | Path] = [*self.command, "runner", "--config", self.config_path]
        argv += ["--api", name, "--peer", peer]
        self._urls[name] = api_url(self.config, Node(name, name, peer))
        self._spawn(name, argv)
        return name

    def is_ready(self, name: str) -> bool:
        # This probe of our own child carries no key, so its certificate need not be checked.
        tls = ssl._create_unverified_context() if self.config.tls else None
        return fetch(f"{self.url(name)}/readyz", timeout_s=2.0, tls=tls)[0] == 200

    def wait_ready(self, *names: str, timeout_s: float = 60.0) -> None:
        """Raises `StartError`, with the end of the log, as soon as one of the nodes ends."""
        deadline = time.monotonic() + timeout_s
        awaited = names or self.names
        for name in awaited:
            self.children[name].wait_until(
                partial(self._is_ready_beside, name, awaited), f"Node {name}", deadline
            )

    def kill(self, *names: str) -> None:
        kill_all(self._started(names))

    def stop(self, *names: str, timeout_s: float | None = None) -> list[int]:
        """SIGTERM. Returns the exit codes."""
        return stop_all(
            self._started(names), timeout_s or self.config.cluster.least_drain_s + EXIT_S
        )

    def restart(self, *names: str) -> None:
        """Kill and start again. For a planned restart, `stop` first."""
        self.kill(*names)
        self.start(*names)

    def pause(self, *names: str) -> None:
        for child in self._started(names):
            child.pause()

    def resume(self, *names: str) -> None:
        for child in self._started(names):
            child.resume()

    def reload(self, *names: str) -> None:
        for child in self._started(names):
            child.signal(signal.SIGHUP)

    def _spawn(self, name: str, argv: Sequence[str | Path]) -> None:
        env = {**self._own_env, **(self.env or {})}
        self.children[name] = Child(argv, log=self.log(name), env=env)

    def _started(self, names: Sequence[str]) -> list[Child]:
        return [self.children[name] for name in names or self.children]

    def _is_ready_beside(self, name: str, others: Sequence[str]) -> bool:
        # A cluster forms only when every node is up, so the cause may be in another node's log.
        for other in others:
            self.children[other].require_alive(f"Node {other}")
        return self.is_ready(name)
