"""Prints what length and agreement say about recorded outputs, on the tuning half of the prompts.

python benchmarks/routing/signals.py DIR
"""

import argparse
from collections import defaultdict
from itertools import product
from pathlib import Path
from zlib import crc32

import numpy as np
import suites

from keelhaul.routing.quality_signals.final_answer import final_answer
from keelhaul_bench.routing.recordings import read_answers


def auc(values, rights):
    values, rights = np.array(values, float), np.array(rights, bool)
    wrong = np.sort(values[~rights])
    below, up_to = (np.searchsorted(wrong, values[rights], side) for side in ("left", "right"))
    return (below + up_to).mean() / 2 / len(wrong)


def report(path, groups):
    triples = [
        [question.outputs[name] for name in names]
        for question in read_answers(path, {name for group in groups for name in group})
        if crc32(question.prompt.encode()) % 4 < 2
        for names in product(*groups)
    ]
    answers = [[final_answer(output.text) for output in triple] for triple in triples]
    for model, other in (0, 1), (1, 0):
        rights = [triple[model].right for triple in triples]
        by_length = auc([-len(triple[model].text) for triple in triples], rights)
        by_agreement = auc([a[model] is not None and a[model] == a[other] for a in answers], rights)
        print(f"{path.name}, model {model + 1}: AUC {by_length:.2f} by length, ", end="")
        print(f"{by_agreement:.2f} by agreeing with model {other + 1}")
    patterns = defaultdict(list)
    for triple, three in zip(triples, answers, strict=True):
        if None not in three:
            letters = dict(zip(dict.fromkeys(three), "ABC", strict=False))
            patterns["".join(map(letters.get, three))].append([o.right for o in triple])
    for pattern, rights in sorted(patterns.items()):
        share, right = len(rights) / len(triples), np.mean(rights, axis=0).round(2)
        print(f"  {pattern}: {share:.0%} of questions; each model is right on {right}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("answers", type=Path)
    for _, path, groups, *_ in suites.suite("full", parser.parse_args().answers)["text"][0]:
        report(path, groups)
