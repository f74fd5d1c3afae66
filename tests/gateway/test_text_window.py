"""Large jobs, on their way into a log whose pace the test sets."""

import asyncio
from types import SimpleNamespace

from keelhaul.gateway import text_window
from keelhaul.gateway.text_window import TextWindow

JOB = SimpleNamespace(tenant="a", body=bytes(256 << 10))


async def test_a_burst_on_fast_links_takes_a_few_commits():
    window, rounds, saved = TextWindow(lambda: 100), 0, asyncio.Event()
    burst = asyncio.gather(
        *(window.admit("a", len(JOB.body), saved.wait, None) for _ in range(250))
    )
    while not burst.done():
        for _ in range(5):
            await asyncio.sleep(0)
        saved.set()
        saved.clear()
        rounds += 1
    assert 5 < rounds < 10


async def test_what_slow_links_cannot_take_is_refused_unless_it_is_a_repeat(monkeypatch):
    monkeypatch.setattr(text_window, "_RESERVED_S", 4.5)
    window = TextWindow(float)

    def admit(is_repeat):
        return window.admit(
            "a",
            len(JOB.body),
            lambda: asyncio.sleep(0.01, "job"),
            lambda: asyncio.sleep(0, is_repeat),
        )

    replies = await asyncio.gather(*map(admit, [False] * 6 + [True]), return_exceptions=True)
    assert [getattr(each, "code", each) for each in replies] == [
        *["job"] * 4,
        "busy",
        "busy",
        "job",
    ]


async def test_jobs_that_need_no_task_fill_the_same_window():
    window, commit = TextWindow(lambda: 1e9), asyncio.get_running_loop().create_future
    assert window.admit_at_once(JOB, lambda: None) is None
    for end in "cancel", "set_exception", "set_result":
        *taken, last = [window.admit_at_once(JOB, commit) for _ in range(5)]
        assert all(taken) and last is None
        for future in taken:
            getattr(future, end)(ValueError())
        await asyncio.sleep(0)
