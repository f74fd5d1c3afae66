"""OpenAI's Codex program, with only its provider changed, on a real cluster."""

import json
import os
import shutil
import subprocess

import pytest
from support.machines import machines_in
from support.scripted_server import DONE, answering, delta, finish, streamed

CODEX = os.environ.get("KEELHAUL_CODEX")
SETTINGS = """
model = "auto"
model_provider = "keelhaul"
check_for_update_on_startup = false
analytics.enabled = false
features.plugins = false
[model_providers.keelhaul]
name = "keelhaul"
base_url = "{url}/v1"
request_max_retries = 0
stream_max_retries = 0
"""
GOALS = {"type": "namespace", "name": "goals", "tools": [{"type": "function", "name": "get_goal"}]}


def play(body):
    """Calls a plain tool and then one in a namespace, and repeats what they gave."""
    results = [message["content"] for message in body["messages"] if message["role"] == "tool"]
    calls = [("exec_command", {"cmd": "echo $((6 * 7))"}), ("goals__get_goal", {})]
    offered = {tool["function"]["name"] for tool in body["tools"]}
    calls = [call for call in calls if call[0] in offered]
    if len(results) == len(calls):
        return answering(json.dumps(results))
    function = {"name": calls[len(results)][0], "arguments": json.dumps(calls[len(results)][1])}
    call = {"index": 0, "id": f"c{len(results)}", "type": "function", "function": function}
    return streamed(delta(tool_calls=[call]), finish("tool_calls"), DONE)


def test_a_call_comes_back_in_its_namespace_and_goes_on_in_the_history(tmp_path):
    with machines_in(tmp_path, 1, answer=play) as m:
        history = [{"role": "user", "content": "Go."}]
        body = {"model": "auto", "input": history, "tools": [GOALS]}
        (call,) = m.call("n1", "/v1/responses", body)[1]["output"]
        assert (call["namespace"], call["name"]) == ("goals", "get_goal")
        history += [call, {"type": "function_call_output", "call_id": "c0", "output": "None."}]
        assert (
            m.call("n1", "/v1/responses", body)[1]["output"][0]["content"][0]["text"] == '["None."]'
        )
        sent = [each for each in m.servers["only"].requests if each.method == "POST"][-1].body
        assert sent["messages"][1]["tool_calls"][0]["function"]["name"] == "goals__get_goal"

        searches = {"type": "web_search"}, {"type": "web_search", "external_web_access": True}
        for other in {"type": "function", "name": "goals__get_goal"}, *searches:
            status, refusal = m.call("n1", "/v1/responses", body | {"tools": [GOALS, other]})
            assert (status, "`tools" in refusal["detail"]) == (422, True)


@pytest.mark.heavy
@pytest.mark.skipif(CODEX is None, reason="needs KEELHAUL_CODEX, the path of the codex command")
def test_codex_completes_a_streamed_loop_of_calls(tmp_path):
    with machines_in(tmp_path, 1, answer=play) as m:
        (home := tmp_path / "codex").mkdir()
        (home / "config.toml").write_text(SETTINGS.format(url=m.url("n1")))
        ended = subprocess.run(
            [
                shutil.which(CODEX),
                "exec",
                "--skip-git-repo-check",
                "Go.",
            ],
            cwd=home,
            env={"PATH": os.environ["PATH"], "HOME": str(home), "CODEX_HOME": str(home)},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=120,
        )
        assert ended.returncode == 0, ended.stderr
        echoed, goal = json.loads(ended.stdout)
        assert echoed.strip().endswith("42") and json.loads(goal)["goal"] is None
