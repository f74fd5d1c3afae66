"""Takes docs/dashboard.png from a real cluster under load, with a trial and background jobs.

python benchmarks/production/screenshot.py docs/dashboard.png
"""

import shutil
import sys
import tempfile
from pathlib import Path

from playwright.sync_api import sync_playwright
from trial_and_feed import TRIAL

from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged

spec = PoolSpec.sized(60, servers_per_process=60, speed=1)
with (
    tempfile.TemporaryDirectory() as folder,
    staged(Path(folder), spec, 3, trials=(TRIAL,)) as stage,
    LoadRun(stage.plan(duration_s=420, labelled=0.3)) as load,
    sync_playwright() as playwright,
):
    load.wait_until(20)
    with LoadRun(stage.plan(jobs_per_s=500, duration_s=16, background=True, follow="feed")):
        load.wait_until(95)
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.set_viewport_size({"width": 1400, "height": 1450})
        page.goto(f"{stage.cluster.urls[0]}/?by=trial")
        page.get_by_label("Planned servers of large").fill("12")
        page.fill("#plan-load", "1.2")
        page.click("#make-plan")
        load.wait_until(210)
        page.wait_for_selector("#forecast table", timeout=200_000)
        page.screenshot(path=sys.argv[1])
        page.set_viewport_size({"width": 375, "height": 800})
        for box in page.locator("html, .scroll").all():
            assert box.evaluate("box => box.scrollWidth <= box.clientWidth"), "a column is cut off"
