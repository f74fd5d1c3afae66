"""Runs trials with each job's time and the router's CPU noted, and keeps results on disk."""

import hashlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import cache
from statistics import fmean

import msgspec

from keelhaul_bench.routing.cases import CASES, TROUBLE_AT_S
from keelhaul_bench.routing.summary import BUCKET_S, Summary, run_and_summarise
from keelhaul_bench.routing.trial import Trial, collector_paused, ground_of, learn, run, set_up

RELEASED = "released:Released"


class Result(msgspec.Struct):
    summary: Summary
    # Of each measured job, or None if it did not complete.
    took_s: list[float | None]
    cpu_us_per_step: float
    # Seconds after the trouble began until a model or a server was first reported as degraded.
    named_after_s: float | None
    # The first large server's requests over the mean of its peers', in the last minute measured.
    first_server_share: float


class _Timed:
    """Stands in for a router, and adds up the time in its calls."""

    def __init__(self, router):
        self._router, self.seconds = router, 0.0

    def __getattr__(self, name):
        method = getattr(self._router, name)

        def timed(*arguments, **named):
            started = time.perf_counter()
            answer = method(*arguments, **named)
            self.seconds += time.perf_counter() - started
            return answer

        setattr(self, name, timed)
        return timed


@collector_paused()
def measure(trial, learned):
    engine, case = set_up(trial, learned), trial.case
    [router] = engine.routers
    timed, named, requests = _Timed(router), [], []
    engine.routers = [timed]

    def look():
        loads = (*router.model_loads(engine.now), *router.server_loads(engine.now))
        if any(getattr(load, "degraded", False) for load in loads):
            named.append(engine.now - case.lead_in_s - TROUBLE_AT_S)
        requests.append([server.requests for server in engine.models[-1]])

    for at_s in range(0, int(case.measured_s) + 1, BUCKET_S):
        engine.at(case.lead_in_s + at_s, look)
    wall_s, cpu_s = time.perf_counter(), time.process_time()
    summary = run_and_summarise(engine)
    # Reading the CPU clock at every call would cost too much. So the router's share of the elapsed
    # time stands for its share of the CPU time.
    cpu_s = (time.process_time() - cpu_s) * timed.seconds / (time.perf_counter() - wall_s)
    jobs = engine.arrivals.values()
    first, *peers = map(int.__sub__, requests[-1], requests[-1 - 60 // BUCKET_S])
    return Result(
        summary,
        [job.took_s for job in jobs if 0 <= job.at_s < case.measured_s],
        1e6 * cpu_s / sum(len(job.task.results) for job in jobs),
        named[0] if named else None,
        first / max(1, fmean(peers or [first])),
    )


@cache
def _fingerprint(place, capacity):
    """A short run of the release, which changes if the engine or the world behaves otherwise."""
    case = replace(CASES["worse"], lead_in_s=0, measured_s=30, lead_out_s=0)
    found = run(Trial(place, case, RELEASED, 1, capacity, scale=1 / 60), None)
    return found.miss, found.mean_s, found.p99_s, found.attempts_per_step, found.slots_used


def _file_name(trial, warm_up):
    world = ground_of(trial.place).world
    # Fields that a case has gained since a result was kept must not make it stale.
    defaults = vars(type(trial.case)("", ""))
    case = {key: value for key, value in vars(trial.case).items() if value != defaults[key]}
    facts = (
        case,
        trial.settings,
        warm_up and warm_up.seed,
        _fingerprint(trial.place, trial.capacity),
    )
    digest = hashlib.sha256(repr(facts).encode()).hexdigest()[:12]
    router = re.sub(r":.*", "", trial.router)
    return f"{world.name}.{trial.case.name}.{router}.{trial.seed}.{digest}.json"


def measure_all(pool, trials, folder, warm_up_seed):
    """All seeds start from one warm-up. Only the release's results are kept in `folder`."""
    warm_ups = [w and replace(w, seed=warm_up_seed) for w in (t.warm_up() for t in trials)]
    paths = [
        folder / name.result() if name else None
        for name in [
            folder and trial.router == RELEASED and pool.submit(_file_name, trial, warm_up)
            for trial, warm_up in zip(trials, warm_ups, strict=True)
        ]
    ]
    kept = [path and path.exists() and path.read_bytes() for path in paths]
    needed = dict.fromkeys(w for w, found in zip(warm_ups, kept, strict=True) if w and not found)
    learned = {warm_up: pool.submit(learn, warm_up) for warm_up in needed}

    def obtain(trial, warm_up, path, found):
        if found:
            return msgspec.json.decode(found, type=Result)
        result = pool.submit(measure, trial, warm_up and learned[warm_up].result()).result()
        if path:
            # Several comparisons may share the folder.
            unfinished = path.with_suffix(f".{os.getpid()}")
            unfinished.write_bytes(msgspec.json.encode(result))
            unfinished.replace(path)
        return result

    with ThreadPoolExecutor(64) as threads:
        return list(threads.map(obtain, trials, warm_ups, paths, kept))
