"""The dashboard and `explain` show what each item asked, and which step failed the job."""

import pytest
from playwright.async_api import async_playwright, expect
from support.browser import CHROMIUM, needs_chromium
from support.job_calls import accept, ended
from support.machines import machines_in
from support.model_servers import refusal, said
from support.open_bugs import open_bug
from support.scripted_server import answering

STEPS = [
    {"prompt": "Review: {{item}}", "for_each": {"items": ["first.py", "second.py"]}},
    {"prompt": "Be refused."},
    {"prompt": "Never begin."},
]


@pytest.fixture(scope="module")
def failed(tmp_path_factory):
    def answer(body):
        return refusal(400, "No.") if "refused" in said(body) else answering("Fine.")

    with machines_in(tmp_path_factory.mktemp("failed"), 1, answer=answer) as m:
        job = ended(m, accept(m, STEPS)["id"])
        assert job["status"] == "failed"
        yield m, job["id"]


@open_bug("B129", "no item's text is shown")
def test_explain_shows_each_items_text(failed):
    m, job_id = failed
    shown = m.run("explain", job_id, "--url", m.url("n1")).stdout
    assert "item 2" in shown
    assert "second.py" in shown, "no item's text is shown"


@needs_chromium
@open_bug("B130", "looks like one that never began")
async def test_the_step_that_failed_stands_out(failed):
    m, job_id = failed
    async with async_playwright() as playwright:
        page = await (await playwright.chromium.launch(executable_path=CHROMIUM)).new_page()
        await page.goto(f"{m.url('n1')}/#{job_id}")
        await expect(page.locator("#job-timing")).to_contain_text("its time")
        states = await page.locator("#job-steps > * > summary > :last-child").all_inner_texts()
    assert states[1] != states[2], "the step that failed looks like one that never began"
