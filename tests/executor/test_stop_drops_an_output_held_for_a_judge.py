"""A planned stop must not throw away a finished output that only waits for its grade.

CHANGELOG.md: with `drain_s`, "a rolling restart redoes no step". docs/model-servers.md: "A judge
that fails or is slow costs only the grade."
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.job_calls import ended
from support.machines import machines_in
from support.model_servers import Gauge, said, taking
from support.monitoring import busiest
from support.open_bugs import open_bug
from support.scripted_server import answering
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def answer(body):
    if body["max_tokens"] == 1:
        return answering("Yes")
    return taking(12.0 if "An essay." in said(body) else 4.0 if "A letter." in said(body) else 0.5)


def run(folder, quality):
    fields = {"quality": quality, "side_requests": False}
    models = {"small": ([answer], fields), "large": ([answer], {"slots": 2, **fields})}
    with machines_in(folder, 3, pool=models, cluster=Cluster(workers=1, drain_s=600)) as machines:

        def runs(model, text):
            bodies = [each.body for each in machines.pool[model][0].requests if each.body]
            return sum(text in said(body) and body["max_tokens"] > 1 for body in bodies)

        # The judge is busy with steps of its own.
        long = {"input": "An essay.", "steps": [{"instruction": "Write.", "min_model": "large"}]}
        for _ in range(2):
            machines.submit("n1", **long)
        assert within(10, lambda: runs("large", "An essay.") == 2)
        time.sleep(3)
        holder = busiest(machines)
        other = next(name for name in machines.founders if name != holder)
        texts = [f"Question {number}." for number in range(8)]
        steps = [{"instruction": "Answer."}]
        ids = [machines.submit("n1", input=t, steps=steps, prefer="speed") for t in texts]
        time.sleep(1.0)
        begun = [text for text in texts if runs("small", text)]
        assert begun
        machines.children[holder].signal(signal.SIGTERM)
        assert all(ended(machines, each, other, wait_s=60)["status"] == "completed" for each in ids)
        counts = [runs("small", text) + runs("large", text) for text in begun]
        attempts = [ended(machines, each, other, wait_s=0)["steps"][0]["attempts"] for each in ids]
        attempts = [count for text, count in zip(texts, attempts, strict=True) if text in begun]
        assert counts == attempts, (
            f"Each step had finished before SIGTERM, and shows {attempts} attempts. "
            f"The servers ran them {counts} times."
        )


def test_a_stop_redoes_no_step_that_waits_for_a_judge(tmp_path):
    run(tmp_path, "judge")


def test_control_no_judge(tmp_path):
    run(tmp_path, "none")


@pytest.mark.parametrize(
    ("stops", "slots"),
    [
        (True, 2),
        (True, 1),
        pytest.param(False, 2, marks=pytest.mark.control),
    ],
)
def test_an_output_that_ends_during_a_stop_is_graded(tmp_path, stops, slots):
    fields, judge = {"quality": "judge", "side_requests": False}, Gauge(answer)
    models = {"small": ([answer], fields), "large": ([judge], {"slots": slots, **fields})}
    with machines_in(tmp_path, 3, pool=models, cluster=Cluster(workers=1, drain_s=600)) as m:
        ids = [m.submit("n1", f"A letter. {number}", prefer="speed") for number in range(8)]
        time.sleep(2)
        holder = busiest(m)
        other = next(name for name in m.founders if name != holder)
        if stops:
            m.children[holder].signal(signal.SIGTERM)
            time.sleep(0.5)
            # The next holder fills all of the judge's slots that it may.
            body = {"input": "A note.", "steps": [{"min_model": "large"}], "deadline_s": 600}
            later = [m.submit(other, **body) for _ in range(8)]
            assert all(ended(m, each, other, wait_s=60)["status"] == "completed" for each in later)
        steps = [ended(m, each, other, wait_s=60)["steps"][0] for each in ids]
    assert judge.most <= slots
    scores = [step["quality_score"] for step in steps if step["model"] == "small"]
    assert scores
    assert None not in scores, "an output was committed without a grade"


@pytest.mark.parametrize(
    ("workers", "chat_count", "stops_holder"),
    [(1, 12, True), (2, 0, True), pytest.param(1, 12, False, marks=open_bug("W215", "broke"))],
)
def test_a_stop_loses_no_output_that_it_has_no_time_to_grade(
    tmp_path, workers, chat_count, stops_holder
):
    """`drain_s` is 4 s above the longest step, and no grade comes in that time."""
    grades, steps, job = [], [], {"prefer": "speed", "deadline_s": 600}
    may_grade = threading.Event()

    def grade():
        grades.append(None)
        while not may_grade.is_set():
            yield 0.1
        yield from answering("Perhaps")

    def serve(body):
        if body["max_tokens"] == 1:
            return grade()
        steps.append(None)
        return taking(6.0)

    def chat():
        body = {"model": "auto", "messages": [{"role": "user", "content": "A letter."}], **job}
        return m.call(stopping, "/v1/chat/completions", body, timeout_s=60)[0]

    fields = {"quality": "judge", "side_requests": False, "quality_timeout_s": 60.0, "slots": 64}
    models = {"small": ([serve], fields), "large": ([serve], fields)}
    with (
        machines_in(tmp_path, 3, pool=models, cluster=Cluster(workers=workers, drain_s=10)) as m,
        ThreadPoolExecutor(12) as threads,
    ):
        ids = [m.submit("n1", f"A note. {number}", **job) for number in range(12)]
        assert within(10, lambda: len(steps) >= len(ids))
        holder = busiest(m)
        stopping = next(name for name in m.founders if (name == holder) == stops_holder)
        other = next(name for name in m.founders if name != stopping)
        chats = [threads.submit(chat) for _ in range(chat_count)]
        assert within(10, lambda: len(steps) >= len(ids) + chat_count)
        m.children[stopping].signal(signal.SIGTERM)
        assert within(30, lambda: not m.alive(stopping))
        may_grade.set()
        assert all(each.result() == 200 for each in chats), "the stop broke a chat"
        assert all(ended(m, each, other, wait_s=60)["status"] == "completed" for each in ids)
    assert grades
    assert len(steps) == len(ids) + chat_count
