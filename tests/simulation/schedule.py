"""One seeded schedule: a cluster, a storm of faults under load, and an ending."""

from dataclasses import replace
from random import Random

from simulation import endings
from simulation.agents import AgentWorkload
from simulation.chats import ChatWorkload, HandingOverWorkload, SearchingWorkload
from simulation.clients import JobWorkload, LateWorkload
from simulation.cluster import Cluster
from simulation.graphs import GraphWorkload
from simulation.growing import GrowingWorkload, growth_ends
from simulation.production import ProductionWorkload
from simulation.reconfiguring import Operator
from simulation.records import RecordWorkload
from simulation.restoring import what_is_left_is_recovered
from simulation.resumed_chats import ResumingWorkload
from simulation.sessions import SessionWorkload
from simulation.storm import Storm
from simulation.tools import ToolWorkload
from simulation.tuning import draw_setup
from simulation.turns import TurnWorkload

WORKLOADS = {
    "records": RecordWorkload,
    "changes": RecordWorkload,
    "restores": RecordWorkload,
    "links": RecordWorkload,
    "jobs": JobWorkload,
    "late": LateWorkload,
    "partitions": GrowingWorkload,
    "agents": AgentWorkload,
    "chats": ChatWorkload,
    "handovers": HandingOverWorkload,
    "searches": SearchingWorkload,
    "resumes": ResumingWorkload,
    "graphs": GraphWorkload,
    "tools": ToolWorkload,
    "sessions": SessionWorkload,
    "turns": TurnWorkload,
    "production": ProductionWorkload,
}
_ENDINGS = {
    endings.all_recover: 9,
    endings.minority_stays_faulty: 7,
    endings.nobody_is_unseated: 2,
    endings.a_disk_refills_slowly: 2,
    endings.a_copy_outlasts_the_fault: 2,
    endings.a_bare_majority_restarts_in_turn: 2,
    endings.a_stopped_disk_is_put_back: 2,
    endings.one_machine_runs_late: 1,
    endings.waits_rather_than_loses: 2,
}


_OWN_ENDINGS = {
    "restores": what_is_left_is_recovered,
    "late": endings.late_requests_arrive,
    "partitions": growth_ends,
    "links": endings.a_leader_has_poor_links,
}


def run_schedule(size, seed, workload="records", trace=None):
    """Raises on any broken property. The same arguments always give the same run."""
    random = Random(f"{workload} {size} {seed}")
    setup = draw_setup(random, size)
    if workload == "partitions":
        setup = replace(setup, shards=min(setup.shards, 1 + seed % 2), page_rows=100)
    (ending,) = random.choices(list(_ENDINGS), list(_ENDINGS.values()))
    ending = _OWN_ENDINGS.get(workload, ending)
    if trace is not None:
        trace(setup)
    cluster = Cluster(setup, random, WORKLOADS[workload], trace)
    storm = cluster.storm = Storm(
        cluster, loses_any_disks=ending is endings.waits_rather_than_loses
    )
    operator = Operator(cluster) if workload == "changes" else None
    try:
        cluster.timeline.run(random.uniform(3, 16 if operator else 8) * setup.storm_unit_s)
        storm.end()
        if operator is not None:
            operator.active = False
            if ending is not endings.waits_rather_than_loses:
                endings.finish_change(cluster)
        cluster.note(f"ending: {ending.__name__}")
        ending(cluster)
        for process in cluster.running():
            for shard in process.replica.shards:
                cluster.checks.check_copy(process, shard)
    finally:
        if trace is not None:
            for process in cluster.running():
                trace(_describe(process))
        cluster.close()
    return cluster


def _describe(process):
    replica = process.replica
    state = replica.waiting_for or ("up" if replica.up else "saving")
    shards = "".join(
        f"\n  shard {s.number}: term {s.term} position {s.log.position} commit {s.commit} "
        f"archived {s.archived} leader {replica.leader_of(s.number)} "
        f"membership {s.membership.version}"
        for s in replica.shards
    )
    progress = replica.changes.progress()
    return f"node {process.me}: {state}, {progress}, congested {replica.congested}{shards}"
