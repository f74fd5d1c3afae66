"""Each committed output is counted once, unless the process that proposed it is lost first."""

from keelhaul.consensus.outbox import Applied, Gained, Replaced
from keelhaul.jobs.records import StepDone
from keelhaul.money.usage import Bill
from simulation.checks import require


class BillingCheck:
    """For one life of a process. One life leads each term, so none counts what another should."""

    def __init__(self, cluster, replica, executor, leader):
        self._cluster, self._shards = cluster, replica.shards
        self._led, self._checked, self._counted = set(), {}, []
        # The cost tells the outputs apart, by job and step.
        executor.bill = lambda branch: Bill(0, 0, 0, 0, _mark(branch.run.nonce, branch.step))
        leader.billing.count = lambda tenant, model, bill: self._counted.append(bill.cost)

    def observe(self, event):
        """Call after the leader has handled it."""
        if type(event) not in (Applied, Gained, Replaced):
            return
        shard = self._shards[event.shard]
        if type(event) is Gained:
            self._led.add((shard.number, shard.term))
            return
        entries = self._cluster.checks.committed[shard.number]
        due = [
            _mark(entry.record.nonce, entry.record.step)
            for entry in entries[self._checked.get(shard.number, 0) : shard.commit]
            if type(entry.record) is StepDone and (shard.number, entry.term) in self._led
        ]
        require(self._counted == due, "usage counts each commit once", self._counted, due)
        if due and type(event) is Replaced:
            self._cluster.counters["outputs counted from a checkpoint"] += len(due)
        elif due and shard.term != entries[shard.commit - 1].term:
            self._cluster.counters["outputs counted after their term"] += len(due)
        self._checked[shard.number], self._counted = shard.commit, []


def _mark(nonce, step):
    return int.from_bytes(nonce.encode()[-4:]) << 30 | step
