"""Turns a job's labels and text into positions in the table of weights."""

from dataclasses import dataclass
from functools import lru_cache
from zlib import crc32

import numpy as np

from keelhaul.jobs.request import JobRequest
from keelhaul.routing.statistics.leeway import Leeways
from keelhaul.routing.statistics.weight_table import (
    DETAILS,
    GROUPS,
    KINDS,
    MISFITS,
    OVERALL,
    PAIRS,
    WORDS,
    Positions,
    Table,
)

HEAD_CHARS = 1200
TAIL_CHARS = 400
INSTRUCTION_CHARS = 200
CACHED = 4096
_WORD_BYTES = bytes(
    byte if byte > 127 or chr(byte).isalnum() else ord(" ") for byte in range(256)
).lower()


@dataclass(slots=True)
class Features:
    # The words and labels of the whole job.
    words: Positions
    workflow: int
    # For each step: the overall weight, its kind, and its place in this workflow.
    steps: tuple[tuple[int, int, int], ...]
    # The words alone, whose positions are the same in every process.
    text: Positions
    # How loose its deadline is, if it has one. The weights for that are one for all tenants, one
    # for its own, one for the number of steps that share the time, and one for having it at all.
    leeway: float | None
    by_leeway: tuple[int, int, int, int]


class FeatureReader:
    def __init__(self, table: Table) -> None:
        self._table = table
        self._leeways = Leeways()
        self._groups = lru_cache(CACHED)(self._locate_groups)
        self._step = lru_cache(CACHED)(self._locate_step)
        self.pairs = lru_cache(CACHED)(self._locate_pairs)
        self.misfits = lru_cache(CACHED)(self._locate_misfits)
        self._by_leeway = lru_cache(CACHED)(self._locate_leeway)
        caches = self._groups, self._step, self.pairs, self.misfits, self._by_leeway
        table.on_eviction += [cache.cache_clear for cache in caches]

    def read(self, request: JobRequest) -> Features:
        """Only the two ends of a long input are read."""
        text = request.input_text
        size_band = (request.input_chars**2).bit_length()
        if len(text) > HEAD_CHARS + TAIL_CHARS:
            text = f"{text[:HEAD_CHARS]} {text[-TAIL_CHARS:]}"
        # Not a set, whose order differs between processes, and with it the rounding of every sum.
        words = dict.fromkeys(text.encode(errors="replace").translate(_WORD_BYTES).split())
        positions = np.fromiter(map(crc32, words), np.intp, len(words)) % WORDS.size + WORDS.start
        deadline_band = int((request.deadline_s or 0) ** 2).bit_length()
        groups = self._groups(request.workflow, request.tenant, size_band, deadline_band)
        steps = [
            self._step(
                request.workflow, step.kind, bool(step.tools), step.instruction[:INSTRUCTION_CHARS]
            )
            for step in request.steps
        ]
        leeway, by_leeway = self._leeways.read(request), self._by_leeway(request.tenant)
        with_labels = np.concatenate((positions, groups))
        return Features(with_labels, groups[0], tuple(steps), positions, leeway, by_leeway)

    def _locate_leeway(self, tenant: str | None) -> tuple[int, int, int, int]:
        position = self._table.position
        common, by_steps = position(KINDS, None, "leeway"), position(KINDS, None, "steps")
        return common, position(GROUPS, "leeway", tenant), by_steps, position(KINDS, None, "dated")

    def _locate_groups(
        self, workflow: str | None, tenant: str | None, size: int, deadline: int
    ) -> list[int]:
        labels = {"workflow": workflow, "tenant": tenant, "size": size, "deadline": deadline}
        return [self._table.position(GROUPS, *label) for label in labels.items()]

    def _locate_step(
        self, workflow: str | None, kind: str, has_tools: bool, text: str
    ) -> tuple[int, int, int]:
        """An agent's turn is unlike a plain chat, though both may have the default kind."""
        position, name = self._table.position, (kind, "tools") if has_tools else (kind,)
        return OVERALL.start, position(KINDS, *name), position(DETAILS, workflow, *name, text)

    def _locate_misfits(self, model: int) -> tuple[int, int]:
        """How scores differ from what was expected: all models', and this one's."""
        table = self._table
        return table.position(MISFITS), table.derived(MISFITS, "model", model)

    def _locate_pairs(self, kind: int, workflow: int, model: int) -> tuple[int, int]:
        """How one model differs on this kind of step, and on this workflow."""
        derived = self._table.derived
        return derived(PAIRS, "kind", kind, model), derived(PAIRS, "workflow", workflow, model)
