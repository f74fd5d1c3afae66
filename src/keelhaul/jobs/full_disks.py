"""Why full disks refuse new jobs. Runners compare these words, so every release keeps them."""

NEARLY_FULL, TOO_MANY = "A node's disk is nearly full.", "Too many disks are full or failing."


def stops_only_new_jobs(cause: str | None) -> bool:
    """Whether a node that is unready for this cause still reads, cancels and deletes jobs."""
    return cause in (NEARLY_FULL, TOO_MANY)


def gravest(*causes: str | None) -> str:
    """The first that is not empty, but a lack of room never hides another cause."""
    return min(filter(None, causes), key=stops_only_new_jobs, default="")
