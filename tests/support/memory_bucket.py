"""A bucket in memory whose requests can fail, be garbled, or land again later."""

from contextlib import suppress

from obstore.exceptions import BaseError, GenericError
from obstore.store import MemoryStore


class FaultyStore:
    """Each request goes wrong with probability `fault_rate`."""

    def __init__(self, rng):
        self.fault_rate = 0.0
        self.objects = MemoryStore()
        self._rng, self._late = rng, []

    def __getattr__(self, name):
        self._may_fail()
        return getattr(self.objects, name)

    def put(self, name, content, **options):
        self._late.append((name, content, options))
        self._may_fail()
        if options["mode"] == "create" and "/uploads/" in name and self._is_unlucky():
            content = content[:-1]
        written = self.objects.put(name, content, **options)
        self._may_fail()
        return written

    def repeat_writes(self):
        """Every write so far arrives once more, newest first. None revives a removed object."""
        present = self.contents()
        for name, content, options in reversed(self._late):
            with suppress(BaseError):
                if name in present:
                    self.objects.put(name, content, **options)

    def contents(self):
        return {
            each["path"]: bytes(self.objects.get(each["path"]).bytes())
            for each in self.objects.list().collect()
        }

    def _is_unlucky(self):
        return self._rng.random() < self.fault_rate

    def _may_fail(self):
        if self._is_unlucky():
            raise GenericError("planted")
