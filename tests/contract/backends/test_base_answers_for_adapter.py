"""A step reaches only the models that its `models` allow. "Permitting [an adapter] does not permit
its base", and `keelhaul check` tests that every server has it (docs/trying-a-model.md).
"""

from support.model_servers import answer, listing, model, provider, sglang
from support.site import Site, endings

BASE_TEXT = "text of qwen with no adapter"


def adapter_jobs(site, server, adapter_id, **base):
    adapter = model("legal", base="small", model=adapter_id)
    site.form(["n1"], models=(model("small", server, quality="none", **base), adapter))
    return site.check().returncode, endings(site.run_jobs(10, models=["legal"]))


def test_an_adapter_named_as_sglang_lists_it_never_gets_the_bases_text(tmp_path):
    with Site(tmp_path) as site:
        code, ended = adapter_jobs(
            site, sglang(site, "qwen", ["legal-v2"]), "legal-v2", model="qwen"
        )
    assert not ended[BASE_TEXT], f"expected no text of the base, got {ended}; check exited {code}"


def test_a_server_that_lacks_the_adapter_does_not_answer_for_it(tmp_path):
    """As llama.cpp without `--alias`: it lists its file, and answers under that for any id."""
    with Site(tmp_path) as site:
        server = provider(site, lambda body: answer("qwen.gguf", BASE_TEXT), listing("qwen.gguf"))
        code, ended = adapter_jobs(site, server, "legal-v2")
    assert not ended[BASE_TEXT], f"expected no text of the base, got {ended}; check exited {code}"
    assert code == 1, f"expected check to exit 1 for a server without the adapter, got {code}"


def test_control_the_id_with_a_colon_runs_the_adapter(tmp_path):
    with Site(tmp_path) as site:
        server = sglang(site, "qwen", ["legal-v2"])
        code, ended = adapter_jobs(site, server, "qwen:legal-v2", model="qwen")
    assert (code, ended) == (0, {"text of qwen with legal-v2": 10})


def test_control_a_base_under_its_configured_id_is_noticed(tmp_path):
    with Site(tmp_path) as site:
        server = provider(site, lambda body: answer("qwen.gguf", BASE_TEXT), listing("qwen.gguf"))
        code, ended = adapter_jobs(site, server, "legal-v2", model="qwen.gguf")
    assert (code, ended[BASE_TEXT]) == (1, 0)
