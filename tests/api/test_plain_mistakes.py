"""Mistakes that clients really make are refused in words that name the field."""

import pytest
from support.scripted_api import assert_problem

ADD = {"name": "add", "parameters": {"type": "object"}}
NESTED = {"type": "json_schema", "json_schema": {"name": "Sum", "schema": {"type": "object"}}}
MISSPELLED = {"type": "function", "name": "ad"}


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"input": []}, "`input` is empty."),
        ({"text": {"format": NESTED}}, "`text.format.schema` is required."),
        ({"text": {"format": {"typ": "json_object"}}}, "`text.format.type`"),
        ({"tools": [{"type": "function", **ADD}], "tool_choice": MISSPELLED}, "names 'ad'"),
    ],
)
async def test_a_wrong_field_of_a_response_is_named(api, change, words):
    body = {"model": "auto", "input": "Add."} | change
    reply = await api.ask("POST", "/v1/responses", json=body)
    assert_problem(reply, 422, "invalid_request", words)
    assert not api.service.jobs


@pytest.mark.parametrize(
    ("path", "status", "words"),
    [
        ("/v1/usage?first_day=2027-01-09&last_day=2027-01-01", 422, "`last_day` is before"),
        ("/v1/usage?last_day=2020-01-31", 422, "`last_day` is before"),
        ("/v1/jobs?limit=5&late=true&late=false", 400, "`late` twice"),
        ("/v1/files?after=night.jsonl", 400, "`after` was cut or changed."),
    ],
)
async def test_a_wrong_parameter_is_named(api, path, status, words):
    assert_problem(await api.ask("GET", path), status, "invalid_request", words)


async def test_a_form_whose_field_is_not_named_in_utf_8_is_refused(api):
    form = b'--X\r\nContent-Disposition: form-data; name="fichi\xe9r"\r\n\r\n{}\r\n--X--\r\n'
    headers = {"Content-Type": "multipart/form-data; boundary=X"}
    reply = await api.ask("POST", "/v1/files", data=form, headers=headers)
    assert_problem(reply, 422, "invalid_request", "`fichi?r` cannot be given.")
