"""An image does not open a free model to a step whose text is too long for it."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.model_servers import PAID, model
from support.pictures import part, picture, text, url_of, user
from support.scripted_server import DONE, delta, finish, streamed, usage
from support.site import Site

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
SEES = {"inputs": ["text", "image"]}


def counted(body):
    """Takes a second, and counts a token for each word."""
    yield 1.0
    yield from streamed(delta("OK"), finish(), usage(2, len(str(body).split()) + 300), DONE)


def form(site, budget, answer=None):
    free = model("own", site.add_server(answer), **SEES, context_tokens=4096, slots=1)
    paid = model("hosted", site.add_server(counted), **SEES, **PAID | {"budget_per_day": budget})
    site.form(["n1"], models=(free, paid))
    time.sleep(2)


def document(words, images):
    logo = part(url_of(picture(size=(32, 32))))
    return [user(text("word " * words), *[logo] * images)]


def code_with_no_money(folder, images):
    with Site(folder) as site:
        form(site, 0)
        job = site.run_job(document(40_000, images), job={"timeout_s": 6}, max_tokens=100)
        return job["error"]["code"]


def test_a_text_that_only_the_paid_model_can_hold_gets_busy(tmp_path):
    assert code_with_no_money(tmp_path, images=1) == "busy"


@pytest.mark.control
def test_control_with_no_image(tmp_path):
    assert code_with_no_money(tmp_path, images=0) == "busy"


def nearly_full(body):
    """The prompt leaves room for 16 tokens, and the server stops where its context ends."""
    return streamed(*[delta("word ")] * 16, finish("length"), usage(16, 4080), DONE)


def slowly(script):
    for piece in script:
        yield from (piece, 0.03)


def second_live_chat(folder, images, budget):
    """The budget covers one worst case at a time, and both chats' real cost many times over."""
    with Site(folder) as site, ThreadPoolExecutor(1) as threads:
        form(site, budget, lambda body: slowly(nearly_full(body)))
        body = {"model": "auto", "messages": document(3_800, images), "max_tokens": 500}
        call = "n1", "/v1/chat/completions", body | {"stream": True}
        first = threads.submit(site.call, *call)
        time.sleep(0.4)
        status, reply = site.call(*call)
        assert '"OK"' in first.result()[1]
        assert status == 200 and '"OK"' in reply and '"error"' not in reply, str(reply)[-400:]


def test_a_live_chat_waits_for_money_that_is_only_held(tmp_path):
    second_live_chat(tmp_path, images=1, budget=0.4)


@pytest.mark.control
def test_control_a_live_chat_with_no_image(tmp_path):
    second_live_chat(tmp_path, images=0, budget=0.12)


@pytest.mark.control
def test_control_a_live_chat_with_money_for_both(tmp_path):
    second_live_chat(tmp_path, images=1, budget=5.0)
