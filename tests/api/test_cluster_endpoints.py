import re
from pathlib import Path

import yaml
from prometheus_client.parser import text_string_to_metric_families
from support.scripted_api import JOB, SERVERS, assert_problem, report

from keelhaul.routing.interface import ModelLoad, ServerLoad
from keelhaul.telemetry.counters import Counters


def small(index, state, running=0, reserved=0):
    return ServerLoad(SERVERS[index], "small", state, running, reserved)


def load(slots, price, scored):
    return ModelLoad("small", slots, 1, 0, 10, price, 50.0, scored)


async def test_the_pool_lists_every_server_once(api):
    removed = [ServerLoad(f"http://127.0.0.1:{n + 8}", "small", "up", n, 0) for n in (0, 1)]
    api.service.worker_reports = [
        report("a", [small(0, "down"), small(1, "down"), *removed]),
        report("a", [small(0, "up", 2, 300)], worker=1),
        report("c", [small(0, "up", 1, 50)]),
    ]
    pool = (await api.ask("GET", "/v1/pool")).data
    assert [tuple(server.values())[:5] for server in pool["servers"]] == [
        (SERVERS[0], "small", "up", 3, 350),
        (SERVERS[1], "small", "down", 0, 0),
        (SERVERS[2], "large", "unknown", 0, 0),
        ("http://127.0.0.1:9", "small", "up", 1, 0),
    ]
    assert pool["missing_nodes"] == ["b"]


async def test_a_minority_refuses_the_pool_but_gives_its_own_status(api):
    api.service.worker_reports, api.service.not_ready = [report("a")], "Waiting for b."
    assert_problem(await api.ask("GET", "/v1/pool"), 503, "unavailable")
    assert_problem(await api.ask("GET", "/readyz"), 503, "unavailable", "Waiting for b.")
    assert (await api.ask("HEAD", "/healthz")).status == 200
    status = (await api.ask("GET", "/v1/status")).data
    assert not status["majority"] and "no majority" in status["warnings"][0]


async def test_status_warns_of_a_missing_signal_and_a_filling_disk(api):
    counters = Counters(steps_committed={"small": 3})
    api.service.worker_reports = [
        report("a", models=[load(30, 1.0, False)], counters=counters, disk_full_in_s=5 * 3600),
        report("b", models=[load(10, 5.0, False)], disk_full_in_s=2 * 86_400),
    ]
    status = (await api.ask("GET", "/v1/status")).data
    assert (status["models"][0]["slots"], status["models"][0]["price"]) == (40, 2.0)
    warnings = " ".join(status["warnings"])
    assert "node a fills in 5 hours" in warnings and "small has no quality signal" in warnings
    assert "large has no quality" not in warnings
    assert status["nodes"][1]["load"]["disk_full_in_s"] is None, "retention comes first"


async def scrape(api):
    families = text_string_to_metric_families((await api.ask("GET", "/metrics")).data.decode())
    return {(s.name, *s.labels.values()): s.value for f in families for s in f.samples}


async def test_metrics_cover_the_workers_of_this_node_only(api):
    counters = Counters(jobs_accepted=2, jobs_failed={"timed_out": 3})
    counters.job_duration.observe(0.3)
    counters.job_duration.observe(5000)
    api.service.worker_reports = [
        report("a", [small(0, "up")], jobs_in_flight=1),
        report("a", [small(0, "up")], jobs_in_flight=2, counters=counters, worker=1),
        report("b", [small(1, "up")], jobs_in_flight=40),
    ]
    values = await scrape(api)
    assert values["keelhaul_jobs_in_flight",] == 3
    assert values["keelhaul_jobs_accepted_total", "1"] == 2
    assert values["keelhaul_jobs_failed_total", "timed_out", "1"] == 3
    assert values["keelhaul_job_duration_seconds_bucket", "0.5", "1"] == 1
    assert values["keelhaul_job_duration_seconds_bucket", "+Inf", "1"] == 2


async def test_the_servers_metric_sums_over_nodes_to_the_pool(api):
    both = [small(0, "up"), small(1, "failing")]
    api.service.worker_reports = [report(node, both) for node in "ac"]
    scrapes = []
    for api.service.name in "ac":
        scrapes.append(await scrape(api))
    for state in ("up", "failing"):
        assert sum(values.get(("keelhaul_servers", "small", state), 0) for values in scrapes) == 1


async def test_a_stopping_node_leaves_the_count_of_servers_to_another(api):
    api.service.worker_reports = [report("a", is_stopping=True), report("c", [small(0, "up")])]
    counts = []
    for api.service.name in "ac":
        counts.append((await scrape(api))["keelhaul_servers", "small", "up"])
    assert counts == [0, 1]


async def test_a_minority_does_not_say_that_no_server_is_up(api):
    api.service.worker_reports = [report("a", [small(0, "up")])]
    assert not [series for series in await scrape(api) if series[0] == "keelhaul_servers"]


async def test_no_label_comes_from_a_client(api):
    api.service.worker_reports = [report("a", counters=api.service.counters)]
    series = []
    for word in ("one", "two"):
        await api.ask("POST", "/v1/jobs", json=JOB | {"tenant": word, "workflow": word})
        await api.ask("GET", f"/{word}")
        series.append(set(await scrape(api)))
    assert series[0] == series[1]


async def test_the_example_alerts_use_only_metrics_that_exist(api):
    api.service.worker_reports[0].counters = Counters(
        jobs_failed={"x": 1}, attempts_failed={"x": 1}, steps_committed={"small": 1}
    )
    groups = yaml.safe_load((Path(__file__).parents[2] / "deploy/alerts.yml").read_text())["groups"]
    expressions = " ".join(rule["expr"] for group in groups for rule in group["rules"])
    used = set(re.findall(r"keelhaul_\w+", expressions))
    assert used and used <= {name for name, *_ in await scrape(api)}


async def test_a_runner_has_no_disk_metrics(api):
    assert ("keelhaul_disk_free_bytes",) in await scrape(api)
    api.service.worker_reports[0] = report("a", is_runner=True)
    assert not [name for name, *_ in await scrape(api) if "disk" in name]
