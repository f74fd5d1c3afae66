"""Keelhaul works with any server that streams chat completions (docs/model-servers.md). Only an
answer from another model is refused, and "a gateway may take ids that it does not list".
"""

from support.model_servers import PAID, answer, chats, listing, model, provider
from support.site import Site, endings


def hosted_jobs(folder, catalogue):
    """The hosted model's id has a suffix that picks a route, and the catalogue has none."""
    with Site(folder) as site:
        own = provider(
            site, lambda body: answer("org/small", "text of small"), listing("org/small")
        )
        api = provider(
            site, lambda body: answer(body["model"], "text of hosted"), listing(*catalogue)
        )
        site.form(
            ["n1"],
            models=(
                model("small", own, model="org/small"),
                model("hosted", api, model="org/large:fastest", **PAID),
            ),
        )
        return endings(site.run_jobs(10, models=["hosted"])), len(chats(api))


def test_a_provider_that_also_offers_our_small_model_still_runs_steps(tmp_path):
    ended, paid = hosted_jobs(tmp_path, ["org/small", "org/medium", "org/large"])
    assert ended == {"text of hosted": 10}, f"expected 10 answers, got {ended}; paid for {paid}"


def test_control_a_provider_that_does_not_offer_it(tmp_path):
    assert hosted_jobs(tmp_path, ["org/medium", "org/large"])[0] == {"text of hosted": 10}
