"""The dashboard and `explain` show each item, what failed the job, and what took its time."""

import pytest
from playwright.async_api import async_playwright, expect
from support.browser import CHROMIUM, needs_chromium
from support.job_calls import accept, ended
from support.machines import machines_in
from support.model_servers import refusal, said
from support.scripted_server import answering

STEPS = [
    {"prompt": "Review: {{item}}", "for_each": {"items": ["first.py", "second.py"]}},
    {"prompt": "Be refused."},
    {"prompt": "Never begin."},
]
LONG = "x" * 5000
ITEMS_OF_AN_OUTPUT = [
    {"name": "files", "output": f'["{LONG}", "<b>refused.py</b>"]'},
    {"prompt": "Review: {{item}}", "for_each": {"step": "files"}},
]


@pytest.fixture(scope="module")
def m(tmp_path_factory):
    def answer(body):
        if "Break" in said(body):
            return refusal(500, "Broken.")
        return refusal(400, "No.") if "refused" in said(body) else answering("Fine.")

    with machines_in(tmp_path_factory.mktemp("failed"), 1, answer=answer) as machines:
        yield machines


def failed(m, steps, **fields):
    job = ended(m, accept(m, steps, **fields)["id"])
    assert job["status"] == "failed"
    return job["id"]


def explained(m, job_id):
    return m.run("explain", job_id, "--url", m.url("n1")).stdout


@pytest.fixture
async def shown(m):
    async with async_playwright() as playwright:
        page = await (await playwright.chromium.launch(executable_path=CHROMIUM)).new_page()

        async def show(job_id):
            await page.goto(f"{m.url('n1')}/#{job_id}")
            await expect(page.locator("#job-timing")).to_contain_text("its time")
            return page

        yield show


def test_explain_shows_each_items_text(m):
    shown = explained(m, failed(m, STEPS))
    assert "item 2" in shown
    assert "second.py" in shown, "no item's text is shown"
    [line] = [line for line in shown.splitlines() if "failed the job" in line]
    assert line.startswith("Step 2,")


def test_explain_shows_the_item_that_failed_the_job(m):
    shown = explained(m, failed(m, ITEMS_OF_AN_OUTPUT))
    assert "item 2: failed the job\nItem: <b>refused.py</b>" in shown
    assert f"Item: {LONG[:200]}...\n" in shown


@needs_chromium
async def test_the_step_that_failed_stands_out(m, shown):
    page = await shown(failed(m, STEPS))
    states = await page.locator("#job-steps > * > summary > :last-child").all_inner_texts()
    assert states == ["2 of 2 items", "failed the job", "not committed"]


@needs_chromium
async def test_the_page_shows_the_item_that_failed_the_job(m, shown):
    page = await shown(failed(m, ITEMS_OF_AN_OUTPUT))
    culprit = page.locator(".parts > details", has_text="failed the job")
    await expect(culprit.locator(".asked")).to_have_text("<b>refused.py</b>")


@needs_chromium
async def test_time_on_a_failing_server_is_no_wait_for_a_slot(m, shown):
    job_id = failed(m, [{"prompt": "Break."}], timeout_s=4)
    page = await shown(job_id)
    reply = await page.request.get(f"{m.url('n1')}/v1/jobs/{job_id}/timing")
    parts = (await reply.json())["parts"]
    assert parts["failed"] > parts.get("queued", 0), parts
    await expect(page.locator("#job-timing")).to_contain_text("failed attempts")
