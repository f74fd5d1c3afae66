"""A cluster loses its majority under load, and gets it back through `--vouch`.

The model servers' records say when each job can first have ended, whatever the nodes say.
"""

import itertools
import json
import math
import time
from collections import Counter

import msgspec
from support.local_cluster import eventually, running_cluster

from keelhaul.config.schema import Cluster
from keelhaul.local.fetch import fetch
from keelhaul.sim.load.plan import LoadPlan
from keelhaul.sim.servers.record import digest, read_records


def offer(urls, requests, jobs_per_s, duration_s):
    """The acknowledged requests, by job id."""
    jobs, started = {}, time.monotonic()
    for number, url in zip(range(int(jobs_per_s * duration_s)), itertools.cycle(urls)):
        time.sleep(max(0, started + number / jobs_per_s - time.monotonic()))
        request = next(requests)
        status, body = fetch(f"{url}/v1/jobs", msgspec.json.encode(request))
        if status == 202:
            jobs[json.loads(body)["id"]] = request
    return jobs


def read(url, job_id):
    """The job's status or 404, and the time of that answer."""

    def answer():
        status, body = fetch(f"{url}/v1/jobs/{job_id}")
        return status in (200, 404) and (json.loads(body)["status"], time.time())

    return eventually(answer)


def follow(urls, job_ids):
    """Reads each job, at each node in turn, until it has ended or is not found."""
    fates, turns, deadline = {}, itertools.cycle(urls), time.monotonic() + 120
    while job_ids and time.monotonic() < deadline:
        fates |= {job_id: read(next(turns), job_id) for job_id in job_ids}
        job_ids = [job_id for job_id in job_ids if fates[job_id][0] in ("accepted", "in_progress")]
        time.sleep(0.05)
    return fates


def last_seen_down(url):
    times = [time.time()]
    eventually(lambda: times.append(time.time()) or fetch(f"{url}/healthz")[0])
    return times[-2]


def earliest_ends(records, jobs):
    answered = {}
    for exchange in sorted(read_records(records), key=lambda exchange: exchange.ended):
        if exchange.outcome in ("stop", "length"):
            answered.setdefault((exchange.job, exchange.step), exchange.ended)
    return {
        job_id: answered.get((digest(request.input), len(request.steps) - 1), math.inf)
        for job_id, request in jobs.items()
    }


def outage(folder, retention_s, *, nodes=4, steps=1, load_s=1.0, outage_s=3.0, **pool):
    """Counts the reads by whether the job was sure to be running at the outage, and by its fate."""
    settings = {"cluster": Cluster(retention_s=retention_s, workers=1)}
    pool = {"servers": 24, "speed": 10, "record_dir": folder / "records"} | pool
    with running_cluster(folder, nodes=nodes, settings=settings, **pool) as (cluster, servers):
        rate, speed = servers.spec.jobs_per_s(0.4), servers.spec.speed
        plan = LoadPlan(urls=[], jobs_per_s=rate, duration_s=0, speed=speed, steps=steps)
        requests = plan.requests(0)
        minority = (nodes - 1) // 2
        lost, survivors = cluster.names[:minority], cluster.names[minority:]
        urls = [cluster.url(name) for name in survivors]
        jobs = offer(cluster.urls, requests, rate, load_s)
        cluster.kill(*lost)
        jobs |= offer(urls, requests, rate, load_s)
        cluster.kill(*survivors[:2])
        outage_at = time.time()
        time.sleep(outage_s)
        cluster.start(*survivors[:2], vouch=True)
        back_at = last_seen_down(urls[0])
        cluster.wait_ready(*survivors)
        at_once = follow(urls, list(reversed(jobs)))
        # Those reads may all come before the first expiry, and then show nothing about it.
        eventually(lambda: read(urls[0], next(iter(jobs)))[0] == 404)
        after_expiry = follow(urls, list(reversed(jobs)))
    counts, ends = Counter(), earliest_ends(folder / "records", jobs)
    for job_id, (fate, at) in [*at_once.items(), *after_expiry.items()]:
        end = ends[job_id]
        # A last step that is answered during the outage cannot be committed before it is over.
        end = max(end, back_at) if end > outage_at else end
        assert fate == "completed" or (fate == 404 and at - end > retention_s), (job_id, fate)
        counts["running" if end > outage_at else "ended", fate] += 1
    return counts


def test_an_outage_costs_only_jobs_that_had_ended_a_retention_earlier(tmp_path):
    counts = outage(tmp_path, retention_s=3)
    assert counts["running", "completed"]
    assert counts["ended", 404]
