import asyncio

from keelhaul.eventloop.rounds import Rounds


class Question:
    def __init__(self):
        self.asked_at, self.may_answer = [], asyncio.Event()

    async def __call__(self):
        self.asked_at.append(asyncio.get_running_loop().time())
        number = len(self.asked_at)
        await self.may_answer.wait()
        return number


async def test_callers_share_a_round_but_never_one_that_began_before_them():
    rounds = Rounds(question := Question(), lambda: 0.05)
    began = asyncio.get_running_loop().time()
    early = asyncio.gather(*(rounds() for _ in range(100)))
    while not question.asked_at:
        await asyncio.sleep(0)
    late = asyncio.gather(*(rounds() for _ in range(100)))
    question.may_answer.set()
    assert (await early, await late) == ([1] * 100, [2] * 100)
    assert question.asked_at[1] - began > 0.04


async def test_a_caller_that_leaves_ends_nobody_elses_wait():
    rounds = Rounds(question := Question(), lambda: 0.0)
    leaving, staying = asyncio.create_task(rounds()), asyncio.create_task(rounds())
    await asyncio.sleep(0)
    leaving.cancel()
    question.may_answer.set()
    assert await staying == 1
