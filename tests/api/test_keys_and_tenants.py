import msgspec
import pytest
from support.scripted_api import JOB, assert_problem, scripted_api

from keelhaul.api.routes import ROUTES
from keelhaul.config.schema import Key

OPERATOR, ACME, ZENITH = ({"Authorization": f"Bearer {token}"} for token in ("op", "ac", "ze"))


@pytest.fixture
async def keyed():
    async with scripted_api(keys=(Key("op"), Key("ac", "acme"), Key("ze", "zenith"))) as api:
        yield api


async def test_only_health_schema_and_page_are_open(keyed):
    for route in ROUTES:
        is_open = not route.path.startswith(("/v1/", "/metrics"))
        for headers in ({}, {"Authorization": "Bearer o"}, {"Authorization": "Basic op"}):
            response = await keyed.ask(route.method, route.path.format(id="x"), headers=headers)
            assert response.status == (200 if is_open else 401), route.path


@pytest.mark.parametrize("path", ["/v1/pool", "/v1/cluster", "/v1/status", "/metrics"])
async def test_the_cluster_is_for_operators(keyed, path):
    assert_problem(await keyed.ask("GET", path, headers=ACME), 403, "forbidden")
    assert (await keyed.ask("GET", path, headers=OPERATOR)).status == 200


async def test_a_tenant_sees_only_its_own_jobs(keyed):
    path = f"/v1/jobs/{await keyed.submit(headers=ACME)}"
    for method, end in (("GET", ""), ("GET", "/events"), ("POST", "/cancel"), ("DELETE", "")):
        assert_problem(await keyed.ask(method, path + end, headers=ZENITH), 404, "not_found")
    label = await keyed.ask("POST", path + "/feedback", headers=ZENITH, json={"correct": True})
    assert_problem(label, 404, "not_found")
    assert (await keyed.ask("GET", "/v1/jobs", headers=ZENITH)).data["jobs"] == []
    assert_problem(await keyed.ask("GET", "/v1/jobs?tenant=acme", headers=ZENITH), 403, "forbidden")
    assert (await keyed.ask("GET", path, headers=OPERATOR)).data["tenant"] == "acme"


async def test_only_an_operator_names_another_tenant(keyed):
    job = JOB | {"tenant": "zenith"}
    assert_problem(await keyed.ask("POST", "/v1/jobs", json=job, headers=ACME), 403, "forbidden")
    response = await keyed.ask("POST", "/v1/jobs", json=job, headers=OPERATOR)
    assert response.data["tenant"] == "zenith"


async def test_reloaded_keys_take_effect_at_once(keyed):
    assert (await keyed.ask("GET", "/v1/jobs", headers=ACME)).status == 200
    keyed.service.config = msgspec.structs.replace(keyed.service.config, keys=(Key("ze"),))
    assert (await keyed.ask("GET", "/v1/jobs", headers=ACME)).status == 401
    assert (await keyed.ask("GET", "/v1/pool", headers=ZENITH)).status == 200


@pytest.mark.parametrize(
    ("headers", "status"),
    [
        ({"Host": "localhost:7400"}, 200),
        ({"Host": "[::1]:7400", "Origin": "http://[::1]:7400"}, 200),
        ({"Host": "127.0.0.2"}, 200),
        ({"Host": "site.example"}, 403),
        ({"Host": "127.0.0.1.site.example"}, 403),
        ({"Host": "site.example", "Origin": "http://site.example"}, 403),
        ({"Origin": "https://site.example"}, 403),
        ({"Origin": "null"}, 403),
        ({"Host": "localhost:7400", "Origin": "http://localhost:3000"}, 403),
    ],
)
async def test_without_keys_no_other_page_can_use_the_api(api, headers, status):
    assert (await api.ask("GET", "/v1/cluster", headers=headers)).status == status
