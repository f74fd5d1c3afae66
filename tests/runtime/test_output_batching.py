import asyncio

from keelhaul.admission.load import AIM_S, LoadSignal
from keelhaul.runtime import output_batching
from keelhaul.runtime.output_batching import LARGEST_BATCH, OutputBatching


class Driver:
    def __init__(self, late_s):
        load = LoadSignal()
        load.late_s = late_s
        self.events = []
        self.pumped = asyncio.Event()
        self.on_pump = lambda: None
        self.outputs = OutputBatching(
            load, lambda attempt, _: self.events.append(attempt), self.pump
        )

    def pump(self):
        self.events.append("pump")
        self.on_pump()
        self.pumped.set()

    async def add_in_separate_turns(self, *attempts):
        for attempt in attempts:
            self.outputs.add(attempt, object())
            for _ in range(3):
                await asyncio.sleep(0)


async def test_a_process_with_cpu_to_spare_holds_no_rare_output_back():
    driver = Driver(late_s=0.0)
    await driver.add_in_separate_turns("a", "b")
    assert driver.events == ["a", "pump", "b", "pump"]


async def test_frequent_outputs_wait_for_the_next_cycle(monkeypatch):
    monkeypatch.setattr(output_batching, "CYCLE_S", 60.0)
    monkeypatch.setattr(output_batching, "until_tick_s", lambda *_: 0.3)
    driver = Driver(late_s=0.0)
    await driver.add_in_separate_turns(*range(LARGEST_BATCH - 1))
    driver.pumped.clear()
    await driver.pumped.wait()
    assert driver.events[-4:] == [*range(LARGEST_BATCH - 4, LARGEST_BATCH - 1), "pump"]


async def test_a_late_process_delivers_outputs_together_and_in_order():
    driver = Driver(late_s=AIM_S)
    for attempt in "abc":
        driver.outputs.add(attempt, object())
    assert driver.events == []
    await driver.pumped.wait()
    assert driver.events == ["a", "b", "c", "pump"]


async def test_a_full_batch_goes_at_once_and_the_rest_follows():
    driver = Driver(late_s=AIM_S)
    for attempt in range(LARGEST_BATCH + 1):
        driver.outputs.add(attempt, object())
    first = [*range(LARGEST_BATCH), "pump"]
    assert driver.events == first
    driver.pumped.clear()
    await driver.pumped.wait()
    assert driver.events == [*first, LARGEST_BATCH, "pump"]


async def test_an_attempt_closed_while_its_output_waits_is_not_delivered():
    driver = Driver(late_s=AIM_S)
    driver.outputs.add("a", object())
    driver.outputs.add("b", object())
    assert driver.outputs.discard("a")
    assert not driver.outputs.discard("still streaming")
    await driver.pumped.wait()
    assert driver.events == ["b", "pump"]


async def test_an_attempt_closed_by_another_in_its_batch_is_known_to_have_finished():
    """Otherwise its tokens would be counted twice."""
    driver, found = Driver(late_s=AIM_S), []
    driver.on_pump = lambda: found.append(driver.outputs.discard("loser"))
    driver.outputs.add("winner", object())
    driver.outputs.add("loser", object())
    await driver.pumped.wait()
    assert found == [True]
    assert not driver.outputs.discard("winner")


async def test_outputs_wait_longer_only_while_a_late_process_has_jobs_refused(monkeypatch):
    monkeypatch.setattr(output_batching, "LONGEST_WAIT_WHILE_REFUSING_S", 3600.0)
    both, late, punctual = Driver(late_s=AIM_S), Driver(late_s=AIM_S), Driver(late_s=0.0)
    both.outputs.is_refusing = punctual.outputs.is_refusing = True
    for driver in both, late, punctual:
        driver.outputs.add("a", object())
    await late.pumped.wait()
    await punctual.pumped.wait()
    assert both.events == []


async def test_outputs_that_a_cycles_reading_brings_are_delivered_with_no_further_wait():
    driver = Driver(late_s=0.0)
    driver.outputs.run(lambda: [driver.outputs.add(attempt, object()) for attempt in "ab"])
    assert driver.events == ["a", "b", "pump"]
