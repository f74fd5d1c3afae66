"""Sessions and their calls' keys hold through restarts, a `repartition` and the upgrade."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.job_calls import accept, ended, partition, send
from support.machines import Machines, machines_in
from support.releases import release
from support.stored_jobs import compact_logs

from keelhaul.config.schema import Cluster, Cost

STEPS, THREE = [{"output": "An answer."}], ["n1", "n2", "n3"]


def headers(session, deadline_s=9000):
    return {"Keelhaul-Session": str(session), "Keelhaul-Deadline": str(deadline_s)}


def call(m, session, deadline_s=9000, key=None, node="n1", **fields):
    return accept(m, STEPS, node=node, key=key, headers=headers(session, deadline_s), **fields)


def make_calls(m, session, count):
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda _: call(m, session, 600), range(count)))


def check_going_on(m, firsts, node="n1"):
    """Each session's first call had a key, and gave it 600 s."""
    for session, first in firsts.items():
        assert call(m, session, key=f"key {session}", node=node)["id"] == first["id"]
        job = call(m, session, node=node)
        due_at = job["created_at"] + job["deadline_s"]
        assert due_at == pytest.approx(first["created_at"] + 600, abs=3)


def test_a_refused_call_sets_no_deadline_and_a_deleted_ones_outlasts_a_restart(tmp_path):
    models = {"free": {}, "paid": {"cost": Cost(1.0, 1.0), "budget_per_day": 0.0}}
    with machines_in(tmp_path, 1, models=models) as m:
        steps = [{"instruction": "Answer.", "models": ["paid"]}]
        assert send(m, steps, headers=headers("s", 1))[1]["code"] == "busy"
        first = ended(m, call(m, "s", 600)["id"])
        assert first["deadline_s"] == 600
        assert m.call("n1", f"/v1/jobs/{first['id']}", method="DELETE")[0] == 204
        m.stop("n1")
        m.start("n1")
        m.wait_ready("n1")
        assert 1 < call(m, "s")["deadline_s"] < 600


def test_a_repartition(tmp_path):
    with machines_in(tmp_path, 1) as m:
        firsts = {n: call(m, n, 600, f"key {n}") for n in range(12)}
        for session in "abc":
            call(m, session, 600, "first")
            make_calls(m, session, 254)
        for partitions in 2, 4:
            m.repartition(partitions, "n1")
            # A repeat is no further call.
            assert all(call(m, session, key="first")["deadline_s"] == 600 for session in "abc")
            check_going_on(m, firsts)
        homes = [{partition(call(m, n)["id"], 4) for _ in range(3)} for n in firsts]
        assert set(map(len, homes)) == {1} and len(set.union(*homes)) > 1
        for session in "abc":
            assert call(m, session)["deadline_s"] < 600
            assert call(m, session)["deadline_s"] == 9000


@pytest.mark.heavy
@pytest.mark.parametrize("is_compacted", [False, True])
def test_the_upgrade_from_0_7(tmp_path, is_compacted):
    with Machines(tmp_path, cluster=Cluster(workers=1, partitions=2)) as m:
        m.start(*THREE, file=m.file(THREE), command=release("0.7.0"))
        m.wait_ready(*THREE)
        firsts = {n: call(m, n, 600, f"key {n}") for n in range(12)}
        make_calls(m, "long", 255)
        unfinished = call(m, "open", 600, "open key", open=True)
        plain = accept(m, STEPS, key="plain key")
        deleted = ended(m, call(m, "gone", 600, "gone key")["id"])
        assert m.call("n1", f"/v1/jobs/{deleted['id']}", method="DELETE")[0] == 204
        if is_compacted:
            compact_logs(m, THREE)
        m.stop(*THREE)
        time.sleep(4)

        m.start(*THREE)
        m.wait_ready(*THREE)
        check_going_on(m, dict(list(firsts.items())[:6]), "n2")
        assert call(m, "long")["deadline_s"] < 600
        assert call(m, "long")["deadline_s"] == 9000
        for partitions in None, 4:
            if partitions:
                m.repartition(partitions, *THREE)
                check_going_on(m, firsts, "n3")
            assert call(m, "open", key="open key", open=True)["id"] == unfinished["id"]
            assert call(m, "gone")["deadline_s"] < 600
            # Those keys were not scoped, so they are found whatever session the repeat names.
            assert accept(m, STEPS, key="key 0")["id"] == firsts[0]["id"]
            assert call(m, "another", key="key 0")["id"] == firsts[0]["id"]
            assert call(m, "another", key="plain key")["id"] == plain["id"]
            status, reply = send(m, STEPS, "Another.", key="key 0", headers=headers(0))
            assert (status, reply["code"]) == (422, "key_reused")
            # New keys are.
            key = f"new key {partitions}"
            jobs = accept(m, STEPS, key=key), call(m, 0, key=key), call(m, 1, key=key)
            assert len({job["id"] for job in jobs}) == 3
        status, reply = send(m, STEPS, key="gone key", headers=headers("gone"))
        assert (status, reply["code"]) == (412, "key_ended")
        again = headers("gone") | {"Keelhaul-Follows": str(reply["follows"])}
        job = accept(m, STEPS, key="gone key", headers=again)
        assert call(m, "gone", key="gone key")["id"] == job["id"] != deleted["id"]
