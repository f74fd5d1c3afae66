"""docs/guarantees.md: an acknowledged job is never lost, through any "faults of the network", if
the bucket keeps its data. docs/storage.md: every record has a checksum, "which is checked when it
is read", and "a read error may pass ... so nothing is discarded before it is replaced".

One bit of one reply from the bucket is flipped on its way. What the bucket holds is sound.
"""

import time

import pytest
from support.faulty_bucket import NEEDS_WEED, ids_of, objects, only_in_the_bucket, proxied_seaweed
from support.machines import machines_in
from support.stored_jobs import patiently
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
THREE = ["n1", "n2", "n3"]


def delete_a_neighbour(tmp_path, *, mask):
    with proxied_seaweed(tmp_path) as proxy:
        bucket, spoiled = proxy.bucket(settings := proxy.settings()), []

        async def spoil_one_reply(request):
            reply = await proxy.forward(request)
            is_whole_part = request.path.endswith("/1") and reply.startswith(b"HTTP/1.1 200")
            if request.method == "GET" and is_whole_part and not spoiled:
                spoiled.append(request.path)
                return reply[:-1] + bytes([reply[-1] ^ mask])
            return reply

        with machines_in(tmp_path, 3, cluster=Cluster(workers=1, retention_s=3600)) as m:
            (doomed,), others = ids_of(m.completed("n1", 1, "doomed")), ids_of(m.completed("n1", 4))
            # Only now, so that all five are in one upload.
            m.file(THREE, archive=settings)
            m.reload(*THREE)
            only_in_the_bucket(m, THREE, others)

            proxy.handle = spoil_one_reply
            assert patiently(m, "n1", f"/v1/jobs/{doomed}", method="DELETE")[0] == 204
            assert within(30, lambda: spoiled)
            time.sleep(10)
            mended = m.run("mend-bucket", min(objects(bucket)), "--url", m.url("n1"))
            found = [patiently(m, "n1", f"/v1/jobs/{job}", seconds=10)[0] for job in others]
            assert set(found) == {200}, (
                f"Expected 200 for the four jobs that were not deleted, and got {found}. "
                f"mend-bucket says: {mended.stdout}"
            )


def test_one_bad_reply_during_an_erasure_destroys_no_other_job(tmp_path):
    delete_a_neighbour(tmp_path, mask=1)


def test_control_the_reply_is_sound(tmp_path):
    delete_a_neighbour(tmp_path, mask=0)
