"""A job that crashes vLLM's engine is stopped at its fourth crash, in older releases too.

They give every exception in a stream the code 400, a dead engine's included.
"""

import asyncio

from support.job_calls import LiveChat
from support.machines import machines_in
from support.model_servers import answer
from support.scripted_server import DONE, END, HEAD, event, framed


def servers_killed(folder, code):
    dead = set()

    def engine(number):
        def chat(body):
            if body.get("min_p") is None:
                yield from answer("main", "A sound reply.", gap_s=0.03)
                return
            yield 0.2
            dead.add(number)
            loop, server = asyncio.get_running_loop(), m.pool["main"][number]
            loop.call_later(0.1, lambda: loop.create_task(server.__aexit__()))
            error = {"message": "the engine's process has ended", "code": code}
            yield from [HEAD, framed(event({"error": error}) + DONE), END]

        return chat

    pool = {"main": ([*map(engine, range(9))], {"quality": "none", "side_requests": False})}
    with machines_in(folder, 1, pool=pool) as m:
        m.completed("n1", 18, "A-longer-question-than-the-last")
        (chat := LiveChat(m, "n1", "Hello", min_p=0.1)).join()
        assert chat.error is not None
        return len(dead)


def test_a_death_that_is_reported_as_400(tmp_path):
    assert servers_killed(tmp_path, 400) <= 4, "one job killed over four servers"


def test_control_one_that_is_reported_as_500(tmp_path):
    assert servers_killed(tmp_path, 500) <= 4
