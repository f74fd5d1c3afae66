"""Purses and the ledger on a virtual clock."""

from bisect import bisect_left
from itertools import accumulate, count
from random import Random

import pytest
from msgspec.structs import replace
from support.open_bugs import open_bug

from keelhaul.config.schema import Cost, Model, Tenant
from keelhaul.money.amounts import UNITS, cost_of
from keelhaul.money.ledger import DAY_S, Ledger
from keelhaul.money.purse import Purse, Tokens
from keelhaul.runtime.treasury import users_of_budgets
from keelhaul.settings.schema import Entries, HashedKey, IssuedKey, Settings

# A thousand output tokens cost 1.
PAID = Model("paid", cost=Cost(0.0, 1000.0), budget_per_day=10.0, id=1)


class Books:
    def __init__(self, users=None):
        self.users = users and {PAID.id: users}
        self.body, self.clock_s, self.models = b"", 0.0, [PAID]

    def take(self, report):
        ledger = Ledger(self.body, self.clock_s, self.models, users=self.users)
        grants, self.body = ledger.take(report), ledger.pack()
        return grants

    def grants(self, purse, tokens, model=None):
        purse.ask(request := object(), model or self.models[0], Tokens(0, tokens))
        purse.hear(self.take(purse.report()))
        return request if purse.covers(request) else None

    def spend(self, purse, tokens):
        purse.end(self.grants(purse, tokens), Tokens(0, tokens))
        purse.hear(self.take(purse.report()))

    def balance(self, name="paid", in_touch=()):
        ledger = Ledger(self.body, self.clock_s, self.models, users=self.users)
        return ledger.balances(set(in_touch))[next(m.id for m in self.models if m.name == name)]


class RunningBooks(Books):
    """Keeps its ledger open, as a leader does, and compares it with one that is opened afresh."""

    ledger = None

    def take(self, report):
        if self.ledger is None or self.ledger.is_outdated(self.clock_s):
            self.ledger = Ledger(self.body, self.clock_s, self.models, users=self.users)
        grants = self.ledger.take(report)
        assert grants == super().take(report)
        in_touch = {report.holder}
        assert self.ledger.balances(in_touch)[PAID.id] == self.balance(in_touch=in_touch)
        return grants


def most_billed_in_a_day(seed, books):
    """For a week, reports are lost, late and repeated, processes die, and the clock loses time."""
    rng, holders, now = Random(seed), count(1), 0.0
    purses = [Purse(next(holders)) for _ in range(3)]
    asking, in_transit, running, bills = {}, [], {}, []
    while now < 7 * DAY_S:
        now += (passed_s := rng.expovariate(1 / 200))
        books.clock_s += passed_s * (rng.random() > 0.01)
        purse, draw = rng.choice(purses), rng.random()
        own = [request for request, (holder, _) in running.items() if holder is purse]
        if draw < 0.003:
            purses[purses.index(purse)] = Purse(next(holders))
        elif draw < 0.3:
            most = Tokens(0, rng.choice((100, 300, 2000)))
            purse.ask((number := next(holders), most.output), PAID, most, "ab"[number % 2])
        elif draw < 0.4 and own:
            request = rng.choice(own)
            purse.end(request, rng.choice((running.pop(request)[1], None)))
        elif draw < 0.5 and in_transit:
            books.take(rng.choice(in_transit[-20:]))
        elif purse not in asking:
            in_transit.append(report := purse.report())
            asking[purse] = books.take(report) if rng.random() < 0.8 else None
        else:
            grants = asking.pop(purse)
            for request in filter(purse.covers, purse.hear(grants if draw < 0.9 else None)):
                billed = Tokens(0, rng.choice((request[1], request[1] * 9 // 10)))
                running[request] = purse, billed
                bills.append((now + rng.uniform(0, 500), cost_of(PAID.cost, *billed) / UNITS))
    times, amounts = zip(*sorted(bills), strict=True)
    totals = [0, *accumulate(amounts)]
    return max(totals[n + 1] - totals[bisect_left(times, at - DAY_S)] for n, at in enumerate(times))


def test_no_day_is_billed_more_than_the_budget_through_any_schedule_of_faults():
    peaks = [most_billed_in_a_day(seed, Books()) for seed in range(30)]
    assert 9.5 < max(peaks) <= 10 + 1e-9


def test_running_totals_agree_with_the_committed_loans():
    for seed in range(3):
        assert 8 < most_billed_in_a_day(seed, RunningBooks({"a", "b"})) <= 10 + 1e-9


def test_those_schedules_catch_a_ledger_that_believes_late_reports():
    class Credulous(Books):
        sequence = count(1)

        def take(self, report):
            return super().take(replace(report, sequence=next(self.sequence)))

    assert any(most_billed_in_a_day(seed, Credulous()) > 10.01 for seed in range(30))


def test_money_returns_a_day_after_it_was_spent_and_no_sooner():
    books, purse = Books(), Purse(1)
    books.clock_s = 599.0
    books.spend(purse, 10_000)
    books.clock_s += DAY_S
    assert not books.grants(purse, 1)
    books.clock_s += 1200
    assert books.grants(purse, 10_000)


def test_a_request_counts_in_full_while_its_process_is_silent_and_truly_once_that_returns():
    books, purse = Books(), Purse(1)
    request = books.grants(purse, 8000)
    assert (books.balance(in_touch=[1]).spent, books.balance().spent) == (0, 8 * UNITS)
    books.clock_s = DAY_S
    assert not books.grants(Purse(2), 3000)
    purse.end(request, Tokens(0, 1000))
    assert books.grants(purse, 9000) and not books.grants(purse, 1)


def test_a_process_that_returns_after_days_is_not_charged_again():
    books, purse = Books(), Purse(1)
    books.spend(purse, 9000)
    books.clock_s = 3 * DAY_S
    assert books.grants(purse, 10_000)


def test_a_lowered_budget_and_a_new_price_bind_processes_that_have_not_heard_of_them():
    books, purse = Books(), Purse(1)
    books.spend(purse, 4000)
    books.models = [replace(PAID, budget_per_day=5.0)]
    assert not books.grants(purse, 2000, PAID) and books.grants(purse, 500, PAID)
    books.models = [replace(PAID, cost=Cost(0.0, 2000.0))]
    assert not books.grants(purse, 1, PAID) and books.grants(purse, 1)


@pytest.mark.parametrize("change", [{"name": "renamed"}, {"id": 2}])
def test_neither_a_new_name_nor_a_new_id_brings_new_money(change):
    books = Books()
    books.spend(Purse(1), 9000)
    books.models = [replace(PAID, **change)]
    assert not books.grants(Purse(2), 2000) and books.grants(Purse(3), 1000)


def test_spending_under_an_earlier_id_follows_a_later_rename():
    books = Books()
    books.spend(Purse(1), 9000)
    for name in "paid", "renamed", "renamed again":
        books.models = [replace(PAID, id=2, name=name)]
        books.take(Purse(2).report())
    assert not books.grants(Purse(3), 2000) and books.grants(Purse(4), 1000)
    books.clock_s = 2 * DAY_S
    assert books.balance("renamed again").spent == UNITS, "only the open request still counts"
    books.clock_s += 1200
    books.take(Purse(5).report())
    assert not books.body


def test_a_report_with_no_news_needs_no_commit():
    books, purse = Books(), Purse(1)
    books.grants(purse, 1000)
    before = books.body
    purse.hear(books.take(purse.report()))
    assert not books.grants(purse, 20_000) and books.body == before


def test_a_lost_machines_request_counts_for_a_day_from_a_late_bill():
    books = Books()
    assert books.grants(Purse(1), 10_000)
    billed_at_s = 3 * 3600
    books.clock_s = billed_at_s + DAY_S - 60
    assert not books.grants(Purse(2), 10_000), "the budget is granted again"


@open_bug("K42", "the budget is granted again")
def test_a_lost_machines_request_counts_from_a_bill_that_is_days_late():
    books = Books()
    assert books.grants(Purse(1), 10_000)
    books.clock_s = 2 * DAY_S + DAY_S - 60
    assert not books.grants(Purse(2), 10_000), "the budget is granted again"


def take_all(books, purse, tenant, *, ends=True, tokens=100):
    """How many requests the tenant is granted, if it asks for seven at a time."""
    total = 0
    while True:
        for request in (requests := [object() for _ in range(7)]):
            purse.ask(request, PAID, Tokens(0, tokens), tenant)
        granted = list(filter(purse.covers, purse.hear(books.take(purse.report()))))
        for request in requests if ends else ():
            purse.end(request, Tokens(0, tokens))
        # This answer is lost, which must not count anything twice.
        books.take(purse.report())
        purse.hear(None)
        total += len(granted)
        if len(granted) < 7:
            return total


@pytest.mark.parametrize("ends", [True, False])
def test_a_tenant_leaves_a_tenth_of_the_budget_to_the_others(ends):
    books = Books({"a", "b", "c"})
    assert take_all(books, Purse(1), "a", ends=ends) == 90
    assert take_all(books, Purse(2), "a") == 0
    assert books.balance(in_touch=[1]).for_tenant("a").free == 0
    assert [take_all(books, Purse(3 + n), tenant) for n, tenant in enumerate("bc")] == [9, 1]
    books.clock_s = 3 * DAY_S
    assert take_all(books, Purse(5), "a") == 90


def test_the_only_tenant_that_may_use_a_model_gets_its_whole_budget():
    assert take_all(Books({"a"}), Purse(1), "a") == 100


def test_many_tenants_neither_swell_the_ledger_nor_hide_a_large_spender():
    books, purse = Books({"a", "b"}), Purse(1)
    for tenant in range(100):
        purse.ask(tenant, PAID, Tokens(0, 20), f"tenant {tenant}")
        purse.hear(books.take(purse.report()))
        purse.end(tenant, Tokens(0, 20))
    assert 700 < take_all(books, purse, "a", tokens=10) <= 720
    assert len(books.body) < 500


def test_a_budget_is_shared_by_the_known_tenants_that_may_use_it():
    models = PAID, Model("tuned", base="paid", id=2), Model("free", id=3)
    tenants = Tenant("a", models=("free",)), Tenant("b", models=("tuned",))
    keys = HashedKey("1"), HashedKey("2", "a"), HashedKey("3", "c")
    entries = Entries(models, 1.0, keys, tenants=tenants)
    settings = Settings(1, b"", b"", entries, issued_keys=(IssuedKey("id", "4", "d"),))
    assert users_of_budgets(settings) == {PAID.id: {"b", "c", "d", "default"}}
