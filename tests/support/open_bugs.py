"""Marks the test of a bug that is still open.

Such a test asserts the promise. Only the one known breach counts as its expected failure, so any
other fault still fails the run. So does a pass, since the bug's mark and its row in
docs/known-issues.md must then go.
"""

import pytest


def open_bug(bug, breach, *, always=True):
    """`breach` is part of the message of the assertion that fails.

    A bug that depends on a race has `always=False`, and its test may then pass.
    """
    return pytest.mark.open_bug(bug, breach, always)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    if not (mark := item.get_closest_marker("open_bug")):
        return (yield)
    bug, breach, always = mark.args
    try:
        result = yield
    except (AssertionError, pytest.fail.Exception) as error:
        if breach in str(error):
            pytest.xfail(f"{bug} is open")
        raise
    assert not always, f"{bug} did not show. If it is fixed, take its mark off this test."
    return result
