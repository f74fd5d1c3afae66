"""A server whose jobs all ask for its adapter is refused while it has another base."""

import time
from contextlib import contextmanager

from support.model_servers import answer, listing, model, provider
from support.site import Site

from keelhaul.backends.listings import _TRUSTED_S


@contextmanager
def sglang_with_adapter(folder):
    base = ["large"]

    def models():
        cards = (base[0], None), ("sql", base[0])
        return listing(*[{"id": id, "owned_by": "sglang", "parent": of} for id, of in cards])

    def swap(name):
        base[0] = name
        time.sleep(_TRUSTED_S + 1)

    def output(name):
        return site.run_job(models=[name], job={"timeout_s": 10})["output"]

    with Site(folder) as site:
        server = provider(site, lambda body: answer(body["model"], f"text of {base[0]}"), models)
        adapter = model("sql", model="large:sql", base="large")
        site.form(["n1"], models=(model("large", server), adapter))
        assert output("large") == output("sql") == "text of large"
        yield swap, output


def test_a_swapped_base_is_noticed_with_no_job_for_the_base(tmp_path):
    with sglang_with_adapter(tmp_path) as (swap, output):
        swap("large-pretrained")
        assert output("sql") is None


def test_the_adapter_serves_again_once_the_base_is_put_back(tmp_path):
    with sglang_with_adapter(tmp_path) as (swap, output):
        swap("large-pretrained")
        assert output("large") is None
        swap("large")
        assert "text of large" in [output("sql"), output("sql")]
