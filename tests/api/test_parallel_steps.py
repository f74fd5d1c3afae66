"""Parallel steps, items and loops on real nodes, through each way in."""

import json
import re
from pathlib import Path

import pytest
from support.local_cluster import eventually
from support.machines import machines_in, unique_answer
from support.scripted_server import DONE, END, HEAD, delta, finish, framed

from keelhaul.client import Client, ForEach, JobFailed, Repeat, SkipIf, Step, Until
from keelhaul.config.schema import Workflow

GUIDE = Path(__file__).parents[2] / "docs/agent-jobs.md"
ASIDE = Step("Note it. Take 0.5 s.", name="note", needs=())
WORKFLOWS = (
    Workflow("aside", (Step("Take 1 s.", name="reply"), ASIDE), live=True, output_from="reply"),
    Workflow("redo", (Step(name="a", repeat=Repeat("a", Until("PASS"), 2)),), live=True),
    Workflow(
        "empty", (Step(name="a", skip_if=SkipIf("a", "a", ""), repeat=Repeat("a", Until(""), 1)),)
    ),
    Workflow("each", (Step(for_each=ForEach(("x", "y"))),), live=True),
)


def answer(body):
    """A check passes in its second round."""
    text = body["messages"][-1]["content"]
    if not text.endswith("list the mistakes."):
        return unique_answer(body)
    verdict = "PASS" if "A mistake." in text else "A mistake."
    return iter([HEAD, framed(delta(verdict) + finish() + DONE) + END])


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with machines_in(tmp_path_factory.mktemp("graphs"), 1, answer=answer, workflows=WORKFLOWS) as m:
        yield m


def prompts(machines, job_input):
    sent = (request.body for request in machines.servers["only"].requests if request.body)
    texts = (body["messages"][-1]["content"] for body in sent)
    return [text for text in texts if job_input in text]


def test_the_guides_example_runs_and_is_explained(node):
    body = next(
        b for b in re.findall(r"```json\n(.*?)```", GUIDE.read_text(), re.S) if "for_each" in b
    )
    _, accepted = node.call("n1", "/v1/jobs", json.loads(body))
    assert [item["status"] for item in accepted["steps"][0]["items"]] == ["pending"] * 2
    _, job = node.call("n1", f"/v1/jobs/{accepted['id']}?wait=10")
    files, risks, merge, check = job["steps"]
    assert (job["status"], job["version"]) == ("completed", 1 + 2 + 1 + 2 * 2)
    assert json.loads(files["output"]) == [item["output"] for item in files["items"]]
    assert [each["output"] for each in check["rounds"]] == ["A mistake.", "PASS"]
    assert job["output"] == merge["output"] == merge["rounds"][1]["output"]
    seen = [
        *json.loads(files["output"]),
        risks["output"],
        merge["rounds"][0]["output"],
        "A mistake.",
    ]
    assert "\n\n".join(["Review this change.", *seen, "Write one review."]) in prompts(
        node, "Review"
    )
    explained = node.run("explain", job["id"], "--url", node.url("n1")).stdout
    assert "completed, 2 of 2 items" in explained and "check, round 2: " in explained


def test_items_run_together_and_a_watcher_is_told_whose_text_it_gets(node):
    with Client([node.url("n1")]) as client:
        steps = [
            Step(name="list", output=json.dumps({"files": list(range(30))})),
            Step(prompt="{{item}}: Take 1 s.", for_each=ForEach(step="list", field="files")),
        ]
        job = client.submit("Wide.", steps)
        events = list(client.watch(job.id))
    drafts = [event for event in events if hasattr(event, "offset")]
    items = events[-1].steps[1].items
    assert len(items) == 30 and events[-1].duration_s < 5
    assert drafts and {draft.step for draft in drafts} == {1}
    assert all(items[d.item].output.startswith(d.text, d.offset) for d in drafts)


def test_a_failure_closes_every_request_of_the_job(node):
    steps = [
        Step("Take 60 s.", for_each=ForEach((1, 2, 3))),
        Step("Take 0.5 s.", name="prose", needs=()),
        Step(for_each=ForEach(step="prose")),
    ]
    with (
        Client([node.url("n1")]) as client,
        pytest.raises(JobFailed, match="no JSON array") as failed,
    ):
        client.run("Doomed.", steps)
    assert (failed.value.job.error.code, len(prompts(node, "Doomed."))) == ("rejected", 4)
    eventually(lambda: not node.call("n1", "/v1/pool")[1]["servers"][0]["running"], 5)


def test_an_appended_step_need_not_wait_for_one_that_runs(node):
    with Client([node.url("n1")]) as client:
        job = client.submit("Open.", [Step("Take 60 s.")], open=True)
        client.append(job, [Step(needs=())])
        eventually(lambda: client.get(job.id).steps[1].status == "completed", 10)
        assert (client.get(job.id).waiting, len(prompts(node, "Open."))) == (False, 2)
        client.cancel(job.id)


@pytest.mark.parametrize("model", ["aside", "redo", "each"])
def test_a_streamed_chat_carries_only_the_jobs_output(node, model):
    chat = {
        "model": model,
        "stream": True,
        "messages": [{"role": "user", "content": "Take 0.3 s."}],
    }
    _, text = node.call("n1", "/v1/chat/completions", chat)
    chunks = [json.loads(line) for line in re.findall(r"^data: (\{.*)$", text, re.M)]
    pieces = [piece for c in chunks if (piece := c["choices"][0]["delta"].get("content"))]
    job = node.call("n1", f"/v1/jobs/{chunks[0]['id']}")[1]
    assert "".join(pieces) == job["output"] == job["steps"][0]["output"]
    assert (len(pieces) > 1) == (model == "aside")


@pytest.mark.parametrize("model", ["each", "empty"])
def test_a_chat_cannot_ask_a_format_of_an_answer_that_no_model_writes(node, model):
    chat = {"model": model, "messages": [{"role": "user", "content": "Why?"}]}
    status, reply = node.call(
        "n1", "/v1/chat/completions", chat | {"response_format": {"type": "json_object"}}
    )
    assert status == 422 and "`response_format`" in reply["detail"]


def test_each_item_is_committed_once_through_the_leaders_death(tmp_path):
    with machines_in(tmp_path, 3) as machines:
        leader = machines.leader()
        other = next(name for name in ("n1", "n2", "n3") if name != leader)
        items = [f"Item {n}. Take {0.1 * n:.1f} s." for n in range(30)]
        body = {
            "input": "Review.",
            "steps": [{"for_each": {"items": items}}, {"instruction": "Merge."}],
        }
        path = f"/v1/jobs/{machines.call(other, '/v1/jobs', body)[1]['id']}"
        eventually(lambda: machines.call(other, path)[1]["version"] > 8)
        before = machines.call(other, path)[1]["steps"][0]["items"]
        machines.kill(leader)
        eventually(lambda: machines.call(other, path)[1].get("status") == "completed", 40)
        job = machines.call(other, path)[1]
        after, asked = job["steps"][0]["items"], prompts(machines, "Review.")
    done = [n for n, item in enumerate(before) if item["status"] == "completed"]
    assert job["version"] == 32 and 7 < len(done) < 30
    assert all(after[n] == before[n] and asked.count(f"Review.\n\n{items[n]}") == 1 for n in done)
    assert asked[-1] == "\n\n".join(["Review.", *(item["output"] for item in after), "Merge."])
