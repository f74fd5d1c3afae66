"""One run on the virtual clock: a router, in a world, under some kinds of traffic."""

import gc
import pkgutil
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import cast

import numpy as np

from keelhaul.routing import create_router
from keelhaul.routing.interface import Router
from keelhaul_bench.agents.engine import Engine, TimeOuts
from keelhaul_bench.agents.proxy import Proxy
from keelhaul_bench.agents.rules import RULES, Rule, Tuning
from keelhaul_bench.agents.schedule import Arrival, schedule
from keelhaul_bench.agents.worlds import AgentWorld
from keelhaul_bench.routing import releases
from keelhaul_bench.routing.arrivals import Fate
from keelhaul_bench.routing.summary import Summary, share
from keelhaul_bench.routing.trial import OURS, is_from_git


def is_rule(router: str) -> bool:
    return router.partition("/")[0] in RULES


def rule_named(
    name: str, servers: dict[str, list[str]], could_carry: Sequence[float], kinds: Sequence[str]
) -> Rule:
    """`sticky/fill=0.9` is that rule, tuned for these kinds of traffic but for one field."""
    rule, *settings = name.split("/")
    changes = {key: float(value) for key, _, value in (each.partition("=") for each in settings)}
    return RULES[rule](servers, could_carry, replace(Tuning.best_for(kinds), **changes))


@dataclass(frozen=True)
class AgentTrial:
    world: AgentWorld
    kinds: tuple[str, ...]
    # Multiplies the time during which work is measured.
    length: float = 1.0
    seed: int = 1

    def set_up(self, router: str) -> Engine:
        """`router` is ours, a rule, a release, @commit, or module:function of a seed."""
        plan = schedule(self.world, self.kinds, self.seed, self.length)
        time_outs = TimeOuts.FROM_PROGRESS
        if router == OURS:
            made: object = create_router(self.seed)
        elif is_from_git(router):
            made = releases.released(commit := releases.commit_of(router), self.seed)
            if releases.has_fixed_time_outs(commit):
                time_outs = TimeOuts.FROM_ACCEPTANCE
        elif is_rule(router):
            time_outs = TimeOuts.NONE
            servers = {fleet.name: fleet.urls for fleet in self.world.fleets}
            made = Proxy(rule_named(router, servers, plan.could_carry, self.kinds))
        else:
            made = pkgutil.resolve_name(router)(self.seed)
        return Engine(self.world, plan.arrivals, cast(Router, made), time_outs)

    def run(self, router: str) -> Summary:
        # Nearly everything lives until a run ends, so collecting sooner only costs time.
        gc.disable()
        try:
            engine, began_s = self.set_up(router), time.process_time()
            engine.run()
            return _summarise(engine, time.process_time() - began_s)
        finally:
            gc.enable()


def miss_rate(arrivals: Sequence[Arrival]) -> float:
    return share(sum(each.fate is not Fate.HIT for each in arrivals), len(arrivals))


def _summarise(engine: Engine, cpu_s: float) -> Summary:
    jobs = [arrival for arrival in engine.arrivals if arrival.is_measured]
    count, fates = len(jobs), Counter(job.fate for job in jobs)
    times = [job.took_s for job in jobs if job.took_s is not None] or [0.0]
    on_time = [job.took_s or 0.0 for job in jobs if job.fate in (Fate.HIT, Fate.WRONG)] or [0.0]
    first_tokens = [seconds for job in jobs for seconds in job.first_tokens_s] or [0.0]
    by_length = sorted(jobs, key=lambda job: sum(step.output_tokens for step in job.work.steps))
    steps, servers = sum(engine.steps_by_model), engine.servers.values()
    return Summary(
        offered=count,
        miss=miss_rate(jobs),
        wrong=share(fates[Fate.WRONG], count),
        late=share(fates[Fate.LATE], count),
        refused=share(fates[Fate.REFUSED], count),
        failed=share(fates[Fate.FAILED], count),
        miss_of_longest=miss_rate(by_length[count * 9 // 10 :]),
        miss_by_third=[miss_rate(jobs[count * n // 3 : count * (n + 1) // 3]) for n in range(3)],
        mean_s=float(np.mean(times)),
        p99_s=float(np.quantile(times, 0.99)),
        on_time_mean_s=float(np.mean(on_time)),
        attempts_per_step=share(engine.attempts, steps),
        step_shares=[share(each, steps) for each in engine.steps_by_model],
        slots_used=[
            share(
                sum(each.scheduler.busy_slot_s for each in servers if each.fleet is fleet),
                engine.now * fleet.servers * fleet.hardware.slots,
            )
            for fleet in engine.world.fleets
        ],
        most_past_slots=0,
        cached_share=share(engine.cached_tokens, engine.prompt_tokens),
        cpu_s=cpu_s,
        miss_by_kind={
            kind: miss_rate([job for job in jobs if job.work.kind == kind])
            for kind in sorted({job.work.kind for job in jobs})
        },
        first_token_s=float(np.median(first_tokens)),
        first_token_p99_s=float(np.quantile(first_tokens, 0.99)),
        moved_share=share(engine.moved_steps, engine.later_steps),
        preemptions=sum(each.scheduler.preemptions for each in servers),
    )
