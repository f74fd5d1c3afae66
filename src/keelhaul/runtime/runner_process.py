"""A process of `keelhaul runner`: an executor and the API, with no disk and no vote."""

import asyncio
import logging
from pathlib import Path

from keelhaul.config.load import load_config
from keelhaul.config.rules import check_runner
from keelhaul.config.schema import Config, Node
from keelhaul.config.tls import renew_certificates
from keelhaul.leader.protocol import Profile
from keelhaul.leader.sizing import default_workers
from keelhaul.membership.generations import Generations
from keelhaul.membership.identity import ClusterLayout, current_layouts
from keelhaul.membership.waiting import LISTEN_S
from keelhaul.runtime.guests import Guest
from keelhaul.runtime.process import Process, cores_for
from keelhaul.runtime.siblings import inherited_settings
from keelhaul.runtime.uplink import Uplink

_log = logging.getLogger(__name__)
_POLL_S = 0.02


class RunnerProcess(Process):
    def __init__(
        self,
        file: Path,
        api: str,
        peer: str,
        worker: int,
        workers: int | None,
        *,
        watch_config: bool,
    ) -> None:
        config = inherited_settings() if worker else load_config(file)
        name = check_runner(config, api, peer)
        renew_certificates(config, is_runner=True)
        profile = Profile(name, worker, is_runner=True)
        super().__init__(
            file, config, Node(name, api, peer), profile, workers, watch_config=watch_config
        )

    def count_workers(self, config: Config) -> int:
        return default_workers(config.models, 1, cores_for(config, self._own.peer))

    def arguments(self) -> list[str]:
        return ["runner", "--api", self._own.api, "--peer", self._own.peer]

    async def join(self) -> tuple[ClusterLayout, Generations]:
        """Any node of a formed cluster can say what was fixed when it formed."""
        _log.info("waiting for a node of the cluster")
        now = asyncio.get_running_loop().time
        guest = Guest(self._profile, 0, has_executor=False, layout=None)
        uplink = Uplink(guest, lambda: self.service.config, None, _no_report)
        heard: list[Generations] = []
        uplink.on_generations = heard.append
        async with asyncio.TaskGroup() as tasks:
            dialling = tasks.create_task(uplink.mesh.dial())
            while not uplink.layouts:
                await asyncio.sleep(_POLL_S)
            # The first to answer may be a machine that a recovery left out.
            until, listed = now() + LISTEN_S, {node.name for node in self.service.config.nodes}
            while not (current := current_layouts(uplink.layouts.values())) or (
                now() < until and not listed <= uplink.layouts.keys()
            ):
                await asyncio.sleep(_POLL_S)
            dialling.cancel()
        _log.info("joined the cluster")
        # A machine that was left out may know of other generations. The worker hears them again.
        first = Generations((current[0].partitions,), current[0].partitions)
        return current[0], max([first, *heard]) if len(set(uplink.layouts.values())) == 1 else first


async def _no_report() -> list[object]:
    return []
