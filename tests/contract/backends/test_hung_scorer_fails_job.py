"""A failed judge or scorer costs only the score."""

from support.model_servers import answer, model, provider
from support.scripted_server import HANG, reply
from support.site import Site


def job_with_scorer(folder, script):
    """Six steps that take no time, with the default `quality_timeout_s` of 2."""
    with Site(folder) as site:
        server = provider(site, lambda body: answer("small", "Fine."))
        scorer = provider(site, None, other=lambda request: script)
        site.form(
            ["n1"],
            models=(model("small", server, quality="url", quality_url=f"{scorer.url}/score"),),
        )
        steps = [{"instruction": f"Step {n}."} for n in range(6)]
        return site.run_job(job={"steps": steps, "deadline_s": 8, "timeout_s": 10})


def test_a_job_completes_though_its_scorer_hangs(tmp_path):
    job = job_with_scorer(tmp_path, [HANG])
    assert job["status"] == "completed", f"expected outputs without scores, got {job['error']}"


def test_control_a_scorer_that_fails_at_once(tmp_path):
    assert job_with_scorer(tmp_path, reply(500))["status"] == "completed"
