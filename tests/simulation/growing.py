"""Clients of a cluster that is given more partitions, twice.

Each partition is a `Cluster` with a storm of its own, so a node's workers fail apart. They share
one timeline and one set of promises. Clients call the processes of the first.
"""

import asyncio
from functools import partial
from types import SimpleNamespace

from keelhaul.gateway import naming
from keelhaul.jobs.problem import unavailable
from keelhaul.jobs.records import Accepted, generation_of_id
from keelhaul.membership.generations import Generations
from simulation import endings
from simulation.checks import require
from simulation.clients import LateWorkload
from simulation.cluster import Cluster
from simulation.promises import Promises
from simulation.storm import Storm


class GrowingWorkload(LateWorkload):
    held_share = 0.1

    def __init__(self, cluster):
        super().__init__(cluster)
        self.partitions, self.storms = [cluster], []
        self.counts = self._random.choice([(2, 4), (2, 6), (3, 6)])
        self._kinds[self._submit] = 12
        self._processes = {}
        self._hurry()
        cluster.tell_partitions = self._tell_partitions
        cluster.timeline.after(self._random.uniform(0.3, 1.5), self._grow)

    @staticmethod
    def make_promises(cluster, retention_s):
        """To these, a shard is a partition's cluster and a number."""
        checks = SimpleNamespace(real_time=lambda at, entry: at[0].checks.real_time(at[1], entry))
        return Promises(SimpleNamespace(**vars(cluster) | {"checks": checks}), retention_s)

    def attach(self, process):
        worker = super().attach(process)
        self._processes[worker.front] = process
        return worker

    def committed(self, shard, entry, cluster=None):
        cluster = cluster or self._cluster
        if type(entry.record) is Accepted:
            begun = cluster.checks.memberships[shard].generation
            require(generation_of_id(entry.record.job_id) >= begun, "no job passes a fence")
        self._promises.committed((cluster, shard), entry)

    def close(self):
        for each in self.partitions[1:]:
            each.close()
        super().close()

    def _hurry(self):
        """Requests come thick while a generation is about to begin, or has begun only in part."""
        self._cluster.timeline.after(0.01, self._hurry)
        begun = {each.membership.generation for each in self.partitions}
        is_due = self._cluster.membership.is_growing and all(p.leaders(0) for p in self.partitions)
        if self.active and (is_due or len(begun) > 1) and self._unanswered < 30:
            self._make_request()

    def _grow(self):
        cluster = self._cluster
        wanted = [count for count in self.counts if count > cluster.membership.opened]
        for process in cluster.leaders(0) if wanted else ():
            if (others := self._tell_partitions(process)) is not None:
                process.replica.changes.add_partitions(process.now, wanted[0], [b""], [], others)
                process.settle()
        if wanted:
            cluster.timeline.after(self._random.expovariate(3), self._grow)

    def _tell_partitions(self, process):
        membership = process.replica.membership
        self._found(membership)
        others = [
            each.machines[process.me].process for each in self.partitions[1 : membership.opened]
        ]
        if not all(other is not None and other.running for other in others):
            return None
        for other in others:
            if process.replica.changes.coordinates and self._random.random() < 0.5:
                other.replica.learn(membership)
                other.settle()
        return [other.replica.changes.progress() for other in others]

    def _found(self, membership):
        first = self._cluster
        for number in range(len(self.partitions), membership.opened):
            first.note("partitions founded", number)
            added = first, number, membership.to_found(number, b"")
            self.partitions.append(
                Cluster(first.setup, first.random, partial(_Part, self), added=added)
            )
            if self.storms is not None and self._random.random() < 0.5:
                self.storms.append(Storm(self.partitions[-1]))

    def _way(self, front):
        self._found(self._cluster.membership)
        return _Way(self, self._processes[front])

    async def _on_a_job(self, call, wait_s):
        way = self._way(call.__self__)

        async def at_its_home(read):
            known = way.generations
            home = known.home(naming.key_hash_of_id(read.job_id), generation_of_id(read.job_id))
            number = home if home < known.opened else 0
            return await way.pass_on(number, lambda front: getattr(front, call.__name__)(read))

        return await super()._on_a_job(at_its_home, wait_s)


class _Way:
    """From one process of the first partition to its node's others."""

    def __init__(self, workload, process):
        self._workload, self._process = workload, process
        self._cluster = cluster = process.cluster
        # A process may have heard much less than its node knows.
        self._heard = cluster.random.choice([*cluster.history, *[cluster.membership] * 4])

    @property
    def generations(self):
        if self._cluster.random.random() < 0.2:
            self._heard = self._cluster.membership
            self._workload._found(self._heard)
        return Generations.of(1, self._heard)

    def caller(self, number):
        return SimpleNamespace(
            call=lambda *arguments: self.pass_on(number, lambda f: f._caller.call(*arguments))
        )

    async def pass_on(self, number, work):
        other = self._workload.partitions[number].machines[self._process.me].process
        if other is None:
            raise unavailable("That worker is down.")
        outcome = asyncio.get_running_loop().create_future()

        async def serve():
            try:
                return await work(other.application.front)
            except Exception as error:
                return error

        def answer(task):
            if not outcome.done():
                died = unavailable("That worker has died.")
                outcome.set_result(died if task.cancelled() else task.result())

        (task := other.application.loop.create_task(serve())).add_done_callback(answer)
        try:
            if isinstance(result := await outcome, Exception):
                raise result
            return result
        finally:
            task.cancel()


class _Part:
    """The workload, as an added partition sees it."""

    def __init__(self, workload, cluster):
        self._workload = workload
        self.committed = partial(workload.committed, cluster=cluster)

    def __getattr__(self, name):
        return getattr(self._workload, name)

    def close(self):
        """The first partition closes the workload."""


def growth_ends(cluster):
    workload = cluster.workload
    storms, workload.storms = workload.storms, None
    for storm in storms:
        storm.end()
    for count in workload.counts:
        endings.await_progress(
            cluster,
            "every partition begins the generation",
            lambda n=count: all(each.membership.generation >= n for each in workload.partitions),
        )
    cluster.timeline.run(1.0)
    for each in workload.partitions:
        endings.all_recover(each)
        for process in each.running():
            for shard in process.replica.shards:
                each.checks.check_copy(process, shard)
