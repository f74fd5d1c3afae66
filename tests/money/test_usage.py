"""Each tenant's daily tokens and money, which must count everything once and outlast the jobs."""

import csv
import random

import pytest
from msgspec.structs import replace
from support.model_servers import PAID, answer, model, price, provider, said
from support.scripted_server import DONE, delta, finish, streamed
from support.site import ACME, CLUSTER, KEYS, NODES, OPERATOR, ZETA, Site, bearer
from support.waiting import within

from keelhaul.config.schema import Key
from keelhaul.money import usage
from keelhaul.money.usage import Batch, Page, Sums, Tally

DAY = "2027-01-01"
FORMULA = Key("formula-token", '=SUM(1,"2")')


@pytest.mark.parametrize("seed", range(5))
def test_lost_and_late_batches_count_once_and_on_their_own_day(seed):
    rng, tallies = random.Random(seed), [Tally(process) for process in range(3)]
    bodies, used, sent = {}, {}, []

    def deliver(batch):
        (page := Page.unpack(bodies.get(batch.day, b""))).take(batch)
        bodies[batch.day] = page.pack()

    for turn in range(400):
        tally, day = rng.choice(tallies), f"2027-01-0{1 + min(turn, 299) // 100}"
        if turn < 300:
            tally.of("acme", "small").output_tokens += (tokens := rng.randint(1, 99))
            used[day] = used.get(day, 0) + tokens
        if (batch := tally.next_batch(day)) is not None:
            sent.append(batch)
            deliver(rng.choice(sent))
            if rng.random() < 0.5:
                deliver(batch)
                tally.note_committed()
    assert all(tally.is_empty for tally in tallies)
    pages = {day: Page.unpack(body) for day, body in bodies.items()}
    assert {day: page.table["acme"]["small"].output_tokens for day, page in pages.items()} == used


def test_tenants_past_a_days_limit_are_counted_together(monkeypatch):
    monkeypatch.setattr(usage, "MOST_ROWS_A_DAY", 2)
    (page := Page()).take(Batch(1, 1, DAY, {name: {"small": Sums(answers=1)} for name in "abcd"}))
    rows = page.rows(DAY, None, is_for_tenant=False)
    assert {row.tenant: row.answers for row in rows} == {"a": 1, "b": 1, "(others)": 2}


def hosted(attempts):
    def chat(body):
        if "no usage" in said(body):
            return streamed(delta("Fine."), finish(), DONE)
        attempts.append(said(body))
        text = "" if "twice" in said(body) and attempts.count(said(body)) == 1 else "Fine."
        counts = {"prompt_tokens": 100, "completion_tokens": 10}
        details = {"prompt_tokens_details": {"cached_tokens": 40}}
        return answer("hosted", text, usage=counts | details)

    return chat


def test_the_totals_are_each_tenants_own_and_outlast_jobs_and_nodes(tmp_path):
    def totals(tenant, key=OPERATOR, at="n2"):
        status, page = site.call(at, "/v1/usage?since_s=2592000", headers=bearer(key))
        rows = [row for row in page["rows"] if row["tenant"] == tenant] if status == 200 else []
        names = [name for name in rows[0] if name not in ("day", "tenant", "model")] if rows else []
        return {name: total for name in names if (total := sum(row[name] for row in rows))}

    with Site(tmp_path, keys=(*KEYS, FORMULA), cluster=replace(CLUSTER, retention_s=2)) as site:
        site.form(models=(model("hosted", provider(site, hosted([])), **PAID),))
        jobs = [
            site.finish("Answer twice.", ACME),
            site.finish("Later.", ACME, priority="background"),
        ]
        site.finish("Give no usage.", ZETA, at="n3")
        kept = {"answers": 2, "prompt_tokens": 200, "output_tokens": 20, "cost": price(200, 20)}
        discarded = {"discarded_prompt_tokens": 100, "discarded_output_tokens": 10}
        own = kept | discarded | {"discarded_cost": price(100, 10)}
        assert within(15, lambda: totals("acme") == pytest.approx(own | {"cached_tokens": 80}))
        assert totals("acme", ACME) == pytest.approx(own) and not totals("acme", ZETA)
        assert within(15, lambda: totals("zeta").get("worst_case_cost"))
        assert not totals("zeta").keys() & {"cost", "discarded_cost"}

        assert within(30, lambda: site.call("n1", f"/v1/jobs/{jobs[1]['id']}")[0] == 404)
        site.kill(*NODES)
        site.start(*NODES)
        site.wait_ready(*NODES)
        site.finish("Just before a stop.", FORMULA)
        for node in NODES:
            site.stop(node)
            site.start(node)
            site.wait_ready(node)
        assert within(15, lambda: totals(FORMULA.tenant).get("answers") == 1)
        assert totals("acme", ACME) == pytest.approx(own)

        remote = "--url", site.url("n1"), "--key", OPERATOR.token
        rows = list(csv.DictReader(site.run("usage", "--csv", *remote).stdout.splitlines()))
        assert {row["tenant"] for row in rows} == {"acme", "zeta", f"'{FORMULA.tenant}"}
        assert "acme" in site.run("usage", *remote).stdout
        long_ago = "--from", "2020-01-01", "--to", "2020-01-01"
        assert "acme" not in site.run("usage", *long_ago, *remote).stdout
        assert site.call("n1", "/v1/usage?first_day=Tuesday")[0] == 400
