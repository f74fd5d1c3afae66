"""A planned stop hands a long step over with its text, or else waits for it."""

import signal
import threading

import openai
import pytest
from support.machines import machines_in
from support.toy_model import ToyModel, is_whole, writers
from support.waiting import within

from keelhaul.config.schema import Cluster

# The first request pauses at `CUT`, with over 4,096 tokens written, but keeps its connection alive.
LENGTH, CUT = 3000, 2900


def cluster(folder, model, **settings):
    def answer(body):
        return model.answer(body, stops=not model.answered)

    pool = {"only": (3, {"slots": 4, "context_tokens": 100_000})}
    return machines_in(folder, 3, pool=pool, answer=answer, cluster=Cluster(workers=1, **settings))


def running(m, model):
    """The node that runs the step, and another."""
    for server in m.pool["only"]:
        server.plays_probes = True
    assert within(30, lambda: model.answered)
    (executor,) = within(
        30, lambda: [n for n, v in m.loads("n1").items() if v.get("jobs_in_flight")]
    )
    return executor, next(name for name in m.founders if name != executor)


@pytest.mark.parametrize("cut", [CUT, 30])
def test_a_step_that_nobody_watches_goes_on_elsewhere_from_its_text(tmp_path, cut):
    may_go_on = (model := ToyModel(LENGTH)).pause_at(cut)
    with cluster(tmp_path, model, drain_s=3) as m:
        job_id = m.submit("n1")
        executor, other = running(m, model)
        assert m.stop(executor) == [0]
        (step,) = m.call(other, f"/v1/jobs/{job_id}?wait=60", timeout_s=70)[1]["steps"]
        may_go_on.set()
    assert is_whole(step["output"], LENGTH) and len(writers(step["output"])) == 2
    assert is_whole(step["output"][: step["routing"][-1]["stem_chars"]], cut)


@pytest.mark.slow
@pytest.mark.idle
def test_by_default_it_waits_for_what_cannot_move_until_a_second_signal(tmp_path):
    """Three clusters stop side by side, since each takes over 30 s."""

    def stream_at(url, texts):
        with openai.OpenAI(base_url=f"{url}/v1", api_key="x", max_retries=0) as client:
            asked = [{"role": "user", "content": "Why?"}]
            for chunk in client.chat.completions.create(model="auto", messages=asked, stream=True):
                texts.append(chunk.choices[0].delta.content or "")

    models = [ToyModel(LENGTH, continues=False) for _ in range(3)]
    ends = [model.pause_at(cut) for model, cut in zip(models, (CUT, CUT, 30), strict=True)]
    for name in "abc":
        (tmp_path / name).mkdir()
    with (
        cluster(tmp_path / "a", models[0]) as waits,
        cluster(tmp_path / "b", models[1]) as hurried,
        cluster(tmp_path / "c", models[2]) as streams,
    ):
        job_id, texts = waits.submit("n1"), []
        hurried.submit("n1")
        (chat := threading.Thread(target=stream_at, args=[streams.url("n1"), texts])).start()
        (executor, other), (second, _) = running(waits, models[0]), running(hurried, models[1])
        assert within(30, lambda: texts)
        for m, name in (waits, executor), (hurried, second), (streams, "n1"):
            m.children[name].signal(signal.SIGTERM)
        chat.join(32)
        assert waits.alive(executor) and hurried.alive(second) and chat.is_alive()
        assert hurried.stop(second) == [0]
        for end in ends:
            end.set()
        chat.join(60)
        job = waits.call(other, f"/v1/jobs/{job_id}?wait=60", timeout_s=70)[1]
        assert within(30, lambda: not (waits.alive(executor) or streams.alive("n1")))
    assert is_whole(job["output"], LENGTH) and is_whole("".join(texts), LENGTH)
    assert len(models[0].answered) == len(models[2].answered) == 1
