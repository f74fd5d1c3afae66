from unittest.mock import AsyncMock

import pytest
from support.scripted_api import SERVERS, report

from keelhaul.api.service import ClusterHealth, NodeState
from keelhaul.config.schema import Config, Key, Model
from keelhaul.routing.interface import ModelLoad, ServerLoad
from keelhaul.telemetry.alerts import Alert
from keelhaul.telemetry.counters import Counters, Histogram
from keelhaul.telemetry.vitals import SettingsVersion, Vitals, VitalsRecorder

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


@pytest.mark.parametrize(("age_s", "differs"), [(9.0, False), (11.0, True)])
async def test_settings_may_differ_for_ten_seconds(api, age_s, differs):
    def node(name, digest, age_s):
        return report(name, vitals=Vitals(settings={"models": SettingsVersion(digest, age_s)}))

    api.service.worker_reports = [node("a", b"new", age_s), node("c", b"old", 5000.0)]
    kinds = {alert["kind"] for alert in (await api.ask("GET", "/v1/status")).data["alerts"]}
    assert ("models_differ" in kinds) == differs


def test_vitals_cover_a_minute_and_age_each_section_from_its_own_change():
    counters, models, keys = Counters(), (Model("m", ("http://m",)),), (Key("a"), Key("b"))
    recorder = VitalsRecorder(counters)
    for second in range(200):
        now_keys = keys if second < 100 else keys[::-1] if second < 150 else keys[:1]
        recorder.observe(second, Config(nodes=(), models=models, keys=now_keys))
        counters.jobs_accepted += 1
    vitals = recorder.report(200)
    assert 60 <= vitals.recent_s == vitals.recent.jobs_accepted <= 66
    assert (vitals.settings["keys"].age_s, vitals.settings["models"].age_s) == (50, 200)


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
