import codecs
import json

import pytest
from support.scripted_api import JOB, assert_problem

from keelhaul.jobs.problem import busy


async def test_a_job_is_submitted_read_cancelled_labelled_and_deleted(api):
    created = await api.ask("POST", "/v1/jobs", json=JOB)
    path = created.headers["Location"]
    assert (created.status, created.data["tenant"]) == (202, "default")
    assert (await api.ask("GET", path + "?wait=0.01")).data == created.data
    assert_problem(await api.ask("DELETE", path), 409, "not_ended")
    assert (await api.ask("POST", path + "/cancel")).data["error"]["code"] == "cancelled"
    assert (await api.ask("POST", path + "/feedback", json={"correct": False})).status == 204
    assert api.service.labels == [(created.data["id"], False)]
    assert (await api.ask("DELETE", path)).status == 204
    assert_problem(await api.ask("GET", path), 404, "not_found")


async def test_a_read_gets_304_only_while_the_job_is_as_its_etag_says(api):
    path = f"/v1/jobs/{await api.submit()}"
    known = {"If-None-Match": (await api.ask("GET", path)).headers["ETag"]}
    assert (await api.ask("GET", path, headers=known)).status == 304
    assert (await api.ask("GET", path + "?wait=0.01", headers=known)).status == 200
    await api.ask("POST", path + "/cancel")
    changed = await api.ask("GET", path, headers=known)
    assert (changed.status, changed.data["status"]) == (200, "failed")
    await api.ask("DELETE", path)
    known = {"If-None-Match": changed.headers["ETag"]}
    assert_problem(await api.ask("GET", path, headers=known), 404, "not_found")


async def test_a_repeat_with_its_key_gets_200(api):
    headers = {"Idempotency-Key": "k"}
    job_id = await api.submit(headers=headers)
    again = await api.ask("POST", "/v1/jobs", json=JOB | {"tenant": "default"}, headers=headers)
    assert (again.status, again.data["id"]) == (200, job_id)


@pytest.mark.parametrize("field", ["workflow", "tenant", "deadline_s", "timeout_s", "metadata"])
async def test_null_is_the_same_as_leaving_a_field_out(api, field):
    headers = {"Idempotency-Key": "k"}
    job_id = await api.submit(headers=headers)
    again = await api.ask("POST", "/v1/jobs", json=JOB | {field: None}, headers=headers)
    assert (again.status, again.data["id"], again.data["metadata"]) == (200, job_id, {})


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"deadline": 5}, "`deadline` is not a known field. Did you mean `deadline_s`?"),
        ({"steps": [{}, {"max_token": 1}]}, "`steps[1].max_token` is not a known field. Did you"),
        ({"zzz` - at `$.x": 1}, "is not a known field"),
        ({"steps": []}, "`steps` is wrong"),
        ({"steps": [{}] * 33}, "32"),
        ({"steps": [{"max_tokens": 0}]}, "`steps[0].max_tokens`"),
        ({"steps": [{"min_model": "huge"}]}, "`steps[0].min_model` is 'huge', but the models are"),
        ({"prefer": "fast"}, "The values are: ['balanced', 'quality', 'speed']."),
        ({"input": 5}, "`input`"),
        ({"tags": ["a\0", "\0file"]}, "`tags[1]` cannot begin with a NUL character."),
        ({"timeout_s": -1}, "`timeout_s`"),
        ({"metadata": json.loads('{"a":' * 64 + "1" + "}" * 64)}, "64 levels"),
    ],
)
async def test_a_wrong_field_is_named(api, change, words):
    response = await api.ask("POST", "/v1/jobs", json=JOB | change)
    assert_problem(response, 422, "invalid_request", words)
    assert not api.service.jobs


@pytest.mark.parametrize(
    "body", [b"", b"{", b'{"input": "\xff", "steps": [{}]}', b'{"input": "\\ud800"}', b"{} x"]
)
async def test_what_is_not_json_is_refused(api, body):
    response = await api.ask("POST", "/v1/jobs", data=body)
    assert response.status in (400, 422) and response.data["code"] != "internal"


async def test_brackets_in_text_are_not_nesting_and_a_byte_order_mark_is_skipped(api):
    text = '\\"[{,' * 150_000 + "\\"
    body = codecs.BOM_UTF8 + json.dumps(JOB | {"input": text, "workflow": "[" * 99}).encode()
    response = await api.ask("POST", "/v1/jobs", data=body)
    assert api.service.requests[response.data["id"]].input == text


@pytest.mark.parametrize(("levels", "status"), [(64, 202), (65, 422), (40_000, 422)])
async def test_the_limit_on_nesting_is_exact(api, levels, status):
    nested = "[" * (levels - 2) + "]" * (levels - 2)
    body = f'{{"input": "", "steps": [{{}}], "metadata": {{"a": {nested}}}}}'
    assert (await api.ask("POST", "/v1/jobs", data=body)).status == status


@pytest.mark.parametrize(
    ("value", "status"),
    [(10**400 - 1, 202), (10**400, 422), (-(10**400), 422), ("7" * 4000, 202)],
    ids=["longest", "too long", "negative", "text"],
)
async def test_a_number_has_at_most_400_digits(api, value, status):
    response = await api.ask("POST", "/v1/jobs", json=JOB | {"metadata": {"a": value}})
    assert response.status == status


@pytest.mark.parametrize(("count", "status"), [(4, 200), (5, 400)])
async def test_the_headers_have_a_limit_in_all(api, count, status):
    headers = {f"X-{number}": "v" * 8000 for number in range(count)}
    assert (await api.ask("GET", "/v1/jobs", headers=headers)).status == status


async def test_a_body_of_many_tiny_values_is_refused(api):
    response = await api.ask("POST", "/v1/jobs", json=JOB | {"metadata": {"a": [0] * 100_001}})
    assert_problem(response, 413, "too_large", "100000")


async def test_a_named_workflow_supplies_the_steps(api):
    response = await api.ask("POST", "/v1/jobs", json={"input": "x", "workflow": "review"})
    request = api.service.requests[response.data["id"]]
    assert (request.steps, request.deadline_s) == (api.service.config.workflows[0].steps, 9)
    response = await api.ask("POST", "/v1/jobs", json={"input": "x", "workflow": "other"})
    assert_problem(response, 422, "invalid_request", "`steps` is required", "review")


@pytest.mark.parametrize("key", ["", "k" * 1025])
async def test_an_unusable_idempotency_key_is_refused(api, key):
    response = await api.ask("POST", "/v1/jobs", json=JOB, headers={"Idempotency-Key": key})
    assert_problem(response, 400, "invalid_request", "Idempotency-Key")


@pytest.mark.parametrize("wait", ["301", "-1", "nan", "soon", ""])
async def test_a_wrong_wait_is_named(api, wait):
    response = await api.ask("GET", f"/v1/jobs/{await api.submit()}?wait={wait}")
    assert_problem(response, 400, "invalid_request", "`wait`")


async def test_retry_after_is_whole_seconds_spread_and_never_early(api):
    api.service.refusals = [busy("Full.", 3.5) for _ in range(60)]
    replies = [await api.ask("POST", "/v1/jobs", json=JOB) for _ in range(60)]
    assert_problem(replies[0], 503, "busy")
    waits = {int(reply.headers["Retry-After"]) for reply in replies}
    assert len(waits) > 1 and waits <= {4, 5, 6, 7}
    assert api.service.counters.requests_refused == {"busy": 60}


async def test_pages_list_every_job_once(api):
    submitted = [await api.submit() for _ in range(9)]
    listed, query = [], {"limit": 3}
    for _ in range(3):
        page = (await api.ask("GET", "/v1/jobs", params=query)).data
        listed += [job["id"] for job in page["jobs"]]
        query["cursor"] = page["next_cursor"]
    assert (listed, query["cursor"]) == (submitted[::-1], None)
    assert (await api.ask("GET", "/v1/jobs?tenant=null")).data["jobs"] == []
    assert_problem(await api.ask("GET", "/v1/jobs?cursor=x"), 400, "invalid_request", "`cursor`")
    assert_problem(await api.ask("GET", "/v1/jobs?staus=x"), 400, "invalid_request", "`status`")


@pytest.mark.parametrize(
    ("method", "path"),
    [
        ("GET", "/v1/jobs?tenant="),
        ("GET", "/v1/jobs?workflow="),
        ("GET", "/v1/ended?tenant="),
        ("GET", "/v1/report?tenant="),
        ("DELETE", "/v1/tags/batch?tenant="),
        ("POST", "/v1/tags/batch/cancel?tenant="),
        ("POST", "/v1/jobs?tenant=school"),
        ("POST", "/v1/chat/completions?tenant=school"),
        ("DELETE", "/v1/jobs/job_0000?tenant=school"),
        ("GET", "/v1/jobs/job_0000?wiat=5"),
        ("GET", "/v1/jobs/job_0000/events?draft=true"),
    ],
)
async def test_an_empty_or_unknown_parameter_is_refused(api, method, path):
    api.service.automatic = True
    await api.submit()
    reply = await api.ask(method, path, json=JOB if method == "POST" else None)
    assert_problem(reply, 400, "invalid_request", path.partition("?")[2].partition("=")[0])
    assert list(api.service.jobs) == ["job_0000"]


@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/jobs", JOB),
        ("/v1/chat/completions", {"model": "auto", "messages": [{"role": "user", "content": "?"}]}),
        ("/v1/responses", {"model": "auto", "input": "Why?"}),
    ],
)
async def test_an_empty_tenant_is_not_the_default_one(api, path, body):
    api.service.automatic = True
    reply = await api.ask("POST", path, json=body | {"tenant": ""})
    assert_problem(reply, 422, "invalid_request", "tenant")
    assert not api.service.jobs


@pytest.mark.parametrize("name", ["a-b", "1st", "first draft"])
async def test_a_prompt_cannot_name_a_step_that_would_not_be_put_in(api, name):
    def submit(prompt):
        steps = [{"name": name}, {"prompt": prompt.replace("NAME", name)}]
        return api.ask("POST", "/v1/jobs", json={"input": "Why?", "steps": steps})

    assert_problem(await submit("Check {{NAME}}."), 422, "invalid_request", "steps[1].prompt", name)
    assert (await submit("{{{{NAME}} and {{x-y}} are text.")).status == 202


async def test_a_step_cannot_answer_a_call_that_none_can_have_made(api):
    steps = [{"output": "Hello."}, {"output": "4", "tool_call_id": "call_1"}, {}]
    reply = await api.ask("POST", "/v1/jobs", json={"input": "Why?", "steps": steps})
    assert_problem(reply, 422, "invalid_request", "steps[1].tool_call_id")


async def test_the_limit_on_digits_holds_wherever_the_number_starts(api):
    for offset in range(32):
        for digits, status in (400, 202), (401, 422):
            body = '{"input": "%s", "steps": [{}], "metadata": {"n": %s}}'
            reply = await api.ask("POST", "/v1/jobs", data=body % ("x" * offset, "7" * digits))
            assert reply.status == status
