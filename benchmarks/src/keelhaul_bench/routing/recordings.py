"""Files of recorded outcomes, lengths and arrivals, plain or gzipped."""

import csv
import gzip
import math
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec

Record = TypeVar("Record")


class Recorded(msgspec.Struct):
    score: Literal[0, 1]
    tokens: Annotated[int, msgspec.Meta(ge=0)]


class Question(msgspec.Struct):
    prompt: str
    small: Recorded
    medium: Recorded
    large: Recorded
    topic: str = "general"


class Output(msgspec.Struct, gc=False):
    text: str
    right: bool | Literal[0, 1]


class Answered(msgspec.Struct):
    prompt: str
    # By model.
    outputs: dict[str, Output]


def read_questions(path: Path) -> list[Question]:
    return _records(path, Question)


def read_answers(path: Path, models: set[str]) -> list[Answered]:
    questions = _records(path, Answered)
    for question in questions:
        if missing := models - question.outputs.keys():
            raise ValueError(f"{path}: a question has no output from {min(missing)}")
    return questions


def _records(path: Path, shape: type[Record]) -> list[Record]:
    records = []
    for number, line in enumerate(_lines(path), 1):
        if line.strip():
            try:
                records.append(msgspec.json.decode(line, type=shape))
            except msgspec.DecodeError as error:
                raise ValueError(f"{path}, line {number}: {error}") from error
    return records


def read_gaps(path: Path) -> list[float]:
    """The times between arrivals, scaled to a mean of 1."""
    times: list[float] = []
    for line, time, _ in _numbers(path, "arrival_s"):
        if times and time < times[-1]:
            raise ValueError(f"{path}, line {line}: arrival_s is smaller than the one before")
        times.append(time)
    if not times or times[0] == times[-1]:
        raise ValueError(f"{path}: needs at least two different arrival times")
    mean = (times[-1] - times[0]) / (len(times) - 1)
    return [(later - earlier) / mean for earlier, later in pairwise(times)]


def read_lengths(path: Path) -> list[list[float]]:
    """Each job's output tokens, step by step."""
    jobs: dict[str, list[float]] = {}
    for _, tokens, row in _numbers(path, "output_tokens", "job"):
        jobs.setdefault(row["job"], []).append(max(1, tokens))
    if not jobs:
        raise ValueError(f"{path}: has no rows")
    return [*jobs.values()]


def _numbers(path: Path, column: str, *others: str) -> Iterator[tuple[int, float, dict[str, str]]]:
    """Each row of a CSV file, after its line number and its value in `column`."""
    rows = csv.DictReader(_lines(path), restval="", skipinitialspace=True)
    if not {column, *others} <= {*(rows.fieldnames or ())}:
        names = " and ".join((column, *others))
        raise ValueError(f"{path}: the first line must be a comma-separated header with {names}")
    for row in filter(lambda row: any(row.values()), rows):
        try:
            value = float(row[column])
        except ValueError:
            value = math.nan
        if not math.isfinite(value):
            raise ValueError(
                f"{path}, line {rows.line_num}: {column} is {row[column]!r}, which is not a number"
            )
        yield rows.line_num, value, row


def _lines(path: Path) -> list[str]:
    try:
        with (gzip.open if path.suffix == ".gz" else open)(
            path, "rt", encoding="utf-8-sig"
        ) as file:
            return list(file)
    except (OSError, EOFError, UnicodeDecodeError) as error:
        raise ValueError(f"{path}: {error}") from error
