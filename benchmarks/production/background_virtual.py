"""What an endless supply of background jobs costs normal ones, on the virtual clock.

    python benchmarks/production/background_virtual.py --worlds quillmark harbor --seeds 3

Each seed runs the same normal jobs with and without the background jobs.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from itertools import count, product
from statistics import mean

from msgspec.structs import replace

from keelhaul.executor.background import window
from keelhaul.routing.interface import Task
from keelhaul_bench.routing import stored, trial
from keelhaul_bench.routing.arrivals import Arrival, Fate
from keelhaul_bench.routing.summary import run_and_summarise


class Supply:
    """Plays the leader and the executor: keeps the router's window of background jobs full."""

    def __init__(self, engine, seed):
        self.ended, self._engine, self._held, self._ids = [], engine, {}, count()
        self._jobs, self._end_normal = engine.ground.jobs(1000 + seed, training=False), engine._end
        engine.watch, engine._end = self._top_up, self._end

    def _top_up(self):
        engine, case = self._engine, self._engine.case
        if engine.now > case.lead_in_s + case.measured_s + case.lead_out_s:
            return
        router = engine.routers[0]
        wanted = window(router.background_room(engine.now))
        if len(self._held) > 2 * wanted:
            waiting = [arrival for arrival in reversed(self._held) if not arrival.open_steps]
            for arrival in waiting[: len(self._held) - 2 * wanted]:
                del self._held[arrival]
                arrival.fate = Fate.REFUSED
                router.drop(engine.now, arrival.task)
        while len(self._held) < wanted:
            job = self._jobs.next_job()
            job.request = replace(job.request, priority="background", deadline_s=None)
            number = next(self._ids)
            task = Task(f"background_{number}", job.request, accepted_at=number * 1e-6)
            engine.arrivals[task.id] = arrival = Arrival(job, task, -1, [engine.ground.world.lives])
            self._held[arrival] = None
            engine._advance(arrival)

    def _end(self, arrival, fate):
        if not arrival.task.is_background:
            self._end_normal(arrival, fate)
            return
        arrival.fate, case = fate, self._engine.case
        del self._held[arrival]
        if 0 <= self._engine.now - case.lead_in_s < case.measured_s:
            self.ended.append(arrival)


@trial.collector_paused()
def measure(world, case, scale, seed):
    kept = stored.load(stored.PACKAGED, world)
    plan = trial.Trial.tuned(kept, world, case, trial.OURS, seed, scale=scale)
    learned = trial.learn(plan.warm_up()) if plan.warm_up() else None
    alone = run_and_summarise(trial.set_up(plan, learned))
    supply = Supply(engine := trial.set_up(plan, learned), seed)
    beside = run_and_summarise(engine)
    slots = [sum(server.model.slots for server in model) for model in engine.models]
    idle = sum(n * (1 - used) for n, used in zip(slots, alone.slots_used, strict=True))
    left = sum(n * (1 - used) for n, used in zip(slots, beside.slots_used, strict=True))
    return (
        100 * alone.miss,
        100 * (beside.miss - alone.miss),
        beside.mean_s / alone.mean_s,
        idle / sum(slots),
        1 - left / idle,
        len(supply.ended) / alone.offered,
        mean([job.lives > 0 for job in supply.ended] or [0]),
        beside.most_past_slots,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worlds", nargs="+", default=["quillmark"])
    parser.add_argument("--cases", nargs="+", default=["steady-70"])
    parser.add_argument("--scale", type=float, default=1 / 12, help="1 is 600 servers")
    parser.add_argument("--seeds", type=int, default=2)
    parser.add_argument("--processes", type=int, default=3)
    options = parser.parse_args()
    print("world, case: miss %, added, mean time, idle, of it used, jobs a normal one, right, over")
    with ProcessPoolExecutor(options.processes) as pool:
        runs = {
            key: [pool.submit(measure, *key, options.scale, n + 1) for n in range(options.seeds)]
            for key in product(options.worlds, options.cases)
        }
        for key, seeds in runs.items():
            figures = map(mean, zip(*(seed.result() for seed in seeds), strict=True))
            print(f"{', '.join(key):28}", *(f"{figure:7.3f}" for figure in figures), flush=True)


if __name__ == "__main__":
    main()
