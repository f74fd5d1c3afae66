from unittest.mock import AsyncMock

import pytest
from support.scripted_api import SERVERS, report

from keelhaul.api.service import ClusterHealth, NodeState
from keelhaul.config.schema import Config, Model
from keelhaul.routing.interface import HUNG, ModelLoad, ServerLoad
from keelhaul.telemetry.alerts import Alert
from keelhaul.telemetry.counters import Counters, Histogram
from keelhaul.telemetry.vitals import Vitals, VitalsRecorder

HEALTHY = [
    ServerLoad(url, model, "up", 0, 0)
    for url, model in zip(SERVERS, ("small", "small", "large"), strict=True)
]
# The scripted cluster always has one of its three nodes down.
ALWAYS = {"bare_majority", "node_down"}
BOTH = ["busy", "unavailable"]
ENDED_WAITS = {"others_turned_away": 50, "others_refused": {"unavailable": 50}}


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
        ({"requests_refused": {"busy": 8, "unavailable": 8}}, {"requests_refused": BOTH}),
        ({"requests_refused": {"unavailable": 50}, **ENDED_WAITS}, {}),
        (
            {"requests_refused": {"unavailable": 50, "busy": 50}, **ENDED_WAITS},
            {"requests_refused": ["busy"]},
        ),
        ({"jobs_cancelled_late": 150, "jobs_failed": {"cancelled": 150}}, {"jobs_late": []}),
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


@pytest.mark.parametrize(
    ("size", "down", "troubled", "expected"),
    [
        (3, 0, 1, ["bare_majority"]),
        (5, 0, 1, []),
        (5, 1, 1, ["bare_majority"]),
        (3, 0, 2, ["no_majority"]),
        (3, 1, 1, ["no_majority"]),
        (1, 0, 1, ["no_majority"]),
    ],
)
async def test_a_node_that_cannot_save_is_no_part_of_a_majority(
    api, size, down, troubled, expected
):
    names = "abcde"[:size]
    states = [
        NodeState(name, "up" if n < size - down else "down", saves=n >= troubled)
        for n, name in enumerate(names)
    ]
    api.service.health = AsyncMock(return_value=ClusterHealth(None, states, []))
    api.service.worker_reports = [report(name) for name in names[: size - down]]
    found = (await api.ask("GET", "/v1/status")).data["alerts"]
    assert [each["kind"] for each in found if "majority" in each["kind"]] == expected


async def test_reports_from_before_the_node_was_ready_raise_no_page(api):
    whole = [report(name) for name in "abc"]
    states = [NodeState(name, "up") for name in "abc"]
    api.service.health = AsyncMock(return_value=ClusterHealth(None, states, []))
    api.service.reports = AsyncMock(side_effect=[whole[:1], whole])
    status = (await api.ask("GET", "/v1/status")).data
    assert status["majority"] and not [a for a in status["alerts"] if "majority" in a["kind"]]


@pytest.mark.parametrize(("on_time", "overdue", "pages"), [(0, 3, 1), (920, 80, 0), (920, 150, 1)])
async def test_unfinished_jobs_are_late_too_but_only_once(api, on_time, overdue, pages):
    recent = Counters(jobs_completed=on_time and 1000, jobs_on_time=on_time)
    found = await alerts(api, vitals=Vitals(recent, 60.0), jobs_overdue=overdue)
    assert list(found) == ["jobs_late"] * pages


@pytest.mark.parametrize(("cause", "severity"), [(HUNG, "page"), ("HTTP 500", "ticket")])
async def test_hung_servers_count_as_out(api, cause, severity):
    suspect = ServerLoad(SERVERS[0], "small", "up", 1, 0, cause)
    api.service.worker_reports = [report("a", [suspect, *HEALTHY[1:]]), report("c")]
    found = (await api.ask("GET", "/v1/status")).data["alerts"]
    assert [each["severity"] for each in found if each["kind"] == "servers_suspect"] == [severity]


@pytest.mark.parametrize(("state", "severity"), [("down", "page"), ("unknown", "ticket")])
async def test_a_server_that_its_new_holder_has_yet_to_check_is_not_out(api, state, severity):
    server = ServerLoad(SERVERS[0], "small", state, 0, 0)
    api.service.worker_reports = [report("a", [server, *HEALTHY[1:]]), report("c")]
    found = (await api.ask("GET", "/v1/status")).data["alerts"]
    assert [each["severity"] for each in found if each["kind"] == f"servers_{state}"] == [severity]


async def test_each_partitions_jobs_count_once_from_the_replica_that_saw_most(api):
    def saw(*accepted):
        return {n: Counters(count, elections_won=count // 10) for n, count in enumerate(accepted)}

    api.service.worker_reports = [
        report("a", vitals=Vitals(Counters(5), 60.0), committed=saw(100, 40)),
        report("c", vitals=Vitals(Counters(5), 20.0), committed=saw(30, 50)),
    ]
    status = (await api.ask("GET", "/v1/status")).data
    assert (status["recent"]["jobs_accepted"], status["recent"]["elections_won"]) == (150, 15)
    assert (status["recent_s"], status["recent_lacks"]) == (60, ["b", "c"])
