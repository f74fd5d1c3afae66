"""docs/bucket.md: "A deleted job is overwritten in the bucket within about 20 s". After the loss of
the newest log it excepts only a job "that was deleted in the last seconds".

Here the deletion comes 30 s before the log is damaged, while the bucket refuses writes.
"""

import os
import time

import pytest
from support.faulty_bucket import NEEDS_WEED, objects, only_in_the_bucket, proxied_seaweed
from support.machines import machines_in
from support.recovering import back_up, recover
from support.stored_jobs import patiently
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
CLUSTER = Cluster(workers=1, retention_s=3600)
REFUSAL = b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n"


def delete_and_recover(tmp_path, *, damages_log):
    with proxied_seaweed(tmp_path) as proxy:
        bucket = proxy.bucket(settings := proxy.settings())

        async def read_only(request):
            return await proxy.forward(request) if request.method == "GET" else REFUSAL

        def is_erased():
            parts = [each for name, each in objects(bucket).items() if "index" not in name]
            return sum(len(each) - each.count(0) for each in parts) < 20_000

        with machines_in(tmp_path, 1, cluster=CLUSTER, archive=settings) as m:
            job = m.submit("n1", os.urandom(30_000).hex())
            only_in_the_bucket(m, ["n1"], [job])
            assert not is_erased()
            back_up(m, "n1")
            proxy.handle = read_only
            assert patiently(m, "n1", f"/v1/jobs/{job}", method="DELETE")[0] == 204
            time.sleep(30)
            m.kill("n1")
            proxy.handle = proxy.forward
            for path in m.folder("n1").glob("*/log/*.segment") if damages_log else ():
                path.write_bytes(os.urandom(8192))

            recover(m, "n1", tmp_path / "backup-n1")
            assert m.run("adopt-bucket", "--url", m.url("n1")).returncode == 0
            assert patiently(m, "n1", f"/v1/jobs/{job}", method="DELETE")[0] == 404
            assert within(40, is_erased), (
                "Expected the deleted job's 30 KB to be overwritten. They are still in "
                "the bucket 40 s "
                "after adopt-bucket, and deleting the job again gives 404."
            )


def test_a_deleted_job_is_erased_though_the_log_was_lost(tmp_path):
    delete_and_recover(tmp_path, damages_log=True)


def test_control_the_log_is_sound(tmp_path):
    delete_and_recover(tmp_path, damages_log=False)
