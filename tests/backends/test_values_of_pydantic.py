"""A strict schema that pydantic wrote admits the values that pydantic writes."""

import json
import random
import re
import time
from contextlib import aclosing
from datetime import timedelta
from typing import Annotated

import pydantic
import pytest
from support.schemas import first_breach

from keelhaul.backends.faults import DemandError
from keelhaul.backends.formats import FormatChecker
from keelhaul.backends.schemas import is_checkable


def passes(adapter, value):
    written = adapter.dump_python(adapter.validate_python(value), mode="json")
    return first_breach(written, adapter.json_schema(), is_strict=True) is None


def test_any_duration():
    rng, adapter = random.Random(1), pydantic.TypeAdapter(timedelta)
    units = {"days": [35, 365, 400], "hours": [1], "minutes": [2], "seconds": [5, 0.25]}
    for _ in range(200):
        span = timedelta(**{unit: rng.choice([0, *counts]) for unit, counts in units.items()})
        assert passes(adapter, span) and passes(adapter, -span), span


@pytest.mark.parametrize("start", ["http://a.com/", "http://a.com/?", "http://[::1]/#"])
def test_any_character_in_a_url(start):
    adapter = pydantic.TypeAdapter(pydantic.HttpUrl)
    assert [c for c in map(chr, range(32, 256)) if not passes(adapter, f"{start}a{c}b")] == []


@pytest.mark.parametrize("pattern", [r"(?P<n>a)(?P=n)", r"a\Z", r"(?#note)a", r"(?a)\w{,3}"])
def test_a_pattern_in_pythons_syntax(pattern):
    assert passes(pydantic.TypeAdapter(re.Pattern), pattern)


@pytest.mark.parametrize("is_strict", [False, True])
@pytest.mark.parametrize("text", ["हिन्दी", "สวัสดี", "Jose\u0301", "می\u200cروم"], ids=ascii)
def test_a_word_may_have_marks(text, is_strict):
    adapter = pydantic.TypeAdapter(Annotated[str, pydantic.Field(pattern=r"^[\w ]+$")])
    adapter.validate_python(text)
    assert first_breach(text, adapter.json_schema(), is_strict=is_strict) is None
    assert first_breach(f"{text}!", adapter.json_schema(), is_strict=is_strict)


@pytest.mark.parametrize("is_strict", [False, True])
@pytest.mark.parametrize("pattern", [r"^[^\W\d_]+$", r"^\b.+\b$", r"^.(\B.)+$"])
@pytest.mark.parametrize("text", ["हिन्दी", "สวัสดี"], ids=ascii)
def test_a_mark_ends_no_word(text, pattern, is_strict):
    adapter = pydantic.TypeAdapter(Annotated[str, pydantic.Field(pattern=pattern)])
    adapter.validate_python(text)
    assert first_breach(text, adapter.json_schema(), is_strict=is_strict) is None
    assert first_breach("a!", adapter.json_schema(), is_strict=is_strict)


def test_a_strict_check_tries_no_further_reading_once_one_has_matched():
    adapter = pydantic.TypeAdapter(Annotated[str, pydantic.Field(pattern=r"^(\w+\s?)+$")])
    began = time.thread_time()
    assert passes(adapter, "a" * 25 + "ñ")
    assert time.thread_time() - began < 1


async def test_a_loose_format_takes_such_a_value_too():
    wanted = {"type": "json_schema", "json_schema": {"schema": {"pattern": r"^(\w+\s?)+$"}}}
    async with aclosing(FormatChecker()) as checker:
        try:
            await checker.require(f'"{"a" * 40}ñ"', wanted, None)
        except DemandError as error:
            pytest.fail(str(error))


async def test_many_patterns_that_compile_slowly():
    members = {f"f{n}": {"pattern": rf"^[\p{{Letter}} ]{{1,{150 - n}}}$"} for n in range(20)}
    schema = {"schema": {"properties": members}, "strict": True}
    output = json.dumps(dict.fromkeys(members, "José Peña"))
    async with aclosing(FormatChecker()) as checker:
        try:
            await checker.require(output, {"type": "json_schema", "json_schema": schema}, None)
        except DemandError as error:
            pytest.fail(str(error))


def test_a_long_run_of_a_class_that_only_rust_reads():
    assert is_checkable({"pattern": r"^\pL{1,255}$"}), "the pattern was called malformed"


def test_a_url_without_a_host_may_have_a_space():
    assert passes(pydantic.TypeAdapter(pydantic.AnyUrl), "mailto:a b")


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("duration", "PT5S1H"),
        ("duration", "P1Y35"),
        ("uri", "/a|b"),
        ("uri", "http://a.com/a b"),
        ("uri", "http://[a/"),
        ("regex", "(a"),
    ],
)
def test_control_other_texts_still_break_their_format(name, text):
    assert first_breach(text, {"format": name}, is_strict=True)


NAMES = "alnum alpha ascii blank cntrl digit graph lower print punct space upper word xdigit"
CLASSES = [
    *(f"[[:{name}:]]" for name in NAMES.split()),
    "[^[:digit:]_]",
    "[[:^alpha:]a]",
    "[[:alpha:][:space:]-]",
    "[a-z&&[^aeiou]]",
    "[a-c[x-z]]",
    r"[\p{L}--[a-f]]",
    "[a-f~~[d-k]]",
]


@pytest.mark.parametrize("members", CLASSES)
def test_a_class_admits_what_it_does_in_pydantic(members):
    adapter = pydantic.TypeAdapter(Annotated[str, pydantic.Field(pattern=f"^{members}{{2}}$")])
    schema = adapter.json_schema()
    assert is_checkable(schema)
    for char in [*map(chr, range(128)), "é"]:
        try:
            adapter.validate_python(char * 2)
        except pydantic.ValidationError:
            assert first_breach(char * 2, schema, is_strict=True), char
        else:
            assert first_breach(char * 2, schema, is_strict=True) is None, char
            assert first_breach(char * 2, schema) is None, char


@pytest.mark.parametrize(("pattern", "text"), [(r"^[^[\]]+$", "ab"), ("^[a[]+$", "a[")])
def test_control_a_bracket_in_a_class_may_still_be_itself(pattern, text):
    assert first_breach(text, {"pattern": pattern}, is_strict=True) is None
    assert first_breach("]", {"pattern": pattern}, is_strict=True)
