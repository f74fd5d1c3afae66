"""Runs examples/llama-cpp. Opt in by setting KEELHAUL_TEST_GGUF, with llama-server on the PATH."""

import json
import os
import time
from pathlib import Path

import pytest
from click.testing import CliRunner

from keelhaul.cli import main
from keelhaul.client import Client
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.fetch import fetch
from keelhaul.local.ports import free_ports
from keelhaul.local.processes import Child

EXAMPLE = Path(__file__).parents[2] / "examples/llama-cpp"
WEIGHTS = os.environ.get("KEELHAUL_TEST_GGUF")

pytestmark = pytest.mark.skipif(not WEIGHTS, reason="set KEELHAUL_TEST_GGUF to a chat model")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("llama")
    ports = dict(zip(("8080", "7400", "7500"), free_ports(18), strict=False))
    text = (EXAMPLE / "keelhaul.toml").read_text()
    for written, free in ports.items():
        text = text.replace(f":{written}", f":{free}")
    (folder / "keelhaul.toml").write_text(text)
    options = f"--alias smollm2 --parallel 2 --ctx-size 4096 --threads 2 --port {ports['8080']}"
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LLAMA_API_KEY", "example-key")
        server = Child(["llama-server", "--model", WEIGHTS, *options.split()], log=folder / "log")
        try:
            health = f"http://127.0.0.1:{ports['8080']}/health"
            server.wait_until(lambda: fetch(health)[0] == 200, "llama.cpp", time.monotonic() + 60)
            with LocalCluster(folder / "keelhaul.toml", folder / "data") as cluster:
                cluster.start()
                cluster.wait_ready()
                yield cluster
        finally:
            server.kill()


def run(cluster, input, steps=None, **options):
    with Client(cluster.urls) as client:
        return client.wait(client.submit(input, steps, **options).id)


def test_check_passes_and_finds_a_wrong_key(cluster):
    arguments = ["check", "--config", str(cluster.config_path)]
    assert CliRunner().invoke(main, arguments).output.endswith("1 of 1 servers passed\n")
    wrong = CliRunner().invoke(main, arguments, env={"LLAMA_API_KEY": "wrong"})
    assert (wrong.exit_code, "refused the api_key" in wrong.output) == (1, True)


def test_the_example_job_gives_json_built_on_its_first_step(cluster):
    job = run(cluster, **json.loads((EXAMPLE / "job.json").read_text()))
    assert json.loads(job.output) == {"city": "Paris"}
    assert all(0 < step.quality_score <= 1 for step in job.steps)


def test_the_example_workflow_completes(cluster):
    assert run(cluster, "Why is the sky blue?", workflow="explain").status == "completed"


def test_the_default_max_tokens_is_lowered_to_fit(cluster):
    step = {"instruction": "Answer in one sentence.", "sampling": {"temperature": 0}}
    assert "Paris" in run(cluster, "What is the capital of France?", [step]).output


def test_a_prompt_that_cannot_fit_fails_with_the_reason(cluster):
    job = run(cluster, "1 2 3 4 5 " * 500, [{"instruction": "Add these."}])
    assert (job.status, "context" in job.error.message) == ("failed", True)
