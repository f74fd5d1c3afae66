import pytest
from support.scripted_api import scripted_api


@pytest.fixture
async def api():
    async with scripted_api() as running:
        yield running
