"""A planned stop ends a silent request only if its job is better off on another machine."""

import signal

import pytest
from support.job_calls import ended
from support.machines import machines_in
from support.model_servers import said, taking
from support.monitoring import busiest
from support.scripted_partition import ScriptedPartition, pool
from support.scripted_server import HEAD, delta, framed
from support.waiting import within

from keelhaul.config.schema import Cluster


def stopping(servers=(3, 4), writes_s=0, **limits):
    """A partition whose one request is at a stopping executor, and that executor's successor."""
    partition = ScriptedPartition(pool(servers))
    old = partition.add_executor()
    for _ in range(20):
        partition.submit()
        partition.run(0.5)
        partition.answer(old)
    job = partition.submit(**limits)
    (request,) = old.attempts
    new = partition.add_executor(is_runner=False)
    old.drain(partition.now)
    for _ in range(writes_s):
        request.first_heard_at = request.first_heard_at or partition.now
        request.last_heard_at = partition.now
        partition.run(1)
    return partition, job, request, old, new


def moves_after_s(partition, old, most_s):
    for seconds in range(1, most_s + 1):
        partition.run(1)
        assert not partition.bugs
        if not old.runs:
            return seconds
    return None


@pytest.mark.parametrize(
    ("case", "least_s", "most_s"),
    [
        ({"writes_s": 1}, 7, 9),
        ({"writes_s": 1, "servers": (1, 4)}, 7, 9),
        ({"writes_s": 30}, 28, 31),
        ({"timeout_s": 60}, 42, 48),
        ({"timeout_s": 15}, 6, 12),
        ({"deadline_s": 30}, 24, 29),
        ({"deadline_s": 30, "timeout_s": 60}, 42, 48),
    ],
    ids=str,
)
def test_a_job_whose_request_hangs_moves_in_time(case, least_s, most_s):
    partition, job, _, old, new = stopping(**case)
    assert least_s <= (moves_after_s(partition, old, most_s) or -1)
    partition.run(0.5, answering=True)
    assert partition.state(job).status == "completed" and not new.runs


def test_a_job_does_not_wait_for_a_server_that_is_down():
    partition, job, request, old, _ = stopping()
    partition.dead.add(request.server)
    assert moves_after_s(partition, old, 10)
    partition.run(0.5, answering=True)
    assert partition.state(job).status == "completed"


@pytest.mark.parametrize("case", [{}, {"servers": (1, 1), "writes_s": 1}], ids=str)
def test_a_request_stays_if_it_may_be_thinking_or_has_the_only_slot(case):
    partition, job, _, old, _ = stopping(**case)
    assert moves_after_s(partition, old, 25 if case else 200) is None
    partition.answer(old)
    assert partition.state(job).status == "completed"


@pytest.mark.heavy
@pytest.mark.idle
def test_sigterm_does_not_time_out_a_job_whose_request_hangs(tmp_path):
    hung = []

    def answer(body):
        if "The one." in said(body) and not hung:
            hung.append(body)
            return [
                HEAD,
                framed(delta("a ")),
                0.2,
                framed(delta("b ")),
                0.7,
                framed(delta("c")),
                99.0,
            ]
        return taking(0.5)

    models = {"only": ([answer] * 3, {"side_requests": False})}
    with machines_in(tmp_path, 3, pool=models, cluster=Cluster(workers=1, drain_s=600)) as m:
        m.completed("n1", 20)
        job = m.submit("n1", "The one.", timeout_s=60)
        assert within(10, lambda: hung)
        holder = busiest(m)
        m.children[holder].signal(signal.SIGTERM)
        other = next(name for name in m.founders if name != holder)
        assert ended(m, job, other, wait_s=60)["status"] == "completed"
