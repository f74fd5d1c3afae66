"""A provider that picks a model for each request, through a rolling upgrade from 0.6.0."""

import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from msgspec.structs import replace
from support.model_servers import answer, listing, model, provider
from support.releases import release
from support.site import NODES, OPERATOR, Site, endings
from support.waiting import within


def routing_provider(site, **fields):
    server = provider(site, lambda _: answer(uuid.uuid4().hex, "Fine."), listing("router"))
    return model("router", server, **fields)


@contextmanager
def on_0_6_0(folder, nodes):
    with Site(folder) as site:
        hosted, site.nodes = routing_provider(site), nodes
        for node in nodes:
            site.start(node, file=site.write(node, models=(hosted,)), command=release("0.6.0"))
        site.wait_ready(*nodes)
        assert endings(site.run_jobs(6, at_once=1)) == {"Fine.": 6}
        yield site, hosted


def upgrade(site, node, **settings):
    site.stop(node)
    if settings:
        site.write(node, **settings)
    site.start(node)
    site.wait_ready(*site.nodes)


def test_its_answers_are_used_once_it_is_vouched_for(tmp_path):
    with Site(tmp_path) as site:
        hosted = routing_provider(site)
        site.form(["n1"], models=(hosted,))
        assert endings(site.run_jobs(2, at_once=1)) == {"Fine.": 1, "failed: unusable_output": 1}
        site.change(models=(replace(hosted, vouched_for=("changing_ids",)),))
        assert endings(site.run_jobs(12)) == {"Fine.": 12}
        assert "Fine." in str(site.chat("router", stream=True)[1])
        assert "changing_ids" in site.check().stdout


@pytest.mark.heavy
def test_no_job_fails_if_it_is_drained_for_the_upgrade(tmp_path):
    with on_0_6_0(tmp_path, NODES) as (site, hosted):
        vouched = replace(hosted, vouched_for=("changing_ids",))
        at = "--url", site.url("n1"), "--key", OPERATOR.token
        drained = (replace(hosted, draining=hosted.servers),)
        file = site.write("drained", models=drained)
        assert site.run("apply", "--config", file, *at, command=release("0.6.0")).returncode == 0
        site.edit(*NODES, models=drained)
        jobs = []
        for node in NODES:
            jobs += [site.submit(each, timeout_s=600) for each in NODES]
            upgrade(site, node)
        assert site.run("finalize", *at).returncode == 0
        assert within(30, lambda: site.try_apply(models=(vouched,)).returncode == 0)
        site.edit(*NODES, models=(vouched,))
        ended = [site.call("n1", f"/v1/jobs/{job}?wait=60", timeout_s=75)[1] for job in jobs]
        assert endings([*ended, *site.run_jobs(21)]) == {"Fine.": 30}


@pytest.mark.heavy
def test_it_keeps_serving_before_finalize(tmp_path):
    with on_0_6_0(tmp_path, ["n1"]) as (site, hosted):
        upgrade(site, "n1", models=(replace(hosted, vouched_for=("changing_ids",)),))
        assert endings(site.run_jobs(2, at_once=1)) == {"Fine.": 2}
        # The trust ends with an edit that is made while the node is down.
        upgrade(site, "n1", models=(hosted,))
        assert "failed: unusable_output" in endings(site.run_jobs(2, at_once=1))


@pytest.mark.heavy
def test_it_keeps_serving_through_an_upgrade_a_rollback_and_finalize(tmp_path):
    with on_0_6_0(tmp_path, NODES) as (site, hosted), ThreadPoolExecutor(1) as threads:
        vouched, jobs = (replace(hosted, vouched_for=("changing_ids",)),), []

        def submit(at, until):
            while not until.wait(0.05):
                jobs.append(site.submit(at, timeout_s=600))

        for node, other in zip(NODES, (*NODES[1:], NODES[0]), strict=True):
            load = threads.submit(submit, other, done := threading.Event())
            try:
                upgrade(site, node, models=vouched)
            finally:
                done.set()
            load.result()
            assert endings(site.run_jobs(12)) == {"Fine.": 12}
        # Release 0.6.0 reads the settings, and commits a change of its own on top of them.
        site.stop("n3")
        file = site.write("n3", models=(replace(hosted, slots=9),))
        site.start("n3", file=file, command=release("0.6.0"))
        site.wait_ready(*NODES)
        assert within(10, lambda: site.call("n1", "/v1/cluster")[1]["settings_version"] == 3)
        upgrade(site, "n3", models=(replace(vouched[0], slots=9),))
        assert (
            site.run("finalize", "--url", site.url("n1"), "--key", OPERATOR.token).returncode == 0
        )
        ended = [site.call("n1", f"/v1/jobs/{job}?wait=60", timeout_s=75)[1] for job in jobs]
        assert endings([*ended, *site.run_jobs(24)]) == {"Fine.": len(jobs) + 24}
