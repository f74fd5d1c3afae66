"""What each tenant has in flight in one partition."""

from collections import Counter


class Account:
    def __init__(self) -> None:
        self.jobs = Counter[str]()
        # The size of the jobs' requests when unpacked.
        self.text_bytes = Counter[str]()
        self.total_jobs = 0
        self.total_text_bytes = 0

    def add(self, tenant: str, text_bytes: int) -> None:
        self._change(tenant, 1, text_bytes)

    def grow(self, tenant: str, text_bytes: int) -> None:
        self._change(tenant, 0, text_bytes)

    def remove(self, tenant: str, text_bytes: int) -> None:
        self._change(tenant, -1, -text_bytes)
        if not self.jobs[tenant]:
            del self.jobs[tenant], self.text_bytes[tenant]

    def _change(self, tenant: str, jobs: int, text_bytes: int) -> None:
        self.jobs[tenant] += jobs
        self.text_bytes[tenant] += text_bytes
        self.total_jobs += jobs
        self.total_text_bytes += text_bytes
