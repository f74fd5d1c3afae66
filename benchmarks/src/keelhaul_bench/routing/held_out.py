"""The worlds that are run only to report. Whoever tunes a router should not read on.

They were written without a look at the router, and are frozen.
"""

import math
from dataclasses import dataclass
from random import Random

from keelhaul.sim.world import Job
from keelhaul.sim.world.draws import normal_cdf, normals
from keelhaul.sim.world.spec import LONGEST_ANSWER_TOKENS, Kind, ModelSpec, Tenant, Workflow, World
from keelhaul.sim.world.text import TOPIC_NAMES
from keelhaul.sim.world.truth import Outcome
from keelhaul_bench.routing.ground import USABLE, Ground

_POOLS = (
    (360, 180, 60),
    (360, 180, 60),
    (360, 180, 60),
    (300, 216, 84),
    (420, 132, 48),
    (456, 144),
    (264, 180, 108, 48),
)
_WRITING = ("solve", "revise")


def ground(number: int) -> Ground:
    rng = Random(f"held out, second drawing, {number}")
    world = _world(number, rng)
    rules = _Rules(
        # A row picks its case by the number modulo 4, so these meet every case.
        outcome=("drift", "defects", "marks")[number % 3],
        grader=("logit", "eager", "rubric", "logit", "gate", "moody", "eager")[number % 7],
        slip=rng.choice((0.0, 0.01, 0.025)),
        carry=rng.uniform(0.25, 0.7),
        kind_bias={kind.name: rng.gauss(0, 0.3) for kind in world.kinds},
    )
    # Speeds and deadlines are scaled together, until the pool runs about 30,000 jobs a minute.
    rates = _Drawn(world, rules).server_rates()
    capacity = USABLE * sum(m.servers * rate for m, rate in zip(world.models, rates, strict=True))
    return _Drawn(world.faster(rng.uniform(380, 640) / capacity), rules)


def _world(number: int, rng: Random) -> World:
    models = _models(rng)
    size = rng.uniform(150, 260)
    kinds = tuple(
        Kind(name, size * share * rng.uniform(0.7, 1.4), hardness + rng.uniform(-0.3, 0.3), 1.0)
        for name, share, hardness in (
            ("solve", 1.3, 0.35),
            ("plan", 0.5, -0.05),
            ("check", 0.35, 0.0),
            ("revise", 1.0, 0.1),
            ("test", 0.6, -0.2),
            ("explain", 0.7, -0.55),
        )
    )
    deadlines_by, power = rng.choice((("size", 0.9), ("size", 0.55), ("looks", 0.8), ("whim", 0.0)))
    middle = models[len(models) // 2]
    token_s = middle.token_s(middle.slots) * rng.uniform(2.0, 4.5)
    token_s *= 1 if deadlines_by == "size" else 1.7
    workflows = tuple(_workflow(n, kinds, token_s, rng) for n in range(rng.randint(2, 7)))
    skew = rng.uniform(0.6, 1.5)
    tenants = tuple(
        Tenant(
            f"client-{rank}",
            rank**-skew,
            tuple(0.05 + rng.random() ** 2 for _ in workflows),
            difficulty=rng.uniform(-0.3, 0.3),
            patience=rng.uniform(0.8, 1.4),
        )
        for rank in range(1, 1 + rng.choice((2, 3, 6, 12, 24)))
    )
    fresh = rng.uniform(0.15, 0.7)
    return World(
        f"held-out-{number}",
        "Drawn from its number",
        models,
        kinds,
        workflows,
        tenants,
        topic_spread=rng.uniform(0.1, 0.45),
        job_spread=rng.uniform(0.45, 0.95),
        step_spread=rng.uniform(0.25, 0.6),
        affinity_spread=rng.uniform(0, 0.25),
        job_affinity_spread=rng.uniform(0, 0.3),
        fresh_noise=fresh,
        shared_noise=(1 - fresh) * rng.uniform(0.2, 0.6),
        job_size_spread=1.0,
        size_shape=rng.choice((_pareto, _pareto, _essays, float)),
        step_size_spread=rng.uniform(0.25, 0.55),
        retry_size_spread=rng.uniform(0.08, 0.3),
        size_follows_difficulty=rng.uniform(0, 0.55),
        wrong_stretch=rng.uniform(0.85, 1.4),
        deadlines_by=deadlines_by,  # type: ignore[arg-type]
        deadline_follows_size=power,
        text_reveals_difficulty=rng.uniform(0.1, 0.75),
        text_reveals_size=rng.uniform(0.25, 0.75),
        score_separation=rng.uniform(0.7, 2.4),
        score_blind_spots=rng.uniform(0, 0.15),
        score_follows_length=rng.uniform(-0.15, 0.25),
    )


def _models(rng: Random) -> tuple[ModelSpec, ...]:
    counts, slots = rng.choice(_POOLS), rng.choice((6, 10, 12, 16, 20))
    weakest, gap, bend = rng.uniform(0.9, 1.7), rng.uniform(0.8, 1.8), rng.uniform(0.6, 1.5)
    slower, crowding = rng.uniform(2.2, 4.5), rng.uniform(0, 0.7)
    places = [n / (len(counts) - 1) for n in range(len(counts))]
    return tuple(
        ModelSpec(
            f"tier-{n}",
            servers,
            slots,
            token_ms=7 * slower**place,
            token_ms_per_request=7 * slower**place * crowding / slots,
            prefill_tokens_per_s=26_000 / slower**place,
            skill=weakest + gap * place**bend,
            verbosity=rng.uniform(0.85, 1.2),
            score_bias=rng.uniform(-0.2, 0.9),
            score_scale=rng.uniform(0.55, 1.15),
            score_sharpness=rng.uniform(0.8, 1.2),
            skill_by_kind=((rng.choice(("plan", "check", "test", "revise")), rng.gauss(0, 0.25)),),
        )
        for n, (servers, place) in enumerate(zip(counts, places, strict=True))
    )


def _workflow(n: int, kinds: tuple[Kind, ...], token_s: float, rng: Random) -> Workflow:
    """Three to eight steps."""
    steps = ["plan"] * (rng.random() < 0.8) + ["solve"] * rng.choice((1, 1, 2))
    for _ in range(rng.choice((1, 1, 2))):
        steps += [rng.choice(("check", "check", "test")), "revise"]
    steps += ["explain"] * (rng.random() < 0.35)
    tokens = {kind.name: kind.median_tokens for kind in kinds}
    deadline_s = token_s * rng.uniform(0.8, 1.25) * sum(tokens[step] for step in steps)
    topics = tuple(rng.sample(TOPIC_NAMES, rng.randint(1, 5)))
    return Workflow(f"flow-{n}", tuple(steps), deadline_s, topics)


def _pareto(normal: float) -> float:
    """The top twentieth of the jobs average about ten times the median."""
    return min(3.2, -0.7 * math.log(2 * normal_cdf(-normal) + 1e-9))


def _essays(normal: float) -> float:
    return 0.55 * normal + 1.3 * normal_cdf(4 * (normal - 1.5))


@dataclass(frozen=True)
class _Rules:
    outcome: str
    grader: str
    slip: float  # The chance of a blunder, which no skill prevents.
    carry: float  # How much the work so far helps or hinders the next step.
    kind_bias: dict[str, float]


class _State(int):
    """Stands for a job's lives: 1 if it would be right if it ended now."""

    level = 0.0
    defects = found = 0


class _Drawn(Ground):
    def __init__(self, world: World, rules: _Rules) -> None:
        super().__init__(world)
        self._rules = rules

    def attempt(
        self, job: Job, step: int, model: int, skill_drop: float, lives: int, nth: int, limit: int
    ) -> Outcome:
        world, seed = self.world, job.truth.seed
        kind = world.kind_of(job.request.steps[step].instruction)
        pairing = self.pairing(job, step, model, skill_drop)
        before = lives if isinstance(lives, _State) else _State(1)
        shared, fate, blind, *_ = normals(seed, 101 + step)
        own, taste, *_ = normals(seed, 101 + step, 1 + model)
        fresh, size, noise, slip, mood, _ = normals(seed, 101 + step, 1 + model, 1 + nth)
        luck = math.sqrt(world.shared_noise) * shared + math.sqrt(world.fresh_noise) * fresh
        luck += math.sqrt(1 - world.shared_noise - world.fresh_noise) * own
        # Luck has a logistic's heavy tails, so no model is ever quite safe or quite hopeless.
        chance = min(1 - 1e-9, max(1e-9, normal_cdf(luck)))
        merit = pairing.margin + 0.58 * math.log(chance / (1 - chance))
        if self._rules.outcome == "drift":
            merit += self._rules.carry * before.level
        if normal_cdf(slip) < self._rules.slip:
            merit = min(merit, -0.5)
        length = pairing.tokens * math.exp(world.retry_size_spread * size)
        length *= 1 if merit > 0 else world.wrong_stretch
        tokens = min(LONGEST_ANSWER_TOKENS, max(world.min_tokens, round(length)))
        if is_cut := tokens >= limit:
            tokens, merit = limit, min(merit, -1.0)
        looks = abs(merit) if normal_cdf(blind) < world.score_blind_spots else merit
        evidence = pairing.separation * (0.62 * math.tanh(2 * looks) + 0.05 * looks)
        evidence += 0.6 * taste + 0.8 * noise + self._rules.kind_bias[kind.name]
        evidence += world.score_follows_length * math.log(tokens / kind.median_tokens)
        score = self._score(world.models[model], evidence, mood) if pairing.separation else None
        after = self._after(before, kind.name, merit, normal_cdf(fate))
        return Outcome(tokens, "length" if is_cut else "stop", merit > 0, after, score)

    def _score(self, model: ModelSpec, evidence: float, mood: float) -> float:
        opinion = model.score_bias + model.score_scale * evidence
        match self._rules.grader:
            case "eager":
                score = 1 - 0.35 * math.pow(normal_cdf(-opinion), 1.5)
            case "rubric":
                score = round(10 * normal_cdf(0.55 * opinion)) / 10
            case "gate":
                score = normal_cdf(2.5 * opinion)
            case "moody" if abs(mood) > 1.7:
                score = normal_cdf(3 * (abs(mood) - 2.1))
            case _:
                score = 1 / (1 + math.exp(-opinion))
        return round(score, 3)

    def _after(self, before: _State, kind: str, merit: float, fate: float) -> _State:
        level, defects, found, is_right = before.level, before.defects, before.found, bool(before)
        match self._rules.outcome:
            case "drift":
                # The last text written is the answer, and each step builds on those before it.
                level = 0.75 * level + min(0.3, 2 * merit) * (1.3 if kind in _WRITING else 0.8)
                if kind in _WRITING:
                    is_right = merit > 0 and (is_right or fate < 0.4)
                elif kind == "explain":
                    is_right = is_right and merit > -0.5
            case "defects":
                # A review finds some defects, and a good revision removes those that were found.
                if kind in ("check", "test"):
                    found = min(defects, (merit > 0.3) + (merit > 1.5))
                elif kind == "revise" and merit > 0:
                    defects, found = defects - found, 0
                elif merit <= 0 and (kind in _WRITING or fate < 0.55):
                    defects += 1 + (merit < -0.8)
                is_right = not defects
            case _:
                # Each weak step loses marks, and none wins them back.
                level += max(0, 0.4 - merit) * (1.0 if kind in _WRITING else 0.45)
                is_right = level < 0.75
        after = _State(is_right)
        after.level, after.defects, after.found = level, defects, found
        return after
