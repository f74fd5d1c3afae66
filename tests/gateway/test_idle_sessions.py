"""A session is over after 5 idle minutes, no sooner and no later."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.job_calls import accept, ended
from support.machines import Cluster, Machines, unique_answer
from support.scripted_server import DONE, END, HEAD, delta, finish, framed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, pytest.mark.timeout(700)]
NODES, STEPS = ["n1", "n2", "n3"], [{"instruction": "Answer."}]
WIDE, NARROW = ([f"{kind}-{n}" for n in range(20)] for kind in ("wide", "narrow"))


def answer(body):
    if "Fan" not in str(body["messages"]):
        return unique_answer(body)
    return [HEAD, framed(delta("A ")), 2.0, framed(delta("text.") + finish() + DONE) + END]


def call(m, session, text="A question.", key=None):
    headers = {"Keelhaul-Session": session, "Keelhaul-Deadline": "1000"}
    return accept(m, STEPS, text, headers=headers, key=key)


@pytest.fixture(scope="module")
def seen(tmp_path_factory):
    """By session: its next call's `deadline_s`, and what it should be."""
    found = {}
    folder, cluster = tmp_path_factory.mktemp("m"), Cluster(workers=1, partitions=3)
    with Machines(folder, answer=answer, cluster=cluster) as m, ThreadPoolExecutor(20) as threads:
        m.start(*NODES, file=m.file(NODES))
        m.wait_ready(*NODES)
        began_at = time.monotonic()
        long = {name: call(m, name, "Take 200 s.")["id"] for name in ("deleted", "kept")}
        for name in "repeated", "left":
            call(m, name, key=name)
        for name in WIDE + NARROW:
            count = 150 if name in WIDE else 3
            ids = list(
                threads.map(lambda n, name=name: call(m, name, f"Fan {n}")["id"], range(count))
            )
        for job_id in ids:
            assert ended(m, job_id)["status"] == "completed"
        time.sleep(5)
        quiet_at = time.monotonic()
        for job_id in long.values():
            assert ended(m, job_id, wait_s=300)["status"] == "completed"
        assert m.call("n1", f"/v1/jobs/{long['deleted']}", method="DELETE")[0] == 204
        call(m, "repeated", key="repeated")
        time.sleep(max(began_at + 320 - time.monotonic(), 0))
        for name in long:
            found[name] = call(m, name)["deadline_s"], 1000 - (time.monotonic() - began_at)
        for name in "repeated", "left":
            found[name] = call(m, name)["deadline_s"], 1000
        time.sleep(max(quiet_at + 310 - time.monotonic(), 0))
        for names in NARROW, WIDE:
            jobs = threads.map(lambda name: call(m, name), names)
            for name, job in zip(names, jobs, strict=True):
                found[name] = job["deadline_s"], 1000
        return found


def check(seen, *names):
    wrong = {name: seen[name] for name in names if abs(seen[name][0] - seen[name][1]) > 5}
    assert not wrong, f"{len(wrong)} of {len(names)}: {wrong}"


def test_a_long_call_is_deleted_and_the_next_comes_two_minutes_later(seen):
    check(seen, "deleted")


def test_control_it_is_kept(seen):
    check(seen, "kept")


def test_a_repeat_is_no_further_call(seen):
    check(seen, "repeated")


def test_control_there_is_no_repeat(seen):
    check(seen, "left")


def test_idle_sessions_that_had_150_overlapping_calls_are_over(seen):
    check(seen, *WIDE)


def test_control_they_had_three(seen):
    check(seen, *NARROW)
