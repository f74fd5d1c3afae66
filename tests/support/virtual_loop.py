"""An event loop for code that does no I/O."""

import asyncio


class VirtualLoop(asyncio.SelectorEventLoop):
    """Skips its waits, so that times are exact on a busy machine."""

    def __init__(self):
        super().__init__()
        self.now = 0.0
        self._selector.select = self._skip

    def time(self):
        return self.now

    def _skip(self, timeout):
        self.now += timeout
        return []
