"""Fails each file call of a node's life in turn, on a single node, on one of three and on all.

No kept job's bytes change, so no node may ever deny one, and in the end each must have them all.
What each fault is like is drawn from its place and a seed. `KEELHAUL_SWEEP_SEEDS=20` tries more.
"""

import asyncio
import math
import os
import re
import shutil
import time
from collections.abc import Collection
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from random import Random

import pytest
from support.archive_rows import all_rows, slot_of, text_in
from support.disk_cluster import ended_job, nodes_in, virtual_time
from support.disk_faults import flip_bit
from support.file_faults import KINDS, Place, intercepted, is_at, places_of, unwatched
from support.old_archives import written_by

from keelhaul.disk.copies import check_backup
from keelhaul.jobs import records
from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.records import Deleted, Expired, Part
from keelhaul.jobs.shared_text import owner_of
from keelhaul.storage.archive import Archive, segment
from keelhaul.storage.backup import INCOMPLETE_FILE, back_up
from keelhaul.storage.errors import Damaged, StorageError
from keelhaul.storage.old_formats import conversion, converting

pytestmark = pytest.mark.simulation

SEEDS = range(int(os.environ.get("KEELHAUL_SWEEP_SEEDS", "1")))
# Each list is in a segment of its own. The first has expired before the story, and the second does
# in the course of it. The last segment is open.
STORED = [["x"], ["y"], ["a", "b", "c", "p"], ["d", "e", "q"], ["f", "g"]]
DELETED, KEPT = ["b", "f", "q"], ["a", "c", "d", "e", "g", "p"]
# These stand for parts of shared text.
PARTS = "p", "q"


@pytest.fixture(autouse=True)
def small_steps(monkeypatch):
    monkeypatch.setattr(converting, "START_S", 0)
    monkeypatch.setattr(conversion, "PAGE_ROWS", 2)
    monkeypatch.setattr(segment, "SPAN_S", 6.0)


@dataclass
class Fault:
    """Begins when the first node makes a call from `place`."""

    place: Place
    root: Path = field(repr=False)
    struck: list[str]
    # If this is 0, only that one call fails.
    seconds: int = 30
    kinds: Collection[str] = ("read",)
    # One that is spreading begins with such files, and reaches the archives one after another.
    scope: str = "spreading"
    is_slow: bool = False
    restarts: bool = False
    began_at: float | None = None

    @classmethod
    def drawn(cls, place, root, struck, seed):
        random = Random(f"{seed} {struck} {place}")
        return cls(
            place,
            root,
            struck,
            seconds=random.choice([0, 1, 8, 20]),
            kinds=random.choice([{place.kind}, {place.kind, "read"}, KINDS]),
            scope=random.choice(["such files", "spreading", "archive", "disk"]),
            is_slow=random.random() < 0.3,
            restarts=random.random() < 0.3,
        )

    def __call__(self, kind, path):
        name = str(path).removeprefix(f"{self.root}/").partition("/")[0]
        if self.began_at is None:
            if name in ("n0", "backup") and is_at(self.place, kind, path):
                self.began_at = time.monotonic()
            return self.began_at is not None
        if not self.is_on or name not in self.struck or kind not in self.kinds:
            return False
        if path.suffix == self.place.suffix or self.scope == "disk":
            return True
        has_spread = time.monotonic() >= self.began_at + 6 * self.struck.index(name)
        is_reached = self.scope == "archive" or (self.scope == "spreading" and has_spread)
        return is_reached and "/archive" in str(path)

    @property
    def is_on(self):
        return self.began_at is not None and time.monotonic() < self.began_at + self.seconds


def play(story, *arguments, seed=0):
    with virtual_time(seed) as loop:
        loop.run_until_complete(story(*arguments))


def leader_among(nodes):
    return next((node for node in nodes if node.is_running and node.replica.serves(0)), None)


def records_of(key):
    place = records.Place(key.encode(), b"", math.inf)
    part = Part(slot_of(key), place, b"text", f"job_{key}_", 1.7e9, False)
    return [part] if key in PARTS else ended_job(key)


async def store_jobs(root, count):
    nodes = nodes_in(root, count)
    for node in nodes:
        node.start()
    await asyncio.sleep(5)
    for keys in STORED:
        leader = leader_among(nodes)
        leader.propose(*[record for key in keys for record in records_of(key)])
        if keys == STORED[2]:
            leader.propose(Expired((await leader.find("x")).ended_s))
        if keys == STORED[-1]:
            segment.SPAN_S *= 100
        await asyncio.sleep(15)
    segment.SPAN_S /= 100
    for node in nodes:
        node.commits.compact_if_due(time.monotonic() + 1000, short_of_space=False)
    await asyncio.sleep(2)
    await asyncio.gather(*[node.stop() for node in nodes])


def sound(archives):
    """Leaves them as they are."""


def damaged(archives):
    """On the first node, one segment needs its index made again, and in a cluster one a refill."""
    first, second = sorted(archives[0].glob("segments/*.index"))[-2:]
    flip_bit(first, 100)
    if archives[1:]:
        flip_bit(second, 100)
        flip_bit(text := second.with_suffix(".rows"), text.read_bytes().index(b"job_d_"))


def half_converted(archives):
    for folder in archives:
        with closing(Archive(folder)) as archive:
            rows, held = all_rows(archive, 0), archive.archived()[0]
        shutil.rmtree(folder)
        runs = [RowRange(0, rows[:end], rows[end - 1].index) for end in range(1, len(rows) + 1)]
        runs.append(RowRange(0, rows, held.through, term=held.term))
        written_by("0.5.0", folder, [("store", [run]) for run in runs], file_bytes=1)
        with closing(converting.open_archive(folder)) as archive:
            while b"job_c_" in text_in(folder.with_suffix(".old")):
                archive.tidy()


async def story(root, count, fault):
    """The nodes start, store, delete, expire, seal, compact and give a backup, under reads."""
    nodes, loop, began_at = nodes_in(root, count), asyncio.get_running_loop(), time.monotonic()
    for node in nodes:
        node.start()
    to_restart, to_back_up = bool(fault and fault.restarts), True
    denials = set()
    try:
        while True:
            await asyncio.sleep(0.5)
            is_on = bool(fault and fault.is_on)
            loop.archive_s = 1.4 if is_on and fault.is_slow else 0.0
            denials.update(await asyncio.gather(*[read(n, key) for n in nodes for key in KEPT]))
            denials.discard(None)
            await make_changes(nodes)
            if is_on and to_restart and time.monotonic() > fault.began_at + fault.seconds / 2:
                to_restart = False
                await asyncio.gather(*[node.stop() for node in nodes])
                for node in nodes:
                    node.start()
            lacks = ["a fault"] if is_on else list(filter(None, map(lack_of, nodes)))
            assert time.monotonic() < began_at + 120, (lacks, denials)
            if not lacks and not to_back_up:
                assert not denials
                return
            if not lacks:
                to_back_up = False
                back_up_and_check(nodes[0], root / "backup")
                nodes[0].commits.compact_if_due(time.monotonic() + 1000, short_of_space=False)
    finally:
        await asyncio.gather(*[node.stop() for node in nodes])


async def read(node, key):
    with suppress(Problem, TimeoutError):
        async with asyncio.timeout(0.4):
            row = await node.find(key)
        if row is None or owner_of(row) != f"job_{key}_":
            return f"{node.data.name} denies {key}"
    return None


async def make_changes(nodes):
    if leader := leader_among(nodes):
        with suppress(Problem, TimeoutError):
            async with asyncio.timeout(0.4):
                new, old = await leader.find("new"), await leader.find("y")
            shard = leader.replica.shards[0]
            if leader is leader_among(nodes) and not new and shard.commit == shard.log.last_index:
                deletions = [Deleted(slot_of(key)) for key in DELETED]
                leader.propose(*deletions, Expired(old.ended_s), *ended_job("new"))


def lack_of(node):
    """What keeps it from being at rest, with exactly the kept jobs on its own disk."""
    if not (node.is_running and node.replica.up):
        return f"{node.data.name} is down: {getattr(node, 'last_refusal', '')}"
    archive = node.disk.archive
    if node.replica.backfilling or (node.folder / INCOMPLETE_FILE).exists():
        return f"{node.data.name} has gaps: {archive.archived()}"
    if archive.is_converting or archive.needs_repair or node.monitor.trouble:
        return f"{node.data.name} is converting or in trouble: {node.monitor.trouble}"
    with unwatched():
        with suppress(Damaged):
            if (found := kept_in(archive)) != {*KEPT, "new"}:
                return f"{node.data.name} has {found}"
            left = [path for path in node.folder.rglob("*.rows") if is_overdue(path.read_bytes())]
            left += [*archive.strays(), *node.folder.glob("archive/*.damaged-*")]
            return left and f"{node.data.name} still has {left}"
        return f"{node.data.name} has damage"


def is_overdue(text):
    """An expired job leaves only with its segment."""
    keys = {key.decode() for key in re.findall(rb"job_([a-z]+)_", text)}
    return bool(keys & {*DELETED} or (keys and keys <= {"x", "y"}))


def kept_in(archive):
    return {owner_of(row)[4:-1] for row in all_rows(archive, 0) if row.job_id and not row.is_lost}


def back_up_and_check(node, target):
    try:
        back_up(node.data, target, partial(check_backup, node.data))
    except (OSError, StorageError):
        return
    with unwatched(), closing(Archive(target / "worker-0" / "archive")) as archive:
        # Its log hides what has expired since the manifest was saved.
        assert kept_in(archive) - {"y"} == {*KEPT, "new"}


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    ("struck", "count"), [(1, 1), *[pytest.param(n, 3, marks=pytest.mark.heavy) for n in (1, 3)]]
)
@pytest.mark.parametrize(
    "prepare", [sound, damaged, pytest.param(half_converted, marks=pytest.mark.heavy)]
)
@pytest.mark.timeout(600)
def test_no_job_is_lost_or_denied(tmp_path, prepare, struck, count, seed):
    template, root = tmp_path / "template", tmp_path / "run"

    def run(fault=None):
        with unwatched():
            shutil.rmtree(root, ignore_errors=True)
            shutil.copytree(template, root)
        play(story, root, count, fault, seed=seed)

    with intercepted(template, lambda *_: False):
        play(store_jobs, template, count)
    # What the sound case sweeps is not swept again, and a backup is the same beside any cluster.
    swept = [] if prepare is sound else places_of(root, run)
    prepare(sorted(template.glob("*/worker-0/archive")))
    places = places_of(root, run)
    assert {place.kind for place in places} == KINDS
    of_nodes = [place for place in places if "back_up" not in place.callers]
    names = [f"n{n}" for n in range(struck)]
    new = [place for place in (places if count == 1 else of_nodes) if place not in swept]
    faults = [Fault.drawn(place, root, names, seed) for place in new]
    # Only a long read error sets every repair going, so none is left to the draw.
    reads = [place for place in of_nodes if place.kind == "read"]
    for order in reads, reads[::-1]:
        faults += [Fault(place, root, names) for place in {p.suffix: p for p in order}.values()]

    failures = []
    for fault in faults:
        try:
            with intercepted(root, fault):
                run(fault)
        except Exception as error:
            failures.append(f"{error!r:.200} after {fault}")
    assert not failures, "\n".join(failures)
    assert sum(fault.began_at is not None for fault in faults) > 0.8 * len(faults)
