"""A live stream is ended as `stream_superseded` only if its text is not the job's answer.

docs/api.md, Streaming: when the process that runs the step is lost, the step runs again, and "if
the new text begins with what was sent, the stream goes on". Here the first attempt has sent nothing
when its node is paused or cut off, so all that the caller gets is the text that is committed.
"""

import itertools
import threading
import time

import openai
import pytest
from support.machines import machines_in
from support.scripted_server import DONE, END, HEAD, delta, finish, framed
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


class Model:
    """Its first request thinks until it is told to speak. Each request has text of its own."""

    def __init__(self):
        self.numbers, self.asked, self.speak = (
            itertools.count(),
            threading.Event(),
            threading.Event(),
        )

    def __call__(self, body):
        if body["messages"][0]["content"] != "Explain.":
            yield from [HEAD, 1.5, framed(delta("Fine.") + finish() + DONE) + END]
            return
        number = next(self.numbers)
        self.asked.set()
        yield HEAD
        while number == 0 and not self.speak.is_set():
            yield 0.05
        for word in range(40):
            yield framed(delta(f"request{number}-word{word} "))
            yield 0.2
        yield framed(finish() + DONE) + END


def executor(m):
    def find():
        return next((name for name, load in m.loads("n1").items() if load["jobs_in_flight"]), None)

    return within(10, find)


def stream_through(tmp_path, fault, *, returns):
    model, pieces, ending = Model(), [], {}
    with machines_in(tmp_path, 3, answer=model, relays=fault == "cut") as m:
        time.sleep(2)
        warm_up = m.submit("n1")
        runs_jobs = executor(m)
        m.call("n1", f"/v1/jobs/{warm_up}?wait=10")
        sound = next(name for name in m.founders if name != runs_jobs)

        def chat():
            messages = [{"role": "user", "content": "Explain."}]
            with openai.OpenAI(base_url=f"{m.url(sound)}/v1", api_key="x", max_retries=0) as client:
                try:
                    create = client.chat.completions.create
                    for chunk in create(model="auto", messages=messages, stream=True):
                        ending["id"] = chunk.id
                        pieces.extend(filter(None, [chunk.choices[0].delta.content]))
                except openai.APIError as error:
                    ending["error"] = f"{error.code}: {error.message}"

        (caller := threading.Thread(target=chat)).start()
        assert model.asked.wait(10) and executor(m) == runs_jobs
        time.sleep(1)
        m.isolate(runs_jobs) if fault == "cut" else m.pause(runs_jobs)
        time.sleep(0.3)
        model.speak.set()
        # The step has moved to another node, and the caller is reading that attempt's text.
        assert within(30, lambda: len(pieces) >= 3), ending
        if returns:
            m.mend() if fault == "cut" else m.resume(runs_jobs)
        caller.join(60)
        job = m.call(sound, f"/v1/jobs/{ending['id']}?wait=30", timeout_s=45)[1]

    sent = "".join(pieces)
    assert job["status"] == "completed" and sent.startswith("request1-"), (job, sent)
    assert (ending.get("error"), sent) == (None, job["output"]), (
        f"Expected the whole answer, since the process that streamed it was never lost. The caller "
        f"got {sent!r} and then {ending.get('error')!r}. The output begins {job['output'][:90]!r}."
    )


@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_a_node_that_returns_does_not_end_a_sound_stream(tmp_path, fault):
    stream_through(tmp_path, fault, returns=True)


@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_control_the_node_stays_away(tmp_path, fault):
    stream_through(tmp_path, fault, returns=False)
