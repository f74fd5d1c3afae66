"""The generator against a stand-in scheduler, with one planted fault at a time."""

import asyncio
import itertools
import socket
import time
from collections import Counter
from contextlib import asynccontextmanager

import msgspec
import pytest
from aiohttp import DefaultResolver, web

from keelhaul.jobs.request import JobRequest
from keelhaul.local.ports import free_ports
from keelhaul.sim.load.customer import Customer
from keelhaul.sim.load.ledger import Event, Ledger, read_rows
from keelhaul.sim.load.nodes import Nodes, NodeSilent
from keelhaul.sim.load.plan import LoadPlan
from keelhaul.sim.load.run import run_load
from keelhaul.sim.load.verdict import SeenJob, grade_job
from keelhaul.sim.world import QUILLMARK, Traffic, answer


def finished_job(request, job_id="job_1", *, forget=False):
    outputs = []
    for nonce, step in enumerate(request.steps):
        prompt = "\n\n".join([request.input, *outputs[forget:], step.instruction])
        outputs.append(answer(QUILLMARK, "large", prompt, nonce=nonce).text)
    steps = [{"status": "completed", "output": text, "model": "large"} for text in outputs]
    return {"id": job_id, "status": "completed", "steps": steps, "output": outputs[-1]}


class StandIn:
    def __init__(self, fates):
        self.fates = itertools.cycle(fates)
        self.jobs = {}
        self.reads = Counter()

    async def submit(self, http):
        request = msgspec.json.decode(await http.read(), type=JobRequest)
        key = http.headers["Idempotency-Key"]
        repeat = key in self.jobs
        if not repeat:
            self.jobs[key] = request, next(self.fates)
        fate = self.jobs[key][1]
        if fate == "ignored":
            await asyncio.Event().wait()
        if fate == "unavailable":
            return web.json_response({"code": fate}, status=503)
        status = {"busy": 429, "rejected": 403, "unknown": 202 if repeat else 504}.get(fate, 202)
        job = {"id": key, "status": "accepted", "steps": []}
        return web.json_response(job if status == 202 else {"code": fate}, status=status)

    async def read(self, http):
        request, fate = self.jobs[http.match_info["id"]]
        self.reads[http.match_info["id"]] += 1
        if fate == "lost" or (fate == "lost later" and self.reads[http.match_info["id"]] > 1):
            return web.json_response({"code": "not_found"}, status=404)
        if fate == "unfinished":
            await asyncio.Event().wait()
        job = finished_job(request, http.match_info["id"], forget=fate == "broken")
        if fate == "failed":
            job |= {"status": "failed", "error": {"code": "timed_out"}}
        if http.path.endswith("/events"):
            return web.Response(body=b": hello\n\nid: 9\ndata: %b\n\n" % msgspec.json.encode(job))
        return web.json_response(job)

    async def chat(self, http):
        stream = web.StreamResponse()
        await stream.prepare(http)
        await asyncio.Event().wait()

    async def ready(self, _):
        return web.Response()

    def count(self, *fates):
        return sum(fate in fates for _, fate in self.jobs.values())


@asynccontextmanager
async def serving(scheduler):
    """Yields the address of a dead node and of a live one."""
    app = web.Application()
    app.router.add_post("/v1/jobs", scheduler.submit)
    app.router.add_get("/v1/jobs/{id}{events:(/events)?}", scheduler.read)
    app.router.add_post("/v1/chat/completions", scheduler.chat)
    app.router.add_get("/readyz", scheduler.ready)
    runner = web.AppRunner(app, handler_cancellation=True)
    await runner.setup()
    ports = free_ports(2)
    await web.TCPSite(runner, "127.0.0.1", ports[1]).start()
    yield [f"http://127.0.0.1:{port}" for port in ports]
    await runner.cleanup()


@pytest.mark.parametrize("follow", ["poll", "events"])
async def test_every_fate_is_counted_as_what_it_was(follow):
    fates = "fine", "unknown", "busy", "rejected", "lost", "broken", "failed", "unfinished"
    scheduler = StandIn(fates)
    async with serving(scheduler) as urls:
        plan = LoadPlan(
            urls=urls,
            jobs_per_s=60,
            duration_s=0.6,
            drain_s=3,
            interval_s=0.25,
            processes=2,
            follow=follow,
        )
        report = await asyncio.to_thread(run_load, plan)
    total = report.total
    assert total.offered == len(scheduler.jobs) == sum(span.offered for span in report.timeline)
    assert total.offered == sum(len(list(plan.arrivals(process))) for process in range(2)) > 16
    for fate in fates[2:]:
        assert getattr(total, fate) == scheduler.count(fate), fate
    assert total.completed == scheduler.count("fine", "unknown")
    right = sum(
        grade_job(QUILLMARK, request, msgspec.convert(finished_job(request), SeenJob)).right
        for request, fate in scheduler.jobs.values()
        if fate in ("fine", "unknown")
    )
    assert total.miss_rate == pytest.approx(1 - right / total.offered, abs=1e-4)
    assert report.causes["failed: timed_out"] == total.failed
    assert report.causes["an offer got 429 busy"] == total.busy
    assert not report.kept_promises and "not found" in " ".join(report.examples)


@pytest.mark.parametrize("fate", ["fine", "lost later"])
async def test_a_job_that_is_lost_after_its_end_is_found_by_reading_it_again(tmp_path, fate):
    async with serving(StandIn([fate])) as urls:
        plan = LoadPlan(urls=urls[1:], jobs_per_s=1, duration_s=1, speed=1000, read_again=1.0)
        nodes, ledger = Nodes(plan), Ledger(tmp_path, 0)
        await Customer(plan, nodes, ledger, time.monotonic()).offer(next(plan.requests(0)), 0)
        await nodes.close()
    assert ledger.notes.causes.get("read again: it was kept", 0) == (fate == "fine")
    assert len(ledger.notes.examples) == (fate == "lost later")


async def cut_short(tmp_path, scheduler, is_under_way, **shape):
    """Ends the run once one offer is under way. Returns its events and the causes."""
    async with serving(scheduler) as urls:
        plan = LoadPlan(urls=urls[1:], jobs_per_s=1, duration_s=1, **shape)
        nodes, ledger = Nodes(plan), Ledger(tmp_path, 0)
        customer = Customer(plan, nodes, ledger, time.monotonic())
        offer = asyncio.create_task(customer.offer(next(plan.requests(0)), 0))
        async with asyncio.timeout(30):
            while ledger.flush() or not is_under_way(ledger):
                await asyncio.sleep(0.01)
        offer.cancel()
        await asyncio.wait([offer])
        await nodes.close()
    ledger.flush()
    return list(read_rows(tmp_path)["event"]), ledger.notes.causes


async def test_a_chat_that_outlasts_the_run_is_unfinished_and_not_unanswered(tmp_path):
    events, causes = await cut_short(
        tmp_path, StandIn([]), lambda _: len(read_rows(tmp_path)) > 1, chats=1.0
    )
    assert events == [Event.OFFERED, Event.ACKNOWLEDGED, Event.UNFINISHED]
    assert any(cause.startswith("unfinished: a chat with no text") for cause in causes)


@pytest.mark.parametrize(
    ("fate", "cause"),
    [("ignored", "s into a try at http://"), ("unavailable", "503 unavailable at")],
)
async def test_an_unanswered_submit_is_counted_under_its_cause(tmp_path, fate, cause):
    scheduler = StandIn([fate])
    events, causes = await cut_short(
        tmp_path,
        scheduler,
        lambda ledger: scheduler.jobs if fate == "ignored" else ledger.notes.causes,
    )
    assert events == [Event.OFFERED, Event.UNANSWERED]
    assert [cause in each for each in causes if each.startswith("unanswered")] == [True]


async def test_a_job_outlives_a_name_look_up_that_was_broken_off(tmp_path, monkeypatch):
    resolve, look_ups = DefaultResolver.resolve, itertools.count()

    async def first_one_hangs(resolver, *arguments, **options):
        if next(look_ups) == 0:
            await asyncio.Event().wait()
        return await resolve(resolver, *arguments, **options)

    monkeypatch.setattr(DefaultResolver, "resolve", first_one_hangs)
    async with serving(StandIn(["fine"])) as urls:
        url = urls[1].replace("127.0.0.1", "localhost")
        plan = LoadPlan(urls=[url], jobs_per_s=1, duration_s=1)
        nodes, ledger = Nodes(plan), Ledger(tmp_path, 0)
        customer = Customer(plan, nodes, ledger, time.monotonic())
        await asyncio.wait([asyncio.create_task(customer.offer(next(plan.requests(0)), 0))])
        await nodes.close()
    ledger.flush()
    assert read_rows(tmp_path)["event"][-1] == Event.COMPLETED


async def test_every_poll_at_a_silent_node_is_broken_off():
    """Like a lost machine, a full backlog leaves attempts to connect unanswered."""

    async def poll(link):
        async with link.request("GET", "/v1/jobs/job_1?wait=60"):
            pass

    with socket.create_server(("127.0.0.1", 0), backlog=4) as silent:
        url = f"http://127.0.0.1:{silent.getsockname()[1]}"
        nodes = Nodes(LoadPlan(urls=[url], jobs_per_s=1, duration_s=1))
        polls = asyncio.gather(*(poll(nodes.next()) for _ in range(20)), return_exceptions=True)
        errors = await asyncio.wait_for(polls, 15)
        await nodes.close()
    assert {type(error) for error in errors} == {NodeSilent}


async def test_a_late_job_is_a_miss():
    async with serving(StandIn(["fine"])) as urls:
        plan = LoadPlan(urls=urls[1:], jobs_per_s=50, duration_s=0.3, speed=1e7, processes=1)
        total = (await asyncio.to_thread(run_load, plan)).total
    assert (total.completed, total.share_on_time, total.miss_rate) == (total.offered, 0, 1)


@pytest.mark.parametrize(
    "spoil",
    [
        lambda job: job.update(output="another"),
        lambda job: job["steps"].pop(),
        lambda job: job["steps"][0].update(status="pending"),
        lambda job: job["steps"][-1].update(status="pending"),
        lambda job: job["steps"][1].update(output=job["steps"][1]["output"][:-1]),
        lambda job: job.update(status="failed"),
    ],
)
def test_a_spoiled_job_is_a_violation(spoil):
    request = Traffic(QUILLMARK, 3).next_job().request
    job = finished_job(request)
    assert grade_job(QUILLMARK, request, msgspec.convert(job, SeenJob)).violation is None
    spoil(job)
    assert grade_job(QUILLMARK, request, msgspec.convert(job, SeenJob)).violation


def test_a_plan_shapes_its_jobs():
    plan = LoadPlan(
        urls=[], jobs_per_s=500, duration_s=20, steps=32, input_chars=100_000, one_tenant=True
    )
    requests = list(itertools.islice(plan.requests(0), 5))
    assert {(len(each.steps), each.tenant) for each in requests} == {(32, "campus")}
    assert len(requests[0].input) == pytest.approx(100_000, rel=0.3)
    offers = sum(len(list(plan.arrivals(process))) for process in range(plan.process_count()))
    assert offers == pytest.approx(10_000, rel=0.03)


def test_a_model_may_go_by_another_name_but_only_one_model_by_each():
    request = Traffic(QUILLMARK, 1).next_job().request

    def violation(name, model_ids):
        job = finished_job(request)
        for step in job["steps"]:
            step["model"] = name
        return grade_job(QUILLMARK, request, msgspec.convert(job, SeenJob), model_ids).violation

    learned = {}
    assert violation("big", learned) is None and learned == {"big": "large"}
    assert violation("small", {"small": "large"}) is None
    assert "came from large" in violation("big", {"big": "small"})
    assert "came from large" in violation("small", {})
