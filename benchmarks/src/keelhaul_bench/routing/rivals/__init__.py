"""The routers that ours is held against."""

from keelhaul_bench.routing.rivals.base import Rival
from keelhaul_bench.routing.rivals.chimera import ChimeraJob, ChimeraStep, FirstVersion
from keelhaul_bench.routing.rivals.simple import (
    Cascade,
    FixedSplit,
    KvRouter,
    ShortestQueue,
    Threshold,
)

RIVALS: dict[str, type[Rival]] = {
    "shortest-queue": ShortestQueue,
    "fixed-split": FixedSplit,
    "threshold": Threshold,
    "cascade": Cascade,
    "chimera-job": ChimeraJob,
    "chimera-step": ChimeraStep,
    "first-version": FirstVersion,
    "kv-router": KvRouter,
}
