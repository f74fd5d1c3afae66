"""The command, the endpoints, the metric and the dashboard."""

import asyncio
import json
import re
import shlex
import sys
import time
from pathlib import Path

import msgspec
import pytest
from click.testing import CliRunner
from playwright.async_api import expect
from support.browser import dashboard, needs_chromium
from support.machines import Machines, job
from support.scripted_api import scripted_api
from support.traced_traffic import traffic
from support.waiting import within

from keelhaul.cli import main
from keelhaul.config.schema import Cluster, Key
from keelhaul.planning.traces import Traffic

GUIDE = Path(__file__).parents[2] / "docs" / "sizing-a-pool.md"
# A second of traffic stands for the minute.
HASTY = """
from keelhaul.cli import main
from keelhaul.gateway import traffic
traffic.LEAST_S, traffic._LULL_S = 1, 600
main()
"""

pytestmark = pytest.mark.cluster


def give_traffic(api):
    async def sample(until):
        recent = traffic(servers={"small": 4, "large": 1})
        return msgspec.structs.replace(recent, jobs=recent.jobs[::10])

    api.service.traffic = sample


async def keelhaul_plan(api, *words):
    words = ["plan", *words, "--url", api.url]
    return await asyncio.to_thread(CliRunner().invoke, main, words, catch_exceptions=False)


async def test_the_json_has_the_promised_fields():
    async with scripted_api() as api:
        give_traffic(api)
        result = await keelhaul_plan(
            api, "--servers", " small = 2, large=3,", "--load", "2", "--json"
        )
    plan = json.loads(result.stdout)
    assert plan["now"]["miss_rate"] < 0.05 < 0.4 < plan["planned"]["miss_rate"] < 1
    assert plan["now"]["refused_share"] == 0 < plan["planned"]["refused_share"]
    assert plan["now"]["mean_s"] == 2 < plan["planned"]["mean_s"]
    assert plan["next_server"]["small"] > plan["next_server"]["large"] == 0


@pytest.mark.parametrize(
    ("name", "value", "cause"),
    [
        ("servers", "huge=3", "'huge' is none of the models with servers: small, large"),
        *[("servers", f"large={n}", "must have 1 to 1,000,000 servers") for n in (0, -2, 10**7)],
        *[("servers", text, "as in large=80") for text in ("large", "large=1.5", "=3", "large=")],
        ("servers", "large=1,large=2", "named twice"),
        *[("load", text, "load") for text in ("0", "-1", "nan", "inf", "101", "much")],
    ],
)
async def test_a_bad_question_names_its_fault(name, value, cause):
    async with scripted_api() as api:
        result = await keelhaul_plan(api, f"--{name}={value}")
        assert result.exit_code and cause in result.stderr
        reply = await api.ask("GET", "/v1/plan", params={name: value})
        assert reply.status == {"servers": 422, "load": 400}[name] and cause in reply.data["detail"]


async def test_a_plan_takes_an_operators_key():
    async with scripted_api(keys=(Key("operator"), Key("acme", "acme"))) as api:
        result = await keelhaul_plan(api, "--key", "acme")
        assert result.exit_code == 1 and "operator" in result.stderr
        for path in "/v1/plan", "/v1/traffic":
            reply = await api.ask("GET", path, headers={"Authorization": "Bearer acme"})
            assert reply.status == 403


@needs_chromium
async def test_the_dashboard_shows_the_servers_wanted_and_makes_a_plan(monkeypatch):
    # At the lowest priority, a busy machine would starve it.
    monkeypatch.setattr("keelhaul.planning.process._GENTLY", "")
    async with dashboard() as (api, page):
        await page.goto(api.url)
        await expect(page.locator("#plan-servers td:nth-child(3)")).to_have_text(["2", "1"])
        await page.get_by_role("button", name="Forecast").click()
        await expect(page.locator("#forecast")).to_contain_text("at least a minute")
        give_traffic(api)
        await page.get_by_label("Planned servers of small").fill("1")
        await page.get_by_label("Load").fill("1.5")
        async with page.expect_response("**/v1/status"):
            pass
        async with page.expect_response("**/v1/plan?*", timeout=120_000) as answered:
            await page.get_by_role("button", name="Forecast").click()
        assert (await answered.value).url.endswith("servers=small%3D1&load=1.5")
        planned = page.locator("#forecast tbody tr", has_text="planned").locator("td")
        await expect(planned.nth(1)).to_have_text("90")
        await expect(planned.nth(2)).to_have_text(re.compile(r"[5-9]\d\.\d%"))
        await expect(page.locator("#forecast")).to_contain_text("Rightness is an estimate")


def test_the_guides_command_plans_sessions_graphs_and_lists_on_two_partitions(tmp_path):
    models = {name: {"slots": 8} for name in ("small", "medium", "large")}
    with Machines(tmp_path, models=models, cluster=Cluster(workers=1, partitions=2)) as m:
        m.start("n1", file=m.file(["n1"]))
        m.start_runner("r1", command=[sys.executable, "-c", HASTY])
        m.wait_ready("n1", "r1")
        refused = m.run("plan", "--url", m.url("n1"), "--patience", 60)
        assert refused.returncode == 1 and "at least a minute" in refused.stderr

        def run(key, body, **headers):
            def accepted():
                return m.call("n1", "/v1/jobs", body, key=key, headers=headers)[1].get("id")

            assert within(60, accepted)
            path = f"/v1/jobs/{accepted()}"
            assert within(60, lambda: m.call("n1", path)[1].get("status") == "completed")
            return path

        first = run("plain", job("secret", 2))
        assert within(60, lambda: m.call("n1", f"{first}/feedback", {"correct": False})[0] == 204)
        time.sleep(1)
        for key in "abc":
            run(key, job("secret"), **{"Keelhaul-Session": "secret", "Keelhaul-Deadline": "300"})
        items = {"for_each": {"items": ["secret"] * 3}, "models": ["medium"]}
        run("graph", {"input": "secret", "steps": [items]})
        run("later", job("secret", priority="background"))
        status, sampled = m.call("r1", "/v1/traffic", timeout_s=60)
        assert status == 200 and "secret" not in json.dumps(sampled)
        jobs = sorted(msgspec.convert(sampled, Traffic).jobs, key=lambda each: each.created_at)
        assert [[len(step.parts) for step in each.steps] for each in jobs] == [
            [1, 1],
            [1, 1, 1],
            [3],
        ]
        assert (sampled["accepted"], jobs[0].correct, jobs[1].deadline_s) == (3, False, 300)
        assert [*jobs[2].steps[0].parts[0].options] == ["medium"]

        command = re.search(r"^keelhaul (plan .*)", GUIDE.read_text(), re.M)[1]
        ended = m.run(*shlex.split(command), "--url", m.url("r1"), timeout_s=180)
        assert ended.returncode == 0, ended.stderr
        assert re.search(r"large +1 +3 ", ended.stdout) and "is an estimate" in ended.stdout
        assert 'keelhaul_model_servers_wanted{model="large"} 1.0' in m.call("r1", "/metrics")[1]


async def test_without_labels_the_table_gives_no_share_of_wrong_jobs():
    async with scripted_api() as api:
        give_traffic(api)
        result = await keelhaul_plan(api)
    assert len(re.findall(r"at least 0.0% +unknown", result.stdout)) == 2
