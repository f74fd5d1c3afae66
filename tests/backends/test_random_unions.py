"""The search for required members, beside jsonschema and pydantic, on random unions."""

import functools
import math
import operator
import random
from collections import Counter
from typing import Annotated, Literal

import jsonschema
import pydantic
import pytest
from support.open_bugs import open_bug

from keelhaul.backends.arguments import Requirements
from keelhaul.backends.schemas import KeywordCheck

LEAVES = [
    str,
    int,
    Literal["a"],
    Literal["b"],
    Literal["a", "c"],
    Literal["b"] | None,
    Annotated[int, pydantic.Field(ge=5)],
    Annotated[str, pydantic.Field(min_length=2)],
]


def random_union(rng, depth):
    return functools.reduce(operator.or_, [random_type(rng, depth) for _ in range(3)])


def random_type(rng, depth):
    if depth == 0 or (draw := rng.random()) < 0.15:
        return rng.choice(LEAVES)
    if draw < 0.3:
        return list[random_type(rng, depth - 1)]
    if draw < 0.35:
        return dict[str, random_type(rng, depth - 1)]
    if draw < 0.45:
        return random_union(rng, depth - 1)
    names = rng.sample("kxy", rng.randint(1, 3))
    fields = {name: (random_type(rng, depth - 1), rng.choice([..., None])) for name in names}
    config = pydantic.ConfigDict(extra=rng.choice(["forbid", "ignore"]))
    return pydantic.create_model(f"M{rng.getrandbits(40)}", __config__=config, **fields)


def random_value(rng, depth, words):
    if depth == 0 or (draw := rng.random()) < 0.15:
        return rng.choice(words)
    if draw < 0.3:
        return [random_value(rng, depth - 1, words) for _ in range(rng.randint(1, 2))]
    names = rng.sample("kxy", rng.randint(0, 2))
    return {name: random_value(rng, depth - 1, words) for name in names}


def without_required(schema):
    if isinstance(schema, dict):
        return {key: without_required(each) for key, each in schema.items() if key != "required"}
    return list(map(without_required, schema)) if isinstance(schema, list) else schema


def closed(schema):
    if isinstance(schema, dict):
        further = {"additionalProperties": False} if "properties" in schema else {}
        return {key: closed(each) for key, each in schema.items()} | further
    return list(map(closed, schema)) if isinstance(schema, list) else schema


def is_complete(value, schema, definitions):
    """Whether some choice of branches finds no member missing, whatever else is wrong."""
    if not isinstance(schema, dict) or not isinstance(value, dict | list):
        return True
    inner = functools.partial(is_complete, definitions=definitions)
    if "$ref" in schema:
        return inner(value, definitions[schema["$ref"].rpartition("/")[2]])
    if "anyOf" in schema:
        kind = "object" if isinstance(value, dict) else "array"
        meant = [c for c in schema["anyOf"] if c.get("type", "object") == kind]
        return not meant or any(inner(value, choice) for choice in meant)
    if isinstance(value, list):
        return all(inner(item, schema.get("items")) for item in value)
    named, rest = schema.get("properties", {}), schema.get("additionalProperties")
    has_all = set(schema.get("required", ())) <= value.keys()
    return has_all and all(inner(each, named.get(name, rest)) for name, each in value.items())


def is_taken(shape, value):
    try:
        shape.model_validate(value)
    except pydantic.ValidationError:
        return False
    return True


def with_known_passes(*counts):
    """Each seed runs twice. No wrong call should pass, and at most its count of them may."""
    mark = open_bug("W214", "calls passed")
    promised = [pytest.param(seed, 0, marks=mark) for seed in range(len(counts))]
    return pytest.mark.parametrize(("seed", "most_passed"), [*enumerate(counts), *promised])


@with_known_passes(18, 25)
def test_only_a_call_that_lacks_a_member_wherever_it_fits_is_refused(seed, most_passed):
    rng, seen = random.Random(seed), Counter()
    for _ in range(40):
        shape = pydantic.create_model("Act", v=(random_union(rng, 2), ...))
        schema = shape.model_json_schema()
        whole = jsonschema.Draft202012Validator(schema)
        partial = jsonschema.Draft202012Validator(without_required(schema))
        naming_all = jsonschema.Draft202012Validator(closed(without_required(schema)))
        for _ in range(40):
            words = ["a", "b", "c", "long", 2, 7, *rng.choice([[], [], ["7", None, True, 7.0]])]
            value = {"v": random_value(rng, rng.randint(1, 2), words)}
            is_refused = Requirements().are_unmet(value, schema)
            if whole.is_valid(value) or is_taken(shape, value):
                seen["sound"] += 1
                assert not is_refused, (schema, value)
            elif partial.is_valid(value) and len(words) == 6:
                # The further words are ones that a caller's library may convert or leave out.
                seen["lacking"] += 1
                if not is_refused:
                    # W214 is known only for a complete call with a member that goes unnamed.
                    assert is_complete(value, schema, schema["$defs"]), (schema, value)
                    assert not naming_all.is_valid(value), (schema, value)
                    seen["passed"] += 1
    assert min(seen["sound"], seen["lacking"]) > 50, seen
    assert seen["passed"] <= most_passed, f"{seen['passed']} wrong calls passed"


def random_schema(rng, depth):
    """With the keywords that pydantic never writes, or only in one way."""
    if depth == 0:
        return rng.choice([{}, False, {"minimum": 8}, {"type": "array"}, {"required": ["k"]}])
    inner, name = functools.partial(random_schema, rng, depth - 1), rng.choice("kxy")
    makers = [
        lambda: {"required": [name]},
        lambda: {"properties": {name: inner()}},
        lambda: {"patternProperties": {rng.choice(["^k", "[xy]"]): inner()}},
        lambda: {"propertyNames": rng.choice([{"pattern": "[kx]"}, {"enum": ["x", "y"]}])},
        lambda: {rng.choice(["additionalProperties", "unevaluatedProperties"]): inner()},
        lambda: {rng.choice(["items", "unevaluatedItems"]): inner()},
        lambda: {"prefixItems": [inner()], "uniqueItems": True},
        lambda: {
            "contains": inner(),
            rng.choice(["minContains", "maxContains"]): rng.randint(0, 2),
        },
        lambda: {"if": inner(), "then": inner(), "else": inner()},
        lambda: {"dependentRequired": {name: ["x"]}, "dependentSchemas": {"x": inner()}},
        lambda: {rng.choice(["anyOf", "allOf"]): [inner(), inner()]},
    ]
    return functools.reduce(operator.or_, [make() for make in rng.sample(makers, 2)])


def is_refused_by_a_node(value, schema):
    if (on_the_loop := Requirements()).are_unmet(value, schema):
        return True
    in_a_process = Requirements(math.inf, validator=KeywordCheck(schema))
    return on_the_loop.has_given_up and in_a_process.are_unmet(value, schema)


def lacks_in_an_inner_branch(errors, is_in_union=False):
    """That branch may name none of the members, and then its rival is taken as meant."""
    return any(
        (is_in_union and error.validator in ("required", "dependentRequired"))
        or lacks_in_an_inner_branch(error.context, is_in_union=True)
        for error in errors
    )


def test_a_member_with_two_recursive_schemas_takes_few_steps():
    schema = {"properties": {"k": {"$ref": "#"}}, "patternProperties": {"^k": {"$ref": "#"}}}
    schema["anyOf"] = [{"required": ["to"]}, {"properties": {"k": {"$ref": "#"}}}]
    value = functools.reduce(lambda inner, _: {"k": inner}, range(40), {})
    requirements = Requirements(20_000, 1_000, KeywordCheck(schema))
    assert not requirements.are_unmet(value, schema) and not requirements.has_given_up


@with_known_passes(14, 4)
def test_a_branch_excuses_a_call_just_if_the_call_is_valid_for_it(seed, most_passed):
    rng, seen = random.Random(seed), Counter()
    for _ in range(150):
        rival = {"properties": {"v": random_schema(rng, 2)}}
        schema = {"anyOf": [{"properties": {"kind": {}}, "required": ["to"]}, rival]}
        validator = jsonschema.Draft202012Validator(rival)
        for _ in range(20):
            value = {"kind": "transfer", "v": random_value(rng, 2, ["a", "b", 7])}
            is_refused = is_refused_by_a_node(value, schema)
            seen[is_refused] += 1
            if validator.is_valid(value):
                assert not is_refused, (rival, value)
            elif "unevaluated" not in str(rival):
                # A member that any branch describes counts as evaluated.
                errors = validator.iter_errors(value)
                assert is_refused or lacks_in_an_inner_branch(errors), (rival, value)
                seen["passed"] += not is_refused
    assert min(seen[True], seen[False]) > 300, seen
    assert seen["passed"] <= most_passed, f"{seen['passed']} wrong calls passed"
