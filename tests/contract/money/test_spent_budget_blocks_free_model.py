"""With the budget spent, only "a step that only paid models may run gets `busy`", and "other jobs
go on as usual" (docs/paid-models.md, When it runs out).
"""

from support.model_servers import PAID, answer, model, provider
from support.pictures import part, picture, text, url_of, user
from support.site import Site

SEES = {"inputs": ["text", "image"]}


def job_with_ten_photos(folder, *, has_paid_model):
    """The free model spends 256 tokens on a photo, and has room for 32,768."""
    usage = {"prompt_tokens": 2600, "completion_tokens": 2}
    with Site(folder) as site:
        own = provider(site, lambda body: answer("vision", "All right.", usage=usage))
        api = provider(site, lambda body: answer("hosted", "All right."))
        paid = model("hosted", api, **SEES, **PAID | {"budget_per_day": 0})
        site.form(["n1"], models=(model("vision", own, **SEES), *[paid] * has_paid_model))
        photos = [part(url_of(picture(size=(2000, 2000))))] * 10
        return site.run_job([user(text("Mark these pages."), *photos)], job={"timeout_s": 15})


def test_a_job_that_the_free_model_can_run_goes_on_without_money(tmp_path):
    job = job_with_ten_photos(tmp_path, has_paid_model=True)
    assert job["status"] == "completed", f"expected the free model's answer, got {job['error']}"


def test_control_the_same_pool_without_the_paid_model(tmp_path):
    assert job_with_ten_photos(tmp_path, has_paid_model=False)["status"] == "completed"
