"""Logs, spans, metrics and stored jobs hold no key, and logs no text of a job."""

import json

import pytest
from msgspec.structs import replace
from support.machines import Machines, machines_in
from support.scripted_server import ScriptedServer, answering, reply
from support.waiting import within

from keelhaul.local.ports import free_ports

KEY = "k3y-0f-the-s3rver"
PRIVATE = "diabetes"


class Collector(ScriptedServer):
    """Keeps the bytes of the spans that it is sent."""

    received = b""

    async def _serve(self, reader, writer):
        writer.write(reply(200, headers=b"Connection: close\r\n")[0])
        while data := await reader.read(1 << 16):
            self.received += data
        writer.close()


def test_a_key_in_a_servers_url_is_written_nowhere(tmp_path):
    with Machines(tmp_path) as machines:
        collector = machines.background.run(Collector().__aenter__())
        dead = f"http://127.0.0.1:{free_ports(1)[0]}/v1"
        urls = tuple(f"{url}?key={KEY}" for url in (machines.servers["only"].url, dead))
        env = {
            "OTEL_EXPORTER_OTLP_ENDPOINT": collector.url.removesuffix("/v1"),
            "OTEL_BSP_SCHEDULE_DELAY": "200",
        }
        file = machines.file(["n1"], models=(replace(machines.models[0], servers=urls),))
        machines.start("n1", file=file, env=env)
        machines.wait_ready("n1")
        jobs = json.dumps(machines.completed("n1", 3))
        assert within(30, lambda: dead in machines.call("n1", "/metrics")[1])
        assert within(30, lambda: dead in machines.log("n1"))
        assert within(30, lambda: b"keelhaul.server" in collector.received)
        written = {
            "jobs": jobs,
            "log": machines.log("n1"),
            "metrics": machines.call("n1", "/metrics")[1],
            "spans": collector.received.decode("latin-1"),
        }
        machines.background.run(collector.__aexit__())
    assert [place for place, text in written.items() if KEY in text] == []


@pytest.mark.parametrize(
    "answer",
    [
        lambda body: reply(500, {"error": f"Cannot process {body['messages'][-1]['content']}"}),
        lambda body: answering(json.dumps({PRIVATE: "yes"})),
        lambda body: answering(json.dumps({f"has_{PRIVATE}": "yes"})),
    ],
    ids=["quoted by the server", "a name in the output", "a name in the schema"],
)
def test_a_failing_servers_line_in_the_log_holds_no_text_of_a_job(tmp_path, answer):
    number = {"type": "integer"}
    schema = {"properties": {f"has_{PRIVATE}": number}, "additionalProperties": number}
    step = {"response_format": {"type": "json_schema", "json_schema": {"schema": schema}}}
    with machines_in(tmp_path, 1, answer=answer) as machines:
        for _ in range(8):
            machines.call("n1", "/v1/jobs", {"input": f"Ada has {PRIVATE}", "steps": [step]})
        assert within(30, lambda: "a server is failing" in machines.log("n1"))
        assert PRIVATE not in machines.log("n1")
