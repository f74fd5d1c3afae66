"""A second `submit` under one name repeats no job, not even one that was erased."""

import json

from support.machines import machines_in

from keelhaul.client import Client


def test_a_second_run_does_not_bring_back_an_erased_job(tmp_path):
    (file := tmp_path / "job.json").write_text(json.dumps({"input": "Essay", "steps": [{}]}))
    with machines_in(tmp_path, 1) as m, Client(m.url("n1")) as client:
        command = "submit", file, "--json", "--idempotency-key", "nightly", "--url", m.url("n1")
        client.delete(json.loads(m.run(*command).stdout)["id"])
        again = m.run(*command)
        assert again.returncode == 1 and "then deleted" in again.stdout + again.stderr
        assert m.call("n1", "/v1/jobs")[1]["jobs"] == []
