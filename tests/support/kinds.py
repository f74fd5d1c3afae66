"""Gives each test the marker of its kind: unit, simulation, cluster or upgrade.

The kind follows from what the test, its fixtures and their helpers refer to, so that it stays true
as they change. A marker in the test's own file overrides it.
"""

import inspect
import re
import subprocess
import threading
from functools import cache, partial
from pathlib import Path

import pytest

# A test gets the first kind whose pattern matches a name that it uses, or that name's module.
_SIGNS = {
    "upgrade": r"support\.(releases|stored_cluster)|tarfile",
    "cluster": r"keelhaul\.(local\.cluster|local\.processes|sim\.stage)|keelhaul_chaos\.run"
    r"|KEELHAUL|playwright\..+",
    "simulation": r"(simulation|keelhaul_bench\.routing)\.\w+"
    r"|support\.(scripted_pool|scripted_partition|lone_leader|archive_model)",
}
KINDS = (*_SIGNS, "unit")
_TESTS = str(Path(__file__).parents[1])
_STARTS_NODES = re.compile(r" (node|runner|up) --config |keelhaul demo\b")


def pytest_itemcollected(item):
    if not kind_of(item):
        fixtures = [found[-1].func for found in item._fixtureinfo.name2fixturedefs.values()]
        parameters = item.callspec.params.values() if hasattr(item, "callspec") else ()
        item.add_marker(kind_for(item.function, *fixtures, *filter(inspect.isfunction, parameters)))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    with pytest.MonkeyPatch.context() as patch:
        if kind_of(item) in ("unit", "simulation"):
            patch.setattr(subprocess.Popen, "__init__", _without_nodes(subprocess.Popen.__init__))
        return (yield)


def kind_of(item):
    return next((mark.name for mark in item.iter_markers() if mark.name in KINDS), None)


@cache
def kind_for(*functions):
    kinds, seen, waiting = {"unit"}, set(), list(functions)
    while waiting:
        if (function := waiting.pop()) not in seen:
            seen.add(function)
            shown, helpers = _read(function)
            kinds |= shown
            waiting += helpers
    return min(kinds, key=KINDS.index)


@cache
def _read(function):
    """The kinds that the function's own code points to, and the functions that it refers to."""
    function = inspect.unwrap(function)
    if not (inspect.isfunction(function) and function.__code__.co_filename.startswith(_TESTS)):
        return set(), []
    names = _names_in(function.__code__)
    used = [value for name, value in function.__globals__.items() if name in names]
    names |= {getattr(inspect.getmodule(value), "__name__", "") for value in used}
    kinds = {kind for kind, sign in _SIGNS.items() if any(map(re.compile(sign).fullmatch, names))}
    return kinds, [helper for value in used for helper in _functions_of(value)]


def _names_in(code):
    return set(code.co_names).union(*map(_names_in, filter(inspect.iscode, code.co_consts)))


def _functions_of(value):
    if isinstance(value, partial):
        return _functions_of(value.func)
    if inspect.isclass(value):
        return [f for base in value.__mro__ for f in vars(base).values() if inspect.isfunction(f)]
    return [value] if inspect.isroutine(value) else []


def _without_nodes(start):
    def checked(process, args, *rest, **options):
        command = " ".join(map(str, args)) if isinstance(args, list | tuple) else str(args)
        # Another thread may belong to a cluster that the file's other tests share.
        if threading.current_thread() is threading.main_thread() and _STARTS_NODES.search(command):
            pytest.fail("This test starts a node. Give it @pytest.mark.cluster.")
        start(process, args, *rest, **options)

    return checked
