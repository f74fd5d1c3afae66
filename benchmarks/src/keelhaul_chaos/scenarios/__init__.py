"""Named runs: a size, a script of faults, and what is expected beyond the promises."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial

from keelhaul.local.processes import KEELHAUL
from keelhaul_chaos.checks import Check, balance, targets
from keelhaul_chaos.clients.process import Plan
from keelhaul_chaos.faults import kinds, schedule
from keelhaul_chaos.faults.stage import Stage
from keelhaul_chaos.scenarios import scripts


@dataclass(frozen=True, kw_only=True)
class Scenario:
    about: str
    # Without one, a seeded schedule of `faults` runs. They also decide which proxies there are.
    script: Callable[[Stage], Awaitable[None]] | None = None
    faults: tuple[str, ...] = ()
    duration_s: float | None = None
    expected: tuple[Check, ...] = ()
    nodes: int = 3
    workers: int = 1
    servers: int = 12
    speed: float = 4.0
    load: float = 0.7
    retention_s: float = 86_400
    warm_s: float = 3.0
    drain_s: float = Plan.drain_s
    # Jobs offered within one second, on top of the load, when the warm-up ends.
    burst: int = 0
    # Jobs carry this much random metadata for the first so many seconds.
    ballast_bytes: int = 0
    ballast_s: float = 0.0
    # Ended jobs that every node holds before the run begins.
    kept_jobs: int = 0
    max_tokens: int | None = None
    # What the nodes run at first, which may be an earlier release.
    first_command: Sequence[str] = KEELHAUL


_full_scale = partial(Scenario, nodes=12, servers=600, speed=1.0)
_FAIL_OVER = (targets.quick_fail_over, targets.few_extra_misses, targets.none_failed)

SCENARIOS = {
    "mixed": Scenario(about="Every kind of fault, in a seeded order", faults=(*schedule.DRAWS,)),
    "kill-minority": _full_scale(
        about="5 of 12 nodes are killed for a minute at full load",
        script=partial(scripts.lose_minority, kinds.kill, 60),
        expected=_FAIL_OVER,
        warm_s=120,
    ),
    "pause-minority": _full_scale(
        about="5 of 12 nodes are paused for a minute at full load",
        script=partial(scripts.lose_minority, kinds.pause, 60),
        expected=_FAIL_OVER,
        warm_s=120,
    ),
    "rolling-restart": _full_scale(
        about="Each node in turn gets SIGTERM and starts again, at full load",
        script=scripts.rolling_restart,
        expected=(targets.none_failed, targets.none_refused),
        warm_s=60,
    ),
    "slow-majority": Scenario(
        about="5 of 12 nodes lose power for 4 minutes, and 5 of the rest have uneven, slow disks",
        script=scripts.slow_majority,
        nodes=12,
        workers=2,
        servers=60,
        speed=1,
        load=0.3,
    ),
    "long-absence": _full_scale(
        about="One node is away for 5 minutes at full load",
        script=scripts.long_absence,
        expected=(targets.none_failed, targets.none_refused),
        warm_s=30,
    ),
    "refill": Scenario(
        about="Nodes fail while an emptied one is ready but still copies ended jobs",
        script=scripts.refill,
        faults=("partition",),
        expected=(targets.served_while_copying, targets.none_failed),
        load=0.4,
        warm_s=60,
        ballast_bytes=600_000,
        ballast_s=20,
    ),
    "old-cluster": Scenario(
        about="With 2 million jobs kept, one node of 3 refills while another is dead for 3 minutes",
        script=partial(scripts.copy_outlasts_a_loss, 180),
        faults=("partition",),
        expected=(targets.copied_throughout, targets.none_failed, targets.none_refused),
        load=0.4,
        kept_jobs=2_000_000,
        # About 400 MB of jobs end meanwhile, which is more than a node keeps in memory.
        ballast_bytes=250_000,
        ballast_s=200,
    ),
    "long-outage": Scenario(
        about="No majority for twice the retention, by kills and then by power loss",
        script=scripts.long_outage,
        expected=(targets.none_failed,),
        retention_s=15,
        warm_s=30,
    ),
    "flood": Scenario(
        about="Five times what the pool can run, while a node is killed and another paused",
        script=scripts.flood,
        speed=1,
        load=5,
        warm_s=15,
        # Jobs with distant deadlines are admitted to a queue that is minutes long.
        drain_s=300,
    ),
    "abandoned-work": Scenario(
        about="Requests are broken off at every stage for 40 s",
        script=scripts.abandoned_work,
        expected=(targets.descriptors_return,),
        warm_s=10,
    ),
    "returning-server": Scenario(
        about="At 90% load a server is dead for 30 s, then back at half speed for 10 s",
        script=scripts.returning_server,
        expected=(balance.fills_no_further, balance.regains_its_share),
        load=0.9,
        warm_s=20,
    ),
    "relapsing-servers": Scenario(
        about="A fifth of 200 servers die, come back for a moment and then freeze, six times",
        script=scripts.relapsing_servers,
        expected=(targets.none_failed,),
        nodes=5,
        servers=200,
        speed=1,
        load=0.5,
        warm_s=10,
    ),
    "burst": Scenario(
        about="12 nodes get 2,000 jobs in one second for 100 servers",
        script=scripts.calm,
        expected=(balance.no_herd,),
        nodes=12,
        servers=100,
        speed=1,
        load=0.3,
        warm_s=20,
        burst=2000,
    ),
    "failing-server": Scenario(
        about="A server passes probes but answers 500 at once for 60 s",
        script=scripts.failing_server,
        expected=(balance.only_trials, balance.regains_its_share, targets.none_failed),
        warm_s=10,
    ),
    "slow-probes": _full_scale(
        about="60 of 600 servers take 10 s to answer probes, and some servers die",
        script=scripts.slow_probes,
        expected=(targets.none_failed,),
        load=0.2,
    ),
    "racing-outputs": Scenario(
        about="Servers crawl, or freeze until their steps are retried and then finish them",
        script=scripts.racing_outputs,
        expected=(targets.none_failed,),
    ),
    "retry-storm": Scenario(
        about="All servers answer 503 for 20 s, and a node is killed halfway",
        script=scripts.retry_storm,
        expected=(targets.no_retry_storm,),
        warm_s=10,
    ),
    "cut-and-restart": Scenario(
        about="Steps are retried while one node is cut off and another restarts",
        script=scripts.cut_and_restart,
        faults=("partition",),
    ),
    "interrupted-recovery": Scenario(
        about="A node is killed, and the majority is lost for 2 s during the take-over",
        script=scripts.interrupted_recovery,
        expected=(targets.none_failed,),
    ),
    "deposed-leader": Scenario(
        about="A node is paused for 15 s, and then another's disk stalls for 15 s",
        script=scripts.deposed_leader,
        expected=(targets.healthy_servers_stay_up, targets.none_failed),
    ),
    "cut-off-in-turn": Scenario(
        about="Each node in turn is cut off for 7 s",
        script=scripts.cut_off_in_turn,
        faults=("partition",),
        expected=(targets.none_failed,),
    ),
    "late-requests": Scenario(
        about="Requests arrive a minute late: over slow links, held links and at a paused node",
        script=scripts.late_requests,
        faults=("slow-links",),
        expected=(targets.none_failed,),
        load=0.5,
    ),
    "full-disk": Scenario(
        about="The disk fills in mid-write on a minority, and on a majority",
        faults=("full-disk", "full-disk-majority"),
    ),
    "clock-steps": Scenario(
        about="One wall clock steps an hour each way, and then all do. A server dies each time",
        script=scripts.clock_steps,
        expected=(targets.none_failed,),
        retention_s=600,
    ),
    "busy-nodes": Scenario(
        about="3 nodes of one worker each get 500 jobs a second, near the limit of their cores",
        script=scripts.calm,
        servers=150,
        warm_s=20,
    ),
    "soak": Scenario(
        about="200,000 jobs with 30 s of retention and 5% failed attempts",
        script=scripts.soak,
        expected=(targets.levels_off,),
        servers=150,
        workers=4,
        retention_s=30,
    ),
}
