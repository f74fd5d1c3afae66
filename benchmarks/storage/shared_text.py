"""What a node would store of agents' calls, if it wrote their shared text once.

    python benchmarks/storage/shared_text.py TRACE.csv.gz

The trace has a row for each call, with its conversation as `job`, its `arrival_s` within that, and
its `input_tokens`. The text is Python's standard library. No reference may reach out of its window,
so a conversation is written whole once in each.
"""

import csv
import gzip
import math
import random
import sys
import sysconfig
from collections import defaultdict
from functools import cache
from pathlib import Path

import msgspec

from keelhaul.jobs.compression import compress

BYTES_A_TOKEN, REFERENCE_BYTES = 4, 16
WINDOWS_S = 10, 120, 300, 1800, 3600, math.inf
LARGEST_FRAME = 64 << 10
# Each call's time and size.
Calls = list[tuple[float, int]]


def conversations(trace: Path) -> list[Calls]:
    jobs = defaultdict[str, Calls](list)
    with gzip.open(trace, "rt") as file:
        for row in csv.DictReader(file):
            size = BYTES_A_TOKEN * int(row["input_tokens"])
            jobs[row["job"]].append((float(row["arrival_s"]), size))
    return list(jobs.values())


@cache
def packed_share(frame_bytes: int) -> float:
    paths = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    text = msgspec.json.encode([path.read_text() for path in paths])
    frames = [text[at : at + frame_bytes] for at in range(0, len(text), frame_bytes)]
    return sum([len(compress(frame)) for frame in frames]) / len(text)


def as_frames(calls: Calls, window_s: float, frame_bytes: int) -> float:
    """Windows are a node's files, which begin at any time. A prompt that shrinks shares nothing."""
    total, held, last = 0.0, 0, (0, 0)
    phase_s = random.uniform(0, min(window_s, 3600))
    for at_s, size in calls:
        window = int((at_s + phase_s) // window_s)
        held = held if window == last[0] and size >= last[1] else 0
        total += packed_share(frame_bytes) * (size - held)
        total += REFERENCE_BYTES * math.ceil(size / frame_bytes)
        held, last = size - size % frame_bytes, (window, size)
    return total


def as_chain(calls: Calls, window_s: float) -> float:
    """Each call names the one before. A window begins with each call that is stored whole."""
    total, held, began_s = 0.0, 0, 0.0
    for at_s, size in calls:
        if size < held or at_s - began_s > window_s:
            held, began_s = 0, at_s
        frame_bytes = min(1 << max((size - held).bit_length() - 1, 9), LARGEST_FRAME)
        total += packed_share(frame_bytes) * (size - held) + 4 * REFERENCE_BYTES
        held = size
    return total


def main(trace: Path) -> None:
    def show(name: str, totals: list[float]) -> None:
        print(name, *[f"{each / count / 1e3:.1f}" for each in totals], sep=" | ")

    random.seed(0)
    talks = conversations(trace)
    count, text = sum(map(len, talks)), sum([size for calls in talks for _, size in calls])
    print(f"{count} calls of {text / count / 1e3:.0f} KB. KB a call, in windows of", *WINDOWS_S)
    show("whole", [packed_share(LARGEST_FRAME) * text])
    for kb in 4, 16, 64:
        totals = [sum([as_frames(calls, s, kb << 10) for calls in talks]) for s in WINDOWS_S]
        show(f"frames of {kb} KiB", totals)
    show("a chain", [sum([as_chain(calls, s) for calls in talks]) for s in WINDOWS_S])


if __name__ == "__main__":
    main(Path(sys.argv[1]))
