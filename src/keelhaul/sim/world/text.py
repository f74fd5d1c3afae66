"""Cheap, varied text: inputs that hint at the truth, and outputs of any length."""

import random
from functools import cache

from keelhaul.sim.world import phrases

TOPIC_NAMES = tuple(phrases.TOPICS)
_SENTENCES_PER_TOPIC = 500
_SENTENCE_CHARS = 75
_HINT_BLUR = 0.5


@cache
def _sentences(topic: int, shapes: tuple[str, ...]) -> list[str]:
    rng = random.Random(topic)
    terms = phrases.TOPICS[TOPIC_NAMES[topic]].split(", ")
    sentences = []
    for _ in range(_SENTENCES_PER_TOPIC):
        a, b = rng.sample(terms, 2)
        shape = rng.choice(shapes)
        sentences.append(shape.format(a=a, b=b, n=rng.randint(10, 999), k=rng.randint(2, 9)))
    return sentences


@cache
def _prose(topic: int) -> str:
    return " " + " ".join(_sentences(topic, phrases.ANSWER_SHAPES))


def _hint(rng: random.Random, levels: tuple[tuple[str, ...], ...], value: float) -> str:
    level = round(2 + 1.2 * (value + rng.gauss(0, _HINT_BLUR)))
    return rng.choice(levels[min(len(levels) - 1, max(0, level))])


def write_input(rng: random.Random, topic: int, chars: int, hardness: float, size: float) -> str:
    """About `chars` characters. `hardness` and `size` are standard normals to hint at."""
    body = rng.choices(_sentences(topic, phrases.QUESTION_SHAPES), k=1 + chars // _SENTENCE_CHARS)
    for levels, value in ((phrases.DIFFICULTY_HINTS, hardness), (phrases.SIZE_HINTS, size)):
        for _ in range(2):
            body.insert(rng.randint(0, len(body)), _hint(rng, levels, value))
    return " ".join(body)


def write_filler(topic: int, chars: int, nonce: int) -> str:
    """Exactly `chars` characters that say nothing about whether the step was done well."""
    prose = _prose(topic)
    start = prose.rfind(". ", 0, nonce % len(prose)) + 1
    text = prose[start : start + chars]
    if len(text) < chars:
        text = (text + prose * (1 + chars // len(prose)))[:chars]
    return text
