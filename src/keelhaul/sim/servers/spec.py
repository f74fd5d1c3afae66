"""A simulated pool: which servers there are, and where they listen."""

import math
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Self

import msgspec

from keelhaul.config.addresses import join_address
from keelhaul.config.schema import Model, Workflow
from keelhaul.local.ports import free_ports
from keelhaul.sim.world import QUILLMARK, WORLDS, ModelSpec, World, steps_of

# The load at which a world's own `jobs_per_minute` puts its full pool.
USUAL_LOAD = 0.7


@dataclass(frozen=True)
class Placement:
    model: ModelSpec
    host: str
    port: int
    # Whether it heeds a request's `stream_interval`, as only newer releases of vLLM do.
    takes_interval: bool = True
    continues: bool = False

    @property
    def url(self) -> str:
        return f"http://{join_address(self.host, self.port)}/v1"


class PoolSpec(msgspec.Struct, frozen=True, kw_only=True):
    # Servers of each of the world's models, weakest first.
    counts: tuple[int, ...]
    # On each host this is the control port, and the servers follow it.
    first_port: int
    # Servers are assigned to the hosts in turn. This machine serves those of `hosts[part]`.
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
    # Gives every server this much KV memory, with a prefix cache in it, and vLLM's gauges.
    kv_tokens: int | None = None
    # Whether the servers heed vLLM's `continue_final_message`. They then have only 64 answers to
    # each prompt, so two attempts may give the same text.
    continues: bool = False
    # These take the place of the world's own models.
    model_specs: tuple[ModelSpec, ...] | None = None
    # Real servers send each token by itself, as in `keelhaul sim` and the headline benchmark. Tests
    # and the demo speed servers up and share few cores with them, so they take 16.
    tokens_per_chunk: int = 16
    servers_per_process: int = 1
    record_dir: str | None = None
    record_text: bool = False
    # Whether its config says that the models take images.
    images: bool = False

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
        models = WORLDS[world].models
        scale = servers / sum(model.servers for model in models)
        fields.setdefault("counts", tuple(model.servers_at(scale) for model in models))
        fields.setdefault("hosts", (host,))
        if first_port is None:
            here = math.ceil(sum(fields["counts"]) / len(fields["hosts"]))
            first_port = free_ports(1 + here, fields.get("listen") or fields["hosts"][0]).start
        record_dir = None if record_dir is None else str(record_dir)
        return cls(first_port=first_port, world_name=world, record_dir=record_dir, **fields)

    def world(self) -> World:
        world = WORLDS[self.world_name]
        world = replace(world, models=self.model_specs or world.models).faster(self.speed)
        models = tuple(
            replace(
                model,
                slots=self.slots or model.slots,
                context_tokens=self.context_tokens or model.context_tokens,
            )
            for model in world.models
        )
        if self.kv_tokens:
            models = tuple(model.with_kv_memory(self.kv_tokens) for model in models)
        return replace(world, models=models)

    def placements(self) -> list[Placement]:
        counted = zip(self.world().models, self.counts, strict=True)
        models = [model for model, count in counted for _ in range(count)]
        hosts = len(self.hosts)
        return [
            Placement(
                model,
                self.hosts[index % hosts],
                self.first_port + 1 + index // hosts,
                index % 4 != 3,
                self.continues,
            )
            for index, model in enumerate(models)
        ]

    def placements_here(self) -> list[Placement]:
        return self.placements()[self.part :: len(self.hosts)]

    def urls(self, model: str | None = None) -> list[str]:
        return [each.url for each in self.placements() if model in (None, each.model.name)]

    def models(self) -> tuple[Model, ...]:
        adapters = tuple(
            Model(name=adapter, base=model.name)
            for model in self.world().models
            for adapter in (model.serving.adapters if model.serving else ())
        )
        bases = tuple(
            Model(
                name=model.name,
                slots=model.slots,
                context_tokens=model.context_tokens,
                inputs=("text", "image") if self.images else ("text",),
                servers=tuple(self.urls(model.name)),
            )
            for model in self.world().models
        )
        return bases + adapters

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
        full = _tokens_per_s(world, [model.servers for model in world.models])
        share = _tokens_per_s(self.world(), list(self.counts)) / full
        return world.jobs_per_minute / 60 * share * load / USUAL_LOAD


def _tokens_per_s(world: World, counts: list[int]) -> float:
    pairs = zip(world.models, counts, strict=True)
    return sum(count * model.slots / model.token_s(model.slots) for model, count in pairs)
