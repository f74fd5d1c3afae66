"""The dashboard of a scripted node, in a real browser."""

import shutil
from contextlib import asynccontextmanager

import pytest
from playwright.async_api import async_playwright, expect
from support.scripted_api import JOB, scripted_api

CHROMIUM = shutil.which("chromium")
needs_chromium = pytest.mark.skipif(CHROMIUM is None, reason="needs Chromium on the PATH")
expect.set_options(timeout=30_000)


@asynccontextmanager
async def dashboard(**settings):
    async with scripted_api(**settings) as api, async_playwright() as playwright:
        api.service.automatic = True
        browser = await playwright.chromium.launch(executable_path=CHROMIUM)
        page = await browser.new_page(
            viewport={"width": 1280, "height": 720}, timezone_id="Asia/Tokyo"
        )
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield api, page
        await browser.close()
        assert errors == []


async def submit(api, **fields):
    return (await api.ask("POST", "/v1/jobs", json=JOB | fields)).data["id"]
