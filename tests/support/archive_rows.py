"""Rows for archive tests, and a plain model of what an archive should hold."""

import hashlib

from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.row import Row
from keelhaul.jobs.view import JobSummary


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


def all_rows(archive, shard, max_bytes=1 << 20):
    rows = []
    for after, through in archive.archived().get(shard, Coverage()).ranges():
        while after < through:
            page, after = archive.page(shard, after, max_bytes)
            rows += page
    return rows


def all_summaries(archive, tenant, failed, before, limit, expired_through_s):
    jobs = []
    while True:
        listed = archive.summaries(tenant, failed, before, limit - len(jobs), expired_through_s)
        jobs, before = jobs + listed.jobs, listed.before
        if before is None or len(jobs) == limit:
            return jobs


class ArchiveModel:
    def __init__(self):
        self.rows = []
        self.archived = {}
        self._expired = {}

    def store(self, runs):
        for shard, rows, through, after, term in runs:
            held = self.archived.get(shard, Coverage())
            self.rows += [(shard, row) for row in rows if not held.holds(row.index)]
            self.archived[shard] = held.plus(after, through, term)
        self.rows.sort(key=lambda pair: pair[1].index)
        deleted = {row.key_hash: row.index for _, row in self.rows if not row.records}
        self.rows = [
            (shard, row)
            for shard, row in self.rows
            if row.index >= deleted.get(row.key_hash, 0) and row.index > self._expired.get(shard, 0)
        ]

    def expire(self, shard, through_s):
        gone = [row.index for row in self.of_shard(shard) if row.ended_s <= through_s]
        self._expired[shard] = max(gone, default=self._expired.get(shard, 0))
        self.rows = [(s, r) for s, r in self.rows if s != shard or r.ended_s > through_s]

    def find(self, key_hash):
        return next((row for _, row in reversed(self.rows) if row.key_hash == key_hash), None)

    def of_shard(self, shard):
        return [row for s, row in self.rows if s == shard]

    def summaries(self, tenant, failed, before, limit, expired_through_s):
        found = [
            JobSummary(
                row.job_id, "failed" if row.failed else "completed", row.tenant, row.created_at
            )
            for shard, row in self.rows
            if row.records
            and tenant in (None, row.tenant)
            and failed in (None, row.failed)
            and (before is None or (row.created_at, row.job_id) < before)
            and row.ended_s > expired_through_s.get(shard, -1)
        ]
        return sorted(found, key=lambda job: (job.created_at, job.id), reverse=True)[:limit]
