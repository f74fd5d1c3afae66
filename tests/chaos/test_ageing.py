from support.local_cluster import running_cluster

from keelhaul.client import Client, Step
from keelhaul_chaos.faults import ageing


def test_an_aged_cluster_serves_its_old_jobs_and_takes_new_ones(tmp_path):
    with running_cluster(tmp_path) as (cluster, _):
        cluster.stop()
        folders = [cluster.folder(name) for name in cluster.names]
        ids = ageing.add_ended_jobs(folders, ageing.cancelled_job(100), 5000)
        cluster.start()
        cluster.wait_ready()
        for url in cluster.urls:
            with Client(url) as client:
                assert {client.get(job_id).status for job_id in ids} == {"failed"}
                job = client.submit("Why?", [Step("Think.", max_tokens=5)])
                assert client.wait(job.id).status == "completed"
