"""An output cut by anything but the step's own `max_tokens` or `stop` is no answer, even if the
server says `stop`. Nor is a refusal.
"""

import pytest
from support.model_servers import answer, chats, model, provider
from support.site import Site

HALF, WHOLE = "The proof begins by", "The proof begins by induction, and ends there."


def run_after_one_cut(folder, finish, native):
    """Only the gateway's first reply is cut."""
    with Site(folder) as site:

        def chat(body):
            if len(chats(server)) > 1:
                return answer("hosted", WHOLE, choice={"native_finish_reason": "end_turn"})
            return answer("hosted", HALF, finish=finish, choice={"native_finish_reason": native})

        server = provider(site, chat)
        site.form(["n1"], models=(model("hosted", server),))
        return site.run_job()


@pytest.mark.parametrize("native", ["refusal", "RECITATION"])
def test_a_cut_that_only_the_providers_word_shows_is_no_answer(tmp_path, native):
    job = run_after_one_cut(tmp_path, "stop", native)
    got = job["status"], job["output"], f"truncated={job['truncated']}"
    assert job["output"] == WHOLE, f"expected the cut text to be retried, got {got}"


def test_control_the_same_word_as_the_finish_reason_is_retried(tmp_path):
    assert run_after_one_cut(tmp_path, "refusal", "refusal")["output"] == WHOLE
