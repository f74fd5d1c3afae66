"""The refusals that a request can meet."""

# The error codes with which the cluster turns away a request that is itself sound.
TURNED_AWAY = ("busy", "unavailable", "outcome_unknown")


class Problem(Exception):
    """Becomes an RFC 9457 reply. Clients branch on `code`."""

    def __init__(
        self,
        status: int,
        code: str,
        detail: str,
        retry_after_s: float = 0.0,
        offers_wanted: float = 0.0,
    ) -> None:
        super().__init__(detail)
        self.status = status
        self.code = code
        self.detail = detail
        self.retry_after_s = retry_after_s
        # In a leader's `busy`: how many offers it wants to see for each job that it admits.
        self.offers_wanted = offers_wanted


def invalid(detail: str) -> Problem:
    return Problem(422, "invalid_request", detail)


def not_found() -> Problem:
    return Problem(404, "not_found", "There is no such job.")


def unavailable(cause: str) -> Problem:
    return Problem(503, "unavailable", f"{cause} This request did nothing; try another node.")


def conflict(cause: str) -> Problem:
    return Problem(409, "conflict", cause)


def outcome_unknown() -> Problem:
    return Problem(
        504,
        "outcome_unknown",
        "This request may or may not have been saved. Repeat it with the same Idempotency-Key.",
    )


def busy(
    cause: str, retry_after_s: float, *, over_share: bool = False, offers_wanted: float = 0.0
) -> Problem:
    return Problem(429 if over_share else 503, "busy", cause, retry_after_s, offers_wanted)
