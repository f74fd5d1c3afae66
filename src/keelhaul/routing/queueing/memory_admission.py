"""Whether the servers' KV memory has room for a new job."""

import math
from statistics import fmean

from keelhaul.admission.refusal import Refusal
from keelhaul.jobs.step_ids import NO_STEP
from keelhaul.routing.pool import claims
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.prefixes import LONGEST_PROMPT_CHARS
from keelhaul.routing.pool.prompts import Prefix
from keelhaul.routing.pool.work import RoutedJob
from keelhaul.routing.server_choice import fitting, memory_fit
from keelhaul.routing.state import RouterState

# A prompt begins a conversation if it is this likely to be followed by another.
LIKELY = 0.4
# A new conversation is refused once this much of its models' memory is wanted.
FULL = 1.6
# A large one takes the room of several, so its limit is this much, less this many times its share
# of a server. journal/turns-stand-aside.md has the misses at other values.
FULL_FOR_LARGE, SIZE_BIAS = 1.8, 2.5
# Where load makes outputs take more than this many times as long, the begun conversations have less
# time to spare. That limit then falls by this much for each further time.
USUAL_SLOWDOWN, SLOWDOWN_BIAS = 1.4, 0.7
# None is refused while no step waits for a model, and it spends less than this part of its time on
# prompts.
BUSY_READING = 0.2
NO_ROOM = "The model servers' memory is taken by conversations that have already begun."
RETRY_S = 10.0


def refusal(job: RoutedJob, state: RouterState) -> Refusal | None:
    """One conversation too many has the prompts of all the others on its server read again."""
    request = job.task.request
    if not (models := _models_short_of_memory(job, state)) or claims.has_begun(request):
        return None
    later = state.claims.habit(request, is_later=True)
    if state.claims.habit(request, is_later=False).chance < LIKELY:
        return None
    chars = job.task.inputs.prompt_chars() + later.growth_chars * claims.GROWTH_TURNS
    need = chars / models[0].speed.prompt_chars_per_token
    size, wanted = sum([m.memory_tokens for m in models]), sum([m.wanted_tokens for m in models])
    if 2 * need < min([model.slot_tokens for model in models]):
        return None
    has_room = wanted < need or wanted <= size * _most_wanted(models, need)
    awaited = set(state.newcomers.values())
    is_coping = any(
        model.reading_share < BUSY_READING and not (model.held_back or model in awaited)
        for model in models
    )
    if has_room or is_coping or any(map(_has_untried_room, models)) or _is_known(job, state):
        # The next count is a moment away, and many may come before it.
        models[0].wanted_tokens += need
        return None
    return Refusal(NO_ROOM, RETRY_S)


def wait_s(job: RoutedJob, state: RouterState, turn: float) -> float:
    """How long the job's first step would wait for memory, on the model where that is least."""
    models = _models_short_of_memory(job, state)
    if not (models and all(model.held_back for model in models)):
        return 0.0
    chars, least_s = job.task.inputs.prompt_chars(), math.inf
    for model in models:
        need = (
            chars / model.speed.prompt_chars_per_token + memory_fit.NEW_OUTPUT * job.step_tokens[0]
        )
        for server in model.roomiest:
            ahead = sorted([each for each in server.memory.line.values() if each[0] <= turn])
            least_s = min(least_s, memory_fit.wait_s(server, need, [each[2] for each in ahead]))
    return 0.0 if least_s and _is_known(job, state) else least_s


def _most_wanted(models: list[ModelState], need: float) -> float:
    """The share of their memory that may be wanted, if a conversation of this size is to begin."""
    largest = max([model.roomiest[0].memory.whole_tokens for model in models])
    slowdown = fmean(
        [model.speed.token_s / model.speed.least_token_s for model in models],
        [model.memory_tokens for model in models],
    )
    by_slowdown = SLOWDOWN_BIAS * max(slowdown - USUAL_SLOWDOWN, 0.0)
    return min(FULL, FULL_FOR_LARGE - SIZE_BIAS * need / largest - by_slowdown)


def _models_short_of_memory(job: RoutedJob, state: RouterState) -> list[ModelState]:
    """The working models that the job may use, or none if one of those has no known limit."""
    if not state.has_known_memory or job.task.step == NO_STEP or not job.step_tokens:
        return []
    permitted = fitting.permitted_models(job, job.task.index, state.models)
    models = [model for model in permitted if model.slots and not model.is_paid]
    return models if all(model.roomiest for model in models) else []


def _has_untried_room(model: ModelState) -> bool:
    """Whether a server is idle whose size is only a guess."""
    return any(not s.runs and s.memory.stated_tokens == math.inf for s in model.open)


def _is_known(job: RoutedJob, state: RouterState) -> bool:
    """Whether it goes on with a conversation, whose earlier turns a refusal would waste."""
    is_short_enough = job.task.inputs.prompt_chars() <= LONGEST_PROMPT_CHARS
    return is_short_enough and state.claims.continued_by(Prefix(job.task)) is not None
