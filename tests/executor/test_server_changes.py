from support.scripted_partition import ScriptedPartition, pool

from keelhaul.routing.interface import Failure, Fault


def test_a_server_that_stops_working_is_noted_once_with_its_cause():
    partition = ScriptedPartition(pool((2, 4)))
    executor = partition.add_executor()
    for _ in range(40):
        partition.submit(deadline_s=9999)
        for attempt in [a for a in executor.attempts if a.server.endswith("0")]:
            executor.failed(partition.now, attempt, Failure(Fault.DENIED, "No quota.", 429))
        partition.run(0.1, answering=True)
    (change,) = executor.assignment.changes
    assert change.url.endswith("0") and change.state != "up" and "No quota." in change.cause
