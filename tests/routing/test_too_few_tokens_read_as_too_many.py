"""If the router's own limit cuts an output, the step runs again with all the room there is.
`context_exceeded` means that the prompt and output do not fit.
"""

from support.model_servers import answer, chats, limit_of, model, provider, refusal
from support.site import Site

NEEDED_TOKENS = 127_500


def chat_that_needs_more(folder, cut):
    def chat(body):
        if limit_of(body) <= NEEDED_TOKENS:
            return cut(limit_of(body))
        return answer(
            "hosted", "42.", usage={"prompt_tokens": 20, "completion_tokens": NEEDED_TOKENS}
        )

    with Site(folder) as site:
        server = provider(site, chat)
        site.form(["n1"], models=(model("hosted", server, context_tokens=128_000),))
        status, reply = site.chat("hosted", "A hard question.")
        return status, reply.get("code"), [limit_of(each.body) for each in chats(server)]


def test_a_400_that_asks_for_a_higher_limit_gets_one(tmp_path):
    message = (
        "The message is unfinished, as the max_tokens limit was reached. Use higher max_tokens."
    )
    got = chat_that_needs_more(tmp_path, lambda limit: refusal(400, message))
    assert got[0] == 200, f"expected an answer; status, code and the limits sent: {got}"


def test_control_a_cut_that_is_told_as_length(tmp_path):
    def cut(limit):
        usage = {"prompt_tokens": 20, "completion_tokens": limit}
        return answer("hosted", "", finish="length", usage=usage)

    status, _, (first, second) = chat_that_needs_more(tmp_path, cut)
    assert status == 200 and first <= NEEDED_TOKENS < second
