"""Files of recorded outcomes and arrivals, plain or gzipped."""

import csv
import gzip
import math
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Literal

import msgspec


class Recorded(msgspec.Struct):
    score: Literal[0, 1]
    tokens: Annotated[int, msgspec.Meta(ge=0)]


class Question(msgspec.Struct):
    prompt: str
    small: Recorded
    medium: Recorded
    large: Recorded
    topic: str = "general"


def read_questions(path: Path) -> list[Question]:
    questions = []
    for number, line in enumerate(_lines(path), 1):
        if line.strip():
            try:
                questions.append(msgspec.json.decode(line, type=Question))
            except msgspec.DecodeError as error:
                raise ValueError(f"{path}, line {number}: {error}") from error
    return questions


def read_gaps(path: Path) -> list[float]:
    """The times between arrivals, scaled to a mean of 1."""
    rows = csv.DictReader(_lines(path), skipinitialspace=True)
    if "arrival_s" not in (rows.fieldnames or ()):
        raise ValueError(f"{path}: the first line must be a comma-separated header with arrival_s")
    times: list[float] = []
    for row in rows:
        if not any(row.values()):
            continue
        try:
            time = float(row["arrival_s"] or "")
        except ValueError:
            time = math.nan
        if not math.isfinite(time) or (times and time < times[-1]):
            raise ValueError(
                f"{path}, line {rows.line_num}: arrival_s is {row['arrival_s']!r}, "
                "but must be a number of seconds no smaller than the one before"
            )
        times.append(time)
    if not times or times[0] == times[-1]:
        raise ValueError(f"{path}: needs at least two different arrival times")
    mean = (times[-1] - times[0]) / (len(times) - 1)
    return [(later - earlier) / mean for earlier, later in pairwise(times)]


def _lines(path: Path) -> list[str]:
    try:
        with (gzip.open if path.suffix == ".gz" else open)(
            path, "rt", encoding="utf-8-sig"
        ) as file:
            return list(file)
    except (OSError, EOFError, UnicodeDecodeError) as error:
        raise ValueError(f"{path}: {error}") from error
