"""A provider that picks a model for each request, through an upgrade from 0.6.0."""

import uuid
from contextlib import contextmanager

import pytest
from msgspec.structs import replace
from support.model_servers import answer, listing, model, provider
from support.releases import release
from support.site import Site, endings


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
def test_it_keeps_serving_if_the_upgrades_file_vouches_for_it(tmp_path):
    with on_0_6_0(tmp_path, ["n1"]) as (site, hosted):
        upgrade(site, "n1", models=(replace(hosted, vouched_for=("changing_ids",)),))
        assert endings(site.run_jobs(2, at_once=1)) == {"Fine.": 2}
        # The trust ends with an edit that is made while the node is down.
        upgrade(site, "n1", models=(hosted,))
        assert "failed: unusable_output" in endings(site.run_jobs(2, at_once=1))
