"""A job with parallel steps, items and a loop, and its grade.

What each step must see is written out here, so that the grade does not lean on the scheduler's own
reading of a graph.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from keelhaul.jobs.request import ForEach, JobRequest, Repeat, StepRequest, Until
from keelhaul.sim.world import markers
from keelhaul.sim.world.exchange import Grade, checksum_after, flaw_in
from keelhaul.sim.world.phrases import INSTRUCTIONS
from keelhaul.sim.world.skipping import ASKS_FOR_VERDICT, PASS
from keelhaul.sim.world.spec import World

# A server takes a prompt's last paragraph for its instruction, and that is where an item goes.
ITEMS = (*INSTRUCTIONS["solve"], *INSTRUCTIONS["check"])
_MOST_ROUNDS = 3
# The steps on the longest path, with one round.
_PATH = 4
# A committed output and its model, or None for one that is pending.
Run = tuple[str, str | None] | None


def as_graph(request: JobRequest, width: int) -> JobRequest:
    """A plan fans out into parts beside a list of risks. They are merged until a check passes."""
    loop = Repeat("merge", Until(starts_with=PASS), _MOST_ROUNDS)
    steps = (
        StepRequest(INSTRUCTIONS["plan"][1], "plan", name="risks"),
        StepRequest(INSTRUCTIONS["plan"][0], "plan", name="plan", needs=()),
        StepRequest("Do this part.", "solve", name="parts", for_each=ForEach(ITEMS[:width])),
        StepRequest(INSTRUCTIONS["revise"][0], "revise", name="merge", needs=("risks", "parts")),
        StepRequest(INSTRUCTIONS["check"][0] + ASKS_FOR_VERDICT, "check", repeat=loop),
    )
    deadline_s = request.deadline_s and request.deadline_s * _PATH / len(request.steps)
    workflow = f"{request.workflow}-graph"
    return replace(
        request, steps=steps, output_from="merge", deadline_s=deadline_s, workflow=workflow
    )


def grade_graph(
    world: World, request: JobRequest, runs: Sequence[Sequence[Run]], output: str | None
) -> Grade:
    """`runs` has each step's items, its rounds or itself. `output` is None unless it completed."""
    (risks,), (plan,), parts, merges, checks = runs
    asked = [step.instruction for step in request.steps]
    items = (request.steps[2].for_each or ForEach()).items or ()
    if len(parts) != len(items) or len(merges) - len(checks) not in (0, 1):
        return Grade(False, "its items or rounds are not those that were asked for")
    # Each run with its title, the outputs in its prompt, and the prompt's end.
    due: list[tuple[str, Run, list[Run], str]] = [
        ("risks", risks, [], asked[0]),
        ("plan", plan, [], asked[1]),
        *[(f"item {n}", run, [plan], f"{asked[2]}\n\n{items[n]}") for n, run in enumerate(parts)],
    ]
    seen, has_ended = [risks, plan, *parts], False
    for turn, merge in enumerate(merges):
        if has_ended:
            return Grade(False, f"its loop went on to round {turn}")
        check = checks[turn] if turn < len(checks) else None
        due.append((f"merge {turn}", merge, seen, asked[3]))
        due.append((f"check {turn}", check, [*seen, merge], asked[4]))
        seen = [*seen, merge, check]
        has_ended = check is not None and (check[0].startswith(PASS) or turn + 1 == _MOST_ROUNDS)
    for title, run, earlier, ending in due:
        if run is None:
            continue
        if None in earlier:
            return Grade(False, f"{title} was committed before a step that it needs")
        checksum = checksum_after([request.input, *[each[0] for each in earlier if each]])
        if flaw := flaw_in(world, request, *run, checksum, ending):
            return Grade(False, f"{title} {flaw}")
    if output is None:
        return Grade(False)
    if not has_ended or merges[-1] is None or output != merges[-1][0]:
        return Grade(False, "it completed without the output of its loop's last round")
    fields = markers.OUTPUT.last_in(output)
    return Grade(fields is not None and fields[2] > 0)
