"""Reasoning "is not part of the output" (docs/model-servers.md)."""

import pytest
from support.job_calls import one_job
from support.scripted_server import answering


def check(folder, text):
    job = one_job(folder, lambda _: answering(text), {}, reasoning_tag="think")
    assert "PRIVATE" not in (job["output"] or ""), "expected no reasoning in the output"
    return job


@pytest.mark.parametrize(
    "text",
    [
        "PRIVATE: two and two make four. </think>\n\nIt is 4.",
        "PRIVATE: they ask about the ` key.</think>The ` key is left of 1.",
    ],
    ids=["space", "backticks"],
)
def test_reasoning_before_the_only_closing_tag_is_cut(tmp_path, text):
    check(tmp_path, text)


def test_control_no_space_before_the_tag(tmp_path):
    job = check(tmp_path, "PRIVATE: two and two make four.</think>\n\nIt is 4.")
    assert job["output"] == "It is 4."
