"""A score is optional, and a server that gives no usable `logprobs` costs only the score
(docs/model-servers.md, What is sent).
"""

from support.model_servers import chunk, model, provider
from support.scripted_server import DONE, END, HEAD, framed
from support.site import Site


def job_with_logprobs(folder, logprobs):
    def chat(body):
        choice = {"logprobs": logprobs if body.get("logprobs") else None}
        texts = [chunk("hosted", {"content": text}, choice=choice) for text in ("It is", " 4.")]
        return [HEAD, *map(framed, texts), framed(chunk("hosted", None, "stop") + DONE), END]

    with Site(folder) as site:
        site.form(["n1"], models=(model("hosted", provider(site, chat), quality="logprobs"),))
        return site.run_job()


def test_a_logprob_that_is_a_bare_number_does_not_cost_the_answer(tmp_path):
    job = job_with_logprobs(tmp_path, -0.1)
    assert job["output"] == "It is 4.", f"expected the answer, got {job['error']}"


def test_control_logprobs_in_openais_shape(tmp_path):
    assert job_with_logprobs(tmp_path, {"content": [{"logprob": -0.1}]})["output"] == "It is 4."
