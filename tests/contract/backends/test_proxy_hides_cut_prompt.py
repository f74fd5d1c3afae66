"""A prompt that Ollama silently cut counts as a context overflow."""

from support.job_calls import one_job
from support.scripted_server import DONE, event, reply, streamed

CONTEXT = 2048
TEXT = "The password is tulip. " + " ".join(f"word{number}" for number in range(8000))


def check(folder, marks):
    def answer(body):
        prompt = " ".join(str(each["content"]) for each in body["messages"])
        kept = prompt[-4 * CONTEXT :]
        text = "It is tulip." if "tulip" in kept else "The text holds no password at all."
        counts = {"prompt_tokens": len(kept) // 4, "completion_tokens": min(9, body["max_tokens"])}
        if not body.get("stream"):
            choice = {"message": {"content": text}, "finish_reason": "length"}
            return reply(200, {"choices": [choice], "usage": counts, **marks})
        return streamed(
            event({"choices": [{"delta": {"content": text}, "finish_reason": None}], **marks}),
            event({"choices": [{"delta": {}, "finish_reason": "stop"}], **marks}),
            event({"choices": [], "usage": counts, **marks}),
            DONE,
        )

    job = one_job(folder, answer, {}, TEXT)
    assert job["status"] == "failed", (
        f"the server counted {CONTEXT} tokens for 8,004 words, yet {job['output']!r} was committed"
    )
    assert job["error"]["code"] == "context_exceeded"


def test_a_cut_prompt_is_noticed_without_the_fingerprint(tmp_path):
    check(tmp_path, {})


def test_control_with_the_fingerprint(tmp_path):
    check(tmp_path, {"system_fingerprint": "fp_ollama"})
