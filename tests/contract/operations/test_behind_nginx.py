"""deploy/nginx.conf in front of a cluster, for a client that never tries twice."""

import http.client
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager

import openai
import pytest
from support.machines import job, machines_in
from support.relay import Way, start_relay
from support.waiting import repeating, within

from keelhaul.client import Client
from keelhaul.config.schema import split_address


def chat(text="Hello"):
    return {"model": "auto", "messages": [{"role": "user", "content": text}]}


@contextmanager
def behind_nginx(folder):
    with machines_in(folder, 3) as machines:
        machines.start_nginx("proxy", machines.founders)
        yield machines


def restart(machines, name):
    assert machines.stop(name) == [0]
    machines.start(name)
    machines.wait_ready(name)


def jobs_at(machines, name):
    return machines.call(name, "/v1/jobs?limit=1000")[1]["jobs"]


def test_a_rolling_restart_fails_no_request(tmp_path):
    def run():
        status, reply = machines.call("proxy", "/v1/jobs", job(steps=2), timeout_s=30)
        if status == 202:
            status, reply = machines.call(
                "proxy", f"/v1/jobs/{reply['id']}?wait=120", timeout_s=130
            )
        return reply["status"] if status == 200 else (status, str(reply))

    with behind_nginx(tmp_path) as machines, repeating(run, threads=6) as results:
        for name in machines.founders:
            assert within(30, lambda seen=len(results): len(results) > seen + 20)  # noqa: B008
            restart(machines, name)
    assert {outcome for _, _, outcome in results} == {"completed"}


def test_a_planned_stop_fails_no_chat(tmp_path):
    with behind_nginx(tmp_path) as machines, ThreadPoolExecutor() as threads:
        long = threads.submit(machines.call, "n1", "/v1/chat/completions", chat("Take 6 s."))
        assert within(10, lambda: jobs_at(machines, "n2"))
        machines.children["n1"].signal(signal.SIGTERM)
        assert within(10, lambda: not machines.is_ready("n1"))
        statuses = [machines.call("proxy", "/v1/chat/completions", chat())[0] for _ in range(12)]
        assert [*statuses, long.result()[0]] == [200] * 13


@pytest.mark.parametrize("path", ["/v1/jobs/{}?wait=8", "/v1/ended?wait=8"])
def test_a_wait_that_is_passed_on_keeps_its_end(tmp_path, path):
    def read():
        began = time.monotonic()
        return machines.call("proxy", path.format(job_id), timeout_s=30)[
            0
        ], time.monotonic() - began

    with behind_nginx(tmp_path) as machines, ThreadPoolExecutor(9) as threads:
        follower = machines.follower()
        job_id = machines.submit("proxy", "Take 400 s.")
        reads = [threads.submit(read) for _ in range(9)]
        time.sleep(6)
        machines.kill(follower)
        statuses, took_s = zip(*(read.result() for read in reads), strict=True)
    assert set(statuses) == {200}
    assert 7.9 < min(took_s) <= max(took_s) < 13


@pytest.mark.heavy
def test_a_silent_node_holds_no_submit_or_read_for_long(tmp_path):
    with behind_nginx(tmp_path) as machines, ThreadPoolExecutor(12) as threads:
        path = f"/v1/jobs/{machines.submit('proxy')}"
        machines.pause(machines.follower())
        calls = [("/v1/jobs", job("x" * size)) for size in [9] * 3 + [7_000_000] * 3]
        calls += [(path, None)] * 6
        replies = [threads.submit(machines.call, "proxy", *each, timeout_s=20) for each in calls]
        assert [reply.result()[0] for reply in replies] == [202] * 6 + [200] * 6
        assert len(jobs_at(machines, "proxy")) == 7


@pytest.mark.heavy
def test_a_silent_node_beside_one_that_refuses_holds_no_later_round(tmp_path):
    with behind_nginx(tmp_path) as machines, ThreadPoolExecutor(12) as threads:
        machines.kill("n2")
        machines.pause("n3")
        assert within(10, lambda: machines.post("n1")[0] == 503)
        replies = threads.map(
            lambda _: machines.call("proxy", "/v1/jobs", job(), timeout_s=45), range(12)
        )
        assert {status for status, _ in replies} <= {503, 504}


@pytest.mark.heavy
@pytest.mark.parametrize("is_repeated", [False, True])
def test_no_chat_wait_or_stream_is_taken_for_a_silent_node(tmp_path, is_repeated):
    with behind_nginx(tmp_path) as machines, ThreadPoolExecutor(12) as threads:
        path = f"/v1/jobs/{machines.submit('proxy', 'Take 26 s.')}"
        calls = [
            ("/v1/chat/completions", chat("Take 26 s.")),
            ("/v1/responses", {"model": "auto", "input": "Take 26 s."}),
            (f"{path}?wait=60", None),
            (f"{path}/events", None),
        ]
        replies = [
            threads.submit(machines.call, "proxy", *each, timeout_s=60) for each in calls * 3
        ]
        if is_repeated:
            assert within(10, lambda: len(jobs_at(machines, "n1")) == 7)
            machines.kill(machines.follower())
        # A stream that has begun breaks with its node.
        statuses = [reply.result()[0] for reply in replies]
        assert {status for n, status in enumerate(statuses) if not is_repeated or n % 4 != 3} == {
            200
        }
        assert "timed out" not in machines.log("proxy")


def test_a_dead_node_turns_no_refusal_into_a_doubt(tmp_path):
    with behind_nginx(tmp_path) as machines:
        machines.kill("n1")
        assert within(30, lambda: all(machines.post("proxy")[0] == 202 for _ in range(30)))
        assert {machines.call("proxy", "/v1/jobs", {})[0] for _ in range(30)} == {422}
        assert {machines.call("proxy", "/v1/jobs/x", method="DELETE")[0] for _ in range(9)} == {404}
        # Each round of the nodes now ends at a dead one.
        machines.kill("n2", "n3")
        machines.start("n2")
        assert within(30, lambda: machines.call("n2", "/healthz")[0] == 200)
        assert {machines.post("proxy")[1]["code"] for _ in range(6)} == {"unavailable"}


def test_a_dead_node_and_one_that_refuses_hide_no_sound_one(tmp_path):
    with machines_in(tmp_path, 1) as machines, ThreadPoolExecutor(16) as threads:
        # It waits for a cluster to form, and answers 503 meanwhile.
        machines.start("waiting", file=machines.file(["waiting", "dead"], "other"))
        assert within(30, lambda: machines.call("waiting", "/healthz")[0] == 200)
        machines.start_nginx("proxy", ["dead", "waiting", "n1"])
        replies = threads.map(
            lambda _: machines.call("proxy", "/v1/jobs/x/cancel", {}), range(2000)
        )
        assert {status for status, _ in replies} == {404}


def test_with_no_node_the_proxy_answers_as_a_node_would(tmp_path):
    with behind_nginx(tmp_path) as machines:
        machines.kill(*machines.founders)
        for path, body in ("/v1/jobs", job()), ("/v1/jobs", None), ("/v1/ended?wait=1", None):
            status, reply = machines.call("proxy", path, body)
            assert (status, reply["code"]) == (504, "outcome_unknown")


def test_a_request_that_a_node_died_with_is_neither_refused_nor_doubled(tmp_path):
    with behind_nginx(tmp_path) as machines, ThreadPoolExecutor(30) as threads:
        follower = machines.follower()

        def send(path, body):
            return [threads.submit(machines.call, "proxy", path, body) for _ in range(6)]

        chats = send("/v1/chat/completions", chat("Take 3 s."))
        assert within(10, lambda: len(jobs_at(machines, follower)) == 6)
        machines.pause(follower)
        # It is large enough for nginx to keep it in a file.
        submits = send("/v1/jobs", job("x" * 100_000))
        assert within(10, lambda: sum(each.done() for each in submits) >= 4)
        bad = send("/v1/jobs", {})
        assert within(10, lambda: sum(each.done() for each in bad) >= 4)
        machines.kill(follower)

        assert [each.result()[0] for each in chats + submits] == [200] * 6 + [202] * 6
        assert {each.result()[0] for each in bad} == {422, 504}
        assert len(jobs_at(machines, "proxy")) == 12


def test_a_broken_connection_to_a_live_node_fails_no_chat(tmp_path):
    with machines_in(tmp_path, 1) as machines, ThreadPoolExecutor() as threads:
        way, at, node = (
            Way(),
            split_address(machines.api("relay")),
            split_address(machines.api("n1")),
        )
        writers, carry = [], way.carry
        way.carry = lambda reader, writer: writers.append(writer) or carry(reader, writer)
        relay = machines.background.run(start_relay(at, node, way, way))
        machines.start_nginx("proxy", ["relay"] * 3)
        reply = threads.submit(machines.call, "proxy", "/v1/chat/completions", chat("Take 4 s."))
        assert within(10, lambda: jobs_at(machines, "n1"))

        async def break_connections():
            for writer in writers:
                writer.close()

        async def stop_relay():
            relay.close()

        machines.background.run(break_connections())
        status = reply.result()[0]
        machines.background.run(stop_relay())
    assert status == 200


def test_a_chat_lasts_as_long_as_a_repeat_at_another_node_waits_for_it(tmp_path):
    def send(node, hang_up_s, **headers):
        headers["Keelhaul-Request-Id"] = "1"
        body = chat("Take 60 s.")
        machines.call(node, "/v1/chat/completions", body, headers=headers, timeout_s=hang_up_s)
        return [each["status"] for each in jobs_at(machines, "n3")]

    with machines_in(tmp_path, 3) as machines:
        send("n1", 1)
        assert send("n2", 5, **{"Keelhaul-In-Doubt": "1"}) == ["accepted"]
        machines.stop("n2")
        assert [each["status"] for each in jobs_at(machines, "n3")] == ["failed"]


@pytest.mark.parametrize("leads", [False, True])
def test_a_chat_is_cancelled_though_its_node_dies_soon_after_the_hang_up(tmp_path, leads):
    with machines_in(tmp_path, 3) as machines:
        node, other, headers = machines.follower(), machines.leader(), {"Keelhaul-Request-Id": "1"}
        if leads:
            node, other = other, node
        machines.call(
            node, "/v1/chat/completions", chat("Take 60 s."), headers=headers, timeout_s=1
        )
        time.sleep(1)
        machines.kill(node)
        # A new leader first waits to hear of any repeat.
        limit_s, failed = 16 if leads else 6, "/v1/jobs?status=failed"
        assert within(limit_s, lambda: machines.call(other, failed)[1].get("jobs"))


def test_a_job_that_was_refused_as_unavailable_does_not_exist(tmp_path):
    with behind_nginx(tmp_path) as machines, ThreadPoolExecutor(60) as threads:
        leader = machines.leader()
        followers = [name for name in machines.founders if name != leader]
        # The followers crash, and the leader saves the jobs and crashes. It returns last.
        machines.pause(*followers)
        replies = {
            tag: threads.submit(machines.call, "proxy", "/v1/jobs", job(tags=[tag]), timeout_s=60)
            for tag in (f"t{number}" for number in range(60))
        }
        time.sleep(0.3)
        machines.pause(leader)
        machines.kill(*followers)
        machines.start(*followers)
        assert within(30, lambda: all(machines.call(n, "/healthz")[0] == 200 for n in followers))
        machines.kill(leader)
        refused = [tag for tag, reply in replies.items() if reply.result()[0] == 503]
        machines.start(leader)
        machines.wait_ready(*machines.founders)
        assert not [tag for tag in refused if machines.call("n1", f"/v1/jobs?tag={tag}")[1]["jobs"]]


def test_a_chat_whose_caller_hangs_up_is_cancelled(tmp_path):
    with behind_nginx(tmp_path) as machines:
        assert (
            machines.call("proxy", "/v1/chat/completions", chat("Take 60 s."), timeout_s=2)[0] == 0
        )
        assert within(
            10, lambda: [each["status"] for each in jobs_at(machines, "n1")] == ["failed"]
        )


@pytest.mark.parametrize("crashes", [False, True])
def test_only_a_whole_stream_passes_for_one_over_http_1_0(tmp_path, crashes):
    with machines_in(tmp_path, 1) as machines:
        machines.start_nginx("proxy", ["n1"] * 3, http_version="1.0")
        with openai.OpenAI(base_url=f"{machines.url('proxy')}/v1", api_key="-") as client:
            stream = client.chat.completions.create(**chat("Take 2 s."), stream=True)
            assert next(chunk for chunk in stream if chunk.choices[0].delta.content)
            if crashes:
                machines.kill("n1")
                with pytest.raises(openai.APIError):
                    list(stream)
            else:
                assert list(stream)[-1].choices[0].finish_reason == "stop"


def test_any_tag_can_be_cancelled_and_erased(tmp_path):
    tags = ["a\0b", "../../../a", "..", "cancel"]
    with machines_in(tmp_path, 1) as machines, Client(machines.url("proxy")) as client:
        machines.start_nginx("proxy", ["n1"] * 3)
        for tag in tags:
            machines.submit("proxy", "Take 60 s.", tags=[tag])
        assert [(client.cancel_tag(tag), client.delete_tag(tag)) for tag in tags] == [(1, 1)] * 4


def test_a_body_that_is_too_large_for_the_proxy_gets_the_usual_error(tmp_path):
    with machines_in(tmp_path, 1) as machines:
        machines.start_nginx("proxy", ["n1"] * 3)
        for path in "/v1/jobs", "/v1/chat/completions":
            status, reply = machines.call("proxy", path, {}, headers={"Content-Length": "70000000"})
            assert status == 413 and isinstance(reply, dict), reply
            assert reply["code"] == reply["error"]["code"] == "too_large"


@pytest.mark.heavy
def test_a_stream_that_was_passed_on_ends_if_its_node_falls_silent(tmp_path):
    with machines_in(tmp_path, 1) as machines:
        path = f"/v1/jobs/{machines.submit('n1', 'Take 400 s.')}/events"
        machines.start_nginx("proxy", ["dead", "n1", "n1"])
        with ExitStack() as stack:
            streams = []
            # The dead node is passed over for a while after each failure.
            while path not in machines.log("proxy"):
                assert len(streams) < 30
                time.sleep(0.3)
                link = http.client.HTTPConnection(machines.api("proxy"), timeout=40)
                stack.enter_context(closing(link)).request("GET", path)
                streams.append(link.getresponse())
            machines.pause("n1")
            for stream in streams:
                with pytest.raises(http.client.IncompleteRead):
                    stream.read()
