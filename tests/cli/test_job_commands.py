import asyncio
import json
import os
import re
from subprocess import PIPE

import pytest
from click.testing import CliRunner
from support.scripted_api import JOB, report, scripted_api

from keelhaul.cli import main
from keelhaul.cli._job_files import read_jobs
from keelhaul.config.schema import Key
from keelhaul.jobs.problem import Problem, outcome_unknown
from keelhaul.local.processes import KEELHAUL
from keelhaul.telemetry.counters import Counters

LINE = json.dumps(JOB)


@pytest.fixture
async def api():
    async with scripted_api() as running:
        running.service.automatic = True
        yield running


async def keelhaul(api, *arguments, input=None):
    words = [*arguments, "--url", api.url]
    return await asyncio.to_thread(CliRunner().invoke, main, words, input, catch_exceptions=False)


async def test_one_job_prints_only_its_answer(api):
    result = await keelhaul(api, "submit", "-", input=LINE)
    assert (result.exit_code, result.stdout) == (0, "step 1 of Why?\n")
    assert "job_0000 completed, 2 of 2 steps" in result.stderr
    assert (await keelhaul(api, "get", "job_0000")).stdout == result.stdout
    assert (
        "Step 2, solve: 7 tokens from small" in (await keelhaul(api, "explain", "job_0000")).stdout
    )


async def test_a_batch_keeps_its_order_reports_refusals_and_repeats_nothing(api):
    jobs = [JOB | {"input": str(number)} for number in range(40)]
    jobs[7] = {"input": "7", "workflow": "unheard-of"}
    for _ in range(2):
        arguments = ("submit", "-", "--json", "--idempotency-key", "run")
        result = await keelhaul(api, *arguments, input="\n".join(map(json.dumps, jobs)))
        lines = [json.loads(line) for line in result.stdout.splitlines()]
        assert lines.pop(7)["error"]["code"] == "invalid_request"
        assert [line["output"] for line in lines] == [f"step 1 of {n}" for n in range(40) if n != 7]
        assert (result.exit_code, len(api.service.jobs)) == (1, 39)


async def test_an_empty_key_does_not_name_every_run_alike(api):
    result = await keelhaul(api, "submit", "-", "--idempotency-key", " ", input=LINE)
    assert (result.exit_code, api.service.jobs) == (2, {})


async def test_a_bad_line_stops_the_batch_before_it_starts(api):
    result = await keelhaul(api, "submit", "-", input=f'{LINE}\n\n{{"input": "x", "step": []}}')
    assert "line 3: `step` is not a known field. Did you mean `steps`?" in result.stderr
    assert (result.exit_code, api.service.jobs) == (1, {})


async def test_a_wrong_key_ends_a_batch_early():
    async with scripted_api(keys=(Key("right"),)) as api:
        result = await keelhaul(api, "submit", "-", "--concurrency", "1", input=LINE * 3)
    assert result.stdout.count("Not submitted") == 2
    assert api.service.counters.requests_refused == {"unauthorized": 1}


async def test_cancel_then_wait_exits_1(api):
    api.service.automatic = False
    assert (
        "job_0000 accepted" in (await keelhaul(api, "submit", "-", "--no-wait", input=LINE)).stdout
    )
    assert "(cancelled)" in (await keelhaul(api, "cancel", "job_0000")).stdout
    assert (await keelhaul(api, "get", "job_0000", "--wait")).exit_code == 1
    assert "no such job" in (await keelhaul(api, "get", "job_9")).stderr


async def test_a_listing_pages_and_shows_text_as_text(api):
    await keelhaul(api, "submit", "-", input=json.dumps([JOB | {"tenant": "[red]\x1b[2J"}] * 3))
    first = await keelhaul(api, "jobs", "--limit", "2")
    assert first.stdout.count("[red]\ufffd[2J") == 2
    rest = await keelhaul(api, "jobs", "--json", "--cursor", first.stderr.split()[-1])
    assert [job["id"] for job in json.loads(rest.stdout)["jobs"]] == ["job_0000"]


@pytest.mark.parametrize(
    "command", ["get job_0000", "get job_0000 --json", "explain job_0000", "jobs", "jobs --json"]
)
async def test_no_command_prints_a_control_character(api, command):
    text = "a\x1b]0;x\x07\x9b2J\x7f\r\x00\u202e\u2067b"
    job = {"input": text, "tenant": text, "steps": [{"kind": f"{text}\nStep 9"}]}
    submitted = await keelhaul(api, "submit", "-", input=json.dumps(job))
    shown = (await keelhaul(api, *command.split())).output
    assert (submitted.output + shown).replace("\n", "").isprintable()
    assert "\nStep 9" not in shown
    if "--json" in command:
        assert json.dumps(text) in json.dumps(json.loads(shown))


async def test_status_forecasts_the_disk_and_names_a_missing_signal(api):
    counters = Counters(steps_committed={"small": 1})
    api.service.worker_reports[0] = report("a", counters=counters, disk_full_in_s=3 * 3600)
    shown = (await keelhaul(api, "status")).stdout
    assert "3 hours" in shown and "small has no quality signal" in shown and "b is down" in shown


@pytest.mark.parametrize(
    "text",
    [
        f"\ufeff{LINE}\r\n\r\n{LINE}\r\n",
        json.dumps([JOB, JOB], indent=2),
        json.dumps(JOB, indent="\t") * 2,
    ],
)
def test_files_as_people_save_them(text):
    assert read_jobs(text.encode()) == [JOB, JOB]


@pytest.mark.parametrize(
    ("content", "words"),
    [
        (b" \n", "no jobs"),
        (LINE.encode("utf-16"), "save the file as UTF-8"),
        (b'{"input": "x",\n "steps": [{}],\n]', "line 3, column 1"),
        (b'{"input": "x", "input": "y"}', "`input` is given twice"),
        (b'{"deadline_s": NaN}', "NaN is not JSON"),
        (b'{"input": "\\ud800"}', "surrogate"),
        (b"[" * 100_000, "line 1"),
        (b"[5]", "job 1 of the list must be a JSON object"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_broken_file_names_the_cause(content, words):
    with pytest.raises(ValueError, match=words):
        read_jobs(content)


async def test_doing_as_an_unknown_outcome_says_makes_no_second_job(api):
    api.service.refusals = [outcome_unknown()]
    first = await keelhaul(api, "submit", "-", "--patience", "0", input=LINE)
    option = re.search(r"Repeat the command with (--idempotency-key \w+) ", first.stderr)[1]
    second = await keelhaul(api, "submit", "-", *option.split(), input=LINE)
    assert (first.exit_code, second.exit_code, len(api.service.jobs)) == (1, 0, 1)


async def test_any_error_after_the_acceptance_names_the_job(api, monkeypatch):
    async def denied(*_, **__):
        raise Problem(401, "unauthorized", "The key is not known.")

    monkeypatch.setattr(api.service, "read", denied)
    result = await keelhaul(api, "submit", "-", input=LINE)
    assert (result.exit_code, "job_0000 was accepted" in result.stderr) == (1, True)


@pytest.mark.parametrize(
    ("bad", "cause"),
    [
        ('{"input": "b", "steps": [{"prompt": "{{missing}}"}]}', "not an earlier step"),
        ('{"input": "b", "steps": [{}], "timeout_s": 1e999}', "finite"),
        (json.dumps(JOB | {"input": "x" * 9_000_000}), "8 MiB"),
        (json.dumps(JOB | {"metadata": {"a": [0] * 100_000}}), "commas"),
    ],
    ids=["template", "infinity", "size", "marks"],
)
async def test_no_job_is_sent_from_a_file_that_any_cluster_would_refuse(api, bad, cause):
    result = await keelhaul(api, "submit", "-", input=f"{LINE}\n{bad}")
    assert (result.exit_code, api.service.jobs) == (1, {})
    assert re.search(f"line 2.*{cause}", result.stderr)


async def test_following_the_feed_gives_its_cursor_after_sigterm(api):
    words = "ended", "--follow", "--url", api.url
    follower = await asyncio.create_subprocess_exec(*KEELHAUL, *words, stdout=PIPE, stderr=PIPE)
    await follower.stdout.readline()
    follower.terminate()
    _, errors = await follower.communicate()
    assert (follower.returncode, errors) == (-15, b"For later jobs, add --cursor cursor\n")


async def test_following_the_feed_ends_on_sigterm_though_its_reader_has_stalled(api, monkeypatch):
    jobs, *_ = await api.service.ended(None, "", 1)

    async def long_page(*arguments):
        return jobs * 10_000, "cursor", True

    monkeypatch.setattr(api.service, "ended", long_page)
    unread, output = os.pipe()
    words = "ended", "--follow", "--url", api.url
    follower = await asyncio.create_subprocess_exec(*KEELHAUL, *words, stdout=output)
    try:
        await asyncio.to_thread(os.read, unread, 1)
        follower.terminate()
        assert await asyncio.wait_for(follower.wait(), 20) == -15
    finally:
        os.close(unread)
        os.close(output)
