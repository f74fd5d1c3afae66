"""Text, keys and money stay where they are allowed, through seeded changes and faults.

Three real nodes and a runner serve two partitions, so requests pass through `ExecutorHost`,
the `Dealer`, `Metering`, `Spending` and `Treasury`. The seed fixes the order and
the targets of the events, and each client's jobs. It cannot fix how the processes interleave.
"""

import time
from collections import Counter
from contextlib import ExitStack
from functools import partial
from random import Random

import pytest
from support.machines import Machines
from support.waiting import repeating, within
from support.watched_pools import COST, PRICE_OF_A_REQUEST, WatchedPool, only_for

from keelhaul.config.schema import Cluster, Model, Tenant

NODES = ["n1", "n2", "n3"]
# The clients and the operator use n1, so it always has the settings that were last applied.
OTHERS = ["n2", "n3", "runner"]
FIRST_BUDGET, LOWER_BUDGET, PAID_SLOTS = 500.0, 4.0, 2


class Story:
    def __init__(self, machines, seed):
        self.m, self.random = machines, Random(seed)
        self.scarce = WatchedPool(machines, "scarce", slots=1)
        self.private = WatchedPool(machines, "private", slots=64)
        self.paid = WatchedPool(
            machines, "paid", slots=PAID_SLOTS, cost=COST, budget_per_day=FIRST_BUDGET
        )
        # Each takes the place of the one before. They run the same weights, for different owners.
        self.vendors = [self._new_vendor(0)]
        self.confined = []
        self.most_billed = FIRST_BUDGET
        # Every file that the operator has written.
        self.files = [self._settings()]

    @property
    def pools(self):
        return [self.scarce, self.private, self.paid, *self.vendors]

    def begin(self):
        for node in NODES:
            self.m.start(node, file=self._write(node))
        self.m.start_runner("runner", self._write("runner"))
        self.m.wait_ready("n1", *OTHERS)

    # What clients do. Each returns the status of its submit.

    def plan_then_use_a_secret(self, random):
        steps = [
            {"instruction": "Think 0.1 s."},
            self._step_on(self.private, 0.5 + random.random()),
        ]
        return self._run("Plan.", steps)

    def hold_the_scarce_model(self, random):
        if random.random() < 0.2:
            wide = self._step_on(self.scarce, 0.1) | {"for_each": {"items": [*range(8)]}}
            return self._run("Wide.", [wide], wait_s=10)
        return self._run("Long.", [self._step_on(self.scarce, 1)])

    def spend(self, random):
        return self._run("Costly.", [self._step_on(self.paid, random.random())])

    def act_as_a_confined_tenant(self, random):
        if not self.confined:
            return None
        tenant = self.confined[-1] if random.random() < 0.7 else random.choice(self.confined)
        # While its limit holds, a step that asks for another model is refused.
        step = {"models": [self.scarce.name]} if random.random() < 0.2 else {}
        return self._run(f"tenant {only_for(self.private)}", [step], tenant=tenant, wait_s=0)

    def use_up_a_quota(self, random):
        return self._run("Metered.", [{}], tenant="metered")

    # What the operator does.

    def confine_a_tenant(self):
        self._confine()
        self._roll_out()

    def rename_a_model(self):
        pool = self.random.choice([self.scarce, self.private, self.paid])
        pool.name = f"{pool.label}-{len(self.files)}"
        self._change()

    def move_a_model(self):
        self.random.choice([self.scarce, self.private]).move()
        self._change()

    def replace_the_vendor(self):
        old = self.vendors[-1]
        steps = [self._step_on(old, 1)] * 10
        assert within(30, lambda: self._run("Slow.", steps, wait_s=0) == 202)
        self.vendors.append(self._new_vendor(len(self.vendors)))
        self._change(with_vendor=False)
        self._change()

    def lower_the_budget(self):
        self.paid.fields["budget_per_day"] = LOWER_BUDGET
        self._apply()
        granted = self.paid.bill + 2 * PAID_SLOTS * PRICE_OF_A_REQUEST
        self.most_billed = max(granted, LOWER_BUDGET)
        self._roll_out()

    def give_the_scarce_model_a_slot_for_each_partition(self):
        self.scarce.fields["slots"] = 2
        self._change()

    # What goes wrong.

    def put_an_old_file_back(self):
        """Each of these files lacks one of the first two limits, or both."""
        for node, old in zip(self.random.sample(NODES[1:], 2), self.files[:2], strict=True):
            self._write(node, old)
            self.random.choice([self._reload, self._restart])(node)
        self.let_jobs_run()
        self._change()

    def confine_a_tenant_during_a_cut(self):
        far, near = self.random.sample(NODES[1:], 2)
        self.m.cut(*[(a, b) for a in (far, "runner") for b in ("n1", near)])
        self._confine()
        assert within(30, lambda: not self.m.is_ready("runner"))
        self.m.mend()
        self._roll_out()

    def pause_a_machine(self):
        self.m.pause(machine := self.random.choice(OTHERS))
        time.sleep(self.random.uniform(1, 4))
        self.m.resume(machine)

    def kill_a_machine(self):
        self._restart(self.random.choice(OTHERS))

    def let_jobs_run(self):
        goal = len(self.private.texts) + 150
        assert within(60, lambda: len(self.private.texts) >= goal), self.m.warnings("n1")

    def breaches(self):
        found = Counter(breach for pool in self.pools for breach in pool.breaches())
        unfunded = round((self.paid.bill - self.most_billed) / PRICE_OF_A_REQUEST)
        return found + Counter({"a paid request went past the budget": unfunded})

    def _new_vendor(self, number):
        return WatchedPool(self.m, f"vendor{number}", model="open-weights", listed_only=True)

    def _step_on(self, pool, seconds):
        return {
            "instruction": f"step {only_for(pool)} Think {seconds:.2f} s.",
            "models": [pool.name],
        }

    def _run(self, text, steps, wait_s=3, **fields):
        steps = [step | {"max_tokens": 100} for step in steps]
        status, job = self.m.call("n1", "/v1/jobs", {"input": text, "steps": steps, **fields})
        if status == 202 and wait_s:
            self.m.call("n1", f"/v1/jobs/{job['id']}?wait={wait_s}")
        return status

    def _settings(self, *, with_vendor=True):
        pools = [self.scarce, self.private, self.paid, *(self.vendors[-1:] if with_vendor else ())]
        tenants = [Tenant(name, models=(self.private.name,)) for name in self.confined]
        return {
            "models": tuple(Model(pool.name, **pool.fields) for pool in pools),
            "tenants": (*tenants, Tenant("metered", tokens_per_minute=1000)),
        }

    def _write(self, title, settings=None):
        return self.m.file(NODES, title, **(settings or self.files[-1]))

    def _confine(self):
        """The tenant sends nothing until `apply` has returned."""
        tenant = Tenant(f"tenant{len(self.confined)}", models=(self.private.name,))
        settings = self._settings()
        self._apply(settings | {"tenants": (*settings["tenants"], tenant)})
        self.confined.append(tenant.name)

    def _change(self, **options):
        self._apply(self._settings(**options))
        self._roll_out()

    def _apply(self, settings=None):
        self.files.append(settings or self._settings())
        words = "apply", "--config", self._write("applied"), "--url", self.m.url("n1")
        assert within(60, lambda: self.m.run(*words).returncode == 0), self.m.run(*words).stderr

    def _roll_out(self):
        self.m.wait_ready("n1", *OTHERS)
        for machine in "n1", *OTHERS:
            self._write(machine)
            self._reload(machine)

    def _reload(self, machine):
        def reloads():
            return self.m.log(machine).count("reloaded the settings")

        before = reloads()
        self.m.reload(machine)
        assert within(30, lambda: reloads() > before), self.m.log(machine)[-2000:]

    def _restart(self, machine):
        self.m.kill(machine)
        if machine in NODES:
            self.m.start(machine)
        else:
            self.m.start_runner(machine, self._write(machine))
        self.m.wait_ready(machine)


CLIENTS = [
    *[Story.plan_then_use_a_secret] * 24,
    Story.hold_the_scarce_model,
    Story.spend,
    Story.act_as_a_confined_tenant,
    Story.use_up_a_quota,
]
# These come first, so that an old file has something to undo.
LIMITS = [Story.lower_the_budget, Story.confine_a_tenant]
EVENTS = [
    Story.rename_a_model,
    Story.move_a_model,
    Story.replace_the_vendor,
    Story.put_an_old_file_back,
    Story.confine_a_tenant_during_a_cut,
    Story.pause_a_machine,
    Story.kill_a_machine,
]


@pytest.mark.parametrize(
    "seed", [0, *(pytest.param(seed, marks=pytest.mark.heavy) for seed in range(1, 4))]
)
def test_no_server_gets_a_text_a_key_or_a_bill_that_is_not_its_due(tmp_path, seed):
    with Machines(tmp_path, relays=True, cluster=Cluster(workers=1, partitions=2)) as machines:
        story = Story(machines, seed)
        story.begin()
        events = [*LIMITS, *story.random.sample(EVENTS, len(EVENTS))]
        events += [
            Story.give_the_scarce_model_a_slot_for_each_partition,
            story.random.choice(EVENTS),
        ]
        seen, found = Counter(), []
        with ExitStack() as load:
            calls = [
                load.enter_context(repeating(partial(act, story, Random(f"{seed} {n}")), 1, 0.05))
                for n, act in enumerate(CLIENTS)
            ]
            for event in events:
                event(story)
                story.let_jobs_run()
                new = story.breaches() - seen
                seen += new
                found += [f"{event.__name__}: {breach} ({n} times)" for breach, n in new.items()]
        assert not found, "\n".join(found)
        # Each limit must have been put to the test.
        assert story.scarce.texts and story.paid.bill > LOWER_BUDGET / 4
        assert any("tenant ONLY" in text for text in story.private.texts)
        assert 429 in [status for _, _, status in calls[-1]]
