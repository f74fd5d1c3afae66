"""The rules that ours is held against."""

from keelhaul_bench.routing.rivals import simple
from keelhaul_bench.routing.rivals.base import Rival
from keelhaul_bench.routing.rivals.chimera import Chimera

RULES: dict[str, type[Rival]] = {
    "shortest-queue": simple.ShortestQueue,
    "shortest-first": simple.ShortestFirst,
    "strongest-free": simple.StrongestFree,
    "slack-40": simple.StrongestInSlack,
    "split-70": simple.LooseSplit,
    "split-90": simple.FixedSplit,
    "cascade": simple.Cascade,
    "chimera": Chimera,
    "kv-router": simple.KvRouter,
}
