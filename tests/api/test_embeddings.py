"""Embeddings and reranking, behind the same URL, keys, quotas and usage as chats."""

import base64
import struct
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import openai
import pytest
from support.model_servers import chats, listing, model, provider, refusal
from support.scripted_server import reply
from support.site import ACME, KEYS, OPERATOR, ZETA, Site, bearer
from support.waiting import within

from keelhaul.config.error import ConfigError
from keelhaul.config.rules import check_rules
from keelhaul.config.schema import Config, Key, Model, Node, Tenant

pytestmark = pytest.mark.xdist_group("embeddings")
FRUGAL = Key("frugal-token", "frugal")
RESULTS = [{"index": 1, "relevance_score": 0.9}, {"index": 0, "relevance_score": 0.1}]


def embedder(mark=0.5, released=None, drops=0):
    def script(request):
        given = request.body["input"]
        texts = [given] if isinstance(given, str) or isinstance(given[0], int) else given
        while released is not None and not released.is_set():
            yield 0.02
        if "too long" in texts:
            yield from refusal(400, "Input is too long for secret")
            return
        if "too large" in texts:
            yield from refusal(500, "input (1501 tokens) is too large to process. increase the...")
            return
        vectors = [[float(len(text)), mark] for text in texts]
        if request.body.get("encoding_format") == "base64":
            vectors = [base64.b64encode(struct.pack("<2f", *each)).decode() for each in vectors]
        data = [{"index": n, "embedding": each} for n, each in enumerate(vectors)][drops:]
        yield from reply(200, {"data": data, "usage": {"prompt_tokens": 4}})

    return script


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    def server(listed, script):
        return provider(site, lambda body: refusal(500, "No chats."), listing(listed), script)

    def embeddings(name, *servers, **fields):
        return model(name, *servers, serves="embeddings", **fields)

    def returning():
        return listing("returning") if returned.is_set() else refusal(503, "Loading.")

    def once_returned(request):
        return embedder()(request) if returned.is_set() else refusal(503, "Loading.")

    released, returned = threading.Event(), threading.Event()
    with Site(tmp_path_factory.mktemp("site"), keys=(*KEYS, FRUGAL)) as site:
        servers = [
            server("embed", lambda request: refusal(500, "Broken.")),
            server("embed", embedder(drops=1)),
            server("another", embedder(mark=0.25)),
            server("embed", embedder()),
        ]
        slow = [server("slow", embedder(released=released)) for _ in range(2)]
        wrong = server("another", embedder(mark=0.25))
        ranker = server("ranker", lambda request: reply(200, {"results": RESULTS}))
        models = (
            *site.models,
            embeddings("embed", *servers),
            embeddings("unnamed", *[server("file.gguf", embedder()) for _ in range(2)]),
            embeddings("mixed", *[server(f"{n}.gguf", embedder()) for n in range(2)]),
            embeddings("returning", wrong, provider(site, None, returning, once_returned)),
            embeddings("slow", *slow, slots=2),
            model("ranker", ranker, serves="rerank"),
        )
        tenants = Tenant("zeta", models=("only",)), Tenant("frugal", tokens_per_minute=3)
        site.form(["n1"], models=models, tenants=tenants)
        yield SimpleNamespace(
            site=site, servers=servers, slow=slow, released=released, returned=returned
        )
        released.set()


def embed(pool, key=ACME, **fields):
    body = {"model": "embed", "input": "a"} | fields
    return pool.site.call("n1", "/v1/embeddings", body, headers=bearer(key))


def test_vectors_come_only_from_a_sound_server_of_the_right_model(pool):
    with openai.OpenAI(
        base_url=f"{pool.site.url('n1')}/v1", api_key=ACME.token, max_retries=0
    ) as client:
        for _ in range(10):
            answer = client.embeddings.create(model="embed", input=["a", "abc"])
            assert [item.embedding for item in answer.data] == [[1.0, 0.5], [3.0, 0.5]]
        assert client.embeddings.create(model="embed", input=[7, 8]).data[0].embedding[0] == 2
        assert {"embed", "ranker"} <= {each.id for each in client.models.list()}
    assert not any(request.method == "POST" for request in pool.servers[2].requests)


def test_servers_that_list_another_id_are_used_only_if_they_agree(pool):
    assert [embed(pool, model="unnamed")[0] for _ in range(4)] == [200] * 4
    assert [embed(pool, model="mixed")[0] for _ in range(4)] == [503] * 4


def test_a_wrong_server_is_not_taken_for_the_model_while_the_right_one_is_down(pool):
    assert [embed(pool, model="returning")[0] for _ in range(2)] == [503] * 2
    pool.returned.set()
    assert within(40, lambda: embed(pool, model="returning")[0] == 200)
    replies = [embed(pool, model="returning")[1] for _ in range(6)]
    assert [each["data"][0]["embedding"] for each in replies] == [[1.0, 0.5]] * 6


def test_rerank(pool):
    body = {"model": "ranker", "query": "ice", "documents": ["Primes.", "Ice floats."]}
    assert pool.site.call("n1", "/v1/rerank", body)[1]["results"] == RESULTS
    body["documents"].append("One that gets no score.")
    assert pool.site.call("n1", "/v1/rerank", body)[0] == 503


def test_a_model_of_the_wrong_kind_is_never_chosen(pool):
    assert {pool.site.chat("auto")[0] for _ in range(10)} == {200}
    assert "/v1/embeddings" in pool.site.chat("embed")[1]["detail"]
    assert pool.site.send("A question.", step={"models": ["embed"]})[0] == 422
    assert {embed(pool, model=name)[0] for name in ("only", "ranker", "auto")} == {404}
    assert not any(map(chats, pool.servers))


@pytest.mark.parametrize(
    ("fields", "named"),
    [
        ({"input": []}, "`input`"),
        ({"input": ["a", ""]}, "`input[1]`"),
        ({"input": ["a", 1]}, "`input`"),
        ({"input": ["a"] * 2049}, "`input`"),
        ({"lora_path": "x"}, "`lora_path`"),
    ],
)
def test_a_misuse_names_the_field(pool, fields, named):
    status, problem = embed(pool, **fields)
    assert status == 422 and named in problem["detail"], problem


def test_a_servers_refusal_is_passed_on_but_its_words_only_to_an_operator(pool):
    for key, is_shown in (ACME, False), (OPERATOR, True):
        status, problem = embed(pool, key, model="unnamed", input="too long")
        assert (status, "secret" in problem["detail"]) == (400, is_shown)


def test_an_input_too_large_for_llama_cpp_is_the_callers_fault(pool):
    assert embed(pool, model="unnamed", input="too large")[0] == 400


def test_a_tenants_models_quota_and_usage_hold(pool):
    def rows():
        return pool.site.call("n1", "/v1/usage", headers=bearer(FRUGAL))[1]["rows"]

    assert embed(pool, ZETA)[0] == 404
    assert embed(pool, FRUGAL)[0] == 200
    assert within(15, rows) and (rows()[0]["model"], rows()[0]["prompt_tokens"]) == ("embed", 4)
    assert within(15, lambda: embed(pool, FRUGAL)[1].get("code") == "quota_exceeded")


def test_requests_fill_every_slot_and_then_get_busy(pool):
    def running():
        return [sum(each.method == "POST" for each in server.requests) for server in pool.slow]

    with ThreadPoolExecutor(4) as threads:
        held = [threads.submit(embed, pool, model="slow") for _ in range(4)]
        assert within(10, lambda: running() == [2, 2])
        assert embed(pool, model="slow")[1]["code"] == "busy"
        pool.released.set()
        assert [each.result()[0] for each in held] == [200] * 4
    with ThreadPoolExecutor(16) as threads:
        assert set(threads.map(lambda _: embed(pool, model="slow")[0], range(64))) == {200}


def test_check_tries_each_server(pool):
    report = pool.site.check().stdout
    assert "embed: 1 of 4 servers passed" in report and "ranker: 0 of 1" in report, report


@pytest.mark.parametrize(
    ("other", "named"),
    [
        (Model("b", ("http://b/v1",), serves="rerank"), "serves chats"),
        (Model("b", base="a"), "base"),
    ],
)
def test_such_a_model_does_not_stand_in_for_one_that_serves_chats(other, named):
    models = Model("a", ("http://a/v1",), serves="embeddings"), other
    with pytest.raises(ConfigError, match=named):
        check_rules(Config((Node("n", "127.0.0.1:1", "127.0.0.1:2"),), models))
