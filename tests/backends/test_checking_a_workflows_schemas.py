"""J172: `keelhaul check` passes no workflow whose chats would all get 422."""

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
