"""The dashboard while things go wrong, on slow links and on phones, in a real browser."""

import re
import time

import pytest
from msgspec.structs import replace
from playwright.async_api import expect
from support.browser import dashboard, needs_chromium, submit
from support.machines import machines_in
from support.scripted_api import report
from support.waiting import within

from keelhaul.config.schema import Cost
from keelhaul.jobs.result import Decision, Option
from keelhaul.money.amounts import UNITS, Balance
from keelhaul.telemetry.counters import Counters
from keelhaul.telemetry.vitals import Vitals

pytestmark = needs_chromium


async def test_a_message_has_its_own_direction_and_a_job_its_date_names_and_metadata():
    async with dashboard() as (api, page):
        job = api.service.jobs[await submit(api, metadata={"order": "<b>17</b>"})]
        job.request = {"messages": [{"role": "user", "content": "שלום Python עולם"}], "steps": []}
        job.steps[0].name = "outline"
        options = (Option("small", 0.5, 9, 1.0, 6.5e-6),)
        routing = Decision("small", "s", "first", "committed", 0, 1, held_s=2.0, options=options)
        job.steps[0].routing = (routing,)
        await page.goto(f"{api.url}/#{job.id}")
        await expect(page.get_by_text("Python")).to_have_css("direction", "rtl")
        for fact in (
            "Jan 2027",
            "GMT+9",
            '"order": "<b>17</b>"',
            "outline",
            "waited 2 s",
            "0.00065%",
        ):
            await expect(page.locator("#job")).to_contain_text(fact)


async def test_a_running_job_shows_its_lateness_and_keeps_the_readers_place():
    async with dashboard() as (api, page):
        api.service.automatic = False
        job = api.service.jobs[await submit(api, deadline_s=1)]
        job.created_at, job.request = time.time() - 100, {"input": "line\n" * 500, "steps": []}
        await page.goto(f"{api.url}/#{job.id}")
        await expect(page.locator("#job-age")).to_contain_text("late by")
        box = page.locator(".asked").first
        await box.focus()
        await box.evaluate("box => box.scrollTop = 700")
        api.service.commit_step(job.id)
        await expect(page.locator("#job pre")).to_have_count(1)
        await expect(box).to_be_focused()
        assert await box.evaluate("box => box.scrollTop") == 700


async def test_an_unchanged_job_is_not_sent_again_and_a_label_still_shows():
    async with dashboard() as (api, page):
        job, statuses = api.service.jobs[await submit(api)], []
        page.on(
            "response", lambda reply: f"{job.id}?" in reply.url and statuses.append(reply.status)
        )
        await page.clock.install()
        await page.goto(f"{api.url}/#{job.id}")
        await expect(page.locator("#job pre").first).to_be_visible()
        async with page.expect_response(lambda reply: reply.status == 304):
            await page.clock.fast_forward(10_000)
        job.correct = False
        await page.clock.fast_forward(10_000)
        await expect(page.locator("#job")).to_contain_text("labelled wrong")
        assert statuses.count(200) == 2


async def test_a_node_that_freezes_during_a_read_of_a_job_is_soon_not_live():
    async with dashboard() as (api, page):
        api.service.automatic, held = False, []
        await submit(api)
        await page.goto(f"{api.url}/?status=")
        await expect(page.locator("#job-title")).not_to_be_empty()
        async with page.expect_request("**/v1/jobs?*"):
            await page.route("**/v1/jobs**", lambda route: held.append(route))
        await page.route("**/v1/**", lambda route: held.append(route))
        await expect(page.locator("#connection")).to_contain_text("Waiting", timeout=10_000)


async def test_with_no_majority_the_figures_fade_and_the_alerts_do_not():
    async with dashboard() as (api, page):
        api.service.worker_reports = [report("a")]
        await page.goto(api.url)
        await expect(page.locator("#tiles")).to_have_css("opacity", "0.45")
        await expect(page.locator("#warnings li").first).to_be_visible()
        for holder in "#cluster", "#warnings":
            await expect(page.locator(holder)).to_have_css("opacity", "1")


async def test_a_fresh_page_shows_the_cores_that_a_node_uses():
    async with dashboard() as (api, page):

        async def reports(*, whole_cluster):
            vitals = Vitals(Counters(), 60.0)
            return [report(node, cpu_s=2 * time.monotonic(), vitals=vitals) for node in "ac"]

        api.service.reports = reports
        await page.goto(api.url)
        cores = page.locator("#nodes tbody td").nth(3)
        await expect(cores).to_contain_text(".")
        assert 1 < float(await cores.inner_text()) < 4


async def test_the_list_takes_what_people_paste_and_the_timeline_follows_it():
    async with dashboard() as (api, page):
        ours, theirs = await submit(api, tenant="acme"), await submit(api, tenant="birch")
        await page.set_viewport_size({"width": 375, "height": 600})
        await page.goto(f"{api.url}/#{theirs}")
        await expect(page.locator("#job-title")).to_have_text(theirs)
        await page.fill("#filter-tenant", "acme ")
        await page.press("#filter-tenant", "Enter")
        await expect(page.locator("#job-title")).to_have_text(ours)
        await page.fill("#job-id", f" {api.url}/?status=failed#{theirs} ")
        await page.press("#job-id", "Enter")
        await expect(page.locator("#job-title")).to_have_text(theirs)

        await page.goto(f"{api.url}/?tenant=acme&cursor=18000")
        await expect(page.locator("#jobs")).to_have_text(
            "cursor was cut or changed. Send it just as it came."
        )
        await expect(page.locator("#jobs")).to_be_in_viewport()
        await page.click("#newest")
        await expect(page.locator("#jobs tbody tr")).to_have_count(1)


def test_steps_count_as_waiting_while_every_server_is_down(tmp_path):
    with machines_in(tmp_path, 1) as m:
        m.completed("n1", 1)
        m.background.run(m.servers["only"].__aexit__())
        for _ in range(20):
            m.submit("n1")

        def waiting():
            return sum(model["waiting"] for model in m.call("n1", "/v1/status")[1]["models"])

        assert within(20, lambda: waiting() == 20), waiting()


async def test_the_timeline_says_where_the_time_went():
    async with dashboard() as (api, page):
        await page.goto(f"{api.url}/#{await submit(api)}")
        await expect(page.locator("#job-timing")).to_contain_text("1.5 s waiting for a slot")
        boxes = [await each.bounding_box() for each in await page.locator(".spans i").all()]
        assert round(boxes[0]["width"] / boxes[1]["width"]) == 3


async def test_a_paid_model_shows_what_it_has_spent():
    async with dashboard() as (api, page):
        small, large = api.service.config.models
        paid = replace(large, cost=Cost(3.0, 15.0), budget_per_day=50.0)
        api.service.config = replace(api.service.config, models=(small, paid))
        balances = {"large": Balance(50 * UNITS, 46 * UNITS)}
        api.service.worker_reports[0] = report("a", balances=balances)
        await page.goto(api.url)
        await expect(page.locator("#models")).to_contain_text("46.00 of 50.00")


@pytest.mark.parametrize(("nodes", "caveat"), [("abc", ""), ("ac", "at least ")])
async def test_a_fresh_page_says_when_a_lost_machine_took_counts_with_it(nodes, caveat):
    async with dashboard() as (api, page):
        counted = Counters(output_tokens={"small": 600})
        api.service.worker_reports = [
            report(node, vitals=Vitals(counted if node == "a" else Counters(), 60.0))
            for node in nodes
        ]
        await page.goto(api.url)
        tokens = page.locator("#models tbody tr").first.locator("td").last
        # The rate falls as the page watches idle nodes.
        await expect(tokens).to_have_text(re.compile(rf"^{caveat}(10|9|8)$"))
