"""Finds the capacity of each world of a suite, tunes its rivals, and stores the leaders' misses.

    python benchmarks/routing/prepare_rivals.py --size held-out --answers DIR --rounds 3

Running it again tunes further. With `--rounds 0` it only measures, and with -1 it only finds
capacities that are missing.
"""

import threading

from compare import chosen, open_pool, parser_for, seeds_for, stored_for
from measuring import measure_all

from keelhaul_bench.routing import stored, tuning
from keelhaul_bench.routing.rivals import RIVALS
from keelhaul_bench.routing.runner import Runner
from keelhaul_bench.routing.trial import Trial, ground_of

# Only rivals this close to the best are tuned. A new case goes by their misses at the usual load.
CLOSE = 0.04
# In these, a rival that is poor at the usual load may be the best.
OPEN_TO_ALL = (stored.USUAL_CASE, "overload", "lasting-overload", "scores-none", "scores-58")
MEASURED_WITHIN = 0.012


def main():
    parser = parser_for(__doc__)
    parser.add_argument("--rounds", type=int, default=3, help="of four tries each")
    options, saving = parser.parse_args(), threading.Lock()
    wanted = [(places, case) for _, places, case in chosen(options)]
    every_place = list(dict.fromkeys(place for places, _ in wanted for place in places))
    kept = {}

    def save(place):
        with saving:
            stored.save(options.tuned, ground_of(place).world.name, kept[place])

    def load(place):
        kept[place] = stored_for(options, place) or stored.Stored(tuning.calibrate(runner, place))
        save(place)

    def contenders(place, case):
        if case in kept[place].settings:
            return tuning.leaders(kept[place], case, CLOSE)
        if case in OPEN_TO_ALL:
            return RIVALS
        return tuning.leaders(kept[place], stored.USUAL_CASE, CLOSE)

    def tune(task):
        place, case, rival = task
        for _ in tuning.tune(runner, place, kept[place], case, rival, options.rounds):
            save(place)

    with open_pool(options) as pool:
        runner = Runner(pool, options.processes)
        runner.map(load, every_place)
        if options.rounds < 0:
            return
        pairs = dict.fromkeys((place, case) for places, case in wanted for place in places)
        runner.map(tune, [(*pair, rival) for pair in pairs for rival in contenders(*pair)])
        trials = [
            Trial.tuned(kept[place], place, case, rival, seed)
            for places, case in wanted
            for place, seeds in seeds_for(options, places, case).items()
            for rival in tuning.leaders(kept[place], case, MEASURED_WITHIN)
            for seed in seeds
        ]
        results = measure_all(pool, trials, None, options.seed)
    for trial, result in zip(trials, results, strict=True):
        misses = kept[trial.place].misses.setdefault(trial.case.name, {})
        misses.setdefault(trial.router, {})[trial.seed] = result.summary.miss
    for place in kept:
        save(place)


if __name__ == "__main__":
    main()
