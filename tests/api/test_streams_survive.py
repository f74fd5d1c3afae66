"""A live chat goes on from the text that its client has, if its server or its executor is lost."""

import itertools
import threading
from functools import partial

import openai
import pytest
from support.machines import machines_in
from support.scripted_server import CLOSE, HANG
from support.toy_model import TAG_TOKENS, ToyModel, is_whole, writers
from support.waiting import within

pytestmark = pytest.mark.xdist_group("streams-survive")

LENGTH, CUT = 60, 23
_keys = itertools.count()


class Chat(threading.Thread):
    """Chats with one key read one job."""

    def __init__(self, url, key):
        super().__init__(daemon=True)
        self.client = openai.OpenAI(base_url=f"{url}/v1", api_key="x", max_retries=0)
        self.key, self.text, self.id, self.usage, self.error = key, "", None, None, None
        self.start()

    def run(self):
        try:
            for chunk in self.client.chat.completions.create(
                model="auto",
                messages=[{"role": "user", "content": "Why?"}],
                stream=True,
                stream_options={"include_usage": True},
                extra_headers={"Idempotency-Key": self.key},
            ):
                self.id, self.usage = chunk.id, chunk.usage
                self.text += "".join(choice.delta.content or "" for choice in chunk.choices)
        except Exception as error:
            self.error = error
        self.client.close()


@pytest.fixture
def cluster(tmp_path):
    """Its first request for each chat stops at `CUT`, as `model.then` says.

    Tests share none: a server that one has broken would be tried with a copy of the next one's
    request, and the request that did not stop would win.
    """
    model = ToyModel(LENGTH, gap_s=0.005)

    def answer(body):
        return model.answer(body, stops=not model.answered)

    pool = {"only": (4, {"slots": 8})}
    with machines_in(tmp_path, 3, pool=pool, answer=answer) as m:
        for server in m.pool["only"]:
            server.plays_probes = True
        yield m, model


def begin(cluster, then, *, continues=True, at="n1"):
    m, model = cluster
    model.stops_at, model.then, model.continues = CUT, then, continues
    model.answered.clear()
    return Chat(m.url(at), f"chat-{next(_keys)}")


def require_unbroken(m, chat, node, reasoning_tokens=0):
    chat.join(60)
    assert chat.error is None and is_whole(chat.text, LENGTH), (chat.error, chat.text)
    assert len(writers(chat.text)) == 2
    assert (chat.usage.prompt_tokens, chat.usage.completion_tokens) == (
        6,
        LENGTH + reasoning_tokens,
    )
    (step,) = m.call(node, f"/v1/jobs/{chat.id}?wait=10")[1]["steps"]
    assert step["output"] == chat.text
    (committed,) = (each for each in step["routing"] if each["outcome"] == "committed")
    assert is_whole(chat.text[: committed["stem_chars"]], CUT)


@pytest.mark.parametrize("fault", [CLOSE, pytest.param(HANG, marks=pytest.mark.slow)])
def test_a_chat_outlives_its_server(cluster, fault):
    require_unbroken(cluster[0], begin(cluster, fault), "n1")


@pytest.mark.slow
def test_no_text_comes_from_a_server_that_would_start_again(cluster):
    (chat := begin(cluster, CLOSE, continues=False)).join(60)
    assert is_whole(chat.text, CUT) and "had begun to stream" in chat.error.message
    assert len(cluster[1].answered) == 1


@pytest.mark.slow
def test_a_chat_moves_to_an_executor_whose_servers_can_continue(tmp_path):
    """Each executor holds two servers. The first two that are asked to continue cannot."""
    able, unable = ToyModel(LENGTH), ToyModel(LENGTH, continues=False, after_pause=(CLOSE,))
    may_break, asked = unable.pause_at(CUT), {}

    def answer(server, body):
        if body.get("continue_final_message"):
            asked.setdefault(server, able if len(asked) >= 2 else unable)
        return asked.get(server, unable).answer(body, stops=not unable.answered)

    pool = {"only": ([partial(answer, n) for n in range(6)], {"slots": 8})}
    with machines_in(tmp_path, 3, pool=pool) as m:
        for server in m.pool["only"]:
            server.plays_probes = True
        held = 'keelhaul_model_slots{model="only"} 16'
        assert within(30, lambda: all(held in m.call(n, "/metrics")[1] for n in m.founders))
        chat = Chat(m.url("n1"), "moving")
        # A step that has shown nothing would simply start again.
        assert within(30, lambda: is_whole(chat.text, CUT))
        may_break.set()
        require_unbroken(m, chat, "n1")
        assert len(unable.answered) == len(able.answered) == 1


@pytest.mark.parametrize(
    ("fault", "thinks"), [("pause", 0), ("stop", 0), ("kill", 0), ("kill", 40)]
)
@pytest.mark.slow
def test_a_chat_outlives_its_executor(cluster, fault, thinks):
    """The lost executor's request is still open. One that was paused wakes to more of its text.

    One that is stopping has given up its slots by the time that its server breaks off.
    """
    m, model = cluster
    model.thinks = thinks

    def busy():
        return [name for name, load in m.loads("n1").items() if load.get("jobs_in_flight")]

    assert within(30, lambda: m.is_ready(*m.founders) and not busy())
    may_go_on, model.after_pause = threading.Event(), (CLOSE,) * (fault == "stop")
    first = begin(cluster, may_go_on)
    assert within(30, lambda: is_whole(first.text, CUT))
    (executor,) = within(30, busy)
    sound = next(name for name in m.founders if name != executor)
    chat = Chat(m.url(sound), first.key)
    assert within(30, lambda: chat.text == first.text)
    (striking := threading.Thread(target=getattr(m, fault), args=[executor])).start()
    if fault == "stop":
        striking.join(1)
        may_go_on.set()
    assert within(30, lambda: len(model.answered) == 2)
    may_go_on.set()
    if fault == "pause":
        m.resume(executor)
    require_unbroken(m, chat, sound, thinks and thinks + TAG_TOKENS)
    striking.join()
