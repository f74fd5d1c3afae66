"""What someone who looks into a customer's job does with the dashboard, in a real browser."""

import asyncio
import shutil
from contextlib import asynccontextmanager

import pytest
from playwright.async_api import async_playwright, expect
from support.scripted_api import JOB, scripted_api

from keelhaul.config.schema import Key
from keelhaul.jobs.aggregates import ReportRow
from keelhaul.jobs.result import Decision

CHROMIUM = shutil.which("chromium")

pytestmark = pytest.mark.skipif(CHROMIUM is None, reason="needs Chromium on the PATH")
expect.set_options(timeout=30_000)


@asynccontextmanager
async def dashboard(**settings):
    async with scripted_api(**settings) as api, async_playwright() as playwright:
        api.service.automatic = True
        browser = await playwright.chromium.launch(executable_path=CHROMIUM)
        page = await browser.new_page(viewport={"width": 1280, "height": 720})
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield api, page
        await browser.close()
        assert errors == []


async def submit(api, **fields):
    return (await api.ask("POST", "/v1/jobs", json=JOB | fields)).data["id"]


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

    async def report(tenant, by, since_s):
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
        await page.goto(f"{api.url}/#{job.id}")
        for fact in ("background", "tag night", "labelled right"):
            await expect(page.locator("#job")).to_contain_text(fact)
        await expect(page.locator("#job")).not_to_contain_text("late")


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
        await expect(page.locator("#job pre").first).to_be_visible()


async def test_a_tenant_is_told_that_it_is_signed_in():
    async with dashboard(keys=(Key("tenant", "acme"),)) as (api, page):
        await page.goto(api.url)
        await page.fill("#key", "tenant")
        await page.press("#key", "Enter")
        await expect(page.locator("#connection")).to_have_text("Signed in as a tenant")
