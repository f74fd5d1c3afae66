"""A simulated pool: which servers there are, and where they listen."""

import math
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Self

import msgspec

from keelhaul.config.schema import Model, Workflow
from keelhaul.local.ports import free_ports, join_address
from keelhaul.sim.world import QUILLMARK, WORLDS, Tier, World, steps_of

# The load at which a world's own `jobs_per_minute` puts its full pool.
USUAL_LOAD = 0.7


@dataclass(frozen=True)
class Placement:
    tier: Tier
    host: str
    port: int

    @property
    def url(self) -> str:
        return f"http://{join_address(self.host, self.port)}/v1"


class PoolSpec(msgspec.Struct, frozen=True, kw_only=True):
    # Servers of each of the world's models, weakest first.
    counts: tuple[int, ...]
    # On each host this is the control port, and the servers follow it.
    first_port: int
    # Servers are dealt to the hosts in turn. This machine serves those of `hosts[part]`.
    hosts: tuple[str, ...] = ("127.0.0.1",)
    part: int = 0
    # The address to bind, if not the host's own name.
    listen: str | None = None
    world_name: str = QUILLMARK.name
    # Divides every simulated time, and the deadlines with them.
    speed: float = 1.0
    # These two replace the world's figures for every model.
    slots: int | None = None
    context_tokens: int | None = None
    tokens_per_chunk: int = 16
    servers_per_process: int = 1
    record_dir: str | None = None
    record_text: bool = False

    @classmethod
    def sized(
        cls,
        servers: int = 12,
        *,
        world: str = QUILLMARK.name,
        host: str = "127.0.0.1",
        first_port: int | None = None,
        record_dir: Path | str | None = None,
        **fields: Any,
    ) -> Self:
        """About `servers` in the world's proportions, at least one a model, on free ports."""
        tiers = WORLDS[world].tiers
        scale = servers / sum(tier.servers for tier in tiers)
        fields.setdefault("counts", tuple(tier.servers_at(scale) for tier in tiers))
        fields.setdefault("hosts", (host,))
        if first_port is None:
            here = math.ceil(sum(fields["counts"]) / len(fields["hosts"]))
            first_port = free_ports(1 + here, fields.get("listen") or fields["hosts"][0]).start
        record_dir = None if record_dir is None else str(record_dir)
        return cls(first_port=first_port, world_name=world, record_dir=record_dir, **fields)

    def world(self) -> World:
        world = WORLDS[self.world_name].faster(self.speed)
        tiers = tuple(
            replace(
                tier,
                slots=self.slots or tier.slots,
                context_tokens=self.context_tokens or tier.context_tokens,
            )
            for tier in world.tiers
        )
        return replace(world, tiers=tiers)

    def placements(self) -> list[Placement]:
        counted = zip(self.world().tiers, self.counts, strict=True)
        tiers = [tier for tier, count in counted for _ in range(count)]
        hosts = len(self.hosts)
        return [
            Placement(tier, self.hosts[index % hosts], self.first_port + 1 + index // hosts)
            for index, tier in enumerate(tiers)
        ]

    def placements_here(self) -> list[Placement]:
        return self.placements()[self.part :: len(self.hosts)]

    def urls(self, model: str | None = None) -> list[str]:
        return [each.url for each in self.placements() if model in (None, each.tier.name)]

    def models(self) -> tuple[Model, ...]:
        return tuple(
            Model(
                name=tier.name,
                slots=tier.slots,
                context_tokens=tier.context_tokens,
                servers=tuple(self.urls(tier.name)),
            )
            for tier in self.world().tiers
        )

    def workflows(self) -> tuple[Workflow, ...]:
        return tuple(
            Workflow(name=each.name, steps=steps_of(each.kinds)) for each in self.world().workflows
        )

    @property
    def control_url(self) -> str:
        return f"http://{join_address(self.hosts[self.part], self.first_port)}"

    def jobs_per_s(self, load: float = USUAL_LOAD) -> float:
        """The rate that loads this pool to about `load` of its capacity."""
        world = WORLDS[self.world_name]
        full = _tokens_per_s(world, [tier.servers for tier in world.tiers])
        share = _tokens_per_s(self.world(), list(self.counts)) / full
        return world.jobs_per_minute / 60 * share * load / USUAL_LOAD


def _tokens_per_s(world: World, counts: list[int]) -> float:
    pairs = zip(world.tiers, counts, strict=True)
    return sum(count * tier.slots / tier.token_s(tier.slots) for tier, count in pairs)
