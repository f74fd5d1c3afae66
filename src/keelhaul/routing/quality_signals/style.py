"""Notices a model that has begun to write differently, as when other weights are served as it.

This needs no score and no final answer, so it works on prose and code. It cannot say whether the
change is for the worse. A sample of outputs, and of their prompts, is reduced to which hashed words
each has. A model has changed if its outputs' words have, while its prompts' and the other models'
outputs' have not.
"""

from collections.abc import Sequence
from zlib import crc32

import numpy as np

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Draft
from keelhaul.routing.statistics.history import History, Sums

BUCKETS = 127
END_CHARS = 150
# Of each model, between two reviews.
MOST_SAMPLES = 8
LEAST_IN_PERIOD = 24
# On each side of a change: to measure it at all, and to name a model for it.
LEAST_SAMPLES = 12
NAMING_SAMPLES = 80
# Models of two families are 1 to 6 apart, and two of one family 0.1 to 1.5. A change of topic moves
# outputs as far, but at most 2.3 times as far as it moves their prompts.
LEAST_DISTANCE = 0.3
LEAST_RATIO = 3.0
# Words come in sets, so chance moves a sample further than if they were independent: by up to this
# much over its size.
MOST_CHANCE = 70.0
TOLD_S = 900.0


class Styles:
    def __init__(self, models: Sequence[ModelState]) -> None:
        self._models = models
        self.history = History(1 + 2 * BUCKETS, LEAST_IN_PERIOD)
        self._samples: dict[str, int] = {}

    def note(self, draft: Draft) -> None:
        """From a step's first output."""
        step, model = draft.run.step, draft.run.model
        self._samples[model] = samples = self._samples.get(model, 0) + 1
        if samples > MOST_SAMPLES:
            return
        job, request = step.job.task.request, step.request
        labels = f"{request.kind} {job.workflow} {job.tenant} {request.sampling}"
        prompt = f"{_ends(job.input_text)} {_ends(request.instruction)} {_ends(labels)}"
        row = np.zeros(1 + 2 * BUCKETS)
        row[0] = 1
        for start, text in (1, _ends(draft.completion.text)), (1 + BUCKETS, prompt):
            words = text.encode(errors="replace").split()
            row[[start + code % BUCKETS for code in map(crc32, words)]] = 1
        self.history.add((model,), row)

    def review(self, now: float) -> None:
        self._samples.clear()
        for model in self._models:
            if (since := model.degradation.changed_at) is not None and now > since + TOLD_S:
                model.degradation.changed_at = None
        if not self.history.advance(now):
            return
        starts, recent = self.history.stretches()
        outputs, prompts = _distances(recent, recent[-1] - recent)
        for model in self._models:
            if (row := self.history.rows.get((model.name,))) is None:
                continue
            usual = np.column_stack([np.delete(outputs, row, axis=1), prompts[:, row]]).max(axis=1)
            samples = np.minimum(recent[:, row, 0], recent[-1, row, 0] - recent[:, row, 0])
            surplus = outputs[:, row] - LEAST_RATIO * usual - MOST_CHANCE / np.maximum(samples, 1)
            surplus *= samples >= NAMING_SAMPLES
            if surplus.max() > LEAST_DISTANCE:
                model.degradation.changed_at = max(starts[int(surplus.argmax())], now - TOLD_S / 2)
                self.history.erase([row])


def _ends(text: str) -> str:
    return text if len(text) <= 2 * END_CHARS else f"{text[:END_CHARS]} {text[-END_CHARS:]}"


def _distances(recent: Sums, before: Sums) -> tuple[Sums, Sums]:
    """Of outputs and of prompts, for each stretch and model, less what chance alone would give."""
    counts = np.maximum(np.stack((recent, before))[..., :1], 1)
    shares = np.clip(np.stack((recent, before))[..., 1:] / counts, 0, 1)
    # On this scale, every share has a sampling variance of a quarter over its count.
    new, old = np.arcsin(np.sqrt(shares))
    squares = (new - old) ** 2 - (0.25 / counts).sum(axis=0)
    squares *= counts.min(axis=0) >= LEAST_SAMPLES
    outputs, prompts = (np.maximum(half.sum(axis=2), 0) for half in np.split(squares, 2, axis=2))
    return outputs, prompts
