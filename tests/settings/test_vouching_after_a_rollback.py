"""A model is not taken on trust once no file, applied or loaded, vouches for it."""

import time

import pytest
from msgspec.structs import replace
from support.model_servers import answer, listing, model, provider
from support.releases import release
from support.site import OPERATOR, Site, endings

from keelhaul.local.processes import KEELHAUL

pytestmark = pytest.mark.heavy


def story(folder, vouched_for):
    def restart(command, entry):
        if site.alive("n1"):
            site.stop("n1")
        site.start("n1", file=site.write("n1", models=(entry,)), command=command)
        site.wait_ready("n1")
        assert endings(site.run_jobs(4)) == {"v1": 4}

    with Site(folder) as site:
        site.nodes, old, ids = ["n1"], release("0.6.0"), ["v1"]
        server = provider(site, lambda _: answer(ids[-1], ids[-1]), listing("auto"))
        restart(old, hosted := model("hosted", server, model="auto"))
        restart(release("0.7.0"), replace(hosted, vouched_for=vouched_for))
        restart(old, hosted)
        hosted = replace(hosted, slots=9)
        words = "--config", site.write("n1", models=(hosted,)), "--url", site.url("n1")
        assert site.run("apply", *words, "--key", OPERATOR.token, command=old).returncode == 0
        site.edit("n1", models=(hosted,))
        restart(KEELHAUL, hosted)
        time.sleep(5)
        warnings = site.warnings("n1")
        ids.append("another")
        assert "another" not in endings(site.run_jobs(1, job={"timeout_s": 8})), warnings


def test_the_trust_ends_with_the_rollback_that_took_it_out_of_the_file(tmp_path):
    story(tmp_path, ("changing_ids",))


def test_control_it_was_never_vouched_for(tmp_path):
    story(tmp_path, ())
