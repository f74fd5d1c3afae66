"""A draining node drops the request that follows a stream on a kept-alive connection.

Promise (docs/guarantees.md): "Every request gets its answer or a documented error". docs/api.md,
Behind a proxy, excepts only a request that crosses the closing of idle connections, which comes
once the node has stopped listening. Here it still listens and answers for another ten seconds, and
the stream's reply did not say `Connection: close`.
"""

import http.client
import json
import signal

from support.job_calls import LiveChat
from support.machines import job, machines_in
from support.waiting import within


def submit_after_a_chat(tmp_path, *, stream):
    with machines_in(tmp_path, 3) as machines:
        node = machines.follower()
        long_chat = LiveChat(machines, node, "Take 15 s.")  # It keeps the node draining.
        assert within(10, lambda: long_chat.text)
        link = http.client.HTTPConnection(machines.api(node), timeout=30)
        messages = [{"role": "user", "content": "Take 3 s."}]
        body = {"model": "auto", "stream": stream, "messages": messages}
        link.request("POST", "/v1/chat/completions", json.dumps(body))
        requests = machines.servers["only"].requests
        assert within(10, lambda: sum(each.method == "POST" for each in requests) >= 2)
        machines.children[node].signal(signal.SIGTERM)
        first = link.getresponse()
        first.read()
        assert first.status == 200
        try:
            # This connects again by itself if the reply said `Connection: close`.
            link.request("POST", "/v1/jobs", json.dumps(job()))
            answer = link.getresponse().status
        except (OSError, http.client.HTTPException) as error:
            answer = repr(error)
        finally:
            link.close()
        assert machines.post(node)[0] in (202, 503), "the node should still be listening"
        assert answer in (202, 503), (
            f"expected 202 or 503 from a node that still serves, but got {answer}; the chat's "
            f"reply had said Connection: {first.getheader('Connection')}"
        )


def test_a_submit_that_follows_a_streamed_chat_is_answered(tmp_path):
    submit_after_a_chat(tmp_path, stream=True)


def test_control_one_that_follows_a_whole_reply_is(tmp_path):
    submit_after_a_chat(tmp_path, stream=False)
