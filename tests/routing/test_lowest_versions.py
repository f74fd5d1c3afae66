"""What the router assumes of its libraries holds for every version that may be installed."""

from importlib.metadata import requires

from packaging.requirements import Requirement
from support.scripted_pool import ScriptedPool


def test_the_allowed_msgspec_raises_value_errors():
    """Until 0.21 its decoding error was none, and text like this broke the router."""
    (msgspec,) = [need for need in map(Requirement, requires("keelhaul")) if need.name == "msgspec"]
    assert not list(msgspec.specifier.filter(["0.19.0", "0.20.0"]))
    pool = ScriptedPool()
    pool.text = lambda attempt: "[1] See the note."
    task = pool.submit()
    pool.run(5)
    assert task in pool.completed
