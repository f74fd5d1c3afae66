"""Random pools whose servers send recorded text and no scores."""

from dataclasses import replace
from functools import cache
from itertools import accumulate
from pathlib import Path
from random import Random
from statistics import fmean
from zlib import crc32

from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.sim.world import CHARS_PER_TOKEN, QUILLMARK, Job, ModelSpec, Tenant, count_tokens
from keelhaul.sim.world.truth import JobTruth, Outcome
from keelhaul_bench.routing.ground import Ground, JobSource
from keelhaul_bench.routing.recordings import Answered, read_answers, read_gaps

# Weakest first, as an operator would list them. Where names are joined by +, a model's attempts
# take their recordings in turn. The last for GSM8K is in the wrong order.
LADDERS = {
    "gsm8k": (
        "gemma2-2b gemma2-9b gemma2-27b",
        "gemma2-2b llama3.1-8b llama3.1-70b",
        "qwen2-7b gemma2-9b llama3.1-405b",
        "gemma2-2b llama3.1-70b",
        "gemma2-2b qwen2-7b gemma2-27b llama3.1-405b",
        "llama3.1-8b llama3.1-70b llama3.1-405b",
        "qwen2-7b+phi3.5-4b+llama3.1-8b gemma2-9b+gemma2-27b llama3.1-405b+llama3.1-70b",
        "gemma2-9b gemma2-2b llama3.1-70b",
    ),
    "mmlu_pro": (
        "llama3.1-8b llama3.1-70b gemini1.5-pro",
        "phi3-4b llama3.1-8b llama3.1-70b",
        "mathstral-7b gemini1.5-flash gemini1.5-pro",
        "phi3-4b llama3.1-70b",
        "mathstral-7b llama3.1-8b gemini1.5-pro",
        "phi3-4b llama3.1-8b llama3.1-70b gemini1.5-pro",
        "phi3-4b+mathstral-7b+llama3.1-8b llama3.1-70b+gemini1.5-flash gemini1.5-pro",
    ),
}
_STEPS = {"gsm8k": ((1, 2), (2, 4), (3, 5), (3, 8)), "mmlu_pro": ((1, 1), (1, 2), (1, 3), (2, 4))}
_TRACES = (None, None, "azure_2023_conv", "mooncake_conversation")
_MOST_TOKENS = 1500


@cache
def _questions(folder: Path, name: str) -> list[Answered]:
    models = {model for ladder in LADDERS[name] for model in ladder.replace("+", " ").split()}
    return read_answers(folder / "answers" / f"{name}.jsonl.gz", models)


class AnswerReplay(Ground):
    """A job's input lists a few questions. Each step answers one, and all must be right."""

    def __init__(self, folder: Path, rng: Random, *, is_held_out: bool) -> None:
        name = rng.choice([*LADDERS])
        self._ladder = [group.split("+") for group in rng.choice(LADDERS[name]).split()]
        self._questions = [
            question
            for question in _questions(folder, name)
            if (crc32(question.prompt.encode()) % 4 >= 2) == is_held_out
        ]
        # Some pools are mostly asked the questions that many models get wrong.
        ease = rng.choice((1, 1, 0.3, 0.05))
        rights = (fmean(o.right for o in each.outputs.values()) for each in self._questions)
        self._weights = [*accumulate(ease**right for right in rights)]
        # GSM8K's few questions recur, so a job shows others than it asks, or they would be learned.
        self._shows_others = name == "gsm8k"
        self._is_prose = rng.random() < 0.3
        self.steps = rng.choice(_STEPS[name])
        self._asked: dict[int, list[Answered]] = {}
        models = _pool(rng, len(self._ladder))
        self._deadline_step_s = rng.choice((2.5, 4, 8, 16)) * max(
            fmean(self._tokens(each, names[0]) for each in self._questions) * m.token_s(m.slots)
            for m, names in zip(models, self._ladder, strict=True)
        )
        trace = rng.choice(_TRACES)
        super().__init__(
            replace(QUILLMARK, name=name, models=models),
            read_gaps(folder / "traces" / f"{trace}.csv.gz") if trace else None,
        )

    def jobs(self, seed: int) -> JobSource:
        return _Asker(self, Random(seed))

    def ask(self, rng: Random) -> Job:
        count, seed = rng.randint(*self.steps), rng.getrandbits(60)
        asked = self._asked[seed] = rng.choices(self._questions, cum_weights=self._weights, k=count)
        shown = rng.choices(self._questions, k=count) if self._shows_others else asked
        request = JobRequest(
            input="\n\n".join(f"Question {n}: {each.prompt}" for n, each in enumerate(shown, 1)),
            steps=tuple(StepRequest(f"Answer question {n + 1}.", "solve") for n in range(count)),
            deadline_s=1 + count * self._deadline_step_s,
        )
        return Job(request, JobTruth(seed, 0.0, 0.0, topic=0))

    def attempt(
        self, job: Job, step: int, model: int, skill_drop: float, lives: int, nth: int, limit: int
    ) -> Outcome:
        names, seed = self._ladder[model], job.truth.seed
        output = self._asked[seed][step].outputs[names[(seed + step + nth) % len(names)]]
        text = output.text[: CHARS_PER_TOKEN * _MOST_TOKENS].strip() or "..."
        if self._is_prose:  # No final answer can be found in it.
            text += f"\n```python\nreturn  # {model} {nth}\n```"
        right = bool(output.right)
        return Outcome(count_tokens(text), "stop", right, lives * right, None, text)

    @staticmethod
    def _tokens(question: Answered, model: str) -> int:
        return min(count_tokens(question.outputs[model].text), _MOST_TOKENS)


def _pool(rng: Random, count: int) -> tuple[ModelSpec, ...]:
    slots, all_slots = rng.choice((1, 2, 4, 8, 16)), rng.choice((24, 48, 96, 160))
    taper, slower = rng.choice((1, 2, 3, 6)), rng.choice((1.5, 2.5, 4))
    fastest_ms, batching = rng.choice((3, 7, 15)), rng.choice((0, 0.3, 0.7))
    places = [n / (count - 1) for n in range(count)]
    total = sum(taper**-place for place in places)
    return tuple(
        ModelSpec(
            f"model-{n}",
            max(1, round(all_slots * taper**-place / total / slots)),
            slots,
            token_ms=(token_ms := fastest_ms * slower**place),
            token_ms_per_request=token_ms * batching / slots,
            prefill_tokens_per_s=200_000 / token_ms,
            skill=0.0,
        )
        for n, place in enumerate(places)
    )


class _Asker:
    def __init__(self, replay: AnswerReplay, rng: Random) -> None:
        self._replay, self._rng = replay, rng

    def next_job(self, *, tenant: Tenant | None = None, stretch: float = 1.0) -> Job:
        return self._replay.ask(self._rng)
