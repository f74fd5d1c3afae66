"""Prints a router's CPU time for each committed step, and its longest calls.

    python benchmarks/routing/cost.py --load 0.95 --cells 12

With 12 cells, the one that is timed shares a pool of 600 servers and hears what the others learn.
They also run between its calls, as a real worker's other work does, and leave its caches colder.
"""

import argparse
import gc
import time
from collections import Counter

from keelhaul.sim.world import WORLDS
from keelhaul_bench.routing.cases import Case
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.trial import OURS, Pool, Trial


class Timed:
    """Stands in for a router. The lead-in counts only toward the longest calls."""

    def __init__(self, engine):
        self.seconds, self.longest_s, self.steps = Counter(), Counter(), 0
        self._engine, self._router = engine, engine.routers[0]

    def __getattr__(self, name):
        method = getattr(self._router, name)

        def timed(*arguments):
            started = time.thread_time()
            answer = method(*arguments)
            took_s = time.thread_time() - started
            self.longest_s[name] = max(self.longest_s[name], took_s)
            if self._engine.now >= self._engine.case.lead_in_s:
                self.seconds[name] += took_s
                self.steps += name == "advance" and bool(arguments[1].results)
            return answer

        setattr(self, name, timed)
        return timed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--world", default="quillmark")
    parser.add_argument("--load", type=float, default=0.7)
    parser.add_argument("--cells", type=int, default=1)
    parser.add_argument("--servers", type=int, default=50, help="for each cell")
    parser.add_argument("--seconds", type=int, nargs=2, default=(70, 50), help="untimed, and timed")
    options = parser.parse_args()
    pool = Pool(Ground(WORLDS[options.world]), options.cells * options.servers / 600, options.cells)
    case = Case(lead_in_s=options.seconds[0], measured_s=options.seconds[1], load=options.load)
    engine, end_s = Trial(pool, case).set_up(OURS), case.lead_in_s + case.measured_s
    router = Timed(engine)
    engine.routers = [router, *engine.routers[1:]]
    # As a node does for its gossip.
    for second in range(int(end_s)):
        engine.at(second, lambda: router.server_loads(engine.now))
    gc.disable()
    engine.run(until=end_s)
    router.save()
    steps = router.steps
    parts = [f"{name} {1e6 * s / steps:.0f}" for name, s in router.seconds.most_common(6)]
    print(f"{1e6 * router.seconds.total() / steps:.0f} µs a step: {', '.join(parts)}")
    longest = [f"{name} {1e3 * s:.1f}" for name, s in router.longest_s.most_common(6)]
    print(f"Longest calls in ms: {', '.join(longest)}")


if __name__ == "__main__":
    main()
