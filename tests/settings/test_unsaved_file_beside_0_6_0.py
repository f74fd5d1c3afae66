"""Release 0.6.0 carries the document in which a node keeps the record that its disk refused."""

import pytest
from support.releases import release
from support.site import NODES, Site
from support.waiting import within

from keelhaul.config.schema import Workflow
from keelhaul.jobs.bodies import StepBody
from keelhaul.local.processes import KEELHAUL
from keelhaul.membership.data_folder import LAST_READ_FILE

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("leader", ["0.6.0", "current"])
def test_the_record_outlasts_a_mixed_cluster_and_a_roll_back(tmp_path, leader):
    old = release("0.6.0")
    with Site(tmp_path) as site:

        def switch(command, *nodes):
            site.stop(*nodes)
            site.start(*nodes, command=command)
            site.wait_ready(*NODES)

        def has(workflow):
            listed = site.call(upgraded, "/v1/models")[1].get("data", ())
            return workflow in [each["id"] for each in listed]

        def only(workflow):
            return (Workflow(workflow, (StepBody(),)),)

        for node in NODES:
            site.start(node, file=site.write(node), command=old)
        site.wait_ready(*NODES)
        upgraded, second, third = sorted(NODES, key=site.leader().__eq__)
        switch(KEELHAUL, upgraded)
        if leader == "current":
            switch(KEELHAUL, second)
            site.stop(third)
            assert within(30, lambda: site.leader(upgraded) != third)
            site.start(third, command=old)
            site.wait_ready(*NODES)
        leaders = (upgraded, second) if leader == "current" else (second, third)

        # No record can be written while a folder has the name of its draft.
        (site.folder(upgraded) / f"{LAST_READ_FILE}.new").mkdir()
        site.edit(upgraded, workflows=only("edited"))
        assert within(10, lambda: has("edited"))
        assert site.leader(upgraded) in leaders

        # That release does not read the record, so it gets the file that the folder knows.
        site.write(upgraded)
        for node in NODES:
            switch(old, node)
        assert site.finish("Why?")["status"] == "completed"
        words = "--config", site.write("applied", workflows=only("applied")), "--key", site.token
        done = site.run("apply", *words, "--url", site.url(third), command=old)
        assert done.returncode == 0, done.stderr

        site.write(upgraded, workflows=only("edited"))
        switch(KEELHAUL, upgraded)
        assert within(10, lambda: has("applied"))
        assert not has("edited"), "the start committed an old edit again"
