"""With `drain_s` set as the runbook says, a planned restart breaks no chat.

CHANGELOG: with `cluster.drain_s`, "a rolling restart redoes no step and breaks no chat". Runbook
02: "Set `drain_s` at least 3 s above your longest step." Here a step takes 3 s, and `drain_s` is 8.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest
from support.machines import machines_in

from keelhaul.config.schema import Cluster, Workflow
from keelhaul.jobs.request import StepRequest

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

SETTINGS = {
    "cluster": Cluster(workers=1, drain_s=8),
    "workflows": (Workflow("code-review", (StepRequest("Take 3 s."),) * 6),),
}


def chat(url, is_streamed):
    asked = {"model": "code-review", "messages": [{"role": "user", "content": "Review this."}]}
    # With the package's own retries, as a service would have them.
    with openai.OpenAI(base_url=f"{url}/v1", api_key="x") as client:
        try:
            made = client.chat.completions.create(**asked, stream=is_streamed)
            return ([*made][-1] if is_streamed else made).choices[0].finish_reason
        except openai.APIError as error:
            return f"{error.code}: {error.message}"


def check(tmp_path, *, stops):
    with machines_in(tmp_path, 3, **SETTINGS) as m, ThreadPoolExecutor(12) as threads:
        m.start_nginx("proxy", m.founders)
        chats = [threads.submit(chat, m.url("proxy"), number % 2 == 0) for number in range(12)]
        time.sleep(3)
        if stops:
            assert list(m.stop(m.follower())) == [0]
        broken = [each.result() for each in chats if each.result() != "stop"]
    assert not broken, f"Expected 12 answers, but {len(broken)} chats broke, as with: {broken[0]}"


def test_stopping_one_node_breaks_no_chat(tmp_path):
    check(tmp_path, stops=True)


def test_control_no_node_stops(tmp_path):
    check(tmp_path, stops=False)
