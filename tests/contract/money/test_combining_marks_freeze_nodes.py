"""Working out what a request to a paid model may cost must not hold a node up."""

import threading
from collections import Counter

import pytest
from support.bystander import CappedMachines
from support.model_servers import PAID, model

pytestmark = pytest.mark.heavy

ABOVE, BELOW = "\u0301" * 100_000, "\u0316" * 100_000


def check(folder, nodes, path, body):
    with CappedMachines(folder, lambda _: "OK.") as m:
        m.founders = nodes
        models = (*m.models, model("hosted", m.add_server(), **PAID))
        m.start(*nodes, file=m.file(nodes, models=models))
        m.wait_ready(*nodes)
        threading.Thread(target=m.call, args=("n1", path, body)).start()
        silences, failed = m.survey(20)
    failed = [dict(Counter(each)) for each in failed]
    assert max(silences) < 5 and not any(failed), f"silent for {silences} s, chats: {failed}"


def summary_of(page):
    return {"input": "A page.", "steps": [{"output": page}, {"instruction": "Sum it up."}]}


def test_a_chat_of_400_kb_of_accents_stops_no_node(tmp_path):
    body = {"model": "hosted", "messages": [{"role": "user", "content": f"a{ABOVE}{BELOW}"}]}
    check(tmp_path, ["n1"], "/v1/chat/completions", body)


def test_an_accepted_job_with_them_does_not_stop_the_cluster(tmp_path):
    check(tmp_path, ["n1", "n2", "n3"], "/v1/jobs", summary_of(f"a{ABOVE}{BELOW}"))


@pytest.mark.control
def test_control_the_same_accents_in_the_other_order(tmp_path):
    check(tmp_path, ["n1", "n2", "n3"], "/v1/jobs", summary_of(f"a{BELOW}{ABOVE}"))
