"""What full segments cost to upload and to replace, and how many requests a read then makes.

    python stubs.py FOLDER JOBS [TENANTS]

The jobs are those of `segments.py`, and the bucket is in memory, 30 ms away.
"""

import math
import random
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing, contextmanager
from pathlib import Path

import segments
from obstore.store import MemoryStore

from keelhaul.disk.uploader import PART_BYTES, UPLOAD_ROWS
from keelhaul.jobs.uploads import Uploads
from keelhaul.storage.archive import Archive
from keelhaul.storage.archive.stub import reading
from keelhaul.storage.bucket import upload
from keelhaul.storage.bucket.client import Bucket

DELAY_S = 0.03
# One job in this many is of a rare workflow, so that each segment has one or two.
RARE = segments.RARE = 100_000


class CountingStore:
    store, calls = MemoryStore(), 0

    def __getattr__(self, name):
        CountingStore.calls += 1
        time.sleep(DELAY_S)
        return getattr(self.store, name)


@contextmanager
def measured(name, count):
    calls, cpu_s, began = CountingStore.calls, time.process_time(), time.perf_counter()
    yield
    calls, cpu_s = CountingStore.calls - calls, time.process_time() - cpu_s
    wall_ms, cpu_ms = (1e3 * each / count for each in (time.perf_counter() - began, cpu_s))
    print(f"{name}: {wall_ms:.4g} ms, {cpu_ms:.3g} ms of CPU, {calls / count:.3g} calls")


def upload_all(archive, count):
    uploads, bucket = Uploads(), Bucket(CountingStore)
    while (after := uploads.through) < count:
        draft = upload.Draft((b"", 0, 0), after)
        while after < count and draft.rows < UPLOAD_ROWS:
            rows, after = archive.page(0, after, PART_BYTES)
            bucket.create(*draft.part(rows))
        bucket.create(*draft.index())
        uploads.kept.append(draft.upload)
    return uploads


def listed(archive, tenant=None, **filters):
    jobs, before = [], None
    while True:
        page = archive.summaries(tenant, None, before, 100, {}, **filters)
        jobs, before = jobs + page.jobs, page.before
        if before is None or len(jobs) >= 100:
            return jobs


def measure(archive, folder, count):
    archive.seal()
    with measured("uploading a job", count):
        uploads = upload_all(archive, count)
    with measured("dropping its copy", count), reading(Bucket(CountingStore), {}):
        for each in list(archive.to_offload(0, math.inf, uploads)):
            assert archive.offload(each, uploads.between(each.info.after, each.info.through))
    archive.seal()
    sizes = Counter()
    for path in folder.glob("*/*"):
        sizes[path.suffix] += path.stat().st_size / count
    print(f"left on disk: {sizes.total():.1f} bytes a job", {k: round(n) for k, n in sizes.items()})
    reads = {
        "finding a job": lambda n: archive.find(segments.key_of(n)).index == n,
        "a tag's list": lambda n: len(listed(archive, tag=f"{n // 10}")) == 10,
        "the busiest tenant's list": lambda _: listed(archive, "tenant-1"),
        "the rarest tenant's": lambda _: listed(archive, f"tenant-{segments.TENANTS - 1}"),
        "a rare workflow's": lambda _: len(listed(archive, workflow="rare")) == count // RARE,
        "a page of the feed": lambda n: archive.jobs_after(0, n, 1000, None)[0][0].index == n + 1,
    }
    for name, read in reads.items():
        with measured(f"{name}, with nothing cached", 20):
            for number in random.sample(range(10, count - 10), 20):
                with reading(Bucket(CountingStore), {}):
                    assert read(number)
    with measured("erasing a job", 1):
        upload.erase(Bucket(CountingStore), uploads.kept[0], [1])


if __name__ == "__main__":
    count, segments.TENANTS, *_ = *map(int, sys.argv[2:]), segments.TENANTS
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
        segments.grow(Path(name), count, segments.full_row)
        with closing(Archive(Path(name))) as archive:
            measure(archive, Path(name), count)
