"""The files in which a load process notes what became of each job, for its parent to read."""

import enum
import math
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

_EXAMPLES_KEPT = 10


class Event(enum.IntEnum):
    # Every job gets this,
    OFFERED = 0
    # then one of these,
    ACKNOWLEDGED = 1
    BUSY = 2
    REJECTED = 3
    UNANSWERED = 4
    # and, if it was acknowledged, one of these.
    COMPLETED = 5
    FAILED = 6
    LOST = 7
    BROKEN = 8
    UNFINISHED = 9
    # Each client that waited for a job has heard of its end.
    NOTIFIED = 10
    # A live chat's first text came.
    STREAMED = 11


# `after_s` counts from `due_s`, when the job was meant to be offered.
ROW = np.dtype(
    [
        ("event", "u1"),
        ("due_s", "f4"),
        ("after_s", "f4"),
        ("steps", "u1"),
        ("right", "?"),
        ("on_time", "?"),
        # The digest of the input, which the servers' records know the job by.
        ("job", "u8"),
        # See `SeenJob.slot_waits`.
        ("slot_waits", "u4"),
        ("deadline_s", "f4"),
        # From the job's end until its client knew. It needs the nodes' wall clocks to be right.
        ("notice_s", "f4"),
        # Whether it is a live chat's, and that chat's longest wait between two pieces of text.
        ("live", "?"),
        ("pause_s", "f4"),
        # Which of the plan's URLs acknowledged the job, or told of its end. It is -1 if unknown.
        ("node", "i2"),
    ]
)
Rows = NDArray[np.void]


class Notes(msgspec.Struct):
    # Why jobs failed or were rejected, and why requests had to be repeated.
    causes: dict[str, int] = {}
    # Jobs that were lost or broken, or came twice in the feed.
    examples: list[str] = []
    # By trial, or "" for none: the jobs that `ended`, were `right`, `labelled` and `correct`.
    trials: dict[str, dict[str, int]] = {}
    # Of agents' answered calls: their prompts, and the part that an ideal cache would have held.
    prompt_chars: int = 0
    repeated_chars: int = 0
    # The ids of the acknowledged jobs whose end no client saw.
    unfinished: list[str] = []
    # By a chat's id: the digest of its answer, or "" if no client got that.
    chats: dict[str, str] = {}

    def count_in_trial(self, trial: str | None, **counts: int) -> None:
        totals = self.trials.setdefault(trial or "", {})
        for name, count in counts.items():
            totals[name] = totals.get(name, 0) + count

    def count(self, cause: str) -> None:
        self.causes[cause] = self.causes.get(cause, 0) + 1

    def tell(self, example: str) -> None:
        if len(self.examples) < _EXAMPLES_KEPT:
            self.examples.append(example)


class Ledger:
    def __init__(self, folder: Path, process: int) -> None:
        self._path = folder / f"{process}.rows"
        self._pending: list[tuple[float, ...]] = []
        self.notes = Notes()

    def exists(self) -> bool:
        return self._path.exists()

    def add(
        self,
        event: Event,
        due_s: float,
        after_s: float,
        steps: int = 0,
        right: bool = False,
        on_time: bool = False,
        job: int = 0,
        slot_waits: int = 0,
        deadline_s: float | None = None,
        notice_s: float = 0.0,
        live: bool = False,
        pause_s: float = 0.0,
        node: int = -1,
    ) -> None:
        row = event, due_s, after_s, steps, right, on_time, job, slot_waits, deadline_s or math.inf
        self._pending.append((*row, notice_s, live, pause_s, node))

    def flush(self) -> None:
        with self._path.open("ab") as file:
            file.write(np.array(self._pending, ROW).tobytes())
        self._pending.clear()
        draft = self._path.with_suffix(".draft")
        draft.write_bytes(msgspec.json.encode(self.notes))
        draft.replace(self._path.with_suffix(".notes"))


def read_rows(folder: Path) -> Rows:
    return np.concatenate(
        [
            np.fromfile(path, ROW, count=path.stat().st_size // ROW.itemsize)
            for path in folder.glob("*.rows")
        ]
    )


def read_notes(folder: Path) -> Notes:
    parts = [msgspec.json.decode(path.read_bytes(), type=Notes) for path in folder.glob("*.notes")]
    causes = sum((Counter(part.causes) for part in parts), Counter[str]())
    examples = [example for part in parts for example in part.examples]
    notes = Notes(dict(causes.most_common()), examples[:_EXAMPLES_KEPT])
    for part in parts:
        notes.prompt_chars += part.prompt_chars
        notes.repeated_chars += part.repeated_chars
        notes.unfinished += part.unfinished
        notes.chats |= part.chats
        for trial, counts in part.trials.items():
            notes.count_in_trial(trial, **counts)
    return notes
