"""With no money, a text that the free model cannot hold gets `busy`, also if it is indented."""

import json
import time

import pytest
from support.model_servers import PAID, chats, model, refusal
from support.site import Site

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
TOO_LONG = (
    "This model's maximum context length is 4096 tokens. However, you requested 6100 tokens "
    "(6000 in the messages, 100 in the completion)."
)


def story(folder, text):
    with Site(folder) as site:
        own = site.add_server(lambda body: refusal(400, TOO_LONG))
        paid = model("hosted", site.add_server(), **PAID | {"budget_per_day": 0})
        site.nodes = ["n1"]
        file = site.write("n1", models=(model("own", own, context_tokens=4096), paid))
        site.start("n1", file=file)
        site.wait_ready("n1")
        time.sleep(2)
        job = site.run_job(text, job={"timeout_s": 10}, max_tokens=100)
        assert job["error"]["code"] == "busy", (len(text), len(chats(own)), job["error"])


def document(indent):
    return json.dumps(
        {"rows": [{"id": n, "at": {"x": n, "y": 2}} for n in range(250)]}, indent=indent
    )


def test_indented_json_that_only_the_paid_model_holds_gets_busy(tmp_path):
    story(tmp_path, document(4))


@pytest.mark.control
def test_control_as_long_a_text_with_no_indentation(tmp_path):
    story(tmp_path, document("...."))
