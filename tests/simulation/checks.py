"""The safety properties, checked as things happen against a history that no node can see."""

import math

import msgspec
from msgspec.structs import replace

from keelhaul.consensus.membership import Membership, Stage, is_majority
from keelhaul.consensus.outbox import Applied, Gained, Replaced
from keelhaul.jobs.history import history_of
from keelhaul.jobs.packing import expand
from keelhaul.jobs.records import (
    Accepted,
    Answered,
    Appended,
    Deleted,
    Entry,
    Failed,
    Labelled,
    Part,
    Reconfigured,
    RetrySpent,
    StepDone,
    Unshared,
    Waiting,
)

_ROUNDING_S = 1e-6


class Violation(AssertionError):
    def __init__(self, rule, detail):
        super().__init__(f"{rule}: {detail}")
        self.rule = rule


def require(holds, rule, *details):
    if not holds:
        raise Violation(rule, " ".join(map(str, details)))


class Checks:
    def __init__(self, cluster):
        self._cluster = cluster
        shards = range(cluster.shards)
        # By shard: every entry that any node ever took for committed.
        self.committed = [[] for _ in shards]
        self._committed_at = [[] for _ in shards]
        # By shard: its newest committed membership, and where that stands in its log.
        self.memberships = [cluster.founding for _ in shards]
        self._changed_at = [0 for _ in shards]
        # By shard and term: the one life that led it, and its shard clock less real time.
        self._leaders = [{} for _ in shards]
        self._leads_s = [{} for _ in shards]

    def founded(self, checkpoints):
        for each in checkpoints:
            self.committed[each.shard].append(Entry(each.index_term, each.index_time_s))
            self._committed_at[each.shard].append(self._cluster.timeline.now)
            self.memberships[each.shard] = each.membership

    def started(self, process):
        for shard in process.replica.shards:
            self.check_copy(process, shard)

    def note_leader(self, process):
        for shard, leadership in process.replica._elections.led.items():
            term = leadership.shard.term
            if term not in self._leaders[shard]:
                self._leaders[shard][term] = process
                clock_s = leadership.shard.clock(process.now)
                self._leads_s[shard][term] = clock_s - self._cluster.timeline.now
                self._cluster.note("election", f"shard {shard} term {term} node {process.me}")
            require(self._leaders[shard][term] is process, "one leader a term", shard, term)

    def ticked(self, process):
        """Ended jobs are served with no confirmation, on the strength of this claim."""
        now = process.now
        for shard in process.replica.shards:
            times = self._committed_at[shard.number]
            if shard.commit < len(times):
                claimed = self._cluster.timeline.now - (now - shard.current_at)
                holds = claimed <= times[shard.commit] + _ROUNDING_S
                require(holds, "a replica knows how stale it is", process.me, shard.number)
            is_voter = process.me in self._cluster.membership.voters
            if shard.lacks_rows and process.node.loss is None and is_voter:
                self._cluster.counters["ticks spent backfilling"] += 1
                self._check_kept(shard)

    def synced(self, process, durable):
        node = process.node
        if not durable.recovering and node.loss is not None:
            self._cluster.note("lost disk refilled", node.number)
            node.loss = None
            for shard in range(self._cluster.shards):
                self._check_durable(shard)

    def observe(self, process, events):
        applied = {}
        for event in events:
            if type(event) is Applied:
                applied.setdefault(event.shard, []).extend(event.entries)
            elif type(event) is Replaced:
                self._cluster.note("checkpoint installed", f"node {process.me} shard {event.shard}")
                applied.pop(event.shard, None)
        shards = process.replica.shards
        for number, entries in applied.items():
            self._check_applied(number, shards[number].commit, entries)
        for event in events:
            if type(event) is Replaced:
                self.check_copy(process, shards[event.shard])
            elif type(event) is Gained:
                self._check_gained(shards[event.shard])

    def real_time(self, shard, entry):
        """When a committed entry was proposed."""
        return entry.time_s - self._leads_s[shard][entry.term]

    def check_read(self, shard, committed_at_start):
        self._cluster.counters["confirmed reads"] += 1
        require(shard.commit >= committed_at_start, "no stale read", "shard", shard.number)

    def check_copy(self, process, shard):
        """A replica's live jobs and ended jobs are exactly what the committed entries leave."""
        where = "node", process.me, "shard", shard.number
        committed, log = self.committed[shard.number], shard.log
        require(shard.commit <= len(committed), "replicas agree", *where, "commits too much")
        kept = log.between(log.base_index, shard.commit)
        require(kept == committed[log.base_index : shard.commit], "replicas agree", *where, "log")
        live, ended = _outcome(committed[: shard.commit])
        require(shard.ledger.live == live, "replicas agree", *where, "live jobs")
        archive = process.node.disk.archive
        rows = archive.rows[shard.number] | {row.index: row for row in shard.ledger.rows_since(0)}
        held = {
            index: (row.key_hash, _kept_of(history_of(row)) if row.is_job else None)
            for index, row in rows.items()
            if index <= shard.commit
        }
        lacked = _missing(shard)
        ended = {index: row for index, row in ended.items() if index in held or index not in lacked}
        require(held == ended, "replicas agree", *where, "ended jobs")

    def _check_applied(self, shard, through, entries):
        committed, start = self.committed[shard], through - len(entries)
        known = committed[start:through]
        require(
            start <= len(committed) and known == entries[: len(known)],
            "committed entries never change",
            f"shard {shard} entries {start + 1} to {through}",
        )
        if through <= len(committed):
            return
        for entry in entries[len(known) :]:
            require(entry.term in self._leaders[shard], "only a leader makes entries", shard, entry)
            if committed and entry.term != committed[-1].term:
                self._check_clock(shard, committed[-1].term, entry.term)
            committed.append(entry)
            self._committed_at[shard].append(self._cluster.timeline.now)
            if type(entry.record) is Reconfigured:
                self._check_change(
                    shard, msgspec.msgpack.decode(entry.record.body, type=Membership)
                )
            else:
                self._cluster.workload.committed(shard, entry)
        self._cluster.counters["commits"] += len(entries) - len(known)
        self._check_durable(shard)

    def _check_durable(self, shard):
        """A majority of disks hold the last commit, counting those that are yet to be refilled."""
        # Founders write an added partition's first entry before they start.
        if len(committed := self.committed[shard]) > bool(self._cluster.partition):
            position = committed[-1].term, len(committed)
            holders = [
                node.number
                for node in self._cluster.nodes
                if node.loss is not None
                or (node.disk.durable and node.disk.durable.position(shard) >= position)
            ]
            holds = is_majority(holders, self.memberships[shard].eligible)
            require(holds, "commits are on a majority", shard, position)

    def _check_change(self, shard, membership):
        cluster, last = self._cluster, self.memberships[shard]
        require(membership.version == last.version + 1, "every shard passes each stage", shard)
        if shard != 0 or cluster.partition:
            require(membership == cluster.first.membership, "one shard orders the stages", shard)
            cluster.membership = membership
        else:
            versions = {other.version for other in self.memberships}
            require(versions == {last.version}, "shards are at most one stage apart", versions)
            ids = membership.members.keys() - last.members.keys()
            require(all(node >= len(cluster.machines) for node in ids), "no id is used again", ids)
            if last.stage is Stage.RETIRING:
                self._check_copied(membership.voters)
            cluster.admit(membership)
        self.memberships[shard], self._changed_at[shard] = membership, len(self.committed[shard])

    def _check_copied(self, voters):
        """The machines that were removed may now be destroyed."""
        for shard, through in enumerate(self._changed_at):
            for index in range(1, through + 1):
                holders = [
                    node.number
                    for node in self._cluster.nodes
                    if node.loss is not None or node.disk.keeps(shard, index)
                ]
                holds = is_majority(holders, voters) or self._has_spare_copies(holders)
                require(holds, "ended jobs are copied before a node is removed", shard, index)

    def _has_spare_copies(self, holders):
        """Whether more than any minority of the voters, and more than one, are among these."""
        voters = self._cluster.membership.eligible
        return len(voters.intersection(holders)) >= max(2, math.ceil(len(voters) / 2))

    def _check_kept(self, shard):
        """Each ended job that a node does without would survive the loss of any minority."""
        nodes, membership = self._cluster.nodes, self._cluster.membership
        for index in _missing(shard):
            holders = [n.number for n in nodes if n.loss or n.disk.keeps(shard.number, index)]
            # In a change, the old voters' copies serve until the new ones have theirs.
            old = membership.before.intersection(holders)
            kept_by_old = len(old) >= max(2, math.ceil(len(membership.before) / 2))
            require(
                kept_by_old or self._has_spare_copies(holders),
                "ended jobs are on enough disks",
                shard.number,
                index,
            )

    def _check_gained(self, shard):
        committed = self.committed[shard.number]
        superseded = committed[-1].term > shard.log.last.term
        require(superseded or shard.commit == len(committed), "a leader has every commit")

    def _check_clock(self, shard, earlier_term, term):
        """A clock that gained on real time at a fail-over would end a time-out early."""
        leads_s = self._leads_s[shard]
        gain_s = leads_s.get(term, -math.inf) - leads_s.get(earlier_term, math.inf)
        require(gain_s < _ROUNDING_S, "the shard clock is never early", shard, term, gain_s)


def _kept_of(history):
    """All that a row must keep of a job, however it is compressed."""
    records = [
        replace(r, key_hash=b"", nonce="", attempt=0) if type(r) is StepDone else r
        for r in (entry.record for entry in history)
    ]
    records = [replace(r, body=expand(r.body)) if hasattr(r, "body") else r for r in records]
    return history[0].time_s, history[-1].time_s, records


def _missing(shard):
    """The indexes whose ended jobs the replica knows that it lacks."""
    gaps = *shard.archived.gaps, (shard.archived.through, shard.ledger.rows_after)
    return {index for after, through in gaps for index in range(after + 1, through + 1)}


_OF_A_JOB = StepDone, RetrySpent, Failed, Appended, Answered, Waiting


def _outcome(entries):
    """The live jobs by slot and the ended ones by index, worked out without the real ledger."""
    live, ended = {}, {}
    for index, entry in enumerate(entries, start=1):
        record = entry.record
        if type(record) in (Deleted, Labelled, Part):
            ended[index] = record.key_hash, None
        elif type(record) is Accepted:
            live.setdefault(record.key_hash, [entry])
        elif type(record) is Unshared and record.key_hash in live:
            first = (history := live[record.key_hash])[0]
            history[0] = replace(first, record=replace(first.record, body=record.body, place=None))
        elif type(record) in _OF_A_JOB and record.key_hash in live:
            history = live[record.key_hash]
            done = [each.record.step for each in history if type(each.record) is StepDone]
            # A record of disk format 1 has no nonce, and counts only in its turn.
            if type(record) is StepDone and (
                record.step in done if record.nonce else record.step != len(done)
            ):
                continue
            history.append(entry)
            if type(record) is Failed or (type(record) in (StepDone, Appended) and record.last):
                ended[index] = record.key_hash, _kept_of(live.pop(record.key_hash))
    return live, ended
