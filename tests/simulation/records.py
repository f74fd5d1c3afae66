"""The cheap workload: made-up records, put to whoever thinks it is the leader, and reads."""

from itertools import count

from keelhaul.jobs.ledger import finished_steps
from keelhaul.jobs.records import Accepted, Deleted, Failed, RetrySpent, StepDone


class RecordWorkload:
    def __init__(self, cluster):
        self._cluster = cluster
        self._random = cluster.random
        self.numbers = count()
        # Traffic is uneven, so that one shard's log is long and gets trimmed often.
        self._busiest = self._random.randrange(cluster.shards)
        self.active = cluster.setup.requests_per_s > 0
        if self.active:
            cluster.timeline.after(0, self._request)

    def attach(self, process):
        return _Reads(process)

    def committed(self, shard, entry):
        pass

    def is_done(self):
        return True

    def close(self):
        pass

    def write(self, process, shard):
        record = self._record(process.replica.shards[shard].ledger.live)
        process.replica.propose(process.now, shard, record)
        process.settle()

    def _request(self):
        if not self.active:
            return
        cluster, random = self._cluster, self._random
        cluster.timeline.after(random.expovariate(cluster.setup.requests_per_s), self._request)
        shard = self._busiest if random.random() < 0.6 else random.randrange(cluster.shards)
        reader = random.choice(cluster.nodes)
        for node in cluster.nodes:
            if node.process is not None and (node is reader or node.process.replica.serves(shard)):
                self._serve(node.process, shard)

    def _serve(self, process, shard):
        if not process.may_run(self._serve, process, shard):
            return
        if self._random.random() < 0.3:
            process.application.read(shard)
        elif process.replica.serves(shard):
            for _ in range(self._random.choice((1, 1, 3))):
                self.write(process, shard)

    def _record(self, live):
        """Some repeat or contradict one still in flight, which the ledger must shrug off."""
        unique, roll = b"%d" % next(self.numbers), self._random.random()
        if not live or roll < 0.25:
            return Accepted(unique, unique.decode(), "tenant", 0.0, unique)
        key_hash = self._random.choice(list(live))
        if roll < 0.8:
            return StepDone(key_hash, finished_steps(live[key_hash]), roll < 0.6, unique)
        if roll < 0.9:
            return Failed(key_hash, "cancelled", unique.decode())
        return RetrySpent(key_hash) if roll < 0.95 else Deleted(unique)


class _Reads:
    def __init__(self, process):
        self._process = process
        self._checks = process.cluster.checks
        # By shard: the stamp that each read waits to see passed, and the commits before it began.
        self._waiting = {}

    def read(self, shard):
        stamp = self._process.replica.begin_read(shard)
        self._waiting.setdefault(shard, []).append((stamp, len(self._checks.committed[shard])))
        self._process.settle()

    def pump(self):
        replica = self._process.replica
        for shard, waiting in self._waiting.items():
            while waiting and replica.is_current(shard, waiting[0][0]):
                self._checks.check_read(replica.shards[shard], waiting.pop(0)[1])

    def _ignore(self, *_):
        pass

    handle = disconnected = tick = close = _ignore
