"""A run of `keelhaul chaos stories` lets every job end before its audit."""

import asyncio
from dataclasses import replace

import pytest

from keelhaul_chaos.stories import checks
from keelhaul_chaos.stories.checks.history import History
from keelhaul_chaos.stories.plans import PLANS
from keelhaul_chaos.stories.recorder import run
from keelhaul_chaos.stories.recorder.stories import Story


class KeyReuser(Story):
    def chance(self, share):
        return share >= 0.5

    def new_author(self):
        author = super().new_author()
        author.plain = lambda: author.question("text", 15_000)
        return author


class LateRun(run.Run):
    """Its one story reuses a key for a long job, just after the run found nothing unfinished."""

    async def load(self):
        pass

    async def drain(self):
        story = KeyReuser(self.client, 1, 0)
        submission = story.register(story.author.question("text", 100), "key")
        job = await story.submit(submission)
        await story.follow(job)

        async def erase_late():
            calls = self.record.calls
            while not any(c.ok and c.sent.get("status") == "in_progress" for c in calls):
                await asyncio.sleep(0.05)
            await story.erase(submission, job)

        self.stories.append(asyncio.create_task(erase_late()))
        await super().drain()


@pytest.mark.cluster
async def test_the_audit_waits_for_a_job_that_is_submitted_at_the_last_moment(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(run, "STORY_PATIENCE_S", 0)
    plan = replace(PLANS["single"], faults=(), seconds=0, workers=1, flaky=0.0)
    record = await LateRun(plan, 1, tmp_path).perform()
    assert checks.violations(record, "jobs_end") == {}
    assert [job.final["status"] for job in History(record).jobs] == ["completed"] * 2
