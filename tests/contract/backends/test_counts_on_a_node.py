"""What a provider's counts of tokens make a node do with its reply."""

from support.model_servers import PAID, answer, chats, model, provider
from support.site import Site

TOOLS = [{"type": "function", "function": {"name": "read", "parameters": {"type": "object"}}}]


def test_a_whole_call_is_kept_when_reasoning_brings_the_sum_just_past_the_limit(tmp_path):
    def chat(body):
        arguments = body["messages"][0]["content"]
        call = {"index": 0, "id": "c1", "function": {"name": "read", "arguments": arguments}}
        usage = {"prompt_tokens": 20, "completion_tokens": 12, "total_tokens": 282}
        usage["completion_tokens_details"] = {"reasoning_tokens": 250}
        return answer(
            "hosted", "", before=[{"tool_calls": [call]}], finish="tool_calls", usage=usage
        )

    def outcome(arguments):
        (choice,) = site.chat("hosted", arguments, max_tokens=256, tools=TOOLS)[1]["choices"]
        return choice["finish_reason"], len(choice["message"].get("tool_calls", ()))

    with Site(tmp_path) as site:
        site.form(["n1"], models=(model("hosted", provider(site, chat)),))
        assert outcome('{"path": "a.py"}') == ("tool_calls", 1)
        assert outcome('{"path": "a') == outcome("{}") == ("length", 0)


def test_a_whole_call_is_kept_when_cut_text_follows_it(tmp_path):
    call = {"index": 0, "id": "c1", "function": {"name": "read", "arguments": '{"path": "a.py"}'}}
    usage = {"prompt_tokens": 20, "completion_tokens": 50}
    cut = answer("hosted", "Now I", before=[{"tool_calls": [call]}], finish="length", usage=usage)
    with Site(tmp_path) as site:
        site.form(["n1"], models=(model("hosted", provider(site, lambda _: cut)),))
        (choice,) = site.chat("hosted", max_tokens=50, tools=TOOLS)[1]["choices"]
    assert choice["finish_reason"] == "length"
    assert choice["message"].get("tool_calls"), "expected the whole call"


def counting(site, prompt_tokens):
    usage = {"prompt_tokens": prompt_tokens, "completion_tokens": 2}
    return provider(site, lambda _: answer("hosted", f"Read {prompt_tokens}.", usage=usage))


def test_a_prompt_that_was_cut_is_paid_for_once(tmp_path):
    with Site(tmp_path) as site:
        server = counting(site, 200)
        site.form(["n1"], models=(model("hosted", server, **PAID),))
        assert "cut the prompt" in str(site.run_job("word " * 3000)["error"])
        assert len(chats(server)) == 1


def test_a_prompt_that_one_server_cut_goes_to_another(tmp_path):
    with Site(tmp_path) as site:
        cutting = counting(site, 200)
        site.form(["n1"], models=(model("hosted", cutting, counting(site, 3000)),))
        assert {job["output"] for job in site.run_jobs(24, "word " * 3000)} == {"Read 3000."}
        assert chats(cutting)


def test_a_chat_whose_long_first_message_was_dropped_gets_no_answer(tmp_path):
    turns = ("user", "word " * 3000), ("assistant", "Yes."), ("user", "Sum that up.")
    with Site(tmp_path) as site:
        site.form(["n1"], models=(model("hosted", counting(site, 30)),))
        job = site.run_job([{"role": role, "content": text} for role, text in turns])
    assert "cut the prompt" in str(job["error"])
