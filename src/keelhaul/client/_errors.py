"""What the client raises.

KeelhaulError
├── ApiError             the cluster said no; has `status`, `code` and `detail`
│   ├── InvalidRequest   fix the request
│   ├── Denied           fix the key
│   ├── NotFound
│   └── Busy             still overloaded when patience ran out; nothing was created
├── Unavailable          no node could answer; the request that failed changed nothing
├── OutcomeUnknown       it may have been saved; repeat it with `idempotency_key`
├── JobFailed            `run` only; has `job`
└── WaitTimeout          the job goes on; has `job`
"""

from keelhaul.api.shapes import ProblemDetails
from keelhaul.jobs.view import Job


class KeelhaulError(Exception):
    # Set by `run` if its job was accepted before the error. That job goes on.
    job_id: str | None = None


class ApiError(KeelhaulError):
    def __init__(
        self,
        status: int,
        code: str,
        detail: str,
        retry_after_s: float = 0.0,
        members: dict[str, str] | None = None,
    ) -> None:
        super().__init__(status, code, detail, retry_after_s, members)
        self.status = status
        self.code = code
        self.detail = detail
        self.retry_after_s = retry_after_s
        # The values that the refusal asks its caller to send back.
        self.members = members or {}

    def __str__(self) -> str:
        return f"{self.detail} ({self.status} {self.code})"


class InvalidRequest(ApiError):
    pass


class Denied(ApiError):
    pass


class NotFound(ApiError):
    pass


class Busy(ApiError):
    pass


class Unavailable(KeelhaulError):
    pass


class OutcomeUnknown(KeelhaulError):
    def __init__(self, cause: str, idempotency_key: str | None) -> None:
        super().__init__(cause, idempotency_key)
        self.cause = cause
        self.idempotency_key = idempotency_key

    def __str__(self) -> str:
        key = f" with idempotency key {self.idempotency_key!r}" if self.idempotency_key else ""
        return f"The request may or may not have been saved. Repeat it{key}. {self.cause}"


class _AboutJob(KeelhaulError):
    def __init__(self, job: Job) -> None:
        super().__init__(job)
        self.job = job


class JobFailed(_AboutJob):
    def __str__(self) -> str:
        error = self.job.error
        return f"Job {self.job.id} failed" + (f": {error.message} ({error.code})" if error else "")


class WaitTimeout(_AboutJob):
    def __str__(self) -> str:
        return f"Job {self.job.id} is still {self.job.status}."


def error_for(status: int, problem: ProblemDetails, retry_after_s: float) -> ApiError:
    by_status: dict[int, type[ApiError]] = {401: Denied, 403: Denied, 404: NotFound}
    by_status |= dict.fromkeys((400, 409, 413, 415, 422), InvalidRequest)
    kind = Busy if problem.code in ("busy", "quota_exceeded") else by_status.get(status, ApiError)
    members = {"follows": problem.follows, "through": problem.through}
    given = {name: value for name, value in members.items() if value}
    return kind(status, problem.code, problem.detail, retry_after_s, given)
