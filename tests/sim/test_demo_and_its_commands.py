"""The commands that start processes, run as a user would run them."""

import json
import re
import signal

import psutil
import pytest
from click.testing import CliRunner
from support.certificates import self_signed
from support.local_cluster import eventually, running_cluster

from keelhaul.cli import main
from keelhaul.config.load import load_config
from keelhaul.config.schema import Tls
from keelhaul.local.ports import free_ports
from keelhaul.local.processes import KEELHAUL, Child


@pytest.fixture
def launch(tmp_path):
    started = []
    # A shell starts background commands with SIGINT ignored, and children would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)

    def launch(name, *arguments, until=""):
        child = Child([*KEELHAUL, name, *map(str, arguments)], log=tmp_path / f"{name}.log")
        started.append(child)
        eventually(lambda: until in child.log.read_text() or not child.alive, timeout_s=90)
        assert until in child.log.read_text(), child.last_output()
        return child

    yield launch
    for child in started:
        child.kill()


def result_of(child):
    assert child.wait(200) == 0, child.last_output()
    return json.loads(child.log.read_text().splitlines()[-1])


def is_running(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_the_demo_loses_nothing_when_a_node_is_killed(launch):
    options = "--scale 0.005 --speed 30 --load 0.1 --duration 3 --kill 1 --json"
    result = result_of(launch("demo", *options.split()))
    total = result["load"]["total"]
    assert result["killed"] == ["n3"] and result["reserved_tokens_left"] == 0
    assert total["completed"] == total["acknowledged"] > 0
    assert total["steps"] >= 3 * total["completed"] and result["cpu_ms_a_step"] > 0


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_an_interrupted_demo_leaves_no_process(launch, tmp_path, monkeypatch, number):
    scratch = tmp_path / "scratch"
    scratch.mkdir()
    monkeypatch.setenv("TMPDIR", str(scratch))
    demo = launch("demo", "--scale", 0.005, "--nodes", 1, until="s  offered")
    family = psutil.Process(demo.pid).children(recursive=True)
    assert len(family) >= 7
    demo.signal(number)
    assert demo.wait(30) != 0
    assert eventually(lambda: not any(map(is_running, family)))
    assert number == signal.SIGKILL or not list(scratch.iterdir())


def test_sim_up_and_load_work_together(launch, tmp_path, monkeypatch):
    config = tmp_path / "keelhaul.toml"
    (tmp_path / "queue.py").write_text("raise SystemExit('a file of the user was imported')")
    monkeypatch.chdir(tmp_path)
    options = "--servers", 3, "--nodes", 1, "--speed", 30, "--api-port", free_ports(17).start
    sim = launch("sim", "--config", config, *options, until="servers are ready")
    up = launch("up", "--config", config, "--data", tmp_path / "data", until="cluster is ready")
    options = "--rate", 10, "--duration", 1, "--speed", 30, "--follow", "events", "--json"
    total = result_of(launch("load", "--config", config, *options))["total"]
    assert total["completed"] == total["acknowledged"] > 0
    node = psutil.Process(int(re.search(r"pid (\d+)", up.log.read_text())[1]))
    assert "code-review" in {workflow.name for workflow in load_config(config).workflows}
    launch("up", "--config", config, "--data", tmp_path / "other", until="Cannot listen on")
    assert (up.stop(60), sim.stop(60)) == (0, 0)
    assert not is_running(node)


def test_load_trusts_the_certificate_that_the_nodes_share(launch, tmp_path):
    self_signed(tmp_path)
    settings = {"tls": Tls(certificate="node.pem", private_key="node.key")}
    with running_cluster(tmp_path, nodes=1, speed=30, settings=settings) as (cluster, _):
        options = "--rate", 5, "--duration", 1, "--speed", 30, "--json"
        total = result_of(launch("load", "--config", cluster.config_path, *options))["total"]
    assert total["completed"] == total["acknowledged"] > 0


def test_the_cluster_benchmark_measures_a_node(launch):
    options = "--scale 0.002 --nodes 1 --speed 8 --warmup 1 --measure 2 --drain 1 --json"
    figures = result_of(launch("bench", "cluster", "today", *options.split()))
    assert figures["cpu_ms_a_step"] > 0 and figures["jobs_verified"] > 0
    assert figures["step_gap_p99_ms"] >= figures["step_gap_p50_ms"] > 0
    assert figures["last_token_to_client_p50_ms"] > 0 and figures["elections"] == 0


def test_the_headline_benchmark_verifies_and_times_live_chats(launch):
    options = "--scale 0.002 --nodes 1 --speed 4 --warmup 0.5 --measure 4 --drain 1 --json"
    figures = result_of(launch("bench", "cluster", *options.split()))
    assert figures["scenario"] == "real" and figures["jobs_verified"] > 0
    assert figures["chat_first_text_p50_ms"] > figures["chat_first_token_to_client_p50_ms"] > -5


def test_the_cluster_benchmark_shows_where_the_time_goes(launch):
    options = "--scale 0.002 --nodes 1 --workers 1 --speed 8 --warmup 0.5 --measure 3 --drain 3"
    child = launch("bench", "cluster", "--breakdown", *options.split())
    assert child.wait(200) == 0, child.last_output()
    rows = [line.split(" | ") for line in child.log.read_text().splitlines()]
    means = {name: cells[0] for name, *cells in rows if cells}
    assert float(means["whole"]) > float(means["limit"]) > 0
    assert any(name.startswith("1 leader") for name in means)


def test_the_overload_benchmark_judges_admitted_jobs_in_both_runs(launch):
    options = "--scale 0.002 --nodes 1 --speed 12 --warmup 0.5 --measure 6 --drain 0.5 --json"
    figures = result_of(launch("bench", "cluster", "overload", *options.split()))
    assert figures["admitted_jobs_judged"] > 0 and figures["calm_admitted_jobs_judged"] > 0
    assert figures["jobs_busy"] > 0


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("demo --nodes 4 --kill 2", "at most 1 of 4"),
        ("demo --duration nan", "not a number"),
        ("demo --data {folder}", "is not empty"),
        ("sim --config {file}", "not ours to replace"),
        ("sim --host a --host b", "need the same --port"),
        ("load --rate 1", "--config or --url"),
        ("load --rate 1 --url ftp://127.0.0.1", "not an HTTP address"),
        ("up --config {file} --data {folder}", "mine.toml"),
        ("bench cluster --peer dbos", "NAME=COMMAND"),
    ],
)
def test_a_mistake_is_named(tmp_path, monkeypatch, line, message):
    monkeypatch.setattr(signal, "signal", lambda *_: None)
    file = tmp_path / "mine.toml"
    file.write_text("precious")
    result = CliRunner().invoke(main, line.format(file=file, folder=tmp_path).split())
    assert result.exit_code != 0 and message in result.output
    assert file.read_text() == "precious"
