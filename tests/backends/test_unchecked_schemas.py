"""An output that is "invalid for `response_format`" is no answer."""

import json

import pytest
from support.job_calls import one_job
from support.machines import machines_in
from support.open_bugs import open_bug
from support.scripted_server import answering

DATE = {"type": "string", "format": "date"}
CLOSED = {"properties": {"d": {}}, "then": {}, "unevaluatedProperties": False}
# The schema of a member, a like schema without the trigger, a wrong value and a right one.
CASES = {
    "format": (DATE, {"pattern": r"^\d{4}-\d\d-\d\d$"}, "banana", "2027-01-09"),
    "dynamic_ref": ({"$dynamicRef": "#/$defs/n"}, {"$ref": "#/$defs/n"}, "banana", 5),
    "pattern": (
        {"pattern": r"^\p{Script=Greek}+$"},
        {"pattern": "^[\u03b1-\u03c9]+$"},
        "banana",
        "αβ",
    ),
    "unevaluated": (
        {"if": {"properties": {"d": DATE}}, **CLOSED},
        {"if": {"properties": {"d": {"type": "string"}}}, **CLOSED},
        {"d": "2027-01-09", "admin": True},
        {"d": "2027-01-09"},
    ),
}


def check(folder, member, wrong, right):
    schema = {"type": "object", "properties": {"v": member}, "$defs": {"n": {"type": "integer"}}}
    wanted = {"type": "json_schema", "json_schema": {"name": "x", "schema": schema, "strict": True}}
    values = [wrong]

    def answer(_):
        return answering(json.dumps({"v": values.pop() if values else right}))

    job = one_job(folder, answer, {"response_format": wanted})
    assert json.loads(job["output"]) == {"v": right}, "expected the valid output of the retry"


@pytest.mark.parametrize("case", CASES)
def test_an_output_that_breaks_its_schema_is_retried(tmp_path, case):
    member, _, wrong, right = CASES[case]
    check(tmp_path, member, wrong, right)


@pytest.mark.parametrize("case", CASES)
def test_control_the_same_rule_in_checked_keywords(tmp_path, case):
    check(tmp_path, *CASES[case][1:])


@open_bug("J102", "expected a 422")
def test_a_strict_schema_that_cannot_be_checked_is_refused_at_once(tmp_path):
    schema = {"name": "x", "schema": {"$ref": "#/$defs/missing"}, "strict": True}
    steps = [{"response_format": {"type": "json_schema", "json_schema": schema}}]
    with machines_in(tmp_path, 1) as m:
        assert m.call("n1", "/v1/jobs", {"input": "Hi", "steps": steps})[0] == 422, "expected a 422"
