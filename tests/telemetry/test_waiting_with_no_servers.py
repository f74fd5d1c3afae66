"""Jobs that wait for a pool with no servers show in the metrics by which it is scaled up again."""

import re

from support.site import Site
from support.waiting import within

from keelhaul.config.schema import Model


def test_each_job_counts_for_the_models_that_it_may_use(tmp_path):
    def gauges():
        page = site.call("n1", "/metrics")[1]
        found = re.findall(r"^keelhaul_(model_waiting\S+|jobs_in_flight) (\S+)", page, re.MULTILINE)
        return {name: float(value) for name, value in found}

    with Site(tmp_path) as site:
        (listed := tmp_path / "servers.txt").write_text("")
        site.form(["n1"], models=tuple(Model(name, servers_file=str(listed)) for name in "ab"))
        for step in [None] * 6 + [{"models": ["b"]}] * 2:
            assert site.send("A question.", step=step, deadline_s=600)[0] == 202
        wanted = {'model_waiting{model="a"}': 3, 'model_waiting{model="b"}': 5, "jobs_in_flight": 8}
        assert within(15, lambda: gauges() == wanted), gauges()
