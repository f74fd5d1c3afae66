"""OpenTelemetry spans, as a collector receives them from a real cluster."""

import json
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest
from support.local_cluster import eventually
from support.mock_cluster import mock_cluster
from support.scripted_server import HANG, answering, reply

from keelhaul.client import Client, Step
from keelhaul.local.ports import free_ports

TRACE, CALLER = "4bf92f3577b34da6a3ce929d0e0e4736", "00f067aa0ba902b7"


@pytest.fixture
def collected(monkeypatch):
    spans = []

    class Collector(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            for resource in ExportTraceServiceRequest.FromString(body).resource_spans:
                spans.extend(span for scope in resource.scope_spans for span in scope.spans)
            self.send_response(200)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Collector) as server:
        threading.Thread(target=server.serve_forever).start()
        monkeypatch.setenv("OTEL_EXPORTER_OTLP_ENDPOINT", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", "50")
        yield spans
        server.shutdown()


def facts(span):
    return {a.key: getattr(a.value, a.value.WhichOneof("value")) for a in span.attributes}


def spans_of(collected, job_id, **counts):
    def mine():
        return [span for span in collected if facts(span)["keelhaul.job.id"] == job_id]

    eventually(lambda: Counter(span.name for span in mine()) == counts)
    return sorted(mine(), key=lambda span: (span.name, span.start_time_unix_nano))


def submit(url, text, flags):
    body = json.dumps({"input": text, "steps": [{"instruction": "One."}, {"instruction": "Two."}]})
    headers = {"traceparent": f"00-{TRACE}-{CALLER}-{flags}"}
    with urllib.request.urlopen(
        urllib.request.Request(f"{url}/v1/jobs", body.encode(), headers)
    ) as r:
        return json.load(r)["id"]


def test_a_jobs_spans_form_one_tree_under_its_caller(tmp_path, collected):
    scripts = [reply(500)]

    def play(body):
        if "Hang." in str(body):
            return [HANG]
        return scripts.pop() if scripts else answering("Private output.")

    with mock_cluster(tmp_path, play) as (cluster, servers), Client(cluster.urls) as client:
        job = client.wait(submit(cluster.urls[1], "Private input.", "01"))
        chats = [request for request in servers["small"].requests if request.method == "POST"]
        *attempts, whole, first, second = spans_of(collected, job.id, job=1, step=2, attempt=3)
        assert {span.trace_id.hex() for span in collected} == {TRACE}
        assert whole.parent_span_id.hex() == CALLER
        assert first.parent_span_id == second.parent_span_id == whole.span_id
        assert [a.parent_span_id for a in attempts] == [first.span_id] * 2 + [second.span_id]
        assert [facts(a).get("error.type") for a in attempts] == ["broken", None, None]
        assert [chat.headers["traceparent"] for chat in chats] == [
            f"00-{TRACE}-{attempt.span_id.hex()}-01" for attempt in attempts
        ]

        unsampled = client.wait(submit(cluster.urls[1], "Hello.", "00"))
        assert servers["small"].requests[-1].headers.get("traceparent", "-00").endswith("-00")

        cancelled = client.submit("Hang.", [Step("One.")])
        eventually(lambda: any("Hang." in str(each.body) for each in servers["small"].requests))
        client.cancel(cancelled.id)
        attempt, whole, step = spans_of(collected, cancelled.id, job=1, step=1, attempt=1)
        assert (whole.parent_span_id, facts(whole)["error.type"]) == (b"", "cancelled")
        assert attempt.trace_id == step.trace_id == whole.trace_id
        assert attempt.parent_span_id == step.span_id
    assert unsampled.id not in str(collected)
    assert "Private" not in str(collected)


def test_a_job_keeps_its_trace_through_a_restart_that_sends_the_last_spans(
    tmp_path, collected, monkeypatch
):
    monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", "600000")
    with mock_cluster(tmp_path, lambda _: answering("Done."), nodes=1) as (cluster, _):
        with Client(cluster.urls) as client:
            job = client.run("Hello.", [Step("One.")], open=True)
            cluster.stop()
            cluster.start()
            client.wait(client.append(job, [Step("Two.")], close=True).id)
        cluster.stop()
    *attempts, whole, first, second = spans_of(collected, job.id, job=1, step=2, attempt=2)
    assert first.parent_span_id == second.parent_span_id == whole.span_id
    assert [attempt.parent_span_id for attempt in attempts] == [first.span_id, second.span_id]


def test_a_collector_that_is_down_holds_up_neither_jobs_nor_a_stop(tmp_path, monkeypatch):
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_ENDPOINT", f"http://127.0.0.1:{free_ports(1)[0]}")
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_TIMEOUT", "120")
    with mock_cluster(tmp_path, lambda _: answering("Done."), nodes=1) as (cluster, _):
        with Client(cluster.urls) as client:
            assert client.run("Hello.", [Step("One.")]).output == "Done."
        began = time.monotonic()
        cluster.stop()
        assert time.monotonic() - began < 15


def test_without_a_collector_the_sdk_is_not_imported():
    script = """
import sys
from keelhaul.runtime import node_process, tracing
assert tracing.spans() is None and "opentelemetry" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", script], env={}, check=True)
