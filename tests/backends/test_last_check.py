"""The driver is asked just before a request is written, on a new connection or an idle one."""

from support.scripted_server import ScriptedServer, answering, until


async def test_a_request_that_is_refused_at_the_last_moment_is_not_written(harness):
    async with ScriptedServer(lambda request: answering("Hi")) as server:
        for answered in range(2):
            refused = []
            harness.client.may_send = refused.append
            attempt = harness.send(server.url)
            await until(refused.__len__)
            harness.client.may_send = lambda attempt: True
            assert (await harness.run(server.url)).text == "Hi"
            harness.client.close(attempt)
            assert len(server.requests) == answered + 1 and attempt not in harness.outcomes
