"""`keelhaul chaos stories` allows a stop just the time that a workflow's chat or a stream adds."""

import asyncio
import signal
import subprocess
import sys
from time import monotonic

import pytest

from keelhaul_chaos.stories.checks.cluster import exits
from keelhaul_chaos.stories.checks.history import History
from keelhaul_chaos.stories.plans import PLANS
from keelhaul_chaos.stories.record import Call, Life, Record, Request, Submission
from keelhaul_chaos.stories.recorder import cluster as recorder


def with_a_chat(record, steps, at, start):
    record.submissions["J1"] = Submission("J1", "a", None, {"steps": [{}] * steps}, chat=True)
    record.calls.append(chat := Call(0, "chat", at, "a", start, sent={"mark": "J1"}))
    return chat


def is_too_slow(
    took_s, ends_s, *, at="n1", start=-5, end=999, outcome="whole", steps=None, stream=False
):
    """The signal comes at time 0, and the chat's steps end at `ends_s`. Each takes 1 s."""
    life = Life("n1", -60, signal="term", signalled=0, end=took_s, exit_code=0)
    record = Record("single", 1, lives=[life])
    chat = with_a_chat(record, steps or len(ends_s), at, start)
    chat.end, chat.sent["stream"] = end, stream
    record.requests += [
        Request(step, "s", "m", "J1", step, [], ended - 1, ended, ended, outcome=outcome)
        for step, ended in enumerate(ends_s)
    ]
    return bool(list(exits(History(record))))


def test_each_step_but_the_last_begins_the_bound_again():
    assert not is_too_slow(54.9, [20, 45]) and is_too_slow(55.1, [20, 45])
    assert not is_too_slow(79.9, [20, 45, 70]) and is_too_slow(80.1, [20, 45, 70])


def test_no_commit_counts_after_its_chat_has_ended():
    assert not is_too_slow(51.9, [20, 45], end=22) and is_too_slow(52.1, [20, 45], end=22)


def test_nor_after_the_next_step_has_started():
    assert not is_too_slow(50.9, [20, 22]) and is_too_slow(51.1, [20, 22])


def test_a_step_counts_though_its_chat_ends_before_the_next_can_start():
    case = {"ends_s": [20], "steps": 2, "end": 21}
    assert not is_too_slow(50.9, **case) and is_too_slow(51.1, **case)


@pytest.mark.parametrize(
    ("last_text_s", "end", "due_s"),
    [(100, 100, 116), (100, 999, 126), (950, 950, 904)],
    ids=["it ends", "it stalls", "it is endless"],
)
def test_a_flowing_stream_prolongs_the_stop(last_text_s, end, due_s):
    case = {"ends_s": [last_text_s], "end": end, "stream": True}
    assert not is_too_slow(due_s - 0.1, **case) and is_too_slow(due_s + 0.1, **case)


@pytest.mark.parametrize(
    "case",
    [
        {"ends_s": [24], "end": 24, "stream": True},
        {"ends_s": [14], "stream": True},
        {"ends_s": [45], "stream": True, "at": "n2"},
        {"ends_s": [45]},
        {"ends_s": [20]},
        {"ends_s": [-5, 25]},
        {"ends_s": [30.05, 45]},
        {"ends_s": [20, 45], "at": "n2"},
        {"ends_s": [20, 45], "start": 5},
        {"ends_s": [20, 45], "end": 19},
        {"ends_s": [20, 45], "outcome": "error_500"},
    ],
    ids=str,
)
def test_nothing_else_excuses_a_slow_stop(case):
    assert not is_too_slow(29.9, **case) and is_too_slow(30.1, **case)


@pytest.mark.parametrize(("steps", "is_spared"), [(2, True), (1, False)])
async def test_the_recorder_spares_a_stopping_node_only_for_a_workflows_chat(
    tmp_path, monkeypatch, steps, is_spared
):
    monkeypatch.setattr(recorder, "STOP_PATIENCE_S", 0.1)
    monkeypatch.setattr(recorder, "SIGNAL_S", 0.0)
    cluster = recorder.Cluster(PLANS["single"], Record("single", 1), tmp_path)
    chat = with_a_chat(cluster.record, steps, "n1", monotonic())
    deaf = "import signal as s; s.signal(s.SIGTERM, s.SIG_IGN); print(flush=True); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", deaf], start_new_session=True, **pipes) as process:
        process.stdout.readline()
        cluster.running["n1"] = process, (life := Life("n1", monotonic()))
        watcher = asyncio.create_task(cluster.watch(process, life))
        watcher.add_done_callback(lambda _: cluster.forget("n1"))
        stopping = asyncio.create_task(cluster.stop("n1"))
        await asyncio.wait([stopping], timeout=1 if is_spared else 60)
        assert stopping.done() != is_spared
        chat.end = monotonic()
        await stopping
    await cluster.close()
    assert life.exit_code == -signal.SIGKILL
