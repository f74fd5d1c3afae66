"""A process has the higher priority only while it leads one of many partitions."""

import os
import threading

import pytest

from keelhaul.eventloop import priority


@pytest.fixture
def niceness(monkeypatch):
    """By thread: what it was last given, against the usual."""
    given = {}

    def set_priority(_, thread, value):
        given[thread] = value - priority._USUAL_NICENESS

    monkeypatch.setattr(priority, "_led", set())
    monkeypatch.setattr(os, "setpriority", set_priority)
    monkeypatch.setattr(os, "sched_setscheduler", lambda *_: None)
    return given


def test_all_threads_keep_it_until_the_last_lead_has_gone(niceness):
    ending = threading.Event()
    other = threading.Thread(target=ending.wait)
    other.start()
    seen = []
    for partition, leads in (0, True), (8, True), (0, False), (8, False):
        priority.note_lead(partition, 16, leads=leads)
        seen.append({niceness[threading.get_native_id()], niceness[other.native_id]})
    ending.set()
    other.join()
    assert seen == [{-5}, {-5}, {-5}, {0}]


def test_a_node_with_few_partitions_is_left_alone(niceness):
    priority.note_lead(0, 4, leads=True)
    assert not niceness


def test_a_process_that_may_not_have_it_asks_once_and_goes_on(niceness, monkeypatch):
    refusals = []

    def refuse(*_):
        refusals.append(PermissionError())
        raise refusals[-1]

    monkeypatch.setattr(os, "setpriority", refuse)
    for _ in range(3):
        priority.note_lead(0, 16, leads=True)
    assert len(refusals) == 1
