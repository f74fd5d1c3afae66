"""Jobs with many items, more than an executor gives branches to at once."""

from support.scripted_partition import ScriptedPartition, pool

from keelhaul.executor import branching
from keelhaul.jobs.request import ForEach, StepRequest

WIDE = StepRequest(for_each=ForEach(items=tuple(range(20))))


def test_branches_are_limited_and_shared_and_every_item_still_runs(monkeypatch):
    monkeypatch.setattr(branching, "_LIMIT", 50)
    partition = ScriptedPartition(pool((4, 128)))
    executor = partition.add_executor()
    jobs = [partition.submit(step=WIDE, tenant="batch") for _ in range(10)]
    assert len(executor.attempts) == 10 + 40
    jobs.append(partition.submit(step=WIDE, tenant="other"))
    assert len(executor.attempts) == 10 + 40 + 20
    partition.run(5, answering=True)
    assert {partition.state(job).status for job in jobs} == {"completed"}
    assert (len(partition.sent), executor.branching.count) == (11 * 20, 0)


def test_the_first_jobs_leave_branches_for_a_later_one_of_their_tenant(monkeypatch):
    monkeypatch.setattr(branching, "_LIMIT", 48)
    partition = ScriptedPartition(pool((4, 128)))
    executor = partition.add_executor()
    for _ in range(2):
        partition.submit(step=WIDE)
    before = len(executor.attempts)
    partition.submit(step=WIDE)
    assert len(executor.attempts) > before + 1


def test_past_the_limit_a_new_tenant_gets_only_a_few_branches(monkeypatch):
    monkeypatch.setattr(branching, "_LIMIT", 50)
    partition = ScriptedPartition(pool((4, 128)))
    executor = partition.add_executor()
    jobs = [partition.submit(step=WIDE, tenant=f"t{number}") for number in range(20)]
    assert len(executor.attempts) == 3 * 20 + 17 * 4
    partition.run(5, answering=True)
    assert {partition.state(job).status for job in jobs} == {"completed"}


def test_large_prompts_share_a_limit_and_give_their_room_back(monkeypatch):
    monkeypatch.setattr("keelhaul.routing.kv_memory.FIRST_READING_S", 0.0)
    monkeypatch.setattr(branching, "_PROMPT_BYTES", 1 << 20)
    monkeypatch.setattr(branching, "_SMALL_PROMPT_BYTES", 1000)
    partition = ScriptedPartition(pool((4, 128)))
    executor = partition.add_executor()
    for _ in range(2):
        jobs = [partition.submit("word " * 4200, step=WIDE) for _ in range(5)]
        assert len(executor.attempts) == 5 + 41
        # This job is as large, but its prompts are not.
        brief = StepRequest(prompt="Say {{item}}.", for_each=WIDE.for_each)
        jobs.append(partition.submit("word " * 4200, step=brief))
        assert len(executor.attempts) == 5 + 41 + 20
        partition.run(5, answering=True)
        assert {partition.state(job).status for job in jobs} == {"completed"}


def test_a_job_at_its_own_limit_sizes_only_the_prompts_that_it_starts(monkeypatch):
    monkeypatch.setattr("keelhaul.routing.kv_memory.FIRST_READING_S", 0.0)
    monkeypatch.setattr("keelhaul.executor.run._BRANCHES_BYTES", 70_000)
    sized = []
    monkeypatch.setattr(branching, "_prompt_bytes", lambda _, step: sized.append(step) or 0)
    partition = ScriptedPartition(pool((4, 128)))
    executor = partition.add_executor()
    job = partition.submit("word " * 4200, step=WIDE)
    assert len(executor.attempts) == 3
    partition.run(5, answering=True)
    assert partition.state(job).status == "completed"
    assert sized and len(sized) == len(set(sized))


def test_large_prompts_for_one_model_leave_room_for_those_for_another(monkeypatch):
    monkeypatch.setattr("keelhaul.routing.kv_memory.FIRST_READING_S", 0.0)
    monkeypatch.setattr(branching, "_PROMPT_BYTES", 1 << 20)
    monkeypatch.setattr(branching, "_SMALL_PROMPT_BYTES", 1000)
    partition = ScriptedPartition(pool((4, 128), (4, 128)))
    executor = partition.add_executor()
    first, second = (StepRequest(models=(name,), for_each=WIDE.for_each) for name in ("m0", "m1"))
    for _ in range(5):
        partition.submit("word " * 4200, step=first)
    before = len(executor.attempts)
    partition.submit("word " * 4200, step=second)
    assert len(executor.attempts) > before + 5
