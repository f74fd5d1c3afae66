"""A conversation's text is stored once, and no client can tell, whatever happens to the nodes."""

import base64
import json
import random
import shutil
import time

import pytest
from support.disk_faults import flip_bit
from support.faulty_bucket import NEEDS_WEED, objects, only_in_the_bucket
from support.job_calls import ended
from support.machines import machines_in, unique_answer
from support.power_loss import Disk, TracedMachines, read_trace
from support.recovering import back_up, recover, restore
from support.stored_jobs import feed, files_holding, only_archived, patiently
from support.waiting import within

from keelhaul.config.schema import Cluster
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

TURN_BYTES = 9000


class Conversation:
    """Its text is random, so that it takes `TURN_BYTES` a turn however it is compressed."""

    def __init__(self, m, seed, **fields):
        self.m, self.fields, self.random = m, fields, random.Random(seed)
        self.messages, self.sent = [], {}

    def question(self, words=""):
        return base64.b85encode(self.random.randbytes(TURN_BYTES)).decode() + words

    def start(self, node, words=""):
        answer = [{"role": "assistant", "content": "An answer."}] * bool(self.messages)
        self.messages = [*self.messages, *answer, {"role": "user", "content": self.question(words)}]
        body = {"messages": self.messages, "steps": [{"instruction": "Answer."}], **self.fields}
        key = self.random.randbytes(8).hex()
        status, job = patiently(self.m, node, "/v1/jobs", body, key=key, seconds=60)
        assert status in (200, 202), job
        self.sent[job["id"]] = body, key
        return job["id"]

    def go_on(self, node, turns):
        for _ in range(turns):
            assert ended(self.m, self.start(node), node)["status"] == "completed"
        return self

    def delete(self, node, ids):
        for job_id in ids:
            assert patiently(self.m, node, f"/v1/jobs/{job_id}", method="DELETE")[0] in (204, 404)
            del self.sent[job_id]

    def check(self, *nodes):
        for node in nodes:
            for job_id, (body, _) in self.sent.items():
                assert shown_messages(self.m, node, job_id) == body["messages"]


def shown_messages(m, node, job_id):
    status, job = patiently(m, node, f"/v1/jobs/{job_id}?include=request", seconds=60)
    assert status == 200, job
    return job["request"]["messages"]


def is_stored(m, nodes, ids):
    """Whether any node's archive has one of these jobs, or the text that it added."""
    return any(files_holding(m.folder(node), job_id) for node in nodes for job_id in ids)


def archived_bytes(m, node, last_ids):
    assert within(60, lambda: all(is_stored(m, [node], [job_id]) for job_id in last_ids))
    return sum(path.stat().st_size for path in m.folder(node).glob("*/archive/segments/*.rows"))


def test_every_protocol_stores_a_turn_once_and_tenants_share_nothing(tmp_path):
    with machines_in(tmp_path, 1) as m:
        ids, turns = [], 12
        for seed, (path, headers, tenant) in [
            (1, ("chat/completions", {}, "a")),
            (1, ("chat/completions", {}, "b")),
            (2, ("messages", {"Keelhaul-Session": "s"}, "a")),
            (3, ("responses", {}, "a")),
        ]:
            talk, messages, last = Conversation(m, seed), [], None
            for _ in range(turns):
                messages.append({"role": "user", "content": talk.question()})
                body = {"messages": messages, "max_tokens": 99}
                if path == "responses":
                    body = {"input": messages[-1:], "previous_response_id": last}
                body |= {"model": "auto", "tenant": tenant}
                status, reply = patiently(m, "n1", f"/v1/{path}", body, headers=headers)
                assert status == 200, reply
                last = reply["id"]
                messages.append({"role": "assistant", "content": "An answer."})
            ids.append(m.call("n1", "/v1/jobs?limit=1")[1]["jobs"][0]["id"])
            shown = shown_messages(m, "n1", ids[-1])
            assert shown[::2] == messages[::2] and len(shown) == len(messages) - 1
        # A first turn is stored by itself too. Whole, the turns would take six times as much.
        assert 4 * turns < archived_bytes(m, "n1", ids) / TURN_BYTES < 4 * turns * 1.5
        listed = [job["id"] for job in m.call("n1", "/v1/jobs?limit=1000")[1]["jobs"]]
        assert len(listed) == 4 * turns and sorted(feed(m, "n1")) == sorted(listed)
        assert sum(row["ended"] for row in m.call("n1", "/v1/report")[1]["rows"]) == 4 * turns


def test_a_turn_outlives_the_others_and_takes_their_text_with_it(tmp_path):
    with machines_in(tmp_path, 1) as m:
        talk = Conversation(m, 1).go_on("n1", 6)
        ids = list(talk.sent)
        assert within(60, lambda: is_stored(m, ["n1"], ids[-1:]))
        talk.delete("n1", [*ids[:3], *ids[4:]])
        assert within(60, lambda: not is_stored(m, ["n1"], ids[4:]))
        talk.check("n1")
        body, key = talk.sent[ids[3]]
        assert m.call("n1", "/v1/jobs", body, key=key)[1]["id"] == ids[3]
        other = body | {"messages": [{"role": "user", "content": "No."}, *body["messages"][1:]]}
        assert m.call("n1", "/v1/jobs", other, key=key)[1]["code"] == "key_reused"
        assert m.call("n1", f"/v1/jobs/{ids[3]}/feedback", {"correct": True})[0] < 300
        talk.delete("n1", [ids[3]])
        assert within(60, lambda: not is_stored(m, ["n1"], ids))
        talk.go_on("n1", 1).check("n1")
        assert "raised an error" not in m.log("n1")


@pytest.mark.slow
def test_damage_costs_a_lone_node_only_what_it_held_and_can_be_deleted(tmp_path):
    with machines_in(tmp_path, 1) as m:
        talk = Conversation(m, 1).go_on("n1", 6)
        ids = list(talk.sent)
        only_archived(m, ["n1"], 1)
        # A row names its job after its records, and a part's row comes before its job's.
        (rows,) = files_holding(m.folder("n1"), ids[-1])
        content = rows.read_bytes()
        for at in content.rindex(ids[2].encode()), content.rindex(ids[5].encode()):
            flip_bit(rows, at)
        for at in content.index(ids[4].encode()), content.index(ids[5].encode()):
            flip_bit(rows, at)

        def statuses(query):
            return [m.call("n1", f"/v1/jobs/{job_id}{query}")[0] for job_id in ids]

        assert statuses("") == [200, 200, 503, 200, 200, 503]
        assert statuses("?include=request") == [200, 200, 503, 200, 503, 503]
        talk.delete("n1", [ids[2], ids[4], ids[5]])
        talk.check("n1")
        assert within(60, lambda: not is_stored(m, ["n1"], [each[1:] for each in ids[4:]]))
        back_up(m, "n1")


@pytest.mark.slow
def test_turns_survive_a_fail_over_a_backfill_a_repartition_and_a_recovery(tmp_path):
    prompts = []

    def answer(body):
        prompts.append(json.dumps(body["messages"]))
        return unique_answer(body)

    with machines_in(tmp_path, 3, answer=answer) as m:
        nodes, leader = m.founders, m.leader()
        talk = Conversation(m, 1).go_on(leader, 4)
        running = talk.start(leader, " Take 4 s.")
        talk.delete(leader, list(talk.sent)[:3])
        m.kill(*nodes)
        prompts.clear()
        m.start(*nodes)
        assert ended(m, running, leader, 90)["status"] == "completed"
        assert any(all(each["content"] in seen for each in talk.messages) for seen in prompts)

        m.wait_ready(*nodes)
        m.kill(leader)
        shutil.rmtree(m.folder(leader))
        m.start(leader)
        m.wait_ready(*nodes)
        talk.go_on(leader, 3).check(*nodes)
        m.repartition(2, leader)
        talk.go_on(leader, 6).check(*nodes)

        assert within(60, lambda: not list(m.folder(leader).glob("*/incomplete")))
        running = talk.start(leader, " Take 4 s.")
        back_up(m, leader)
        m.kill(*nodes)
        restore(m, "alone", leader)
        recover(m, "alone", name=leader)
        assert ended(m, running, "alone", 90)["status"] == "completed"
        talk.check("alone")
        talk.delete("alone", ids := list(talk.sent))
        assert within(60, lambda: not files_holding(m.folder("alone"), "text of job_")), ids


@pytest.mark.slow
def test_text_expires_with_the_last_turn_that_has_it(tmp_path):
    with machines_in(tmp_path, 1, cluster=Cluster(workers=1, retention_s=12)) as m:
        talk = Conversation(m, 1).go_on("n1", 3)
        *early, last = *talk.sent, talk.start("n1", " Take 3 s.")
        long_running = Conversation(m, 2).go_on("n1", 2)
        ids = [*early, last, *long_running.sent]
        running = long_running.start("n1", " Take 600 s.")
        while (reply := m.call("n1", f"/v1/jobs/{last}?include=request"))[0] != 404:
            assert reply[0] == 200 and reply[1]["request"]["messages"] == talk.messages
            time.sleep(0.1)
        assert within(90, lambda: not is_stored(m, ["n1"], ids))
        assert shown_messages(m, "n1", running) == long_running.messages


@pytest.mark.heavy
@pytest.mark.idle
@NEEDS_WEED
def test_turns_are_read_from_the_bucket_and_erased_from_it(tmp_path):
    with (
        running_seaweed(tmp_path / "seaweed") as seaweed,
        machines_in(tmp_path, 1, archive=(settings := seaweed.settings(local_s=12))) as m,
    ):
        talk = Conversation(m, 1, tags=["user-17"]).go_on("n1", 20)
        ids = list(talk.sent)

        def turns_in_the_bucket():
            """An erased row is zeros."""
            stored = objects(Bucket.of(settings))
            parts = [part for name, part in stored.items() if not name.endswith("/index")]
            return sum(len(part) - part.count(0) for part in parts) / TURN_BYTES

        only_in_the_bucket(m, ["n1"], ids)
        assert 20 < turns_in_the_bucket() < sum(range(20))
        talk.delete("n1", ids[:-2])
        talk.check("n1")
        erase = m.bounded("n1", "/v1/tags/user-17")
        assert patiently(m, "n1", erase, method="DELETE")[1] == {"jobs": 2, "done": True}
        assert within(90, lambda: turns_in_the_bucket() < 0.5)


@pytest.mark.heavy
@pytest.mark.idle
def test_a_power_loss_keeps_confirmed_turns_and_leaves_no_text_without_a_job(tmp_path):
    with TracedMachines(tmp_path) as m:
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        talk, draw, moments = Conversation(m, 1), random.Random(1), []
        for _ in range(24):
            before, began_at = dict(talk.sent), m.trace.stat().st_size
            if len(talk.sent) < 3 or draw.random() < 0.6:
                talk.go_on("n1", 1)
            else:
                talk.delete("n1", [draw.choice(list(talk.sent)[-3:])])
            # The archive is written between requests.
            time.sleep(0.3)
            kept = {job_id: before[job_id] for job_id in before if job_id in talk.sent}
            moments.append((draw.randint(began_at, m.trace.stat().st_size), kept))
        m.kill("n1")
        events = read_trace(m.trace)
        for end, talk.sent in moments[3::4]:
            disk = Disk().follow([event for event in events if event.end <= end])
            disk.lose_power("journal", draw).write_to(m.disks)
            m.new_trace()
            m.start("n1")
            m.wait_ready("n1")
            talk.check("n1")
            listed = [job["id"] for job in patiently(m, "n1", "/v1/jobs?limit=100")[1]["jobs"]]
            assert all(ended(m, job_id)["status"] == "completed" for job_id in listed)
            talk.sent = dict.fromkeys(listed)
            talk.delete("n1", listed)
            assert within(60, lambda: not files_holding(m.folder("n1"), "text of job_"))
            m.kill("n1")
