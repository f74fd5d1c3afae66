"""OpenAI's client runs batches on three nodes with two partitions."""

import codecs
import json
import struct
import threading
import uuid

import openai
import pytest
from support.scripted_server import DONE, delta, finish, reply, streamed, usage
from support.site import ACME, OPERATOR, ZETA, Site, bearer
from support.waiting import within

from keelhaul.config.schema import Cluster, Tenant

CHAT = "/v1/chat/completions"
ENDED = "completed", "failed", "cancelled", "expired"
MODELS = {"only": {"slots": 64, "side_requests": False, "context_tokens": 1_000_000}}

pytestmark = pytest.mark.xdist_group("batches")


def grader(body):
    text = body["messages"][-1]["content"]
    if "Refuse." in text:
        return reply(400, {"error": {"message": "No."}})
    ending = finish(), usage(100, 10 + len(text) // 4), DONE
    return [600.0 if "Hang." in text else 0.0, *streamed(delta(f"Graded {text[:60]}"), *ending)]


def cluster(**fields):
    return Cluster("a-secret-of-enough-length", workers=1, partitions=2, **fields)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    folder = tmp_path_factory.mktemp("site")
    with Site(folder, answer=grader, models=MODELS, cluster=cluster()) as site:
        site.form()
        yield site


def at(site, node="n1", key=ACME):
    # A busy machine may refuse background work for a while.
    return openai.OpenAI(base_url=f"{site.url(node)}/v1", api_key=key.token, max_retries=20)


def line(name, text=None, **fields):
    body = {"model": "auto", "messages": [{"role": "user", "content": text or name}]} | fields
    asked = {"custom_id": name, "method": "POST", "url": CHAT, "body": body}
    return json.dumps(asked, ensure_ascii=False).encode()


def upload(client, data, tags=None):
    headers = {"Keelhaul-Tags": tags} if tags else {}
    return client.files.create(file=("night.jsonl", data), purpose="batch", extra_headers=headers)


def begin(client, file, endpoint=CHAT, key=None, **fields):
    headers = {"Idempotency-Key": key or uuid.uuid4().hex}
    asked = {"input_file_id": file.id, "endpoint": endpoint, "completion_window": "24h"}
    return client.batches.create(**asked, **fields, extra_headers=headers)


def ended(client, batch):
    assert within(120, lambda: client.batches.retrieve(batch.id).status in ENDED)
    return client.batches.retrieve(batch.id)


def rows(client, file_id):
    text = client.files.content(file_id).content if file_id else b""
    return [json.loads(row) for row in text.splitlines()]


def answers(client, batch):
    return [
        (row["custom_id"], row["response"]["body"]["choices"][0]["message"]["content"])
        for row in rows(client, batch.output_file_id)
    ]


def codes(client, batch):
    return [(row["custom_id"], row["error"]["code"]) for row in rows(client, batch.error_file_id)]


def jobs(site, query, key=ACME, node="n1"):
    return site.call(node, f"/v1/jobs?limit=1000&{query}", headers=bearer(key))[1]["jobs"]


def erase(site, node, tag):
    def delete(query=""):
        return site.call(node, f"/v1/tags/{tag}{query}", method="DELETE", headers=bearer(ACME))[1]

    query = "?through=" + within(60, lambda: delete().get("through"))
    assert within(120, lambda: delete(query).get("done"))


def refusal(call, *arguments, **fields):
    with pytest.raises(openai.APIStatusError) as caught:
        call(*arguments, **fields)
    return caught.value.status_code, caught.value.message


def has_counted(client, batch, count):
    return within(60, lambda: client.batches.retrieve(batch.id).request_counts.completed >= count)


def test_each_bad_line_fails_alone_and_names_its_cause(site):
    bad = [
        (b'{"custom_id": "cut", "body": {', "cut", "not JSON"),
        (b"[1]", None, "Expected `object`"),
        (line("one"), "one", "same as that of line 1"),
        (line("model", model="none"), "model", "`model`"),
        (line("field", temprature=1), "field", "`temperature`"),
        (line("path").replace(b"chat/", b""), "path", "`url`"),
        (line("stream", stream=True), "stream", "`stream`"),
        (line("tenant", tenant="zeta"), "tenant", "'acme'"),
        (line("latin", "café").decode().encode("latin-1"), "latin", "UTF-8"),
        (line("huge", "word " * 2_000_000), "huge", "8 MiB"),
        (line("refused", "Refuse."), "refused", "failed"),
    ]
    lines = [line("one", "né"), *[text for text, _, _ in bad], line("two", store=False)]
    data = codecs.BOM_UTF8 + b"\r\n \r\n".join(lines)
    client = at(site)
    file = upload(client, data)
    assert (file.bytes, at(site, "n2").files.content(file.id).content) == (len(data), data)
    batch = ended(at(site, "n3"), begin(client, file, metadata={"night": "1"}))
    assert (batch.status, batch.metadata) == ("completed", {"night": "1"})
    assert batch.request_counts.to_dict() == {"total": 13, "completed": 2, "failed": 11}
    assert answers(client, batch) == [("one", "Graded né"), ("two", "Graded two")]
    failures = rows(client, batch.error_file_id)
    for place, (row, (_, name, cause)) in enumerate(zip(failures, bad, strict=True)):
        assert (row["custom_id"], row["error"]["line"]) == (name, 3 + 2 * place)
        assert cause in row["error"]["message"]
    assert refusal(begin, client, client.files.retrieve(batch.output_file_id))[0] == 422


def test_a_batch_of_responses(site):
    bodies = {"a": {"input": "Why?"}, "b": {"input": "So?", "previous_response_id": "resp_1"}}
    lines = [
        json.dumps({"custom_id": name, "url": "/v1/responses", "body": body | {"model": "auto"}})
        for name, body in bodies.items()
    ]
    client = at(site)
    batch = ended(client, begin(client, upload(client, "\n".join(lines).encode()), "/v1/responses"))
    (row,) = rows(client, batch.output_file_id)
    assert client.responses.retrieve(row["response"]["body"]["id"]).output_text == "Graded Why?"
    assert row["response"]["body"]["output"][0]["content"][0]["text"] == "Graded Why?"
    assert codes(client, batch) == [("b", "invalid_request")]


@pytest.mark.parametrize(
    ("data", "purpose", "status", "cause"),
    [
        (b"\r\n\n", "batch", 422, "empty"),
        (line("a").decode().encode("utf-16"), "batch", 422, "UTF-16"),
        (line("a"), "fine-tune", 422, "`purpose`"),
        (b"{}\n" * 50_001, "batch", 413, "50,000 lines"),
    ],
    ids=["empty", "utf-16", "purpose", "lines"],
)
def test_a_file_that_no_batch_could_use_is_refused(site, data, purpose, status, cause):
    given, message = refusal(at(site).files.create, file=("a", data), purpose=purpose)
    assert given == status and cause in message


def test_a_cancelled_batch_gives_what_it_has_and_accounts_for_the_rest(site):
    client = at(site)
    file = upload(client, b"\n".join([line("slow", "Hang."), line("quick")]))
    batch = begin(client, file, key="night")
    assert has_counted(client, batch, 1)
    assert begin(at(site, "n2"), file, key="night").id == batch.id
    assert refusal(begin, client, file, key="night", metadata={"a": "b"})[0] == 422
    assert refusal(client.with_options(max_retries=0).files.delete, file.id)[0] == 409
    assert at(site, "n2").batches.cancel(batch.id).status in ("cancelling", "cancelled")
    batch = ended(client, batch)
    assert (batch.status, answers(client, batch)) == ("cancelled", [("quick", "Graded quick")])
    assert codes(client, batch) == [("slow", "batch_cancelled")]
    assert client.files.delete(file.id).deleted
    assert begin(client, file, key="night") == batch == client.batches.cancel(batch.id)


def test_a_tenant_sees_lists_and_deletes_only_its_own(site):
    zeta, acme = at(site, key=ZETA), at(site, "n2")
    files = [upload(zeta, line(name)) for name in "abc"]
    batches = [ended(zeta, begin(zeta, file)) for file in files[:2]]
    assert list(zeta.batches.list(limit=1)) == batches[::-1]
    assert list(zeta.files.list(purpose="batch", limit=2)) == files[::-1]
    assert at(site, key=OPERATOR).batches.retrieve(batches[0].id) == batches[0]
    for call in acme.files.retrieve, acme.files.content, acme.files.delete:
        assert refusal(call, batches[0].output_file_id)[0] == 404
    for call in acme.batches.retrieve, acme.batches.cancel:
        assert refusal(call, batches[0].id)[0] == 404
    assert refusal(begin, acme, files[2])[0] == 404
    assert not {*[each.id for each in acme.files.list()]} & {each.id for each in files}
    assert sum(zeta.files.delete(each.id).deleted for each in zeta.files.list(limit=2)) == 5
    assert jobs(site, "workflow=files/piece", ZETA) == []

    def used():
        listed = site.call("n1", "/v1/usage", headers=bearer(ZETA))[1]["rows"]
        return sum(row["output_tokens"] for row in listed)

    assert within(30, lambda: used() == 200)


@pytest.mark.parametrize("last", ["Hang.", "Go."])
def test_erasing_a_files_tag_erases_all_that_its_batches_made(site, last):
    client, tag = at(site), uuid.uuid4().hex
    file = upload(client, b"\n".join([line("a"), line("b", last)]), tags=tag)
    batch = begin(client, file)
    assert has_counted(client, batch, 1)
    erase(site, "n2", tag)
    for each in tag, batch.id:
        assert jobs(site, f"tag={each}") == []
    assert refusal(client.batches.retrieve, batch.id)[0] == 404
    assert refusal(client.files.content, file.id)[0] == 404


def test_a_job_cannot_pose_as_a_file(site):
    heading = {"filename": "a", "purpose": "batch", "bytes": 1, "lines": 1, "begun_at": 0}
    status, problem = site.send("Why?", OPERATOR, tenant="x", tags=["\0file"], metadata=heading)
    assert status == 422 and "`tags[0]`" in problem["detail"]
    assert not list(at(site, key=OPERATOR).files.list(extra_query={"tenant": "x"}))


def test_a_job_that_poses_as_a_batch_cannot_have_another_tenants_job_cancelled(site):
    victim = site.send("Why?", ACME, open=True)[1]["id"]
    order = {"input_file_id": "a", "endpoint": CHAT, "metadata": None, "lines": 1, "expires_at": 0}
    fields = {"tenant": "y", "metadata": order | {"switch": victim}}
    posing = site.call("n1", "/v1/jobs", {"input": "", "steps": [{"output": "{}"}], **fields})[1]
    name = posing["id"].replace("job_", "batch_") + struct.pack(">d", posing["created_at"]).hex()
    assert at(site, key=OPERATOR).batches.cancel(name).id == name
    assert site.call("n1", f"/v1/jobs/{victim}")[1]["error"] is None
    assert site.call("n1", f"/v1/jobs/{victim}/cancel", method="POST")[0] == 200


def test_a_feeder_that_wakes_after_an_erasure_brings_nothing_back(tmp_path):
    with Site(tmp_path, answer=grader, models=MODELS) as site:
        site.form()
        leader = site.leader()
        other = next(node for node in site.nodes if node != leader)
        data = b"\n".join([line(f"essay-{number}", "Hang.") for number in range(5000)])
        batch = begin(at(site), upload(at(site), data, tags="pupil"))
        assert within(60, lambda: jobs(site, f"tag={batch.id}"))
        site.pause(leader)
        erase(site, other, "pupil")
        site.resume(leader)
        site.wait_ready(*site.nodes)
        # By the end of another batch, the woken process has done whatever it was about to.
        client = at(site, leader)
        assert ended(client, begin(client, upload(client, line("a")))).status == "completed"
        assert jobs(site, "tag=pupil", node=leader) == []


def test_each_line_is_given_once_though_every_node_dies_in_turn(tmp_path):
    names, all_died = [f"essay-{number}" for number in range(900)], threading.Event()

    def answer(body):
        while names[-1] in json.dumps(body) and not all_died.is_set():
            yield 0.1
        yield from grader(body)

    with Site(tmp_path, answer=answer, models=MODELS, cluster=cluster()) as site:
        site.form()
        data = b"\n".join([line(name, f"{name}{' ' * 2000}") for name in names])
        batch = begin(at(site), upload(at(site), data))
        for place, node in enumerate(site.nodes):
            site.kill(node)
            assert has_counted(at(site, site.nodes[place - 1]), batch, 100 * (place + 1))
            site.start(node, file=site.write(node))
            site.wait_ready(*site.nodes)
        all_died.set()
        client = at(site)
        batch = ended(client, batch)
        assert answers(client, batch) == [(name, f"Graded {name:60}") for name in names]
        assert (batch.status, batch.error_file_id) == ("completed", None)
        assert len(jobs(site, f"tag={batch.id}&workflow=auto")) == len(names)


def test_a_batch_that_waits_for_its_turn_can_be_cancelled(site):
    client = at(site)
    file = upload(client, line("slow", "Hang."))
    # At most eight run on each of the two leaders.
    batches = [begin(client, file) for _ in range(17)]

    def unstarted():
        return [each for each in batches if not jobs(site, f"tag={each.id}")]

    assert within(60, lambda: len(unstarted()) <= 9)
    for some in unstarted()[:1], batches:
        assert some and [client.batches.cancel(each.id) for each in some]
        assert {ended(client, each).status for each in some} == {"cancelled"}


def test_a_quota_holds_back_neither_a_batchs_end_nor_its_erasure(tmp_path):
    with Site(tmp_path, answer=grader, models=MODELS) as site:
        site.form(["n1"], tenants=(Tenant("acme", tokens_per_minute=90),))
        client = at(site)
        begin(client, upload(client, line("slow", "Hang."), tags="pupil"))
        file = upload(client, b"\n".join([line("quick"), line("slow", "Hang.")]))
        batch = begin(client, file)
        assert has_counted(client, batch, 1)

        def is_over():
            return site.send("Why?", ACME)[1].get("code") == "quota_exceeded"

        assert within(30, is_over)
        hasty = client.with_options(max_retries=0)
        assert refusal(upload, hasty, line("a"))[0] == refusal(begin, hasty, file)[0] == 429
        client.batches.cancel(batch.id)
        batch = ended(client, batch)
        assert answers(client, batch) == [("quick", "Graded quick")]
        assert codes(client, batch) == [("slow", "batch_cancelled")]
        erase(site, "n1", "pupil")
        assert jobs(site, "tag=pupil") == []

        def post(path, **body):
            return site.call("n1", f"/v1/jobs{path}", body, headers=bearer(ACME))

        # Only steps that call no model get past the quota.
        given, asked = {"output": "Hello."}, {"instruction": "Go on."}
        assert post("", input="Why?", steps=[given, asked])[0] == 429
        steps = f"/{post('', input='Why?', steps=[given], open=True)[1]['id']}/steps"
        assert post(steps, after=1, steps=[given])[0] < 300
        assert post(steps, after=2, steps=[given, asked])[1]["code"] == "quota_exceeded"
        assert is_over()


@pytest.mark.heavy
@pytest.mark.idle
def test_a_batch_expires_before_its_input_and_its_answers_outlast_that(tmp_path):
    with Site(tmp_path, answer=grader, models=MODELS, cluster=cluster(retention_s=60)) as site:
        site.form()
        client = at(site, key=ZETA)
        file = upload(client, b"\n".join([line("quick"), line("slow", "Hang.")]))
        batch = ended(client, begin(client, file))
        assert batch.status == "expired" and batch.expires_at <= file.expires_at
        assert answers(client, batch) == [("quick", "Graded quick")]
        assert codes(client, batch) == [("slow", "batch_expired")]
        assert within(60, lambda: not list(client.files.list(purpose="batch")))
        assert answers(client, batch) == [("quick", "Graded quick")]
