"""The guards against harmful jobs and broken servers must not hold up or fail sound jobs."""

import itertools
import time
from collections import Counter
from functools import partial

import pytest
from support.job_calls import accept, ended
from support.machines import Machines, unique_answer
from support.model_servers import PAID, answer, chats, listing, model, refusal, said, taking
from support.scripted_server import DONE, END, HEAD, RESET, answering, event, framed
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
ONE = [{"instruction": "Answer."}]


def each(items):
    return [{"instruction": "Review.", "for_each": {"items": list(items)}}]


def start(m, *models):
    m.models = models
    m.start("n1", file=m.file(["n1"]))
    m.wait_ready("n1")
    time.sleep(2)


def completes(m, job):
    job = ended(m, job["id"], wait_s=70)
    assert job["status"] == "completed", job["error"]


def model_dies(folder, items):
    with Machines(folder) as m:
        small, large = ([m.add_server() for _ in range(8)] for _ in range(2))
        fields = {"slots": 2, "side_requests": False}
        start(m, model("small", *small, **fields), model("large", *large, **fields))
        job = accept(m, each(range(items)), "Take 3 s.", timeout_s=20)
        time.sleep(1.5)
        for server in large:
            m.kill_server(server)
        completes(m, job)


def test_a_wide_job_moves_to_another_model_when_its_own_dies(tmp_path):
    model_dies(tmp_path, items=12)


@pytest.mark.control
def test_control_a_narrow_job(tmp_path):
    model_dies(tmp_path, items=2)


def rolling_restart(folder, restarted):
    down, boots = set(), Counter()

    def script(number, request):
        boot = boots[number]
        for _ in range(70 if request.body else 1):  # 14 s to a first token.
            if number in down or boot != boots[number]:
                yield RESET
                return
            yield 0.2 if request.body else 0.0
        yield from answering("OK") if request.body else listing()

    with Machines(folder) as m:
        start(m, model("only", *[m.serve(partial(script, n)) for n in range(16)], slots=4))
        job = accept(m, each(range(40)), timeout_s=65)
        time.sleep(1)
        for number in range(restarted):
            down.add(number)
            boots[number] += 1
            time.sleep(1.2)
            down.remove(number)
        completes(m, job)


def test_a_wide_job_outlives_a_rolling_restart_of_servers(tmp_path):
    rolling_restart(tmp_path, restarted=16)


@pytest.mark.control
def test_control_two_restarts(tmp_path):
    rolling_restart(tmp_path, restarted=2)


def one_error(folder, others_s):
    tries = itertools.count()

    def chat(body):
        fails = "BLIP" in said(body) and not next(tries)
        return refusal(500, "Internal error") if fails else unique_answer(body)

    with Machines(folder) as m:
        servers = [m.add_server(chat) for _ in range(2)]
        start(m, model("only", *servers, slots=1))
        accept(m, ONE, f"Take {others_s} s.")
        assert within(5, lambda: any(map(chats, servers)))
        completes(m, accept(m, ONE, "BLIP", timeout_s=15))


def test_a_step_returns_to_an_idle_server_after_one_error(tmp_path):
    one_error(tmp_path, others_s=40)


@pytest.mark.control
def test_control_the_other_server_comes_free(tmp_path):
    one_error(tmp_path, others_s=2)


def after_bad_items(folder, items):
    def chat(body):
        is_bad = "BAD" in said(body)
        return [0.5, *refusal(500, "Internal error")] if is_bad else answer("hosted", "Fine.")

    with Machines(folder) as m:
        start(m, model("hosted", m.add_server(chat), **PAID))
        bad = accept(m, each(items))
        time.sleep(36)
        completes(m, accept(m, ONE, timeout_s=15))
        assert ended(m, bad["id"], wait_s=0)["status"] == "failed"


def test_one_job_with_some_bad_items_leaves_a_paid_model_in_service(tmp_path):
    after_bad_items(tmp_path, ["good", "BAD1", "BAD2", "BAD3"])


@pytest.mark.control
def test_control_all_its_items_are_bad(tmp_path):
    after_bad_items(tmp_path, ["BAD1", "BAD2", "BAD3"])


def servers_hang(folder, count):
    hung = set()

    def chat(number, body):
        if "WIDE" in said(body) and len(hung) < count:
            hung.add(number)
        return [200.0] if number in hung else taking(0.5)

    with Machines(folder) as m:
        start(m, model("only", *[m.add_server(partial(chat, n)) for n in range(16)], slots=2))
        m.completed("n1", 30)
        completes(m, accept(m, each(range(10)), "WIDE", timeout_s=20))


def test_a_wide_job_leaves_five_hung_servers(tmp_path):
    servers_hang(tmp_path, 5)


@pytest.mark.control
def test_control_one_hangs(tmp_path):
    servers_hang(tmp_path, 1)


def one_model_rejects(folder, script):
    with Machines(folder) as m:
        small = [m.add_server() for _ in range(8)]
        large = [m.add_server(lambda _: script) for _ in range(8)]
        fields = {"slots": 2, "side_requests": False}
        start(m, model("small", *small, **fields), model("large", *large, **fields))
        completes(m, accept(m, each(range(10)), "Take 1 s.", timeout_s=5))


def test_a_wide_job_leaves_a_model_that_says_400_in_its_streams(tmp_path):
    error = event({"error": {"message": "Bad template", "code": 400}})
    one_model_rejects(tmp_path, [HEAD, framed(error + DONE), END])


@pytest.mark.control
def test_control_a_plain_400(tmp_path):
    one_model_rejects(tmp_path, refusal(400, "Bad template"))
