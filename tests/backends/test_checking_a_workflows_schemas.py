"""J172, B173: `keelhaul check` passes no workflow whose chats would all get 422."""

import os

import pytest
from support.machines import Machines

WORKFLOW = """
[[workflows]]
name = "review"
[[workflows.steps]]
instruction = "Answer."
"""
FORMAT = """
[workflows.steps.response_format]
type = "json_schema"
json_schema = { name = "s", strict = true, schema = { properties = { a = %s } } }
"""
TOOL = """
[[workflows.steps.tools]]
type = "function"
function = { name = "f", strict = true, parameters = { properties = { a = %s } } }
"""


@pytest.mark.parametrize("place", [FORMAT, TOOL], ids=["format", "tool"])
def test_check_names_a_workflow_whose_strict_schema_cannot_be_checked(tmp_path, place):
    with Machines(tmp_path) as m:

        def checked(member):
            file = m.file(["n1"])
            file.write_text(file.read_text() + WORKFLOW + place % member)
            return m.run("check", "--offline", "--config", file)

        assert checked('{ type = "string" }').returncode == 0
        for member in '{ type = "string", minLength = "1" }', '{ type = "str" }':
            ended = checked(member)
            assert ended.returncode == 1 and "is valid" not in ended.stdout
            assert "workflow review: A `strict` schema" in ended.stderr


def test_check_passes_a_short_schema_whose_patterns_are_slow_to_compile(tmp_path):
    members = (rf"m{n} = {{ pattern = '^[\p{{Alphabetic}} ]{{1,{n}}}$' }}" for n in range(180, 200))
    with Machines(tmp_path) as m:
        file = m.file(["n1"])
        member = "{ properties = { " + ", ".join(members) + " } }"
        file.write_text(file.read_text() + WORKFLOW + FORMAT % member)
        ended = m.run("check", "--offline", "--config", file)
    assert ended.returncode == 0, ended.stderr


# Python runs this as it starts, and so it can hold up or end the checking process alone.
HINDRANCE = """
import os, sys, time
if "keelhaul.backends.schema_process" in sys.orig_argv:
    %s
"""


@pytest.mark.parametrize(
    ("hindrance", "error"),
    [("time.sleep(4.2)", "a malformed keyword"), ("os._exit(1)", "the checker failed")],
    ids=["slow", "failing"],
)
def test_check_passes_no_workflow_without_a_verdict(tmp_path, monkeypatch, hindrance, error):
    (tmp_path / "sitecustomize.py").write_text(HINDRANCE % hindrance)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with Machines(tmp_path) as m:
        file = m.file(["n1"])
        file.write_text(file.read_text() + WORKFLOW + FORMAT % '{ type = "str" }')
        ended = m.run("check", "--offline", "--config", file)
    assert ended.returncode == 1 and "is valid" not in ended.stdout
    assert "workflow review" in ended.stderr and error in ended.stderr
