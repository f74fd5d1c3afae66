"""A trial shows which model is better on prose, with no feedback."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest
from support.model_servers import answer, limit_of, model, provider
from support.scripted_server import reply
from support.site import ACME, Site

from keelhaul.jobs.aggregates import aggregate, report_row
from keelhaul.jobs.records import Counted, Facts, Score
from keelhaul.jobs.trials import Trial

GOOD, POOR = "The counter never grows, so the test stays true.", "No idea, ask someone else."


def large(body):
    if "output" in body:
        return reply(200, {"quality_score": 0.9 * (body["output"] == GOOD)})
    if limit_of(body) == 1:
        return answer("large", "Yes" if GOOD in json.dumps(body["messages"]) else "No")
    return answer("large", GOOD)


@contextlib.contextmanager
def trial(folder, signal):
    """Yields the site, and what asks it a question."""
    with Site(folder) as site:
        old, new = provider(site, large), provider(site, lambda _: answer("candidate", POOR))
        scored = {"quality": signal} | (
            {"quality_url": f"{old.url}/chat/completions"} if signal == "url" else {}
        )
        models = model("large", old, **scored), model("candidate", new, listed_only=True, **scored)
        site.form(["n1"], models=models, trials=(Trial("new", 0.5, {"candidate": 1}),))
        with openai.OpenAI(base_url=f"{site.url('n1')}/v1", api_key=ACME.token) as client:

            def ask(text, stream=False, **options):
                asked = {
                    "model": "auto",
                    "messages": [{"role": "user", "content": text}],
                    **options,
                }
                if not stream:
                    return client.chat.completions.create(**asked).choices[0].message.content
                with client.chat.completions.stream(**asked) as events:
                    return events.get_final_completion().choices[0].message.content

            yield site, ask


@pytest.mark.parametrize(("signal", "stream"), [("url", False), ("judge", False), ("judge", True)])
def test_the_report_tells_a_poor_candidate_from_a_good_model(tmp_path, signal, stream):
    with trial(tmp_path, signal) as (site, ask), ThreadPoolExecutor(4) as threads:
        rows = {}
        for _ in range(20):
            answers = threads.map(lambda n: ask(f"Why does loop {n} never end?", stream), range(60))
            assert set(answers) <= {GOOD, POOR}
            rows = {r["name"]: r for r in site.call("n1", "/v1/report?by=trial")[1]["rows"]}
            if len(rows) == 2 and all(row["scored"] >= 10 for row in rows.values()):
                break
        assert all(10 <= row["scored"] < row["ended"] for row in rows.values()), rows
        assert rows["new"]["mean_score"] < rows[None]["mean_score"] - 0.3


def test_a_session_stays_in_one_arm(tmp_path):
    with trial(tmp_path, "none") as (_, ask):
        headers = [{"Keelhaul-Session": f"lesson-{number}"} for number in range(32)]
        sessions = [{ask("Why?", extra_headers=each) for _ in range(3)} for each in headers]
    assert {frozenset(each) for each in sessions} == {frozenset([GOOD]), frozenset([POOR])}


def test_a_mean_score_comes_with_its_standard_error():
    facts = [Facts("", 1, True, {})] * 4 + [Score(score, "", "") for score in (0.2, 0.4, 0.9)]
    (sums,) = aggregate(Counted(1, 0.0, "acme", each) for each in facts).values()
    row = report_row("", sums)
    assert (row.ended, row.scored, row.mean_score, row.score_error) == (4, 3, 0.5, 0.2082)
