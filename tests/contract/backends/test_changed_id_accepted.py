""" "Only `apply` or a node's reload accepts a server's changed model id" (changelog)."""

from support.job_calls import accept, ended
from support.machines import Machines
from support.model_servers import many_servers
from support.scripted_server import DONE, event, finish, streamed

from keelhaul.config.schema import Model

STEPS = [{"instruction": "Answer.", "models": ["large"]}]


def check(folder, swapped):
    runs = {"a": "big-70b", "b": "big-70b"}

    def answer(name, _):
        choice = {"delta": {"content": f"From {runs[name]}."}, "finish_reason": None}
        first = event({"model": runs[name], "choices": [choice]})
        return [0.3, *streamed(first, finish(model=runs[name]), DONE)]

    def outputs():
        ids = [accept(m, STEPS, f"Question {n}.", timeout_s=20)["id"] for n in range(10)]
        return [ended(m, id)["output"] for id in ids]

    with Machines(folder) as m:
        url = many_servers(m, answer)
        m.models = (Model("large", (url("a"), url("b")), model="big-70b", slots=4),)
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        assert set(outputs() + outputs()) == {"From big-70b."}
        runs |= dict.fromkeys(swapped, "tiny-1b")
        wrong = outputs().count("From tiny-1b.")
        assert not wrong, f"{wrong} of 10 jobs have another model's text; {m.warnings('n1')}"


def test_an_id_that_every_server_changes_needs_consent(tmp_path):
    check(tmp_path, "ab")


def test_control_one_server_changes(tmp_path):
    check(tmp_path, "a")
