"""What the clients of a chaos run saw, in steps of some seconds.

python benchmarks/saturation/timeline.py run/record 10
"""

import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

from keelhaul_chaos.record import Attempt, Call, Run, read_folders


def kind_of(call: Call) -> str:
    if call.status <= 0 or call.code in ("unavailable", "outcome_unknown"):
        return "failed"
    if call.operation == "submit":
        return "busy" if call.code == "busy" else "accepted"
    return "waits" if call.wait_s or call.operation in ("event", "stream_end") else "reads"


def main(folder: Path, step_s: float) -> None:
    entries = list(read_folders([folder]))
    run = next(entry for entry in entries if isinstance(entry, Run))
    rows: dict[int, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for entry in entries:
        if isinstance(entry, Call):
            row = rows[int((entry.sent - run.start) // step_s)]
            row[kind_of(entry)].append(entry.answered - entry.sent)
        elif isinstance(entry, Attempt):
            rows[int((entry.start - run.start) // step_s)]["requests"].append(0)
    timed, counted = ("accepted", "busy", "reads"), ("waits", "failed", "requests")
    print("a second, and p50 and p99 in ms")
    print(" at s", *(f"{name:>18}" for name in timed), *(f"{name:>8}" for name in counted))
    for number, row in sorted(rows.items()):
        cells = [f"{number * step_s:5.0f}"]
        for name in timed:
            p50, p99 = 1000 * np.percentile(row[name] or [0], [50, 99])
            cells.append(f"{len(row[name]) / step_s:6.0f}{p50:6.0f}{p99:6.0f}")
        print(*cells, *(f"{len(row[name]) / step_s:8.1f}" for name in counted))


if __name__ == "__main__":
    main(Path(sys.argv[1]), float(sys.argv[2]))
