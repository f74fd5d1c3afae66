"""How the work is shared among tenants, models and runners. Each needs a plan of its own."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from statistics import mean

from keelhaul_chaos.stories.checks.history import History
from keelhaul_chaos.stories.checks.registry import covers
from keelhaul_chaos.stories.plans import MODELS
from keelhaul_chaos.stories.record import NEVER

WEIGHTS_RATIO = 2  # Of acme to birch, in the first edition of the file.
SETTLED_S = 30
LEARNED_S = 60
RUNNER_S = 60


@covers("P26")
def tenants_share(h: History) -> Iterator[str]:
    if h.plan.story != "compete":
        return
    calls = h.calls["submit"]
    start, end = calls[0].start + SETTLED_S, calls[-1].start
    seconds: dict[str, float] = defaultdict(float)
    sent: Counter[str | None] = Counter()
    refused: Counter[tuple[str | None, int]] = Counter()
    for request in h.record.requests:
        tenant = h.record.submissions[request.mark].tenant
        seconds[tenant] += max(0, min(end, request.end) - max(start, request.start))
    ratio = seconds["acme"] / max(1, seconds["birch"])
    if not 0.75 * WEIGHTS_RATIO < ratio < WEIGHTS_RATIO / 0.75:
        yield f"acme had {ratio:.2f} times the slot time of birch, and not {WEIGHTS_RATIO}"
    for call in (call for call in calls if call.start > start):
        sent[call.tenant] += 1
        refused[call.tenant, call.status] += call.code == "busy"
    if refused["cedar", 429] or refused["cedar", 503] > 0.05 * sent["cedar"]:
        yield f"cedar, far within its share, was refused: {refused} of {sent}"
    # A tenant that is held at its share is over it only a part of the time.
    if 3 * refused["birch", 429] <= refused["birch", 503]:
        yield f"birch, which asks for far more than its share, was not told so by 429: {refused}"


@covers("P31")
def routing_weighs(h: History) -> Iterator[str]:
    """Hard questions get stronger models than easy ones, and none waits long for a full one."""
    if h.plan.story != "ask":
        return
    start = h.calls["submit"][0].start + LEARNED_S
    jobs = [j for j in h.jobs if j.final and j.born_after > start and not j.final["trial"]]
    ranks: dict[str, list[int]] = {"easy": [], "hard": []}
    for job in jobs:
        if model := job.final["steps"][0].get("model"):
            ranks[job.body["steps"][0]["kind"]].append(list(MODELS).index(model))
    easy, hard = mean(ranks["easy"]), mean(ranks["hard"])
    if hard < max(1, easy + 0.5):
        yield f"the mean rank of the model was {hard:.2f} for hard steps, and {easy:.2f} for easy"
    late = [job for job in jobs if job.final["duration_s"] > job.body["deadline_s"]]
    if len(late) > 0.02 * len(jobs):
        yield f"{len(late)} of {len(jobs)} jobs were late, though weaker models had room"


@covers("P60")
def runners_get_steps(h: History) -> Iterator[str]:
    if h.plan.copies * sum(MODELS.values()) < 60:
        return
    for life in (life for life in h.record.lives if life.machine[0] == "r"):
        shown = [c.end for c in h.calls["status"] if any(c.reply.get("runners_tokens", []))]
        first = min((time for time in shown if time > life.start), default=NEVER)
        if min(first, life.signalled) > life.start + RUNNER_S:
            yield f"{life.machine}, started at {life.start:.2f}, had no step for {RUNNER_S} s"
