"""An output that is "invalid for `response_format`" is no answer."""

import json

import pytest
from support.job_calls import one_job
from support.machines import machines_in
from support.releases import release
from support.scripted_server import answering
from support.site import Site

from keelhaul.backends.schemas import is_checkable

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


BROKEN = {"$ref": "#/$defs/missing"}
FORMAT = {"type": "json_schema", "json_schema": {"name": "x", "schema": BROKEN, "strict": True}}
CHAT = {"model": "auto", "messages": [{"role": "user", "content": "Hi"}]}
REQUESTS = {
    "/v1/jobs": {"input": "Hi", "steps": [{"response_format": FORMAT}]},
    "/v1/chat/completions": {**CHAT, "response_format": FORMAT},
}


def test_a_strict_schema_that_cannot_be_checked_is_refused_at_once(tmp_path):
    tool = {"type": "function", "function": {"name": "f", "parameters": BROKEN, "strict": True}}
    with machines_in(tmp_path, 1) as m:
        appending = f"/v1/jobs/{m.submit('n1', open=True)}/steps"
        for path, body in (
            *REQUESTS.items(),
            ("/v1/chat/completions", {**CHAT, "tools": [tool]}),
            (appending, {"after": 1, "steps": [{"response_format": FORMAT}]}),
        ):
            status, reply = m.call("n1", path, body)
            assert status == 422 and "cannot be checked" in str(reply), (path, reply)


@pytest.mark.heavy
def test_a_repeat_gets_the_job_that_0_6_0_accepted_with_such_a_schema(tmp_path):
    with Site(tmp_path, answer=lambda _: answering("{}")) as site:

        def ids():
            return [
                site.call("n1", path, body, key=path)[1]["id"] for path, body in REQUESTS.items()
            ]

        site.nodes = ["n1"]
        site.start("n1", file=site.write("n1"), command=release("0.6.0"))
        site.wait_ready("n1")
        accepted = ids()
        site.stop("n1")
        site.start("n1")
        site.wait_ready("n1")
        assert ids() == accepted
        for path, body in REQUESTS.items():
            assert site.call("n1", path, body, key="new")[0] == 422


@pytest.mark.parametrize(
    "part",
    [BROKEN, {"type": "strng"}, {"minLength": 5, "pattern": "("}, {"minimum": "1"}, {"enum": 1}],
)
def test_a_flaw_counts_wherever_a_value_can_reach_it(part):
    unused = {"$defs": {"a": {"anyOf": [{"type": "null"}, {"items": part}]}}}
    assert is_checkable(unused)
    assert not is_checkable({**unused, "properties": {"v": {"$ref": "#/$defs/a"}}})


@pytest.mark.parametrize(
    "draft", [None, *(f"http://json-schema.org/draft-0{n}/schema#" for n in "67")]
)
@pytest.mark.parametrize(
    "part",
    [
        *(case[0] for case in CASES.values()),
        {"anyOf": [{"$ref": "#"}, {"type": "null"}]},
        {"type": "string", "required": True, "enum": None, "default": BROKEN},
        {"properties": {"$ref": {"type": "string"}, "type": True, "$id": {}}},
        {"items": [{"type": "string"}], "additionalItems": False},
        {"pattern": r"^[\w-\.]+@\w+$", "format": "our-own"},
        {"minimum": 0, "exclusiveMinimum": True},
    ],
)
def test_a_schema_that_can_be_checked_is_not_refused(part, draft):
    schema = {"$schema": draft, "properties": {"v": part}, "$defs": {"n": {"type": "integer"}}}
    assert is_checkable({name: value for name, value in schema.items() if value})
