"""Marks as `slow` the tests that `make test` leaves to `make test-slow`."""

from pathlib import Path

import pytest
from support.kinds import kind_of

# Real processes take most of the suite's time. These files cover the main features in little of it.
QUICK_ON_A_CLUSTER = {
    "test_agent_jobs.py",
    "test_anthropic_package.py",
    "test_answers_on_a_cluster.py",
    "test_cache_between_tenants.py",
    "test_chat_answers.py",
    "test_models_without_tools.py",
    "test_node_lifecycle.py",
    "test_parallel_steps.py",
    "test_reasoning_models.py",
    "test_requests_reach_servers.py",
    "test_same_conversation.py",
    "test_sessions.py",
    "test_streams_survive.py",
    "test_tools_in_the_middle.py",
}
_SLOW = set(Path(__file__).with_name("slow_tests.txt").read_text().splitlines())


@pytest.hookimpl(trylast=True)
def pytest_itemcollected(item):
    is_dear = kind_of(item) in ("cluster", "upgrade") and item.path.name not in QUICK_ON_A_CLUSTER
    if is_dear or f"{item.path.name}::{item.originalname}" in _SLOW:
        item.add_marker("slow")
