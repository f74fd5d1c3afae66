"""The dashboard keeps its reader's place, on a small screen and with a keyboard."""

from playwright.async_api import expect
from support.browser import dashboard, needs_chromium, submit

from keelhaul.config.schema import Key
from keelhaul.jobs.aggregates import ReportRow
from keelhaul.jobs.spans import Span, Timing

pytestmark = needs_chromium


async def on_the_last_page(api, page):
    for _ in range(30):
        await submit(api)
    await page.goto(api.url)
    await expect(rows := page.locator("#jobs tbody tr")).to_have_count(25)
    await page.press("#older", "Enter")
    await expect(rows).to_have_count(5)


async def test_another_period_of_the_report_leaves_the_list_on_its_page():
    async with dashboard() as (api, page):
        await on_the_last_page(api, page)
        await page.select_option("#filter-since_s", "86400")
        assert "since_s=86400" in page.url and "cursor=" in page.url


async def test_the_focus_outlasts_the_last_page():
    async with dashboard() as (api, page):
        await on_the_last_page(api, page)
        await expect(page.locator("#newest")).to_be_focused()


async def test_opening_a_job_goes_to_it_each_time():
    async with dashboard() as (api, page):
        await page.set_viewport_size({"width": 390, "height": 400})
        for _ in range(25):
            await submit(api)
        await page.goto(api.url)
        for _ in range(2):
            await page.locator("#jobs a").last.click()
            await expect(page.locator("#job-title")).to_be_in_viewport()
            await expect(page.locator("#timeline")).to_be_focused()


async def test_the_times_on_the_axis_stay_apart_at_320_pixels():
    async def timing(job_id, tenant):
        return Timing(123.4, 0.0, {"running": 123.4}, [Span("running", 0.0, 123.4)])

    async with dashboard() as (api, page):
        api.service.timing = timing
        await page.set_viewport_size({"width": 320, "height": 600})
        await submit(api)
        await page.goto(api.url)
        await expect(page.locator("#job-ticks")).to_contain_text("123.4 s")
        boxes = await page.locator("#job-ticks > :visible").evaluate_all(
            "ticks => ticks.map(tick => tick.getBoundingClientRect().toJSON())"
        )
        assert all(box["height"] < 20 for box in boxes), "a time takes two lines"
        assert boxes[-1]["left"] - boxes[-2]["right"] >= 4


async def test_a_long_name_cuts_off_no_figure_of_the_report():
    async def report(tenant, by, since_s, until_s):
        return [ReportRow("averylongname" * 5, 950, 900, 0, 0, 2.5, 40.0, {"small": 7})]

    async with dashboard() as (api, page):
        api.service.report = report
        await page.set_viewport_size({"width": 390, "height": 700})
        await page.goto(f"{api.url}/?by=tenant")
        await expect(box := page.locator("#report")).to_contain_text("950")
        assert await box.evaluate("box => box.scrollWidth <= box.clientWidth")


async def test_a_tenant_is_told_that_a_link_to_anothers_jobs_shows_its_own():
    async with dashboard(keys=(Key("tenant", "acme"),)) as (api, page):
        await page.goto(f"{api.url}/?tenant=<b>zeta</b>")
        await page.fill("#key", "tenant")
        await page.press("#key", "Enter")
        await expect(page.get_by_text("asked for the jobs of <b>zeta</b>")).to_be_visible()


async def test_a_node_that_stops_answering_is_named():
    async with dashboard() as (api, page):
        await page.goto(api.url)
        await expect(connection := page.locator("#connection")).to_contain_text("Live from node")
        name = (await connection.text_content()).split()[-1]
        await page.route("**/v1/**", lambda route: route.abort())
        await expect(connection).to_contain_text(f"Node {name} is not answering")
