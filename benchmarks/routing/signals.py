"""What each signal says about recorded outputs, and the fewest misses that it could bring.

    uv run --with scikit-learn python benchmarks/routing/signals.py DIR

Only the tuning half of the prompts is read. Predictions are ridge regressions on true labels, held
out in five folds, so they are better than any router could learn. The bound is a linear programme
that gives each question a plan, within the pool's slots and a limit on time. It has no queues.
"""

import argparse
import random
import re
from pathlib import Path
from zlib import crc32

import numpy as np
import suites
from scipy import sparse
from scipy.optimize import linprog
from sklearn.feature_extraction.text import HashingVectorizer
from sklearn.linear_model import Ridge
from sklearn.metrics import roc_auc_score
from sklearn.model_selection import GroupKFold, cross_val_predict

from keelhaul.routing.quality_signals.final_answer import final_answer
from keelhaul.sim.world import count_tokens
from keelhaul_bench.routing import stored
from keelhaul_bench.routing.recordings import read_answers
from keelhaul_bench.routing.trial import ground_of

ROWS, USABLE_SLOTS, MOST_TIME = 4000, 0.95, 1.15
# The models that are asked in turn until two agree. The first two are asked at once.
VOTES = ((0, 0, 1), (0, 0, 2), (0, 0, 0, 2), (0, 1, 2), (1, 1, 2))


class Sample:
    """Questions, each with three attempts by each model, drawn as the replay draws them."""

    def __init__(self, path, groups, world):
        names, rng = {name for group in groups for name in group}, random.Random(0)
        questions = [q for q in read_answers(path, names) if crc32(q.prompt.encode()) % 4 < 2]
        rng.shuffle(questions)
        self._repeats = max(ROWS / len(questions), 1)
        questions = (questions * (1 + ROWS // len(questions)))[:ROWS]
        self.prompts = [question.prompt for question in questions]
        # By model, attempt and question.
        self.outputs = []
        for group in groups:
            firsts = [(question, rng.randrange(len(group))) for question in questions]
            self.outputs.append(
                [[q.outputs[group[(at + n) % len(group)]] for q, at in firsts] for n in range(3)]
            )
        self.right = self._each(lambda output: output.right).astype(float)
        self.answers = self._each(lambda output: final_answer(output.text) or "")
        tokens = self._each(lambda output: count_tokens(output.text))
        self.seconds = np.array(
            [m.prefill_s(300) + t * m.token_s(7) for m, t in zip(world.models, tokens, strict=True)]
        )
        self._folds = list(GroupKFold(5).split(self.prompts, groups=self.prompts))
        self.prompt_words = _words(self.prompts)

    def _each(self, read):
        return np.array([[[*map(read, each)] for each in model] for model in self.outputs])

    def predict(self, features, values):
        return cross_val_predict(Ridge(10 * self._repeats), features, values, cv=self._folds)

    def output_words(self, model):
        texts, answers = [output.text for output in self.outputs[model][0]], self.answers[model, 0]
        return sparse.hstack([_words(texts), (answers == "")[:, None]]).tocsr()

    def plan(self, *models, asks=None):
        """For each question: whether it ends right, each model's seconds, and the step's.

        With `asks`, which says where, a second model is asked after the first and believed.
        """
        attempts = [(model, models[:n].count(model)) for n, model in enumerate(models)]
        outcome, is_open = np.zeros((ROWS, 5)), np.ones(ROWS, bool)
        for n, attempt in enumerate(attempts):
            seconds = self.seconds[attempt] * is_open
            outcome[is_open, 0] = self.right[attempt][is_open]
            outcome[:, 1 + attempt[0]] += seconds
            is_beside = n == 1 and asks is None
            outcome[:, 4] = np.maximum(outcome[:, 4], seconds + outcome[:, 4] * (not is_beside))
            for other in attempts[:n]:
                is_open &= (self.answers[attempt] != self.answers[other]) | (
                    self.answers[other] == ""
                )
            is_open &= True if asks is None else asks
        return outcome


def _words(texts):
    hashed = HashingVectorizer(n_features=2**15, binary=True, token_pattern=r"\w+").transform(texts)
    return sparse.hstack([hashed, 0.5 * np.log([[1 + len(text)] for text in texts])]).tocsr()


def _overlap(prompt, first, second):
    """The share of their words, other than the prompt's, that two outputs have in common."""
    given, one, other = (set(re.findall(r"\w+", t.lower())) for t in (prompt, first, second))
    return len(one & other - given) / max(len((one | other) - given), 1)


def print_signals(sample):
    for model, other in (0, 1), (1, 0):
        right, answers = sample.right[model, 0], sample.answers[model, 0]
        own, others = ([output.text for output in sample.outputs[m][0]] for m in (model, other))
        signals = {
            "length": -sample.seconds[model, 0],
            "prompt's words": sample.predict(sample.prompt_words, right),
            "output's words": sample.predict(sample.output_words(model), right),
            "overlap": [*map(_overlap, sample.prompts, own, others)],
            "agreement": (answers != "") & (answers == sample.answers[other, 0]),
        }
        found = [f"{name} {roc_auc_score(right, values):.2f}" for name, values in signals.items()]
        print(f"  AUC on model {model + 1}: {', '.join(found)}")


def best_mix(sample, plans, limits, reads_prompts):
    """The mean outcome when plans are chosen on predictions: of nothing, of lengths, or of all."""
    outcomes = np.stack(plans, axis=1)
    means = outcomes.mean(axis=0)
    expected = sample.predict(sample.prompt_words, outcomes.reshape(ROWS, -1))
    expected = np.maximum(expected.reshape(outcomes.shape), 0.2 * means)
    if not reads_prompts:
        expected[..., 0] = means[:, 0]
    flat = expected.reshape(-1, 5)
    one_each = sparse.kron(sparse.eye(ROWS), np.ones((1, len(plans))))
    shares = linprog(-flat[:, 0], flat[:, 1:].T / ROWS, limits, one_each, np.ones(ROWS)).x
    return shares @ outcomes.reshape(-1, 5) / ROWS


def print_bounds(sample, world, lengths):
    singles = [sample.plan(model) for model in range(3)]
    votes, cascades = [sample.plan(*models) for models in VOTES], []
    for weak, strong in (0, 1), (0, 2), (1, 2):
        gain = sample.right[strong, 0] - sample.right[weak, 0]
        gain = sample.predict(sample.output_words(weak), gain)
        cascades += [
            sample.plan(weak, strong, asks=gain > q) for q in np.quantile(gain, (0.7, 0.9))
        ]
    slots = USABLE_SLOTS * np.array([model.servers * model.slots for model in world.models])
    steps_per_s = stored.load(stored.PACKAGED, world.name).capacity / 60 * np.mean(lengths)

    def misses(outcome):
        return 1 - np.mean([outcome[0] ** steps for steps in lengths])

    for load in 0.3, 0.5, 0.7:
        limits = [*slots / (load * steps_per_s), 1e3]
        alone = best_mix(sample, singles, limits, False)
        limits[-1] = MOST_TIME * alone[4]
        mixes = {
            "prompt's words": best_mix(sample, singles, limits, True),
            "output's words": best_mix(sample, singles + cascades, limits, False),
            "agreement": best_mix(sample, singles + votes, limits, False),
            "the last two": best_mix(sample, singles + votes + cascades, limits, False),
        }
        found = [f"{name} {misses(mix) / misses(alone):.2f}" for name, mix in mixes.items()]
        print(f"  {load:.0%} load: {misses(alone):.1%} missed with one draft; {', '.join(found)}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("answers", type=Path)
    for place in suites.suite("full", parser.parse_args().answers)["text"][0]:
        _, path, groups, _, lengths, _ = place
        world = ground_of(place).world
        print(path.name)
        sample = Sample(path, groups, world)
        print_signals(sample)
        print_bounds(sample, world, lengths)
