"""An answer under another model id is not used, in whichever chunk (docs/model-servers.md)."""

import pytest
from support.model_servers import chunk, listing, model, provider
from support.scripted_server import DONE, streamed
from support.site import Site


def output_after_a_fallback(folder, opening):
    def text(name):
        return chunk(name, {"content": f"Text of {name}."}), chunk(name, None, "stop"), DONE

    scripts = [streamed(*text("large"))]
    with Site(folder) as site:
        gateway = provider(site, lambda _: scripts[-1], listing("large", "small"))
        site.form(["n1"], models=(model("small", site.add_server()), model("large", gateway)))
        assert site.run_job(models=["large"])["output"] == "Text of large."
        scripts.append(streamed(opening, *text("small")))
        return site.run_job(models=["large"], job={"timeout_s": 4})["output"]


@pytest.mark.parametrize("first", [{"role": "assistant"}, {"content": "Well. "}])
def test_a_gateway_falls_back_after_its_first_chunk(tmp_path, first):
    assert output_after_a_fallback(tmp_path, chunk("large", first)) is None


def test_control_it_falls_back_before_its_first_chunk(tmp_path):
    assert output_after_a_fallback(tmp_path, chunk("small", {"role": "assistant"})) is None


def under(opening, first, second, ending):
    words = [chunk(name, {"content": "a"}) for name in [first] * 40 + [second] * 40]
    return streamed(chunk(opening), *words, chunk(ending, None, "stop"), DONE)


@pytest.mark.parametrize(
    ("ids", "model_id"),
    [
        (("small", "v1", "v1", "small"), "v1"),
        (("alias", "v1", "small", "alias"), "v1"),
        (("v1", "small", "small", None), "v1"),
        (("", "small", "", "v1"), "small"),
        (("small", "small", "unknown", "small"), None),
        (("v1", "v1", "v2", "v1"), None),
    ],
)
async def test_a_replys_id_is_that_of_its_output(harness, ids, model_id):
    assert getattr(await harness.play(under(*ids)), "model_id", None) == model_id
    assert (await harness.play(under(*ids), vouched_for=("changing_ids",))).text == "a" * 80


def test_an_ending_may_have_an_alias_but_not_another_models_id(tmp_path):
    endings = ["alias"]
    with Site(tmp_path) as site:
        gateway = provider(site, lambda _: under("large", "large", "large", endings[-1]))
        site.form(["n1"], models=(model("small", site.add_server()), model("large", gateway)))
        assert site.run_job(models=["large"])["output"] == "a" * 80
        endings.append("small")
        assert site.run_job(models=["large"], job={"timeout_s": 2})["output"] is None
