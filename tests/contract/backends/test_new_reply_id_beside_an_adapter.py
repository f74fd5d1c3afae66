"""A base's replies take a new id while its server's list stays the same, beside an adapter."""

import pytest
from support.model_servers import answer, listing, model, provider
from support.site import Site

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def outputs_around_a_reload(folder, before_reload):
    base_id = ["large"]

    def chat(body):
        return answer(base_id[0] if body["model"] == "large" else "sql", base_id[0])

    def outputs(*names):
        return [site.run_job(models=[name], job={"timeout_s": 10})["output"] for name in names]

    with Site(folder) as site:
        server = provider(site, chat, listing("large", {"id": "sql", "parent": "large"}))
        models = model("large", server), model("sql", base="large")
        site.form(["n1"], models=models)
        assert outputs("large", "sql") == ["large", "large"]
        base_id[0] = "org/large-v2"
        before = outputs(*before_reload)
        site.edit("n1", models=models)
        return before, outputs("large")


def test_a_reload_accepts_the_new_id_though_an_adapter_has_answered_since(tmp_path):
    assert outputs_around_a_reload(tmp_path, ["large", "sql"])[1] == ["org/large-v2"]


def test_an_adapter_is_refused_while_its_base_is(tmp_path):
    assert outputs_around_a_reload(tmp_path, ["large", "sql"])[0] == [None, None]


def test_control_no_job_uses_the_adapter_meanwhile(tmp_path):
    assert outputs_around_a_reload(tmp_path, ["large"]) == ([None], ["org/large-v2"])
