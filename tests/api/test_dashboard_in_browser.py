import shutil

import pytest
from playwright.async_api import async_playwright, expect
from support.scripted_api import JOB, SERVERS, report, scripted_api

from keelhaul.config.schema import Key
from keelhaul.jobs.result import Decision
from keelhaul.jobs.view import CompletedStep, PendingStep
from keelhaul.routing.interface import ServerLoad
from keelhaul.telemetry.counters import Counters
from keelhaul.telemetry.vitals import Vitals

CHROMIUM = shutil.which("chromium")
MARKUP = "<img src=x onerror=alert(1)>"

pytestmark = pytest.mark.skipif(CHROMIUM is None, reason="needs Chromium on the PATH")
expect.set_options(timeout=30_000)


async def sign_in(page, key):
    await page.fill("#key", key)
    async with page.expect_navigation():
        await page.press("#key", "Enter")


async def test_the_page_asks_for_a_key_shows_rates_and_keeps_text_as_text():
    keys = (Key("operator"), Key("tenant", "acme"))
    async with scripted_api(keys=keys) as api, async_playwright() as playwright:
        api.service.automatic = True
        job = JOB | {"input": MARKUP, "workflow": MARKUP, "tenant": MARKUP}
        await api.ask("POST", "/v1/jobs", json=job, headers={"Authorization": "Bearer operator"})
        servers = [ServerLoad(SERVERS[0], "small", "down", 0, 0)]
        api.service.worker_reports[0] = report("a", servers, counters=Counters(jobs_completed=500))

        browser = await playwright.chromium.launch(executable_path=CHROMIUM)
        page = await browser.new_page()
        errors, requests = [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda m: "Failed to load" in m.text or errors.append(m.text))
        page.on("request", lambda request: requests.append(request.url))
        await page.goto(api.url)
        await sign_in(page, "wrong")
        await expect(page.locator("#key-error")).to_have_text("That key is not known.")

        await sign_in(page, "operator")
        await expect(page.locator("#job pre").first).to_have_text(f"step 0 of {MARKUP}")
        await expect(page.locator("#jobs")).to_contain_text(MARKUP)
        assert await page.locator("main img").count() == 0
        assert [await page.locator(kind).count() for kind in (".cell", ".cell.lost")] == [3, 1]
        api.service.worker_reports[0].counters = Counters(jobs_completed=540, jobs_on_time=30)
        await expect(page.locator("#tiles b").nth(1)).to_have_text("75.0%")

        await page.click("#forget")
        await sign_in(page, "tenant")
        await expect(page.locator("#jobs")).to_have_text("None.")
        await expect(page.locator("#cluster")).to_be_hidden()
        await browser.close()
    assert errors == []
    assert all(url.startswith(api.url) for url in requests)


async def test_a_fresh_page_shows_the_last_minute_with_true_times_and_refusals():
    async with scripted_api() as api, async_playwright() as playwright:
        recent = Counters(jobs_accepted=1, jobs_completed=1, requests_refused={"unavailable": 3})
        recent.job_duration.observe(125.0)
        api.service.worker_reports[0] = report("a", vitals=Vitals(recent, 60.0))
        browser = await playwright.chromium.launch(executable_path=CHROMIUM)
        page = await browser.new_page()
        await page.goto(api.url)
        await expect(page.locator("#tiles")).to_contain_text("p99 about 125 s")
        await expect(page.locator("#tiles")).to_contain_text("Refused75.0%")
        await expect(page.locator("#warnings")).to_contain_text("3 requests got unavailable")
        await browser.close()


async def test_items_and_rounds_get_rows_as_they_commit_and_an_open_one_stays_open():
    def done(text, at_s):
        routing = (Decision("small", "s", "first", "committed", at_s, at_s + 1),)
        return CompletedStep("step", text, "small", None, 1, "stop", 1, routing)

    async with scripted_api() as api, async_playwright() as playwright:
        job = api.service.jobs[(await api.ask("POST", "/v1/jobs", json=JOB)).data["id"]]
        job.steps[0].items, job.steps[1].rounds = [done(MARKUP, 0), PendingStep("step")], []
        browser = await playwright.chromium.launch(executable_path=CHROMIUM)
        page = await browser.new_page()
        await page.goto(api.url)
        await page.get_by_placeholder("Job id or link").fill(job.id)
        await page.get_by_role("button", name="Show").click()
        steps = page.locator("#job-steps")
        await expect(steps).to_contain_text("1 of 2 items")
        await steps.get_by_text("item 1").click()
        job.steps[0].items[1] = done("two", 0.5)
        job.steps[1].rounds, job.steps[1].exhausted = [done("a", 2), done("b", 3)], True
        job.version += 3
        await expect(steps).to_contain_text("2 rounds, and none met its test")
        await expect(steps).to_contain_text("2 of 2 items")
        await expect(steps.locator("pre").first).to_be_visible()
        await expect(steps.locator("pre").first).to_have_text(MARKUP)
        await browser.close()
