"""What someone who looks into a customer's job does with the dashboard, in a real browser."""

import asyncio
import re

import msgspec
from playwright.async_api import expect
from support.browser import dashboard, needs_chromium, submit
from support.pictures import part, picture, url_of, user
from support.scripted_api import JOB, report

from keelhaul.config.schema import Key
from keelhaul.jobs.aggregates import ReportRow
from keelhaul.jobs.messages import ToolCall
from keelhaul.jobs.problem import unavailable
from keelhaul.jobs.result import Decision
from keelhaul.telemetry.counters import Counters
from keelhaul.telemetry.vitals import Vitals

pytestmark = needs_chromium


async def test_the_list_asks_for_the_late_or_wrong_jobs_of_a_past_time():
    async with dashboard() as (api, page):
        await page.goto(api.url)
        await page.fill("#filter-before", "2026-03-03T12:00")
        for outcome, wanted in ("late", "late=true"), ("wrong", "correct=false"):
            query = re.compile(rf"/v1/jobs\?.*{wanted}&created_before=\d+")
            async with page.expect_response(query) as listed:
                await page.select_option("#filter-outcome", outcome)
            assert (await listed.value).status == 200


async def test_the_list_pages_filters_and_keeps_its_place():
    async with dashboard() as (api, page):
        for number in range(30):
            await submit(api, tenant="acme" if number < 3 else "other")
        await page.goto(api.url)
        rows = page.locator("#jobs tbody tr")
        await expect(rows).to_have_count(25)
        await page.click("#older")
        await expect(rows).to_have_count(5)
        await page.go_back()
        await expect(rows).to_have_count(25)

        link = page.locator("#jobs a").nth(2)
        await link.focus()
        await submit(api, tenant="newcomer")
        await expect(page.locator("#list-note")).to_contain_text("paused")
        await expect(link).to_be_focused()

        await page.hover("#jobs")
        await page.fill("#filter-tenant", "acme")
        await page.press("#filter-tenant", "Enter")
        await expect(rows).to_have_count(3)
        await page.goto(page.url)
        await expect(page.locator("#filter-tenant")).to_have_value("acme")
        await expect(rows).to_have_count(3)


async def test_a_link_shows_a_whole_job_with_its_waits_and_cuts_on_any_screen():
    async with dashboard() as (api, page):
        text = "שלום עולם!\n" * 3000 + "THE END"
        job_id = await submit(api, input=text, deadline_s=0.5, tenant="a-long-name-" * 5)
        step = api.service.jobs[job_id].steps[0]
        step.finish_reason = "length"
        step.routing = (Decision("small", "s", "first", "committed", 4.0, 5.0, queued_s=4.0),)
        await page.goto(f"{api.url}/#{job_id}")
        output = page.locator("#job pre").first
        await expect(output).to_contain_text("THE END")
        await expect(output).to_have_css("unicode-bidi", "plaintext")
        await expect(page.locator("#job-title")).to_be_in_viewport()
        for fact in ("late by 500 ms", "waited 4 s for a slot", "cut at max_tokens"):
            await expect(page.locator("#job")).to_contain_text(fact)
        for width in (1280, 375):
            await page.set_viewport_size({"width": width, "height": 720})
            for box in await page.locator("html, .scroll").all():
                assert await box.evaluate("box => box.scrollWidth <= box.clientWidth"), width


async def test_the_report_compares_a_trial_with_the_rest_and_keeps_its_place_in_the_address():
    markup, asked = "<img src=x>", []

    async def report(tenant, by, since_s, until_s):
        asked.append((by, since_s))
        tokens = {"small": 123_456, "large": 7}
        rows = [ReportRow(None, 950_000, 900_000, 0, 0, 2.5, 40.0, tokens)]
        return [*rows, ReportRow(markup, 50, 40, 4, 3, 3.0, 9.0, tokens)] if by == "trial" else rows

    async with dashboard() as (api, page):
        api.service.report = report
        await page.goto(api.url)
        rows = page.locator("#report tbody tr")
        await expect(rows).to_contain_text(["no workflow"])
        await page.select_option("#filter-by", "trial")
        await page.select_option("#filter-since_s", "86400")
        await page.goto(page.url)
        await expect(rows).to_contain_text(["no trial", markup])
        await expect(rows.last).to_contain_text("75.0% 30.1% to 95.4%")
        await expect(rows.last).to_contain_text("small 123K")
        assert asked[-1] == ("trial", 86_400)
        for width in (1280, 375):
            await page.set_viewport_size({"width": width, "height": 720})
            for box in await page.locator("html, #report").all():
                assert await box.evaluate("box => box.scrollWidth <= box.clientWidth"), width


async def test_a_background_job_is_not_late_without_a_deadline():
    async with dashboard() as (api, page):
        job = api.service.jobs[await submit(api)]
        job.priority, job.duration_s, job.tags, job.correct = "background", 500.0, ("night",), True
        job.session = "<b>7</b>"
        await page.goto(f"{api.url}/#{job.id}")
        for fact in ("background", "tag night", "session <b>7</b>", "labelled right"):
            await expect(page.locator("#job")).to_contain_text(fact)
        await expect(page.locator("#job")).not_to_contain_text("late by")


async def test_a_node_that_hangs_or_dies_is_not_shown_as_live_or_empty():
    async with dashboard() as (api, page):
        await submit(api)
        await page.goto(api.url)
        await expect(page.locator("#job pre").first).to_be_visible()
        held = []
        await page.route("**/v1/**", lambda route: held.append(route))
        await expect(page.locator("#connection")).to_contain_text("Waiting for this node")
        await page.route("**/v1/**", lambda route: route.abort())
        await asyncio.gather(*(route.abort() for route in held))
        await expect(page.locator("#connection")).to_contain_text("not answering")
        await expect(page.locator("#list-note")).to_contain_text("not current")
        await expect(page.locator("#job-note")).to_contain_text("not current")
        await expect(page.locator("#job pre").first).to_be_visible()


async def test_a_tenant_is_told_that_it_is_signed_in():
    async with dashboard(keys=(Key("tenant", "acme"),)) as (api, page):
        await page.goto(api.url)
        await page.fill("#key", "tenant")
        await page.press("#key", "Enter")
        await expect(page.locator("#connection")).to_have_text("Signed in as a tenant")


async def test_the_next_key_sees_nothing_of_the_last_ones_and_is_held_by_no_filter():
    async def sign_in(key):
        await page.fill("#key", key)
        async with page.expect_navigation():
            await page.press("#key", "Enter")

    async with dashboard(keys=(Key("first", "acme"), Key("second", "birch"))) as (api, page):
        theirs, own = [
            await api.submit(headers={"Authorization": f"Bearer {key}"})
            for key in ("first", "second")
        ]
        await page.goto(f"{api.url}/?workflow=secret-plan#{theirs}")
        await sign_in("first")
        await expect(page.locator("#job-title")).to_have_text(theirs)
        await page.click("#forget")
        await sign_in("second")
        await expect(page.locator("#job-title")).to_have_text(own)
        assert page.url == f"{api.url}/"
        await page.goto(f"{api.url}/?tenant=acme")
        await expect(page.locator("#jobs tbody tr")).to_have_count(1)


async def test_a_job_shows_all_that_was_asked_and_the_calls_that_were_made():
    async with dashboard() as (api, page):
        job = api.service.jobs[await submit(api)]
        call = {"id": "1", "type": "function", "function": {"name": "pay", "arguments": '{"n": 7}'}}
        job.steps[0].output, job.steps[0].tool_calls = "", (msgspec.convert(call, ToolCall),)
        job.steps[0].kind = job.steps[0].model = "a-name-that-is-rather-long"
        code = "def f():\n    return 1\n" * 100
        messages = [{"role": "system", "content": "Be brief."}, {"role": "user", "content": code}]
        job.request = {"messages": messages, "steps": [{}, {}]}
        await page.set_viewport_size({"width": 390, "height": 720})
        await page.goto(f"{api.url}/#{job.id}")
        await expect(page.locator("#job pre").first).to_have_text('Calls pay({"n": 7})')
        said = await page.locator(".asked > div").all_text_contents()
        assert said == ["system", "Be brief.", "user", code]
        for cell in await page.locator("summary > span").all():
            assert await cell.evaluate("cell => cell.scrollWidth <= cell.clientWidth")


async def test_paging_just_after_typing_a_filter_skips_no_job():
    async with dashboard() as (api, page):
        for number in range(30):
            await submit(api, tenant="acme" if number > 26 else "other")
        await page.goto(api.url)
        rows, held = page.locator("#jobs tbody tr"), []
        await expect(rows).to_have_count(25)
        await page.route("**/v1/jobs?*", lambda route: held.append(route))
        await page.fill("#filter-tenant", "acme")
        await page.click("#older")
        assert page.url == f"{api.url}/?tenant=acme"
        await page.unroute("**/v1/jobs?*")
        await expect(rows).to_have_count(3)


async def test_the_headline_counts_only_normal_jobs_and_refused_submissions():
    async with dashboard() as (api, page):
        recent = api.service.counters
        api.service.refusals = [unavailable("Cut off.")] * 6
        await api.ask("POST", "/v1/jobs", json=JOB)
        for _ in range(5):
            await api.ask("GET", "/v1/jobs/job_0000")
        recent.jobs_accepted, recent.jobs_completed, recent.jobs_on_time = 9, 3, 3
        recent.jobs_failed, recent.background_jobs_failed = {"timed_out": 11}, 10
        api.service.worker_reports[0] = report("a", vitals=Vitals(recent, 60.0))
        await page.goto(api.url)
        await expect(page.locator("#tiles")).to_contain_text("On time75.0%1 failed")
        await expect(page.locator("#tiles")).to_contain_text("Refused10.0%")


async def test_a_node_that_has_lost_sight_of_the_others_is_not_live_and_then_catches_up():
    async with dashboard() as (api, page):

        def busy(accepted):
            vitals = Vitals(Counters(jobs_accepted=340), 60.0)
            return [report("a"), report("c", counters=Counters(accepted), vitals=vitals)]

        api.service.worker_reports = busy(1000)
        await page.goto(api.url)
        await expect(page.locator("#connection")).to_contain_text("Live")
        api.service.worker_reports = [report("a")]
        await expect(page.locator("#connection")).to_contain_text("only part of the figures")
        api.service.worker_reports = busy(1200)
        await expect(page.locator("#connection")).to_contain_text("Live")
        await expect(page.locator("#tiles")).to_contain_text("minute340over the last 60 s")


async def test_a_job_s_image_is_named_and_not_drawn():
    async with dashboard() as (api, page):
        asked = user({"type": "text", "text": "Why?"}, part(url_of(picture())))
        job_id = await submit(api)
        api.service.jobs[job_id].request = {"messages": [asked], "steps": []}
        await page.goto(f"{api.url}/#{job_id}")
        await expect(page.locator("#job .asked").first).to_contain_text("Why?\n[PNG image, 1 kB]")
        await expect(page.locator("#job img")).to_have_count(0)


async def test_the_list_can_show_a_past_days_wrong_jobs():
    async with dashboard() as (api, page):
        await submit(api)
        await page.goto(api.url)
        await expect(page.locator("#jobs a")).to_have_count(1)
        await page.get_by_label("Outcome").select_option("wrong")
        await expect(page.locator("#jobs")).to_have_text("None.")
        # The browser is in Tokyo.
        wanted = "**/v1/jobs?*correct=false&created_before=1799100000"
        async with (
            page.expect_response(wanted) as listed,
            page.expect_response("**/v1/report?*created_before=1799100000") as summed,
        ):
            await page.get_by_label("End of the period").fill("2027-01-05T07:00")
        assert (await listed.value).ok and (await summed.value).ok
