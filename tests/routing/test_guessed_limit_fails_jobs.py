"""After a 4xx, "each allowed server is tried once" (docs/routing.md, Attempts), and an output that
a limit of the router's own has cut is run again with more. So a job completes if one of its model's
servers can answer it.
"""

import pytest
from support.model_servers import answer, limit_of, model, provider, refusal
from support.pictures import part, picture, text, url_of, user
from support.scripted_pool import ScriptedPool, models
from support.site import Site, endings

from keelhaul.routing.interface import Fault

NEEDED_TOKENS = 1500


def reads_webp(body):
    tokens = min(limit_of(body), NEEDED_TOKENS)
    usage = {"prompt_tokens": 200, "completion_tokens": tokens}
    finish = "stop" if tokens == NEEDED_TOKENS else "length"
    return answer("vision", f"{tokens} tokens", usage=usage, finish=finish, gap_s=0.05)


def photo_jobs(folder, other_four):
    with Site(folder) as site:
        servers = [provider(site, chat) for chat in [*[other_four] * 4, reads_webp]]
        site.form(["n1"], models=(model("vision", *servers, inputs=["text", "image"]),))
        photos = [url_of(picture("WEBP", (280 + 28 * n, 280)), "webp") for n in range(30)]
        jobs = [site.run_job([user(text("Copy this page."), part(photo))]) for photo in photos]
    return endings(jobs), next((job["error"] for job in jobs if job["error"]), None)


def test_servers_that_refuse_an_image_do_not_limit_the_one_that_reads_it(tmp_path):
    # Whether it shows depends on the order in which the first jobs meet the servers.
    for name in "abc":
        (folder := tmp_path / name).mkdir()
        ended, error = photo_jobs(folder, lambda body: refusal(400, "The image cannot be loaded"))
        assert ended == {"1500 tokens": 30}, f"expected 30 answers, got {ended}, such as {error}"


def test_control_all_five_servers_read_the_image(tmp_path):
    assert photo_jobs(tmp_path, reads_webp)[0] == {"1500 tokens": 30}


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(
    ("needed", "is_refused"),
    [(1500, lambda sent: sent.server != "only-0"), (700, lambda sent: sent.max_tokens > 1000)],
    ids=["the guess is wrong", "the guess is right"],
)
def test_jobs_complete_whether_or_not_refusals_were_about_the_limit(seed, needed, is_refused):
    pool = ScriptedPool(models(5, names=("only",)), seed)
    pool.length = lambda _: needed
    pool.fault = lambda sent: Fault.REJECTED if is_refused(sent) else None
    for server in pool.servers.values():
        server.tokens_per_s = 20_000
    for number in range(10):
        pool.submit(text="x y " * (10 + number))
        pool.run(8)
    assert len(pool.completed) == 10, pool.messages


def live_and_other_jobs(servers, seed, needed, is_refused):
    pool = ScriptedPool(models(servers, names=("only",), contexts=[131_072]), seed)
    pool.length = lambda _: needed
    pool.fault = lambda sent: Fault.REJECTED if is_refused(sent) else None
    for server in pool.servers.values():
        server.tokens_per_s = 20_000
    for number in range(15):
        # Steps that are not live leave their guesses behind for the others.
        pool.submit(text="x y " * (10 + number), live=bool((number + seed) % 3))
        pool.run(12)
    return pool


@pytest.mark.parametrize("needed", [1500, 5000, 20_000])
@pytest.mark.parametrize("seed", range(4))
def test_a_live_step_is_not_cut_at_a_guess_that_came_from_other_servers(seed, needed):
    pool = live_and_other_jobs(4, seed, needed, lambda sent: sent.server != f"only-{seed}")
    assert len(pool.completed) == 15, pool.messages


@pytest.mark.parametrize("servers", [1, 4, 30])
@pytest.mark.parametrize("seed", range(3))
def test_live_steps_still_find_a_limit_that_every_server_has(seed, servers):
    pool = live_and_other_jobs(servers, seed, 700, lambda sent: sent.max_tokens > 2000)
    assert len(pool.completed) == 15, pool.messages
