"""Rows for archive tests, and a plain model of what an archive should hold."""

import hashlib

from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.row import Row


def slot_of(key):
    return hashlib.blake2b(str(key).encode(), digest_size=16).digest()


def job_row(shard, index, *, key=None, size=100):
    name = f"{shard}-{index}"
    return Row(
        index=index,
        key_hash=slot_of(name if key is None else key),
        ended_s=index / 10,
        records=f"<text {name}>".encode().ljust(size, b"."),
        job_id=f"job_{name}",
        tenant=f"tenant-{index % 3}",
        failed=index % 5 == 0,
        created_at=1.7e9 + index // 4 / 3,
    )


def deletion_row(index, key):
    return Row(index=index, key_hash=slot_of(key), ended_s=index / 10)


def deletion_of(row, index):
    return Row(index, row.key_hash, index / 10, counted=row.as_counted())


def all_rows(archive, shard, max_bytes=1 << 20):
    rows = []
    for after, through in archive.archived().get(shard, Coverage()).ranges():
        while after < through:
            page, after = archive.page(shard, after, max_bytes)
            rows += page
    return rows


def all_summaries(archive, tenant, failed, before, limit, *rest):
    jobs = []
    while True:
        listed = archive.summaries(tenant, failed, before, limit - len(jobs), *rest)
        jobs, before = jobs + listed.jobs, listed.before
        if before is None or len(jobs) == limit:
            return jobs


def segment_files(folder, kind="rows"):
    return sorted(folder.glob(f"segments/*.{kind}"))


def text_in(folder):
    return b"".join(path.read_bytes() for path in folder.glob("**/*.rows"))
