"""Checks of replies and schemas refuse nothing sound, and repeat no hopeless request."""

import json

import pytest
from support.model_servers import PAID, answer, chats, listing, model, provider, refusal
from support.schemas import first_breach
from support.scripted_server import answering
from support.site import Site


def outputs_of_base_and_adapter(folder, order, id_in_replies):
    def chat(body):
        return answer(id_in_replies if body["model"] == "large" else "sql", body["model"])

    with Site(folder) as site:
        server = provider(site, chat, listing("large", {"id": "sql", "parent": "large"}))
        site.form(["n1"], models=(model("large", server), model("sql", base="large")))
        return [site.run_job(models=[name], job={"timeout_s": 10})["output"] for name in order]


@pytest.mark.parametrize("order", [["large", "sql"], ["sql", "large"]])
def test_a_base_may_answer_under_another_id_than_it_is_listed_by(tmp_path, order):
    assert outputs_of_base_and_adapter(tmp_path, order, "org/large-v1") == order


def test_control_a_base_answers_under_its_listed_id(tmp_path):
    assert outputs_of_base_and_adapter(tmp_path, ["sql", "large"], "large") == ["sql", "large"]


def ending(folder, part, value):
    schema = {"name": "x", "strict": True, "schema": {"type": "object", "properties": {"v": part}}}
    with Site(folder, answer=lambda _: answering(json.dumps({"v": value}))) as site:
        site.form(["n1"], models=(model("m", site.add_server()),))
        job = site.run_job(response_format={"type": "json_schema", "json_schema": schema})
    return job["status"], job["error"]


TUPLE = {"type": "array", "prefixItems": [{"type": "integer"}], "items": False}
VALID = {
    "draft_7": ({"$ref": "http://json-schema.org/draft-07/schema#"}, {"type": "string"}),
    "draft_2020": ({"$ref": "https://json-schema.org/draft/2020-12/schema"}, {"type": "string"}),
    "tuple_closed_twice": ({**TUPLE, "additionalItems": False}, [1]),
    "any_items": ({"type": "array", "items": True, "additionalItems": True}, [1]),
}


@pytest.mark.parametrize("case", VALID)
def test_a_valid_strict_schema_gets_its_answer(tmp_path, case):
    assert ending(tmp_path, *VALID[case]) == ("completed", None)


@pytest.mark.parametrize(
    ("part", "value"),
    [
        (VALID["draft_7"][0], {"type": 1}),
        (VALID["draft_2020"][0], {"properties": {"a": {"type": 1}}}),
        (VALID["tuple_closed_twice"][0], [1, 2]),
        ({"items": [{}], "additionalItems": False}, [1, 2]),
    ],
)
def test_such_a_schema_still_refuses_a_wrong_value(part, value):
    assert first_breach(value, part, is_strict=True) is not None


def test_control_a_tuple_that_is_closed_once(tmp_path):
    assert ending(tmp_path, TUPLE, [1]) == ("completed", None)


def requests_for_a_cut_prompt(folder, other):
    cut = answer("hosted", "Yes.", usage={"prompt_tokens": 200, "completion_tokens": 2})
    with Site(folder) as site:
        cutting = provider(site, lambda _: cut)
        down = provider(site, lambda _: refusal(503, "down"), refusal(503, "down"))
        servers = (cutting, down) if other else (cutting,)
        draining = (down.url,) if other == "draining" else ()
        site.form(["n1"], models=(model("hosted", *servers, draining=draining, **PAID),))
        assert site.run_job("word " * 3000, job={"timeout_s": 10})["status"] == "failed"
        return len(chats(cutting))


@pytest.mark.parametrize("other", ["draining", "down"])
def test_a_cut_prompt_is_paid_for_once_beside_a_server_that_takes_no_steps(tmp_path, other):
    assert requests_for_a_cut_prompt(tmp_path, other) == 1, "the prompt was sent again"


def test_control_a_cut_prompt_with_no_other_server(tmp_path):
    assert requests_for_a_cut_prompt(tmp_path, None) == 1
