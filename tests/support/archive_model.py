"""A plain model of what an archive should hold, and random operations to compare one with it."""

from msgspec.structs import replace
from support.archive_rows import all_rows, all_summaries, deletion_row, job_row, slot_of

from keelhaul.jobs.aggregates import TICK_S, aggregate
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.records import Facts, Verdict
from keelhaul.jobs.view import JobSummary

SHARDS, KEYS = 3, 300
TENANTS, WORKFLOWS, TAGS = (None, "tenant-1", "nobody"), (None, "usual", "rare"), (None, "a", "é")


class ArchiveModel:
    def __init__(self):
        self.rows = []
        self.archived = {}
        self._counted = []
        self._expired_s = {}

    def store(self, runs):
        for shard, rows, through, after, term, *_ in runs:
            held = self.archived.get(shard, Coverage())
            # Reports count a deleted job only if it came before its deletion.
            new = self._undeleted([(shard, row) for row in rows if not held.holds(row.index)])
            self._counted += new
            self.rows = sorted(self.rows + new, key=lambda pair: pair[1].index)
            self.rows = self._undeleted(self.rows)
            self.archived[shard] = held.plus(after, through, term)

    def expire(self, shard, through_s):
        self._expired_s[shard] = max(through_s, self.expired_s(shard))
        self.rows = [(s, r) for s, r in self.rows if s != shard or r.ended_s > through_s]

    def expired_s(self, shard):
        return self._expired_s.get(shard, -1)

    def find(self, key_hash):
        return next((row for _, row in reversed(self.rows) if row.key_hash == key_hash), None)

    def of_shard(self, shard):
        return [row for s, row in self.rows if s == shard]

    def sums(self, shard, first_tick, by, tenant):
        by_name = {}
        for (tick, *names), sums in aggregate(r for s, r in self._counted if s == shard).items():
            if tick >= first_tick and tenant in (None, names[0]):
                total = by_name.setdefault(names[("tenant", "workflow", "trial").index(by)], {})
                total.update({measure: total.get(measure, 0) + n for measure, n in sums.items()})
        return by_name

    def summaries(self, tenant, failed, before, limit, expired_through_s, tag, workflow):
        found = [
            JobSummary(
                r.job_id, ("completed", "failed")[r.failed], r.tenant, r.created_at, r.workflow
            )
            for shard, r in self.rows
            if r.records
            and tenant in (None, r.tenant)
            and failed in (None, r.failed)
            and workflow in (None, r.workflow)
            and tag in (None, *r.tags)
            and (before is None or (r.created_at, r.job_id) < before)
            and r.ended_s > expired_through_s.get(shard, -1)
        ]
        return sorted(found, key=lambda job: (job.created_at, job.id), reverse=True)[:limit]

    def _undeleted(self, pairs):
        deleted = {row.key_hash: row.index for _, row in self.rows if row.is_deletion}
        return [(shard, row) for shard, row in pairs if row.index >= deleted.get(row.key_hash, 0)]


def ended_s(index):
    return 20.0 * index


def random_row(rng, shard, index):
    key, kind = (shard, rng.randrange(KEYS)), rng.random()
    if kind < 0.15:
        row = deletion_row(index, key)
    elif kind < 0.2:
        verdict = Verdict(rng.random() < 0.5, ended_s(rng.randint(0, index)), "usual")
        row = replace(
            deletion_row(index, (shard, index, "verdict")), tenant="tenant-1", facts=verdict
        )
    else:
        (workflow,) = rng.choices(["", "usual", "rare"], [20, 20, 1])
        facts = Facts(workflow, 250 * rng.randrange(99), kind < 0.9, {"model": rng.randrange(9)})
        row = job_row(shard, index, key=key)
        created_at = row.created_at - rng.choice([0, 0, 0, rng.uniform(0, 50)])
        tags = tuple(rng.sample(TAGS[1:], rng.choice([0, 0, 1, 2])))
        row = replace(row, facts=facts, tags=tags, created_at=created_at)
    return replace(row, ended_s=ended_s(index))


def random_change(rng, model):
    """Makes one in the model, and returns it as the names and arguments of an archive's methods.

    Runs go on from the end, overlap it, skip ahead, or fill some of a gap.
    """
    runs, expiring = [], rng.randrange(8 * SHARDS)
    for shard in rng.sample(range(SHARDS), rng.randint(1, SHARDS)):
        held = model.archived.get(shard, Coverage())
        starts = [held.through] * 4 + [max(0, held.through - 5), held.through + 70]
        index = after = rng.choice(starts + [held.whole_through] * 3)
        # One that spans two gaps counts a job of the first that is deleted in the second, or not.
        end = next((high for low, high in held.gaps if after < high), 1 << 30)
        rows = []
        for _ in range(rng.choice([0, 1, 10, 60])):
            if index + 3 <= end:
                rows.append(random_row(rng, shard, index := index + rng.randint(1, 3)))
        runs.append(RowRange(shard, rows, index + rng.randint(0, 3), after, rng.randint(0, index)))
    model.store(runs)
    if expiring in model.archived:
        model.expire(
            expiring, ended_s(model.archived[expiring].through) * rng.choice([0.1, 0.5, 1])
        )
    # A node tells its archive of the expiry at every round.
    expiries = [("expire", shard, model.expired_s(shard)) for shard in range(SHARDS)]
    for _, *arguments in expiries:
        model.expire(*arguments)
    return [("store", runs), *expiries]


def change(archive, calls):
    for name, *arguments in calls:
        getattr(archive, name)(*arguments)


def compare(rng, archive, model):
    shard, tenant = rng.randrange(SHARDS), rng.choice(TENANTS)
    rows = model.of_shard(shard)
    assert archive.archived() == model.archived
    assert all(archive.may_hold(row.key_hash) for _, row in model.rows)
    assert all_rows(archive, shard, rng.choice([1, 2000, 10**6])) == rows
    keys = [slot_of((shard, key)) for key in rng.sample(range(KEYS), 30)]
    assert list(map(archive.find, keys)) == list(map(model.find, keys))

    def paged(read):
        for after, through in model.archived.get(shard, Coverage()).ranges():
            while after < through:
                page, after = read(shard, after)
                yield from page

    jobs = paged(lambda *place: archive.jobs_after(*place, rng.choice([3, 1000]), tenant))
    assert list(jobs) == [row for row in rows if row.job_id and tenant in (None, row.tenant)]
    assert list(paged(archive.deletions_after)) == [row for row in rows if row.is_deletion]
    for _ in range(4):
        some = rng.choice(model.rows)[1] if model.rows and rng.random() < 0.5 else None
        listing = (
            *(rng.choice(TENANTS), rng.choice([None, True, False])),
            *(some and (some.created_at, some.job_id), rng.choice([1, 7, 500])),
            *({shard: rng.uniform(0, 4000)}, rng.choice(TAGS), rng.choice(WORKFLOWS)),
        )
        assert all_summaries(archive, *listing) == model.summaries(*listing)
    first = int(model.expired_s(shard) // TICK_S) + rng.choice([1, rng.randint(1, 900)])
    report = shard, first, rng.choice(["tenant", "workflow"]), tenant
    found = archive.sums(*report)
    assert found.by_name == model.sums(*report)
    assert found.through == model.archived.get(shard, Coverage()).through
