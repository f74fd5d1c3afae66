"""A call that lacks a required member is no answer, and a `nullable` null is a sound one."""

import datetime
import enum
import functools
import json
import operator
import re
import time
import uuid
from typing import Annotated, Literal

import pydantic
import pytest
from support.open_bugs import open_bug
from support.scripted_server import DONE, answering, delta, finish, streamed
from support.site import Site

from keelhaul.backends.arguments import Requirements
from keelhaul.backends.schema_limits import CHECK_S
from keelhaul.backends.schemas import KeywordCheck, first_breach


class Transfer(pydantic.BaseModel):
    kind: Literal["transfer"]
    to: str
    amount: int


class Balance(pydantic.BaseModel):
    kind: Literal["balance"]


class Preset(enum.StrEnum):
    RENT = "rent"


class Tagged(pydantic.BaseModel):
    action: Transfer | Balance = pydantic.Field(discriminator="kind")


class WithEnum(pydantic.BaseModel):
    action: Transfer | Preset


class Plain(pydantic.BaseModel):
    action: Transfer | None


def parrot(body):
    text = body["messages"][0]["content"]
    if "tools" not in body:
        return answering(text)
    call = {"index": 0, "id": "c1", "function": {"name": "act", "arguments": text}}
    return streamed(delta(tool_calls=[call]), finish("tool_calls"), DONE)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with Site(tmp_path_factory.mktemp("site"), answer=parrot) as site:
        site.form(["n1"])
        yield site


def call(site, schema, value, **fields):
    tools = [{"type": "function", "function": {"name": "act", "parameters": schema, **fields}}]
    return site.chat("auto", json.dumps(value), tools=tools)


@pytest.mark.parametrize("shape", [Tagged, WithEnum])
def test_a_transfer_with_no_amount_in_a_union(site, shape):
    status, reply = call(site, shape.model_json_schema(), {"action": {"kind": "transfer"}})
    assert status == 502, reply


class History(pydantic.BaseModel, extra="forbid"):
    limit: int = 10


class OptionalTag(pydantic.BaseModel):
    kind: Literal["balance"] | None = None


@pytest.mark.parametrize(
    ("kind", "is_list"),
    [
        (Transfer | History, False),
        (Transfer | OptionalTag, False),
        (Transfer | dict[str, int], False),
        (list[Transfer] | list[Balance], True),
        (list[Transfer] | list[str], True),
    ],
    ids=["closed", "optional-tag", "map", "lists-of-objects", "list-of-strings"],
)
def test_a_branch_that_cannot_hold_a_transfer_excuses_no_amount(site, kind, is_list):
    schema = pydantic.create_model("Act", action=(kind, ...)).model_json_schema()
    for members, wanted in ({}, 502), ({"to": "X", "amount": "5"}, 200):
        transfer = {"kind": "transfer", **members}
        status, reply = call(site, schema, {"action": [transfer] if is_list else transfer})
        assert status == wanted, reply
        assert status == 200 or "lacked an argument" in reply["error"]["message"]


@pytest.mark.parametrize("is_tagged", [True, False])
def test_a_long_batch_of_many_kinds_is_checked_in_time(site, is_tagged):
    def shape(n):
        members = {"op": (Literal[f"op{n}"], ...)} if is_tagged else {f"op{n}": (int, ...)}
        return pydantic.create_model(f"Op{n}", x=(int, ...), **members)

    union = functools.reduce(operator.or_, map(shape, range(150)))
    schema = pydantic.create_model("Batch", ops=(list[union], ...)).model_json_schema()
    names = [f"op{n % 150}" for n in range(600)]
    ops = [({"op": name} if is_tagged else {name: 1}) | {"x": 1} for name in names]
    status, reply = call(site, schema, {"ops": ops})
    assert status == 200, reply
    del ops[-1]["x"]
    assert "lacked an argument" in call(site, schema, {"ops": ops})[1]["error"]["message"]


def test_control_a_transfer_with_no_amount_in_an_optional(site):
    assert call(site, Plain.model_json_schema(), {"action": {"kind": "transfer"}})[0] == 502


NULLABLE = {
    "type": "object",
    "properties": {"note": {"type": "string", "nullable": True}},
    "required": ["note"],
    "additionalProperties": False,
}


def test_nullable_in_a_strict_tool(site):
    status, reply = call(site, NULLABLE, {"note": None}, strict=True)
    assert status == 200, reply


@pytest.mark.parametrize("strict", [False, True])
def test_nullable_in_a_format(site, strict):
    schema = {"name": "o", "schema": NULLABLE, "strict": strict}
    wanted = {"type": "json_schema", "json_schema": schema}
    status, reply = site.chat("auto", '{"note": null}', response_format=wanted)
    assert status == 200, reply


def test_control_nullable_in_a_loose_tool(site):
    assert call(site, NULLABLE, {"note": None})[0] == 200


def tagged(tag, *required, **others):
    return {"type": "object", "properties": {"kind": tag, **others}, "required": list(required)}


def beside_transfer(other):
    transfer = tagged({"const": "transfer"}, "to", unit={"enum": ["EUR"]})
    definitions = {"Tag": {"enum": ["balance"]}, "Text": {"type": "string"}}
    return {"properties": {"action": {"anyOf": [transfer, other]}}, "$defs": definitions}


def lacks(other, action):
    return Requirements().are_unmet({"action": action}, beside_transfer(other))


@pytest.mark.parametrize(
    "other",
    [
        False,
        {"enum": ["rent", 1]},
        {"const": "rent"},
        {"allOf": [{"$ref": "#/$defs/Text"}]},
        {"anyOf": [{"type": "integer"}, {"$ref": "#/$defs/Text"}]},
        tagged({"$ref": "#/$defs/Tag"}),
        {"allOf": [tagged({"enum": ["balance", "history"]})]},
        {"oneOf": [tagged({"const": "balance"}), tagged({"const": "history"})]},
    ],
)
def test_a_branch_that_was_not_meant_excuses_nothing(other):
    assert lacks(other, {"kind": "transfer"})
    assert not lacks(other, {"kind": "transfer", "to": "X"})


@pytest.mark.parametrize(
    ("rule", "ruled_out", "admitted"),
    [
        ({"pattern": "^balance$"}, "transfer", "balance"),
        ({"format": "date"}, "transfer", "2024-03-05"),
        ({"not": {"const": "transfer"}}, "transfer", "other"),
        ({"not": {"$ref": "#/$defs/Tag"}}, "balance", "transfer"),
        ({"items": {"multipleOf": 0.05}}, [19.99], [19.95]),
    ],
    ids=str,
)
def test_nor_does_one_that_only_a_further_keyword_rules_out(site, rule, ruled_out, admitted):
    schema = beside_transfer({"properties": {"note": rule}})
    status, reply = call(site, schema, {"action": {"kind": "transfer", "note": ruled_out}})
    assert status == 502, "the call passed"
    assert "lacked an argument" in str(reply)
    for action in {"note": admitted}, {"note": ruled_out, "to": "X"}:
        assert call(site, schema, {"action": {"kind": "transfer", **action}})[0] == 200


@pytest.mark.parametrize(
    "tag", [{"pattern": "^balance$"}, {"format": "date"}, {"not": {"const": "transfer"}}], ids=str
)
def test_nor_does_one_whose_tag_such_a_keyword_rules_out(site, tag):
    schema = beside_transfer(tagged({"type": "string", **tag}))
    assert call(site, schema, {"action": {"kind": "transfer"}})[0] == 502, "the call passed"


@pytest.mark.parametrize(
    ("rule", "ruled_out", "admitted"),
    [
        ({"propertyNames": {"enum": ["day"]}}, {"rent": 1}, {"day": 1, "rent": None}),
        ({"propertyNames": {"pattern": "^d"}}, {"rent": 1}, {"day": 1}),
        ({"patternProperties": {"^r": {"type": "array"}}}, {"rent": 1}, {"day": 1}),
        ({"patternProperties": {"^r": {"type": "integer"}}}, {"rent": "x"}, {"rent": "5"}),
        ({"patternProperties": {"^d": {}}, "additionalProperties": False}, {"r": 1}, {"d": 1}),
        ({"uniqueItems": True}, [1, 1], [1, True]),
        ({"contains": {"const": "day"}}, ["rent"], ["rent", "day"]),
        ({"contains": {"required": ["a"]}}, [{}], [{}, {"a": 1}]),
        ({"contains": {"type": "integer"}, "minContains": 2}, [1, "a"], [1, "2"]),
        ({"contains": {"type": "integer"}, "maxContains": 1}, [1, 2], [1, "2"]),
        ({"if": {"type": "string"}, "then": {"const": "day"}}, "rent", 5),
        ({"if": {"type": "integer"}, "else": False}, "rent", "5"),
        ({"if": {"required": ["a"]}, "then": {"required": ["b"]}}, {"a": 1}, {"c": 1}),
        ({"dependentRequired": {"a": ["b"]}}, {"a": 1}, {"a": None}),
        ({"dependentSchemas": {"a": {"maxProperties": 1}}}, {"a": 1, "b": 1}, {"b": 1, "c": 1}),
        ({"dependencies": {"a": ["b"]}}, {"a": 1}, {"a": 1, "b": 1}),
        ({"items": [{}], "additionalItems": False}, [1, 2], [1]),
        ({"anyOf": [{"prefixItems": [{}]}], "unevaluatedItems": False}, [1, 2], [1]),
        ({"allOf": [tagged({})], "unevaluatedProperties": False}, {"a": 1}, {"kind": 1}),
        ({"enum": [{"a": 1}, [1]]}, {"a": 2}, {"a": 1.0}),
    ],
    ids=str,
)
def test_nor_does_one_that_any_other_keyword_rules_out(site, rule, ruled_out, admitted):
    schema = beside_transfer({"properties": {"note": rule}})
    status, reply = call(site, schema, {"action": {"kind": "transfer", "note": ruled_out}})
    assert status != 200, "the call passed"
    assert "lacked an argument" in str(reply)
    for action in {"note": admitted}, {"note": ruled_out, "to": "X"}:
        assert call(site, schema, {"action": {"kind": "transfer", **action}})[0] == 200


class Level(enum.IntEnum):
    LOW = 1


def text(pattern, **options):
    return Annotated[str, pydantic.StringConstraints(pattern=pattern, **options)]


@pytest.mark.parametrize(
    ("kind", "note"),
    [
        (set[str], ["a", "a"]),
        (list[frozenset[int]], [[1, 1], [2, "2"]]),
        (dict[Level, int], {"1": "5"}),
        (dict[uuid.UUID, int], {"AB" * 16: 5}),
        (dict[datetime.datetime, int], {"2024-03-05 10:00": 5}),
        (dict[text("^[A-Z]+$"), int], {"EUR": "5"}),
    ],
    ids=str,
)
def test_repeats_and_keys_that_pydantic_converts_rule_no_branch_out(site, kind, note):
    rival = pydantic.create_model("Noted", note=(kind, ...))
    shape = pydantic.create_model("Act", action=(Transfer | rival, ...))
    value = {"action": {"note": note}}
    shape.model_validate(value)
    status, reply = call(site, shape.model_json_schema(), value)
    assert status == 200, reply


def either(first, second):
    shapes = pydantic.create_model("First", **first), pydantic.create_model("Second", **second)
    return pydantic.create_model("Act", action=(operator.or_(*shapes), ...))


WORDS, SLUG = r"^(\w+\s?)+$", r"^([a-z0-9]+-?)+$"


@pytest.mark.parametrize(
    ("kind", "note"),
    [
        (text(r"^[\w ]+$"), "हिन्दी"),
        (text(r"^[\w ]+$"), "สวัสดี"),
        (text(r"^\d+$"), "\u0661\u0662"),
        (text(re.compile("^#[0-9a-f]{6}$", re.IGNORECASE)), "#FF0000"),
        (text(re.compile("^.+$", re.DOTALL)), "two\nlines"),
        (text(re.compile(r"^ \d{3} - \d{4} $  # phone", re.VERBOSE)), "555-0100"),
        (text(r"^ä\w+\s\d$"), "äé\u00a0\u0661"),
        (text(r"^\b[^\W\d_]+\b$"), "हिन्दी"),
        (text(None, strip_whitespace=True, max_length=3), "EUR "),
        (text("^[^]]+$"), "note"),
        (text("^[A-Z]{3}$", strip_whitespace=True), "EUR "),
        (Annotated[float, pydantic.Field(multiple_of=0.1)], 0.1 + 0.2),
        # An engine that backtracks would take hours.
        (text(WORDS), "Maria Fernanda Rodriguez de la Cruz Peña"),
        (text(SLUG + r"|^.+\.md$"), "how-to-configure-the-distributed-scheduler.md"),
        (text(SLUG) | text("[.]"), "how-to-configure-the-distributed-scheduler.md"),
    ],
    ids=lambda each: "" if hasattr(each, "__origin__") else ascii(each),
)
def test_a_pattern_or_multiple_rules_out_nothing_that_pydantic_takes(site, kind, note):
    shape = either({"note": (kind, ...)}, {"note": (str | float, ...), "to": (str, ...)})
    shape.model_validate(value := {"action": {"note": note}})
    status, reply = call(site, shape.model_json_schema(), value)
    assert status == 200, reply


def test_to_ecmascript_an_emoji_is_two_characters(site):
    schema = beside_transfer({"properties": {"note": {"pattern": r"^[\u0020-\uFFFF]+$"}}})
    assert call(site, schema, {"action": {"kind": "transfer", "note": "hi 😀"}})[0] == 200


@pytest.mark.parametrize(
    ("pattern", "note"),
    [
        (r"^\d{5}$", "München"),
        (r"^ORD-\d+$", "the customer\u2019s last order"),
        (r"^\S+@\S+$", "José"),
        (r"^\bID[\w-]{1,50}\b$", "José"),
        (r"^[\p{L}\p{N}]{1,200}$", "Zoë Lee"),
        # Some flag or engine may take these.
        pytest.param(r"^[A-Z]{3}$", "Rio", marks=open_bug("W214", "the call passed")),
        pytest.param(r"^\d{2}$", "東京", marks=open_bug("W214", "the call passed")),
    ],
    ids=ascii,
)
def test_a_text_that_misses_its_pattern_excuses_nothing(site, pattern, note):
    shape = either({"note": (text(pattern), ...)}, {"note": (str, ...), "to": (str, ...)})
    status, reply = call(site, shape.model_json_schema(), {"action": {"note": note}})
    assert status != 200, "the call passed"
    assert "lacked an argument" in str(reply)


def test_patterns_that_rust_compiles_slowly_fit_in_the_time_of_a_check():
    fields = {f"f{n}": {"pattern": rf"^[\p{{L}}\p{{N}} .'-]{{1,{n}}}$"} for n in range(180, 200)}
    schema = {"anyOf": [{"properties": fields}, {"required": ["id"]}]}
    began = time.thread_time()
    requirements = Requirements(validator=KeywordCheck(schema))
    assert not requirements.are_unmet(dict.fromkeys(fields, "Ann Lee"), schema)
    assert time.thread_time() - began < CHECK_S


def test_a_pattern_that_invites_backtracking_still_rules_its_branch_out(site):
    shape = either({"note": (text(WORDS), ...)}, {"note": (str, ...), "to": (str, ...)})
    value = {"action": {"note": "Maria Fernanda Rodriguez de la Cruz, Lima"}}
    assert "lacked an argument" in str(call(site, shape.model_json_schema(), value)[1])


def test_a_text_that_the_caller_tidies_loses_to_no_branch_that_names_none_of_the_call(site):
    phone = Annotated[text(r"^\d+$"), pydantic.BeforeValidator(lambda raw: raw.replace("-", ""))]
    shape = either({"phone": (phone, ...)}, {"id": (int, ...)})
    shape.model_validate(value := {"action": {"phone": "555-0100"}})
    assert "pattern" in str(schema := shape.model_json_schema())
    assert call(site, schema, value)[0] == 200


NUMBER_AS_TEXT = Annotated[str, pydantic.Field(coerce_numbers_to_str=True)]
ONE_FOR_MANY = Annotated[list[str], pydantic.BeforeValidator(lambda raw: [raw])]


@pytest.mark.parametrize("shared", [{}, {"name": (str, ...)}], ids=["apart", "sharing-a-member"])
@pytest.mark.parametrize(
    ("kind", "note"),
    [
        (NUMBER_AS_TEXT, 10115),
        (ONE_FOR_MANY, "a"),
        (Annotated[set[str], pydantic.Field(max_length=2)], ["a", "a", "b"]),
        (dict[text(None, strip_whitespace=True, max_length=2), int], {"de ": 1}),
    ],
    ids=["number-as-text", "one-for-many", "set", "stripped-key"],
)
def test_nor_does_any_value_that_the_caller_mends(site, kind, note, shared):
    shape = either({"note": (kind, ...), **shared}, {"id": (int, ...), **shared})
    shape.model_validate(value := {"action": {"name": "Ann", "note": note}})
    status, reply = call(site, shape.model_json_schema(), value)
    assert status == 200, reply


def test_nor_does_one_in_a_map(site):
    shape = pydantic.create_model("Act", action=(dict[str, NUMBER_AS_TEXT] | Transfer, ...))
    shape.model_validate(value := {"action": {"zip": 10115}})
    assert call(site, shape.model_json_schema(), value)[0] == 200


@open_bug("W214", "was refused")
def test_nor_does_one_beside_a_branch_that_takes_it_as_it_is(site):
    shape = either({"note": (NUMBER_AS_TEXT, ...)}, {"note": (int, ...), "to": (str, ...)})
    shape.model_validate(value := {"action": {"note": 10115}})
    assert call(site, shape.model_json_schema(), value)[0] == 200, "the call was refused"


@open_bug("W214", "the call passed")
@pytest.mark.parametrize(
    ("kind", "action"),
    [(Transfer | History, {"sum": 5}), (list[Transfer] | list[str], [{}])],
    ids=["misnamed", "empty"],
)
def test_a_call_with_no_member_of_its_branch_is_refused(site, kind, action):
    schema = pydantic.create_model("Act", action=(kind, ...)).model_json_schema()
    assert call(site, schema, {"action": action})[0] != 200, "the call passed"


@open_bug("W214", "the call passed")
def test_a_large_number_that_is_no_multiple_excuses_nothing():
    other = {"properties": {"note": {"multipleOf": 1000}}}
    assert lacks(other, {"kind": "transfer", "note": 1700000000123}), "the call passed"


# Only an engine that backtracks can read this pattern, and it would take hours over the text.
ENDLESS, ENDLESS_TEXT = r"^(?!-)([a-z]+-?)+$", "a" * 40 + "."


def test_a_check_that_runs_out_of_time_fails_only_a_call_that_lacks_a_member(site):
    note = {"anyOf": [{"properties": {"a": {"pattern": ENDLESS}}}, {"type": "object"}]}
    schema = {"properties": {"note": note, "next": {"$ref": "#"}}, "required": ["to"]}

    def ending_in(last):
        # So deep that the event loop leaves the last one to the checking process.
        chain = functools.reduce(lambda rest, _: {"to": 1, "next": rest}, range(40), last)
        return {"note": {"a": ENDLESS_TEXT}, **chain}

    assert call(site, schema, ending_in({"to": 1}))[0] == 200
    assert "lacked an argument" in str(call(site, schema, ending_in({}))[1])


@open_bug("W214", "the call passed")
def test_a_pattern_that_takes_too_long_excuses_nothing(site):
    schema = beside_transfer({"properties": {"note": {"pattern": ENDLESS}}})
    status, _ = call(site, schema, {"action": {"kind": "transfer", "note": ENDLESS_TEXT}})
    assert status != 200, "the call passed"


NEEDS_B = {"required": ["b"]}


@pytest.mark.parametrize(
    ("schema", "lacking", "whole"),
    [
        ({"patternProperties": {"^a": NEEDS_B}}, {"a": {}}, {"a": {"b": 1}, "c": {}}),
        ({"patternProperties": {"^a": {}}, "additionalProperties": NEEDS_B}, {"c": {}}, {"a": {}}),
        ({"properties": {"a": {}}, "unevaluatedProperties": NEEDS_B}, {"c": {}}, {"a": {}}),
        ({"if": tagged({"const": "x"}), "then": NEEDS_B}, {"kind": "x"}, {"kind": "y"}),
        ({"if": tagged({"const": "x"}), "else": NEEDS_B}, {"kind": "y"}, {"kind": "X"}),
        ({"dependentRequired": {"a": ["b"]}}, {"a": 1}, {"a": None}),
        ({"dependentSchemas": {"a": NEEDS_B}}, {"a": 1}, {"c": 1}),
    ],
    ids=str,
)
def test_a_member_that_such_a_keyword_requires_is_required(site, schema, lacking, whole):
    assert "lacked an argument" in str(call(site, schema, lacking)[1])
    assert call(site, schema, whole)[0] == 200


@open_bug("W214", "was refused")
def test_a_condition_is_not_met_by_a_member_whose_default_misses_it(site):
    schema = tagged({"default": "y"}) | {"if": tagged({"const": "x"}), "then": NEEDS_B}
    assert call(site, schema, {})[0] == 200, "the call was refused"


@pytest.mark.parametrize(
    "rule",
    [
        {"pattern": "("},
        {"not": {"$ref": "#/no"}},
        {"multipleOf": 0},
        {"patternProperties": {"(": False}, "additionalProperties": False},
        {"if": {"$ref": "#/no"}, "then": False, "else": False},
        {"$ref": "#/no", "unevaluatedProperties": False},
        {"contains": 5, "propertyNames": [], "dependencies": {"a": "b"}},
    ],
)
def test_a_malformed_keyword_rules_nothing_out(site, rule):
    schema = beside_transfer({"properties": {"note": {"items": rule}}})
    note = ["a", 1, {"a": 1}, [1]]
    assert call(site, schema, {"action": {"kind": "transfer", "note": note}})[0] == 200


@pytest.mark.parametrize(
    ("kind", "texts"),
    [
        (datetime.datetime, ["2024-03-05 10:00", "2024-03-05", "1709632800", "-5"]),
        (datetime.date, ["2024-03-05T00:00:00", "0"]),
        (datetime.time, ["10:00"]),
        (datetime.timedelta, ["-P1D", "PT5S", "1 day, 10:00:00"]),
        (uuid.UUID, ["AB" * 16, f"urn:uuid:{uuid.UUID(int=1)}"]),
        (pydantic.UUID4, ["{ab1e0c52-3f4d-4a6b-9c7d-0123456789ab}"]),
        (pydantic.AnyUrl, ["mailto:a b"]),
    ],
)
def test_a_format_rules_out_nothing_that_pydantic_takes(kind, texts):
    adapter = pydantic.TypeAdapter(kind)
    other = {"properties": {"note": adapter.json_schema()}}
    assert lacks(other, {"kind": "transfer", "note": "rent"})
    for text in texts:
        adapter.validate_python(text)
        assert not lacks(other, {"kind": "transfer", "note": text}), text


@pytest.mark.parametrize(
    ("name", "note"),
    [
        ("uuid", "DE89370400440532013000"),
        ("uri", "Mr. Smith"),
        ("hostname", "a b"),
        pytest.param("date", "INV-2024-17", marks=open_bug("W214", "the call passed")),
    ],
)
def test_a_text_that_only_resembles_a_format_excuses_nothing(name, note):
    other = {"properties": {"note": {"format": name}}}
    assert lacks(other, {"kind": "transfer", "note": note}), "the call passed"


def test_a_call_that_lacks_nothing_in_its_own_branch_passes():
    assert not lacks(tagged({"const": "balance"}), {"kind": "balance"})
    assert not lacks({"type": "object"}, {"kind": "transfer"})
    assert not lacks(tagged({"type": "str"}), {"kind": "transfer"})
    # The caller's library may take another spelling.
    assert not lacks({"required": ["iban"]}, {"kind": "transfer", "to": "X", "unit": "eur"})


@pytest.mark.parametrize("is_strict", [False, True])
@pytest.mark.parametrize(
    "note",
    [
        {"enum": ["a"], "nullable": True},
        {"$ref": "#/$defs/Text", "nullable": True},
        {"allOf": [{"type": "string"}], "nullable": True},
        {"oneOf": [{"type": "string", "nullable": True}, {"type": "null"}]},
    ],
)
def test_nullable_admits_null_and_nothing_else(note, is_strict):
    members = {"note": note, "name": {"type": "string", "nullable": False}}
    schema = {"properties": members, "$defs": {"Text": {"type": "string"}}}
    assert first_breach({"note": None}, schema, is_strict=is_strict) is None
    assert first_breach({"note": 5}, schema, is_strict=is_strict)
    assert first_breach({"name": None}, schema, is_strict=is_strict)
