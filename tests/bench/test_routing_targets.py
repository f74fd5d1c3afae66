from keelhaul_bench.routing.report import Report, Run
from keelhaul_bench.routing.stored import Stored
from keelhaul_bench.routing.summary import Bucket, Summary
from keelhaul_bench.routing.targets import targets


def run(case, router, miss):
    timeline = [Bucket(100, 100, 90, round(100 * (1 - miss)))] * 24
    sizes = [miss] * 3
    figures = 2400, miss, miss, 0, 0, 0, 1 - miss, 20, 90, sizes, sizes, miss, 1, [1], [1], 0
    return Run("w", case, router, 1, Summary(*figures, timeline))


def test_each_target_is_counted_as_met_or_missed():
    runs = []
    for case, misses in {
        "steady-70": (0.10, 0.30, 0.22, 0.08),  # halved
        "cold": (0.15, 0.22, 0.30, 0.10),  # half way, though the bound allowed half
        "burst": (0.24, 0.22, 0.30, 0.20),  # 2 points worse
    }.items():
        routers = ("ours", "cascade", "threshold", "bound")
        runs += [run(case, router, miss) for router, miss in zip(routers, misses, strict=True)]
    table = targets(Report(runs, {"w": Stored(1000)}))
    assert [*table.columns[-1].cells] == ["1 of 2", "2 of 3", "2 of 3", "2 of 3", "+14.0", "+5.0"]
