"""Any partition's jobs can use any of the pool's slots."""

from msgspec.structs import replace
from support.machines import Machines, machines_in
from support.waiting import within

from keelhaul.config.schema import Cluster


def test_real_partitions_finish_their_jobs_on_the_only_server_that_is_left(tmp_path):
    cluster = Cluster(workers=1, partitions=2)
    with Machines(tmp_path, models={"only": {"slots": 1}}, cluster=cluster) as m:
        (model,) = m.models
        # No server listens at this address.
        model = replace(model, servers=(*model.servers, f"http://{m.host('away')}:7601/v1"))
        m.start("n1", file=m.file(["n1"], models=(model,)))
        m.wait_ready("n1")
        m.completed("n1", 16, timeout_s=60)


def test_a_real_wide_job_runs_on_most_slots_of_four_partitions(tmp_path):
    options = {"models": {"only": {"slots": 32}}, "cluster": Cluster(workers=1, partitions=4)}
    body = {"input": "Review.", "steps": [{"for_each": {"items": ["Take 90 s."] * 30}}]}
    with machines_in(tmp_path, 1, **options) as m:
        assert within(30, lambda: m.call("n1", "/v1/jobs", body)[0] == 202)
        requests = m.servers["only"].requests
        assert within(60, lambda: sum(each.method == "POST" for each in requests) >= 26)
