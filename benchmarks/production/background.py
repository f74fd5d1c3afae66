"""Background jobs beside normal traffic on real nodes, whose leader is killed midway.

    python benchmarks/production/background.py --servers 200 --nodes 5 --jobs 100000

Two clusters run at once with the same normal jobs, and only one gets the background jobs. Every
job's chain of outputs is checked, and background jobs are collected from the feed.
"""

import argparse
import json
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from keelhaul.client import Client
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged


def show_steps(stage):
    """Where one tenant's steps ran and how fast, which says why two runs differ."""
    steps, page = [], None
    with Client(stage.cluster.urls) as client:
        while page is None or page.more:
            page = client.ended(cursor=page and page.cursor, limit=1000, tenant="campus")
            steps += [step for job in page.jobs for step in job.steps if step.status == "completed"]
    print(f"  {sum(step.attempts for step in steps) / len(steps):.3f} attempts a step", end="")
    for model in stage.pool.spec.models():
        own = [step for step in steps if step.model == model.name]
        won = [a for step in own for a in step.routing if a.outcome == "committed"]
        token_s = sum(a.ended_s - a.started_s for a in won) / sum(s.output_tokens for s in own)
        print(f"; {model.name} {len(own) / len(steps):.1%} at {1000 * token_s:.2f} ms", end="")
    print()


def kill_leader(stage):
    with Client(stage.cluster.urls) as client:
        nodes = client.status().nodes
    stage.cluster.kill(next(node.name for node in nodes if node.load and node.load.shards_led))


def compare(options, stack):
    stages = []
    for _ in range(2):
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        spec = PoolSpec.sized(options.servers, servers_per_process=50)
        stages.append(stack.enter_context(staged(folder, spec, options.nodes)))
    fields = {"duration_s": options.seconds, "warmup_s": options.warmup, "interval_s": 20}
    fields["drain_s"] = options.drain
    alone, beside = (stack.enter_context(LoadRun(stage.plan(**fields))) for stage in stages)
    beside.wait_until(options.warmup / 2)
    batch = stages[1].plan(
        jobs_per_s=options.submit_rate,
        duration_s=options.jobs / options.submit_rate,
        background=True,
        follow="feed",
        processes=1,
        drain_s=3600,
        seed=2,
    )
    background = stack.enter_context(LoadRun(batch))
    beside.wait_until(options.warmup)
    began = [stage.slot_seconds() for stage in stages]
    beside.wait_until((options.warmup + options.seconds) / 2)
    for stage in stages:
        kill_leader(stage)
    beside.wait_until(options.seconds)
    slots, idle = {model.name: model.slots * len(model.servers) for model in spec.models()}, []
    for stage, before in zip(stages, began, strict=True):
        span_s = options.seconds - options.warmup
        busy = {name: (s - before[name]) / span_s for name, s in stage.slot_seconds().items()}
        idle.append(1 - sum(slots[name] * busy[name] for name in slots) / sum(slots.values()))
        print("busy slots", {name: round(share, 3) for name, share in busy.items()})
    print(f"idle slots {idle[0]:.1%} and {idle[1]:.1%}, so {1 - idle[1] / idle[0]:.0%} were used")
    print(f"{background.so_far().completed:,} background jobs had ended by then", flush=True)
    for name, run, stage in ("alone", alone, stages[0]), ("beside", beside, stages[1]):
        report = run.report()
        show(name, report.warm, report)
        show_steps(stage)
        print("  missed", *(f"{span.miss_rate:.3f}" for span in report.timeline), flush=True)
    stages[0].cluster.stop()
    report = background.report()
    show(f"background, all ended after {background.elapsed_s:.0f} s", report.total, report)
    time.sleep(5)
    print("tokens reserved and streams open afterwards:", stages[1].leftovers())


def show(name, summary, report):
    counts = "offered", "busy", "unanswered", "completed", "failed", "lost", "broken", "unfinished"
    print(f"{name}: missed {summary.miss_rate:.2%}, right {summary.share_right:.2%}")
    print(" ", json.dumps({count: getattr(summary, count) for count in counts}))
    print(f"  job {summary.job_s}\n  acknowledgement {summary.acknowledgement_s}")
    print(" ", report.causes, report.examples)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=200)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--jobs", type=int, default=100_000)
    parser.add_argument("--submit-rate", type=float, default=1000)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--warmup", type=float, default=40)
    parser.add_argument("--drain", type=float, default=920, help="the wait for normal jobs")
    with ExitStack() as stack:
        compare(parser.parse_args(), stack)


if __name__ == "__main__":
    main()
