"""On real processes: a step that names a model never runs on the name's former owner."""

from msgspec.structs import replace
from support.machines import machines_in
from support.waiting import within

MODELS = {"small": {"model": "8b"}, "large": {"model": "70b"}}


def test_steps_for_a_new_model_wait_for_it_while_the_leader_has_yet_to_be_reloaded(tmp_path):
    step = {"min_model": "large"}

    def configure(nodes, *models):
        m.file(m.founders, models=models)
        m.reload(*nodes)

    def accepts(node, name):
        body = {"input": "Hi.", "steps": [{"max_model": name}]}
        return m.call(node, "/v1/jobs", body)[0] == 202

    with machines_in(tmp_path, 3, models=MODELS) as m:
        small, old = m.models
        body = {"input": "Hi.", "steps": [step], "open": True}
        older = m.call("n1", "/v1/jobs", body)[1]["id"]
        assert m.call("n1", f"/v1/jobs/{older}?wait=20")[1]["waiting"]
        medium = replace(old, name="medium")
        configure(m.founders, small, medium)
        assert within(10, lambda: all(accepts(node, "medium") for node in m.founders))

        new, first = replace(old, model="405b", servers=(m.add_server().url,)), m.follower()
        configure([first], small, medium, new)
        assert within(10, lambda: accepts(first, "large"))
        body, append = {"input": "Hi.", "steps": [step]}, {"after": 1, "steps": [step]}
        newer = m.call(first, "/v1/jobs", body, key="newer")[1]["id"]
        assert m.call(first, f"/v1/jobs/{older}/steps", append | {"close": True})[0] == 200
        m.completed(first, 2)

        configure(m.founders, small, medium, new)
        ended = [m.call(first, f"/v1/jobs/{id}?wait=12")[1] for id in (older, newer)]
        assert [each["steps"][-1].get("model") for each in ended] == ["large", "large"]
        # The models are no part of what makes a submit a repeat.
        configure(m.founders, replace(small, name="tiny"), medium, new)
        assert within(10, lambda: accepts(first, "tiny"))
        assert m.call(first, "/v1/jobs", body, key="newer")[0] == 200
