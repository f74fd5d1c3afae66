"""What real nodes say of ended jobs: whether they were late, and how they were labelled."""

import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.machines import machines_in
from support.reconfiguring import change_to
from support.stored_jobs import compact_logs, files_holding, only_archived, patiently
from support.waiting import repeating, within

from keelhaul.config.schema import Cluster


def report(machines):
    return patiently(machines, "n1", "/v1/report?by=tenant")[1]["rows"]


def label(machines, job_id):
    assert machines.call("n1", f"/v1/jobs/{job_id}/feedback", {"correct": True})[0] == 204


@pytest.mark.parametrize(
    ("steps", "is_late"),
    [([], False), ([{"instruction": "Go."}], False), ([{"instruction": "Take 3 s."}], True)],
)
def test_a_deadline_counts_afresh_from_any_append_wherever_it_is_shown(tmp_path, steps, is_late):
    with machines_in(tmp_path, 1) as machines:
        path = f"/v1/jobs/{(job_id := machines.submit('n1', open=True, deadline_s=2))}"
        waiting = machines.call("n1", f"{path}?wait=9")[1]
        assert waiting["waiting"] and "late_s" not in waiting
        time.sleep(2.5)
        machines.call("n1", f"{path}/steps", {"after": 1, "steps": steps, "close": True})
        ended = machines.call("n1", f"{path}?wait=9")[1]
        assert ended["status"] == "completed"
        assert (
            1 <= ended["late_s"] < ended["duration_s"] - 4.5 if is_late else "late_s" not in ended
        )
        assert [(row["ended"], row["on_time"]) for row in report(machines)] == [(1, not is_late)]
        shown = machines.run("get", job_id, "--url", machines.url("n1"))
        assert ("(late)" in shown.stderr) == is_late
        metrics = machines.call("n1", "/metrics")[1]
        assert bool(re.search(r"keelhaul_jobs_on_time_total\S* 1", metrics)) != is_late


def test_a_rebuilt_archive_counts_deleted_jobs_with_their_labels(tmp_path):
    with machines_in(tmp_path, 1) as machines:
        kept = machines.completed("n1", 2, "kept")
        label(machines, kept["kept-0"]["id"])
        for doomed in machines.completed("n1", 10).values():
            label(machines, doomed["id"])
            assert machines.call("n1", f"/v1/jobs/{doomed['id']}", method="DELETE")[0] == 204
        # Otherwise a node would get the deleted jobs from the log's tail.
        only_archived(machines, ["n1"], 1, "last")
        compact_logs(machines, ["n1"])
        left = machines.call("n1", "/v1/jobs")[1]["jobs"]
        # The folder is filled again from rows that have been through an archive.
        change_to(machines, ["n1", "n2"], "n1")
        machines.stop("n1")
        shutil.rmtree(machines.folder("n1"))
        machines.start("n1", file=tmp_path / "new.toml")
        machines.wait_ready("n1")
        (row,) = report(machines)
        assert (row["ended"], row["labelled"], row["correct"]) == (len(left) + 10, 11, 11)


def test_an_idle_cluster_stops_counting_jobs_that_have_expired(tmp_path):
    with machines_in(tmp_path, 1, cluster=Cluster(workers=1, retention_s=2)) as machines:
        machines.completed("n1", 1)
        assert report(machines)
        assert within(25, lambda: not report(machines))
        assert not files_holding(machines.folder("n1"), "job_")


def test_reads_keep_the_verdict_until_the_job_expires(tmp_path):
    def verdicts_read(number):
        time.sleep(number / 10)
        job_id = machines.completed("n1", 1, f"job{number}")[f"job{number}-0"]["id"]
        label(machines, job_id)
        time.sleep(6)
        seen = set()
        while (reply := machines.call("n1", f"/v1/jobs/{job_id}"))[0] == 200:
            seen.add(reply[1]["correct"])
        return seen

    with (
        machines_in(tmp_path, 1, cluster=Cluster(workers=1, retention_s=7)) as machines,
        ThreadPoolExecutor(60) as threads,
    ):
        assert set().union(*threads.map(verdicts_read, range(60))) == {True}


def test_the_feed_and_reads_keep_the_verdict_until_the_job_is_deleted(tmp_path):
    with machines_in(tmp_path, 1) as machines:
        ids = [each["id"] for each in machines.completed("n1", 200).values()]
        for job_id in ids:
            label(machines, job_id)
        only_archived(machines, ["n1"], 1, "last", tenant="other")

        def read():
            page = machines.call("n1", "/v1/ended?limit=1000&tenant=default")[1]["jobs"]
            status, first = machines.call("n1", f"/v1/jobs/{page[0]['id']}") if page else (404, 0)
            return {each["correct"] for each in page + [first] * (status == 200)}

        with repeating(read, threads=3) as reads:
            for job_id in ids:
                assert machines.call("n1", f"/v1/jobs/{job_id}", method="DELETE")[0] == 204
        assert set().union(*(verdicts for _, _, verdicts in reads)) == {True}
