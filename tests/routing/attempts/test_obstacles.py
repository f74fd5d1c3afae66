"""A task's `obstacle` lasts as long as it holds the step up, and no longer."""

from support.scripted_pool import ScriptedPool, models

from keelhaul.routing.interface import Failure, Fault


def one_server(slots=4):
    pool = ScriptedPool(models(1, slots, ("only",)))
    pool.length = lambda attempt: 4000
    return pool, pool.servers["only-0"]


def test_an_error_stands_while_it_recurs_and_goes_with_the_first_output():
    pool, server = one_server()
    server.fault = Failure(Fault.OVERLOADED, "HTTP 503")
    task = pool.submit()
    for _ in range(40):
        pool.run(1)
        assert task.obstacle == "Model only said: HTTP 503"
    server.fault = None
    while not server.streams:
        pool.run(0.1)
    pool.run(1.5)
    assert task.obstacle == "" and not pool.ended_at


def test_a_lack_of_servers_ends_also_for_steps_that_then_wait_for_a_slot():
    pool, server = one_server(slots=1)
    server.dead = True
    pool.run(5)
    tasks = [pool.submit(deadline_s=600) for _ in range(3)]
    pool.run(30)
    assert all(task.obstacle for task in tasks)
    server.dead = False
    pool.run(15)
    assert [task.obstacle for task in tasks] == [""] * 3 and not pool.ended_at


def test_a_silence_is_not_blamed_on_an_earlier_error():
    pool, server = one_server()
    faults = [Failure(Fault.BROKEN, "HTTP 500")]
    pool.fault = lambda attempt: faults.pop() if faults else None
    task = pool.submit()
    pool.run(3)
    server.stuck = True
    pool.run(20)
    assert task.obstacle == "Model only has fallen silent."
