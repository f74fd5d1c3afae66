"""One tenant's long `prompt` with items must not hold up another's chats on another model."""

import time

import pytest
from support.model_servers import model
from support.scripted_server import answering
from support.site import ACME, ZETA, Site, bearer
from support.waiting import repeating

pytestmark = pytest.mark.heavy

CHAT = {"model": "b", "messages": [{"role": "user", "content": "Hi"}]}


def check(folder, prompt):
    def chat():
        return site.call("n1", "/v1/chat/completions", CHAT, headers=bearer(ZETA), timeout_s=30)[0]

    with Site(folder, answer=lambda _: answering("OK")) as site:
        roomy = model("a", site.add_server(), slots=64, context_tokens=128_000)
        site.form(["n1"], models=(roomy, model("b", site.add_server())))
        step = {"prompt": prompt, "for_each": {"items": list(range(256))}, "models": ["a"]}
        with repeating(chat, 1, 0.2) as chats:
            assert site.send("x", ACME, step=step)[0] == 202
            time.sleep(15)
    slowest_s, statuses = max(end - start for start, end, _ in chats), {s for *_, s in chats}
    assert slowest_s < 3 and statuses == {200}, f"a chat took {slowest_s:.1f} s, got {statuses}"


def test_a_prompt_that_opens_a_long_name(tmp_path):
    check(tmp_path, "{{" + "a" * 8_000_000)


@pytest.mark.control
def test_control_the_same_prompt_without_braces(tmp_path):
    check(tmp_path, "a" * 8_000_000)
