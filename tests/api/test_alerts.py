from unittest.mock import AsyncMock

import pytest
from support.scripted_api import SERVERS, report

from keelhaul.api.service import ClusterHealth, NodeState
from keelhaul.config.schema import Config, Model
from keelhaul.routing.interface import ModelLoad, ServerLoad
from keelhaul.telemetry.alerts import Alert
from keelhaul.telemetry.counters import Counters, Histogram
from keelhaul.telemetry.vitals import Vitals, VitalsRecorder

HEALTHY = [
    ServerLoad(url, model, "up", 0, 0)
    for url, model in zip(SERVERS, ("small", "small", "large"), strict=True)
]
# The scripted cluster always has one of its three nodes down.
ALWAYS = {"bare_majority", "node_down"}


async def alerts(api, **fields_of_a):
    api.service.worker_reports = [report("a", HEALTHY, **fields_of_a), report("c")]
    status = (await api.ask("GET", "/v1/status")).data
    assert status["warnings"] == [alert["message"] for alert in status["alerts"]]
    return {a["kind"]: a["subjects"] for a in status["alerts"] if a["kind"] not in ALWAYS}


def syncs(slow):
    histogram = Histogram()
    for seconds in [0.001] * 100 + [0.3] * slow:
        histogram.observe(seconds)
    return histogram


@pytest.mark.parametrize(
    ("counted", "expected"),
    [
        ({}, {}),
        ({"jobs_on_time": 950, "jobs_failed": {"cancelled": 500, "timed_out": 5}}, {}),
        ({"requests_refused": {"busy": 5, "not_found": 500}, "sync_duration": syncs(2)}, {}),
        ({"jobs_on_time": 850}, {"jobs_late": []}),
        ({"jobs_failed": {"timed_out": 53}}, {"jobs_failing": ["timed_out"]}),
        ({"requests_refused": {"busy": 50}}, {"requests_refused": ["busy"]}),
        ({"requests_refused": {"internal": 1}}, {"internal_errors": []}),
        ({"sync_duration": syncs(20)}, {"disk_slow": ["a"]}),
        ({"elections_won": 30}, {"leaders_changing": []}),
    ],
)
async def test_what_the_last_minute_cost(api, counted, expected):
    recent = Counters(
        **{"jobs_accepted": 1000, "jobs_completed": 1000, "jobs_on_time": 1000} | counted
    )
    assert await alerts(api, vitals=Vitals(recent, 60.0)) == expected


async def test_a_workers_own_alert_shows_once(api):
    alert = Alert("odd", "ticket", "Something is odd.", ("a",))
    assert await alerts(api, alerts=[alert, alert]) == {"odd": ["a"]}
    assert (await api.ask("GET", "/v1/status")).data["warnings"].count(alert.message) == 1


def recorded(seconds, config_at):
    counters = Counters()
    recorder = VitalsRecorder(counters)
    for second in range(seconds + 1):
        recorder.observe(second, config_at(second))
        counters.jobs_accepted += second < seconds
    return recorder.report(seconds)


def with_servers(count, servers_file="/servers"):
    found = tuple(f"http://{n}" for n in range(count))
    return Config((), (Model("m", found, servers_file=servers_file),))


async def named_as_differing(api, seconds, **configs_at):
    api.service.worker_reports = [
        report(name, vitals=recorded(seconds, config_at)) for name, config_at in configs_at.items()
    ]
    alerts = (await api.ask("GET", "/v1/status")).data["alerts"]
    return [alert["message"].split(" running")[0] for alert in alerts if "_differ" in alert["kind"]]


@pytest.mark.parametrize(("age_s", "named"), [(9, []), (11, ["Node c is"])])
async def test_discovered_servers_may_differ_for_ten_seconds(api, age_s, named):
    def reloaded(second):
        return with_servers(1 + (second >= 100))

    assert (
        await named_as_differing(api, 100 + age_s, a=reloaded, c=lambda _: with_servers(1)) == named
    )
    assert await named_as_differing(api, age_s, a=reloaded, c=lambda _: with_servers(3)) == named


@pytest.mark.parametrize("seconds", range(60, 66))
async def test_a_stale_node_is_named_while_the_servers_keep_changing(api, seconds):
    def scaled(lag_s, **fields):
        return lambda second: with_servers(9 + (second - lag_s) // 6, **fields)

    sound = {"b": scaled(0), "c": scaled(3, servers_file="/elsewhere/servers")}
    assert await named_as_differing(api, seconds, a=scaled(4), **sound) == []
    stale = {"a": lambda _: with_servers(1)}
    assert await named_as_differing(api, seconds, **stale, **sound) == ["Node a is"]


def test_vitals_cover_a_minute():
    vitals = recorded(200, lambda _: with_servers(1))
    assert 60 <= vitals.recent_s == vitals.recent.jobs_accepted <= 66


async def test_servers_are_named_with_their_cause_and_a_changed_model_id(api):
    api.service.worker_reports = [
        report("a", [ServerLoad(SERVERS[0], "small", "failing", 0, 0, "HTTP 402"), *HEALTHY[1:]]),
        report("c", [ServerLoad(SERVERS[2], "large", "up", 0, 0, changed_id=("v1", "v2"))]),
    ]
    warnings = " ".join((await api.ask("GET", "/v1/status")).data["warnings"])
    assert f"1 of 2 servers failing: {SERVERS[0]}. At 1 of them: HTTP 402." in warnings
    assert f"large answered as 'v1' and now answer as 'v2': {SERVERS[2]}" in warnings


@pytest.mark.parametrize(
    ("flags", "kind"),
    [({"changed": True}, "model_changed"), ({"changed": True, "degraded": True}, "model_degraded")],
)
async def test_a_model_that_is_not_what_it_was_is_named_once(api, flags, kind):
    load = ModelLoad("small", 8, 1, 0, 10, 0.0, 50.0, True, **flags)
    found = await alerts(api, models=[load])
    assert {name: found[name] for name in found if name.startswith("model_")} == {kind: ["small"]}


@pytest.mark.parametrize(
    ("size", "down", "warns"),
    [(1, 0, False), (2, 0, False), (3, 0, False), (3, 1, True), (4, 1, False), (5, 2, True)],
)
async def test_it_warns_when_a_crash_would_need_an_operator(api, size, down, warns):
    names = "abcde"[:size]
    states = [NodeState(name, "up" if n < size - down else "down") for n, name in enumerate(names)]
    api.service.health = AsyncMock(return_value=ClusterHealth(None, states, []))
    api.service.worker_reports = [report(name) for name in names[: size - down]]
    warnings = (await api.ask("GET", "/v1/status")).data["warnings"]
    assert any("without an operator" in warning for warning in warnings) == warns
