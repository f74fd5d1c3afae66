"""The jobs that a world's tenants submit."""

import math
import random
from dataclasses import dataclass
from itertools import accumulate

from keelhaul.jobs.bodies import StepBody
from keelhaul.jobs.request import JobRequest
from keelhaul.sim.world import markers
from keelhaul.sim.world.context import Conversation, Conversations
from keelhaul.sim.world.phrases import INSTRUCTIONS
from keelhaul.sim.world.spec import Tenant, World
from keelhaul.sim.world.text import TOPIC_NAMES, write_input
from keelhaul.sim.world.truth import JobTruth, topic_traits

_MEDIAN_INPUT_CHARS = 650
_MAX_INPUT_CHARS = 5000


@dataclass(slots=True)
class Job:
    request: JobRequest
    truth: JobTruth


def steps_of(kinds: tuple[str, ...], wording: int = 0) -> tuple[StepBody, ...]:
    """Steps whose kinds a simulated server recognises from their instructions."""
    return tuple(
        StepBody(INSTRUCTIONS[kind][wording % len(INSTRUCTIONS[kind])], kind) for kind in kinds
    )


class Traffic:
    """An endless, seeded stream of jobs. When they arrive is up to the caller."""

    def __init__(self, world: World, seed: int) -> None:
        self._world = world
        self._rng = random.Random(f"{world.name} {seed}")
        self._shares = list(accumulate(tenant.share for tenant in world.tenants))
        self._steps = {w.name: steps_of(w.kinds, i) for i, w in enumerate(world.workflows)}
        self._conversations = world.context and Conversations(world.context, self._rng)

    def next_job(
        self, *, tenant: Tenant | None = None, stretch: float = 1.0, input_chars: int | None = None
    ) -> Job:
        """`stretch` multiplies the job's output lengths with no sign of it in the request."""
        world, rng = self._world, self._rng
        conversation = self._conversation(tenant)
        tenant, workflow, topic = conversation.tenant, conversation.workflow, conversation.topic
        hardness = rng.gauss()
        size = self._echo(hardness, world.size_follows_difficulty)
        difficulty = (
            tenant.difficulty
            + world.topic_spread * topic_traits(world.name, topic)
            + world.job_spread * world.difficulty_shape(hardness)
        )
        usual_log_size = world.job_size_spread * world.size_shape(size)
        log_size = usual_log_size + math.log(stretch)
        fields = rng.getrandbits(64), round(1000 * difficulty), round(1000 * log_size), topic

        shown_hardness = self._echo(hardness, world.text_reveals_difficulty)
        shown_size = self._echo(size, world.text_reveals_size)
        if input_chars is None:
            spread = math.exp(0.6 * self._echo(shown_size, 0.5))
            input_chars = min(_MAX_INPUT_CHARS, round(_MEDIAN_INPUT_CHARS * spread))
        text = write_input(rng, topic, input_chars, shown_hardness, shown_size)
        text = f"{text} {markers.JOB.seal(*fields)}"
        leeway = self._leeway(usual_log_size, world.job_size_spread * shown_size)
        request = JobRequest(
            input=self._conversations.ask(conversation, text) if self._conversations else text,
            steps=self._steps[workflow.name],
            workflow=workflow.name,
            tenant=tenant.name,
            deadline_s=workflow.deadline_s * tenant.patience * leeway,
        )
        return Job(request, job_truth(*fields))

    def _conversation(self, tenant: Tenant | None) -> Conversation:
        if resumed := self._conversations and self._conversations.resume():
            return resumed
        tenant = tenant or self._rng.choices(self._world.tenants, cum_weights=self._shares)[0]
        workflow = self._rng.choices(self._world.workflows, tenant.mix)[0]
        return Conversation(tenant, workflow, TOPIC_NAMES.index(self._rng.choice(workflow.topics)))

    def _leeway(self, log_size: float, shown_log_size: float) -> float:
        power = self._world.deadline_follows_size
        match self._world.deadlines_by:
            case "looks":  # The usual deadline, doubled for what looks like a long job.
                return 2.0 ** max(0, round(shown_log_size * power / 0.7))
            case "size":
                return math.exp(log_size * power)
            case "whim":
                return self._rng.choice((0.5, 1, 1, 2, 4))

    def _echo(self, value: float, correlation: float) -> float:
        return correlation * value + math.sqrt(1 - correlation**2) * self._rng.gauss()


def job_truth(seed: int, difficulty: int, log_size: int, topic: int) -> JobTruth:
    """From the fields of a job's marker."""
    return JobTruth(seed, difficulty / 1000, log_size / 1000, topic)
