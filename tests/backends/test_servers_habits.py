"""Habits of real servers that once cost sound jobs, servers or money."""

import threading

import pytest
from support.model_servers import (
    PAID,
    answer,
    chats,
    limit_of,
    listing,
    model,
    price,
    provider,
    refusal,
)
from support.scripted_server import DONE, END, HEAD, delta, finish, framed
from support.site import Site, endings
from support.waiting import within

from keelhaul.backends.overflow import asks_for_more

pytestmark = pytest.mark.xdist_group("servers_habits")
TOOLS = [{"type": "function", "function": {"name": "read", "parameters": {"type": "object"}}}]
EMPTY_ANSWERS = {"filtered": ("content_filter", 1), "empty": ("stop", 0), "blank": ("stop", 1)}


def loading_on_demand(site):
    """As vLLM with a resolver, which lists an adapter only after its first request."""
    loaded = set()

    def chat(body):
        loaded.add(body["model"])
        return answer(body["model"], f"text of {body['model']}", gap_s=0.02)

    def cards():
        return listing("lazy", *[{"id": id, "parent": "lazy"} for id in loaded])

    adapters = [model(f"lazy{n}", base="lazy") for n in range(2)]
    return [model("lazy", provider(site, chat, cards)), *adapters]


def with_a_bad_adapter_file(site):
    def chat(body):
        is_adapter = body["model"] == "legal"
        return refusal(500, "No such folder") if is_adapter else answer("base", "Fine.")

    both = listing("base", {"id": "legal", "parent": "base"})
    having = provider(site, lambda body: answer(body["model"], "Fine.", gap_s=0.05), both)
    return [
        model("base", provider(site, chat, listing("base")), having),
        model("legal", base="base"),
    ]


def with_one_tool_parser(site):
    def chat(body):
        tokens = min(limit_of(body), 5000)
        usage = {"prompt_tokens": 200, "completion_tokens": tokens}
        ending = "stop" if tokens == 5000 else "length"
        return answer("parsed", f"{tokens} tokens", usage=usage, finish=ending)

    others = [provider(site, lambda body: refusal(400, "Tools need a parser")) for _ in range(3)]
    return [model("parsed", *others, provider(site, chat))]


def with_one_lock(site, name, owner):
    """As llama-cpp-python, which ends an answer early if its list is asked for meanwhile."""
    is_writing, is_wanted = threading.Event(), threading.Event()

    def cards():
        if is_writing.is_set():
            is_wanted.set()
        while is_writing.is_set():
            yield 0.02
        yield from listing({"id": name, "owned_by": owner})

    def chat(body):
        is_writing.set()
        is_wanted.clear()
        try:
            yield from (HEAD, 2.6, framed(delta("Paris.")))
        finally:
            is_writing.clear()
        yield framed(DONE if is_wanted.is_set() else finish() + DONE) + END

    return model(name, provider(site, chat, cards), slots=1, side_requests=False)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with Site(tmp_path_factory.mktemp("site")) as site:
        models = [*loading_on_demand(site), *with_a_bad_adapter_file(site)]
        models += with_one_tool_parser(site)
        models += with_one_lock(site, "known", "me"), with_one_lock(site, "unknown", None)
        site.paid = {}
        for name, (ending, tokens) in EMPTY_ANSWERS.items():
            usage = {"prompt_tokens": 20, "completion_tokens": tokens}
            script = answer(name, "", finish=ending, usage=usage)
            site.paid[name] = provider(site, lambda body, script=script: script)
            models.append(model(name, site.paid[name], **PAID))
        site.form(["n1"], models=tuple(models))
        yield site


def test_an_adapters_first_job_completes_on_a_server_that_loads_it_on_demand(site):
    assert site.run_job(models=["lazy0"])["output"] == "text of lazy0"
    status, events = site.chat("lazy1", stream=True)
    assert (status, events.count('lazy1"}'), "error" in events) == (200, 1, False), events


def test_a_500_for_an_adapter_that_it_does_not_list_leaves_a_server_in_service(site):
    assert endings(site.run_jobs(30, models=["legal"])) == {"Fine.": 30}
    servers = site.call("n1", "/v1/pool")[1]["servers"]
    assert {each["state"] for each in servers if each["model"] == "base"} == {"up"}


def test_servers_without_a_tool_parser_do_not_limit_the_one_that_has_it(site):
    jobs = [
        site.run_job("Review this. " * 5 * n, models=["parsed"], tools=TOOLS) for n in range(1, 9)
    ]
    assert endings(jobs) == {"5000 tokens": 8}


@pytest.mark.parametrize(("name", "most_attempts"), [("known", 1), ("unknown", 2)])
def test_a_probe_does_not_cost_a_server_with_one_lock_its_answer(site, name, most_attempts):
    job = site.run_job(models=[name])
    assert job["output"] == "Paris." and job["steps"][0]["attempts"] <= most_attempts, job


@pytest.mark.parametrize("name", EMPTY_ANSWERS)
def test_an_output_that_is_not_kept_costs_what_its_usage_says(site, name):
    def is_settled():
        models = site.call("n1", "/v1/status")[1]["models"]
        return 0 < (next(each for each in models if each["name"] == name)["spent"] or 0) <= 2 * bill

    assert site.run_job(models=[name])["error"]["code"] == "unusable_output"
    bill = len(chats(site.paid[name])) * price(20, EMPTY_ANSWERS[name][1])
    assert within(15, is_settled)


@pytest.mark.parametrize(
    ("wording", "asks"),
    [
        ("The JSON was unfinished at the limit. Raise max_completion_tokens above 200.", True),
        ("Ran out of tokens. Increase your `max_tokens` over its present value.", True),
        ("The limit was reached. Set max_tokens to a higher value.", True),
        ("max_tokens higher than 100 is not supported", False),
        ("max_tokens is above the limit. Pay to raise max_tokens.", False),
    ],
)
def test_an_error_that_asks_for_a_higher_limit_is_not_read_as_its_opposite(wording, asks):
    assert asks_for_more(wording, 200) is asks
