"""A label teaches the routers of every partition, and not only that of its job."""

import json

from support.mock_cluster import ask, mock_cluster
from support.scripted_server import answering
from support.waiting import within

from keelhaul.config.schema import Cluster


def run(url, tenant):
    body = {"input": "Why?", "steps": [{"instruction": "Answer."}], "tenant": tenant}
    job = json.loads(ask(f"{url}/v1/jobs", body)[1])
    return json.loads(ask(f"{url}/v1/jobs/{job['id']}?wait=30")[1])


def test_one_jobs_feedback_reaches_every_partition(tmp_path):
    settings = {"nodes": 1, "cluster": Cluster(workers=2, partitions=2)}
    with mock_cluster(tmp_path, lambda _: answering("So."), **settings) as (cluster, _):
        url = cluster.urls[0]

        def confidences(tenant):
            steps = [run(url, tenant)["steps"][0] for _ in range(12)]
            return {step["routing"][0]["options"][0]["confidence"] for step in steps}

        def is_doubted_everywhere():
            return max(confidences("acme")) < min(confidences("other")) - 0.01

        assert not is_doubted_everywhere()
        job = run(url, "acme")
        # No failure is believed before a success.
        for correct in True, False:
            ask(f"{url}/v1/jobs/{job['id']}/feedback", {"correct": correct})
        assert within(20, is_doubted_everywhere)
