"""A schema check is right both ways, and whatever the schema, it costs others next to nothing."""

import asyncio
import gc
import json
import random
import signal
import subprocess
import sys
import time
import weakref

import jsonschema
import psutil
import pytest
from support.machines import machines_in
from support.schemas import first_breach
from support.scripted_server import answering, until
from support.waiting import repeating, within

from keelhaul.backends import schemas
from keelhaul.backends.faults import AttemptError
from keelhaul.backends.formats import FormatChecker
from keelhaul.backends.schema_limits import MOST_PROCESSES
from keelhaul.config.schema import Cluster, Key, Model

DRAFT_7 = "http://json-schema.org/draft-07/schema#"
DATE = {"type": "string", "format": "date"}
TERM = {"$ref": "#/$defs/term"}
FAILED = {"properties": {"verdict": {"const": "fail"}}}
OUTPUT = json.dumps([n + 0.5 for n in range(4000)])


def wanted(schema):
    return {"type": "json_schema", "json_schema": {"name": "answer", "schema": schema}}


def forking(levels=40):
    refs = [f"#/$defs/d{n + 1}" for n in range(levels)]
    defs = {f"d{n}": {"$ref": ref, "$dynamicRef": ref} for n, ref in enumerate(refs)}
    defs[f"d{levels}"] = {"type": "object"}
    return {"unevaluatedProperties": False, "$ref": "#/$defs/d0", "$defs": defs}


@pytest.fixture
async def checker():
    checker = FormatChecker()
    yield checker
    await checker.aclose()


async def cause(checker, text, schema, tenant="acme"):
    try:
        await checker.require(text, wanted(schema), tenant)
    except AttemptError as error:
        return str(error)
    return None


def checker_processes():
    children = psutil.Process().children()
    return [c for c in children if "keelhaul.backends.schema_process" in c.cmdline()]


@pytest.mark.parametrize(
    ("schema", "valid", "invalid"),
    [
        ({"multipleOf": 0.01}, "19.99", "19.991"),
        ({"enum": [1e20]}, "100000000000000000000", "100000000000000000001"),
        ({"const": 1e23}, "100000000000000000000000", "1e22"),
        (
            {"properties": {"enum": {"$schema": DRAFT_7, "type": "string", "pattern": "a"}}},
            '{"enum": "a"}',
            '{"enum": "b"}',
        ),
        ({"multipleOf": 0.1}, "0.3", "0.35"),
        ({"multipleOf": 1e-8}, "1e30", "1e-9"),
        ({"type": "integer", "enum": [1, "a"]}, "1.0", "true"),
        ({"enum": [{"a": 1, "b": [2]}]}, '{"b": [2.0], "a": 1}', '{"a": true, "b": [2]}'),
        ({"uniqueItems": True}, "[1, true]", "[1, 1.0]"),
        ({"minimum": 0, "exclusiveMinimum": True}, "0.5", "-1"),
        ({"items": [{"type": "integer"}]}, '[1, "a"]', '["a"]'),
        ({"properties": {"a": {"type": "strng"}}, "required": ["b"]}, '{"b": 1}', '{"a": 1}'),
        ({"properties": {"patternProperties": False}}, "{}", '{"patternProperties": 1}'),
        ({"pattern": "^[A-F]$"}, '"A"', '"A\\n"'),
        ({"pattern": "^[A-F$]\\$$"}, '"$$"', '"é$"'),
        ({"pattern": "^(?<word>\\w+)$"}, '"été"', '"été !"'),
        ({"pattern": "^\\p{Lu}[\\p{L} ]*\\P{L}$"}, '"Été x!"', '"été x!"'),
        ({"pattern": "^\\d[\\d.]$"}, '"12"', '"1\u0663"'),
        ({"pattern": "^\\d{3}$"}, '"123"', '"\uff11\uff12\uff13"'),
        ({"oneOf": [{"$ref": "#/nowhere"}, {"type": "string"}], "maxLength": 1}, '"a"', '"ab"'),
        ({"not": {"type": "strng"}, "maxLength": 1}, '"a"', '"ab"'),
        ({"pattern": "^%{s}$"}, '"%{s}"', '"x"'),
        ({"pattern": "^a{i}$"}, '"a{i}"', '"azz"'),
        ({"pattern": "^/users/{id}$"}, '"/users/{id}"', '"/users/1"'),
        ({"pattern": "^(?<y>..)\\k<y>$"}, '"abab"', '"abba"'),
        *(
            ({"$ref": f"#/$defs/{name}", "$defs": {name: {"type": "string"}}}, '"a"', "1")
            for name in ("Größe", "Page[int]", "a b")
        ),
        ({"$ref": "#/$defs/a%20b", "$defs": {"a b": {"type": "string"}}}, '"a"', "1"),
        ({"properties": {"a": {"$ref": "#/$defs/a b"}}, "required": ["b"]}, '{"b": 1}', "{}"),
        ({"pattern": "^\\p{Script=Greek}$", "maxLength": 1}, '"λ"', '"é"'),
        ({"patternProperties": {"^n": {"type": "integer"}}}, '{"n": 1, "a": ""}', '{"n": ""}'),
        ({"patternProperties": {"^n": {}}, "additionalProperties": False}, '{"n": 1}', '{"a": 1}'),
        ({"const": {"$schema": "x"}}, '{"$schema": "x"}', "{}"),
        (
            {"properties": {"day": DATE}, "if": FAILED, "then": {"required": ["mistakes"]}},
            '{"day": "soon", "verdict": "pass"}',
            '{"day": "2026-01-05", "verdict": "fail"}',
        ),
        (
            {"if": FAILED, "then": {"properties": {"day": DATE}, "required": ["mistakes"]}},
            '{"day": "soon", "mistakes": []}',
            '{"day": "2026-01-05"}',
        ),
        ({"if": DATE, "then": {"minLength": 9}, "else": {"maxLength": 2}}, '"ab"', '"abcd"'),
        ({"not": DATE}, '"soon"', "oops"),
        ({"not": {"not": DATE}}, '"2026-01-05"', "1"),
        ({"items": DATE, "not": {"maxItems": 1}}, '["a", "b"]', '["a"]'),
        ({"items": DATE, "contains": {"const": "a"}}, '["a"]', '["b"]'),
        ({"contains": {"pattern": "^a"}, "maxContains": 1}, '["a", "b"]', "[1, 2]"),
        ({"oneOf": [DATE, {"type": "string"}, {"minimum": 1}, {"maximum": 5}]}, "9", "3"),
        (
            {"allOf": [{"properties": {"day": DATE}}], "unevaluatedProperties": False},
            '{"day": "soon"}',
            '{"day": "soon", "more": 1}',
        ),
        (
            {
                "if": {"properties": {"day": DATE}},
                "else": {"properties": {"day": {}, "note": {}}},
                "unevaluatedProperties": False,
            },
            '{"day": "soon", "note": 1}',
            '{"day": 1, "more": 1}',
        ),
        (
            {"$schema": "http://json-schema.org/draft-07/schema#", "items": {"$ref": "#"}}
            | {"pattern": "^a", "maxLength": 1},
            '[["a"]]',
            '[["aa"]]',
        ),
    ],
    ids=lambda value: str(value)[:40],
)
def test_each_keyword_is_judged_by_itself(schema, valid, invalid):
    def is_valid(text):
        try:
            value = schemas.parse(text)
        except ValueError:
            return False
        return first_breach(value, schema) is None

    assert (is_valid(valid), is_valid(invalid)) == (True, False)


def random_schema(rng, depth, leaves):
    if depth == 0:
        return rng.choice(leaves)

    def part():
        return random_schema(rng, rng.randrange(depth), leaves)

    makers = [
        lambda: {rng.choice(["allOf", "anyOf", "oneOf"]): [part(), part(), part()]},
        lambda: {rng.choice(["not", "items", "contains", "additionalProperties"]): part()},
        lambda: {"if": part(), "then": part(), "else": part()},
        lambda: {"properties": {"a": part()}},
        lambda: {"contains": part(), "maxContains": 1},
        lambda: {"unevaluatedProperties": part()},
        lambda: {"$ref": "#/$defs/leaf"},
    ]
    return rng.choice(makers)() | rng.choice(makers)()


def test_verdicts_agree_with_the_library():
    rng = random.Random(1)
    leaves = [True, False, {"type": "string"}, {"minimum": 2}, {"enum": ["a", 1]}, {"maxItems": 1}]
    leaves += [{"required": ["a"]}, {"pattern": "^a"}, {"patternProperties": {"^b": False}}]
    values = [1, 3, "a", "b", [], ["a", "b"], [1, 3, "b"], {"a": "b"}, {"a": 1, "b": "a"}]
    refusals = 0
    for _ in range(400):
        schema = random_schema(rng, 3, leaves) | {"$defs": {"leaf": rng.choice(leaves)}}
        for value in values:
            is_valid = jsonschema.Draft202012Validator(schema).is_valid(value)
            is_refused = first_breach(value, schema) is not None
            refusals += is_refused
            assert is_refused != is_valid, (schema, value)
    assert refusals > 500


@pytest.mark.parametrize("union", ["anyOf", "oneOf"])
@pytest.mark.parametrize("order", [1, -1], ids=["name first", "name last"])
async def test_a_deep_expression_tree_is_checked_in_time(checker, union, order):
    def operation(name):
        members = dict([("op", {"const": name}), ("left", TERM), ("right", TERM)][::order])
        return {"type": "object", "properties": members, "required": [*members]}

    kinds = [{"type": "number"}, *map(operation, ["add", "sub", "mul", "div"])]
    schema = {"properties": {"term": TERM}, "$defs": {"term": {union: kinds}}}
    for innermost in (1, "one"):
        term = innermost
        for number in range(100):
            term = {"op": "div" if number % 2 else "mul", "left": term, "right": number}
        found = await cause(checker, json.dumps({"term": term}), schema)
        assert found is None if innermost == 1 else "breaks the schema" in found


async def test_a_long_list_of_choices_is_checked_in_time(checker):
    schema = {"items": {"enum": list(range(1000))}}
    assert await cause(checker, json.dumps([999] * 6000), schema) is None


async def test_a_large_schema_has_time_to_be_read(checker):
    members = {f"field_{n}": {"type": "string", "enum": [f"v{n}", "none"]} for n in range(20_000)}
    members["code"] = {"enum": [f"code-{n}" for n in range(100_000)]}
    assert await cause(checker, '{"code": "code-7"}', {"properties": members}) is None


async def test_a_number_of_any_length_is_json(checker):
    assert await cause(checker, "9" * 5000, {"minimum": 0}) is None
    assert await checker.require(f'{{"a": {"9" * 5000}}}', {"type": "json_object"}, "acme") is None


async def test_a_breach_is_placed_without_the_outputs_own_words(checker):
    schema = {"properties": {"marks": {"additionalProperties": {"items": {"type": "integer"}}}}}
    found = await cause(checker, '{"marks": {"Ada Lovelace": [1, "x"]}}', schema)
    assert found.endswith("`type` at $.marks.*[1]")


@pytest.mark.parametrize(
    ("text", "schema", "expected"),
    [
        ("{}", forking(), "took too"),
        ("{}", forking() | {"description": "Some words. " * 100_000}, "took too"),
        (OUTPUT, {"anyOf": [{"maxItems": n} for n in range(3000)]}, "took too"),
        (json.dumps("a" * 60 + "!"), {"pattern": r"^(a|aa)+\1$"}, "took too long"),
        ("[" * 5000 + "]" * 5000, {"items": {"$ref": "#"}}, "too deeply"),
    ],
    ids=["forks", "padded", "long union", "regular expression", "deep value"],
)
async def test_a_check_keeps_to_its_budget_off_the_event_loop(checker, text, schema, expected):
    def spent_s():
        return sum(sum(p.cpu_times()[:2]) for p in checker_processes()) + sum(
            psutil.Process().cpu_times()[2:4]
        )

    others_s = spent_s()
    assert await cause(checker, "1", {}) is None
    # A check that outlasts its trial starts again in a new process.
    own_s, start_s, others_s = time.process_time(), spent_s() - others_s, spent_s()
    assert expected in await cause(checker, text, schema)
    assert time.process_time() - own_s < 0.2
    size = len(json.dumps(schema))
    assert spent_s() - others_s < 2 * start_s + 0.5 + 20e-6 * len(text) + 1e-6 * size
    assert await cause(checker, "1", {}) is None


@pytest.mark.parametrize(
    ("schema", "is_blameless"), [(forking(), True), ({"type": "array"}, False)]
)
async def test_the_router_is_told_if_a_check_reached_no_verdict(checker, schema, is_blameless):
    with pytest.raises(AttemptError) as raised:
        await checker.require("{}", wanted(schema), "acme")
    assert raised.value.failure(Model("only", ()), 100).is_blameless == is_blameless


async def test_one_tenants_slow_checks_do_not_hold_up_anothers(checker):
    slow = [asyncio.create_task(cause(checker, "{}", forking())) for _ in range(200)]
    quick = [cause(checker, str(n), {"maximum": 499}, "zenith") for n in range(1000)]
    assert [found is None for found in await asyncio.gather(*quick)] == [True] * 500 + [False] * 500
    assert sum(task.done() for task in slow) < 20
    for task in slow:
        task.cancel()


async def test_many_tenants_long_checks_leave_a_process_for_a_short_one(checker):
    text = json.dumps({"answer": "x" * 900_000})
    slow = [asyncio.create_task(cause(checker, text, forking(), str(n))) for n in range(8)]
    await asyncio.sleep(0)
    assert await cause(checker, "1", {}, "zenith") is None
    assert not any(task.done() for task in slow)
    for task in slow:
        task.cancel()


async def test_many_tenants_short_but_slow_checks_do_not_hold_up_a_trivial_one(checker):
    """The wait is counted in checks, so that it does not depend on the machine."""
    slow = [asyncio.create_task(cause(checker, "{}", forking(), str(n))) for n in range(20)]
    await asyncio.sleep(0)
    assert await cause(checker, "1", {}, "zenith") is None
    ahead = sum(task.done() for task in slow)
    await asyncio.gather(*slow)
    assert ahead <= MOST_PROCESSES, f"a trivial check waited for {ahead} of 20 slow ones"


async def test_a_checker_that_has_ended_is_freed_without_a_collection(checker):
    gc.disable()
    try:
        assert await cause(checker, "1", {}) is None
        await until(lambda: checker._idle)
        (pipe,) = [weakref.ref(process.stdout) for process in checker._idle]
        await checker.aclose()
        is_freed = await asyncio.to_thread(within, 2, lambda: pipe() is None)
        assert is_freed, "its pipe is still in memory"
    finally:
        gc.enable()


async def test_a_checker_that_is_killed_costs_no_answer(checker):
    assert await cause(checker, "1", {}) is None
    (process,) = checker_processes()
    process.kill()
    assert await cause(checker, "1", {}) is None
    await checker.aclose()
    assert checker_processes() == []


def test_a_check_ends_with_the_process_that_asked_for_it():
    slow = json.dumps("a" * 60 + "!" * (1 << 20)), json.dumps({"pattern": r"^(a|aa)+\1$"})
    command = [sys.executable, "-m", "keelhaul.backends.schema_process"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdin.write(json.dumps([("1", "{}"), slow]).encode() + b"\n")
        process.stdin.flush()
        assert process.stdout.readline() == b"null\n"
        process.stdin.close()
        assert process.wait() == -signal.SIGIO


def test_one_tenants_schemas_leave_a_cluster_serving_and_reloading(tmp_path):
    keys = Key("acme-token", "acme"), Key("zenith-token", "zenith")
    settings = {"cluster": Cluster("a-secret-of-enough-length", workers=1), "keys": keys}
    acme = {"Authorization": "Bearer acme-token"}
    with machines_in(tmp_path, 3, answer=lambda body: answering("{}"), **settings) as machines:
        machines.token = "zenith-token"
        hostile = {"input": "Why?", "steps": [{"response_format": wanted(forking())}]}
        for node in machines.founders * 30:
            assert machines.call(node, "/v1/jobs", hostile, headers=acme)[0] == 202
        plain = {"input": "Why?", "steps": [{"response_format": wanted({"type": "object"})}]}
        with repeating(lambda: machines.call("n2", "/v1/jobs", plain), pause_s=0.1) as submits:
            machines.file(machines.founders, keys=keys[1:])
            machines.reload(*machines.founders)
            assert within(15, lambda: machines.call("n1", "/v1/models", headers=acme)[0] == 401)
            assert within(30, lambda: len(submits) >= 30)
        assert {status for _, _, (status, _) in submits} == {202}
        assert max(end - start for start, end, _ in submits) < 2
        for _, _, (_, job) in submits:
            ended = machines.call("n3", f"/v1/jobs/{job['id']}?wait=10")[1]
            assert ended["status"] == "completed"
