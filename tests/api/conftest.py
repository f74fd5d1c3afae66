import asyncio

import pytest
import uvloop
from support.scripted_api import scripted_api


def pytest_asyncio_loop_factories(config, item):
    return {"uvloop": uvloop.new_event_loop}


@pytest.fixture
async def api():
    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    async with scripted_api() as running:
        yield running
    capacity = running.server.shared.capacity
    held = [capacity.waiters.used, capacity.memory.used]
    assert (errors, held) == ([], [0, 0])
