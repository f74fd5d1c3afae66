"""No two models, kinds, workflows, tenants or instructions share what is learned."""

import msgspec
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.statistics.features import FeatureReader
from keelhaul.routing.statistics.weight_table import KINDS, MODELS, Table

NAMES = ("llama-3.1-3b", "gemma2-7b")


def predicted_tokens(pool, **job):
    task = pool.submit(**job)
    pool.run(10)
    return {o.model: o.predicted_tokens for o in task.results[0].routing[0].options}


def test_a_wordy_model_is_told_from_a_terse_one_by_every_cell_and_after_a_restart():
    teacher, listener, restarted = (ScriptedPool(models(2, 4, NAMES)) for _ in range(3))
    # Meeting other names first gives this router other positions than the teacher's.
    predicted_tokens(listener, step=StepRequest("Other.", kind="other"), workflow="other")
    teacher.length = lambda attempt: 300 if attempt.model == NAMES[0] else 60
    for _ in range(60):
        teacher.run(1, 13)
        listener.router.absorb(teacher.now, teacher.router.share(teacher.now) or b"")
    teacher.run(30)
    restarted.router.restore(teacher.router.save())
    for pool in (teacher, listener, restarted):
        tokens = predicted_tokens(pool)
        assert tokens[NAMES[0]] > 2.5 * tokens[NAMES[1]]


def test_every_name_has_a_position_of_its_own():
    table = Table()
    reader, positions = FeatureReader(table), []
    for n in range(800):
        step = StepRequest(f"Do {n}.", kind=f"name-{n}")
        features = reader.read(JobRequest("", (step,), workflow=f"name-{n}", tenant=f"name-{n}"))
        model, (_, kind, detail) = table.position(MODELS, f"name-{n}"), features.steps[0]
        pairs = reader.pairs(kind, features.workflow, model)
        positions += [model, kind, detail, *features.words[:2], *pairs]
    assert len(set(positions)) == len(positions)


def test_a_flood_of_new_names_neither_erases_nor_inherits_what_was_learned():
    pool = ScriptedPool(models(4, 16))
    essay = StepRequest("Do it.", kind="essay")
    pool.length = lambda attempt: 400 if attempt.task.request.steps[0] == essay else 10
    for _ in range(40):
        pool.submit(step=essay)
        pool.run(1, 2)
    for n in range(2 * KINDS.size):
        pool.submit(step=StepRequest("Do it.", kind=f"kind-{n}"))
        pool.run(0.1 * (n % 10 == 0))
    pool.run(10)
    new = predicted_tokens(pool, step=StepRequest("Do it.", kind="new"))
    assert predicted_tokens(pool, step=essay)["large"] > 8 * new["large"]


def test_learning_in_another_format_is_passed_over():
    saved = msgspec.msgpack.decode(ScriptedPool().router.save())
    assert ScriptedPool().router.restore(msgspec.msgpack.encode(saved))
    assert not ScriptedPool().router.restore(msgspec.msgpack.encode(saved | {"format": 3}))
