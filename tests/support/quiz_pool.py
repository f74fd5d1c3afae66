"""A scripted pool whose servers answer questions in text, some rightly, and send no score."""

import random
from collections import Counter

from msgspec.structs import replace
from support.scripted_pool import ScriptedPool, models

from keelhaul.routing.statistics.probability import probit

CHANCES = {"small": 0.7, "medium": 0.8, "large": 0.96}


def quiz_models(**changes):
    """The strongest model can run about a third of `QuizPool.work`."""
    sizes = {"small": (4, 16), "medium": (2, 8), "large": (1, 4)}
    return [replace(models(*size, (name,))[0], **changes) for name, size in sizes.items()]


class QuizPool(ScriptedPool):
    def __init__(self, pool=None, seed=1, wording="So the answer is {}."):
        super().__init__(pool or quiz_models(), seed)
        self.chances, self.wording, self.rng = dict(CHANCES), wording, random.Random(seed)
        self.repeats_itself = False
        self.text = self._text

    def _text(self, attempt):
        question = random.Random(attempt.task.id)
        truth, difficulty = question.randrange(1000), question.gauss(0, 1)
        rng = random.Random(f"{truth} {attempt.model}") if self.repeats_itself else self.rng
        chance = self.chances.get(attempt.server, self.chances[attempt.model])
        is_right = 0.7 * difficulty + 0.71 * rng.gauss(0, 1) < probit(chance)
        answer = truth if is_right else truth + rng.randint(1, 4)
        return "Let us work through it with care, one part at a time. " * 2 + self.wording.format(
            answer
        )

    def work(self, seconds, **job):
        """Returns the jobs that completed and the requests that were sent meanwhile."""
        completed, sent = len(self.completed), len(self.sent)
        self.run(seconds, 11, **job)
        return self.completed[completed:], self.sent[sent:]

    def is_right(self, task, output):
        return output.endswith(self.wording.format(random.Random(task.id).randrange(1000)))

    def share_wrong(self, tasks):
        return sum(not self.is_right(task, task.results[0].output) for task in tasks) / len(tasks)

    def degraded(self):
        loads = self.router.model_loads(self.now)
        return [load.name for load in loads if load.degraded]


def reasons(requests):
    return Counter(request.reason for request in requests)
