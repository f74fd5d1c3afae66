"""An image reaches only models that take images. "A `quality_url` is sent only text"
(docs/images.md).
"""

import json

from support.model_servers import answer, model, provider
from support.pictures import part, picture, text, url_of, user
from support.scripted_server import reply
from support.site import Site

PHOTO = url_of(picture())


def sent_to_scorer(folder, *parts):
    with Site(folder) as site:
        server = provider(site, lambda body: answer("vision", "A red square."))
        scorer = provider(site, None, other=lambda request: reply(200, {"quality_score": 0.9}))
        scored = {"quality": "url", "quality_url": f"{scorer.url}/score"}
        site.form(["n1"], models=(model("vision", server, inputs=["text", "image"], **scored),))
        assert site.run_job([user(text("What is in my photo?"), *parts)])["status"] == "completed"
        sent = json.dumps([request.body for request in scorer.requests])
    assert "What is in my photo?" in sent
    return sent


def test_the_scorer_is_sent_no_image(tmp_path):
    has_image = PHOTO.partition(",")[2] in sent_to_scorer(tmp_path, part(PHOTO))
    assert not has_image, "expected only text at quality_url, got the whole image in `messages`"


def test_control_a_job_without_an_image(tmp_path):
    assert "base64" not in sent_to_scorer(tmp_path)
