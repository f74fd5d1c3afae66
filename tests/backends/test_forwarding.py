"""Which of a model's servers may give vectors, as their lists change."""

import contextlib

import pytest
from support.model_servers import listing
from support.scripted_server import ScriptedServer, reply

from keelhaul.backends.faults import AttemptError
from keelhaul.backends.forwarding import Forwarded, Forwarder
from keelhaul.config.schema import Model


@pytest.mark.parametrize(
    ("meanwhile", "served"),
    [
        (listing(), [True, False, True]),
        (reply(200, b"<p>Back soon."), [True, False, True]),
        (listing("embed"), [True, True, False]),
    ],
    ids=["an empty list", "no list", "the configured id"],
)
async def test_only_the_configured_id_replaces_the_one_that_servers_agreed_on(meanwhile, served):
    def script(request):
        vectors = {"data": [{"index": 0, "embedding": [1.0, 0.5]}]}
        return reply(200, vectors) if request.method == "POST" else lists[0]

    async def is_served():
        await forwarder._listings.probe(server.url, model)
        with contextlib.suppress(AttemptError):
            return bool(await forwarder.forward(model, Forwarded({"input": "a"}, 1, 1)))
        return False

    lists, seen = [listing("file.gguf"), meanwhile, listing("file.gguf")], []
    async with ScriptedServer(script) as server:
        model = Model("embed", (server.url,), serves="embeddings")
        with contextlib.closing(Forwarder(lambda: [model])) as forwarder:
            while lists:
                seen.append(await is_served())
                del lists[0]
    assert seen == served
