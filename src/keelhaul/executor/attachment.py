"""Which of the nodes an executor takes its orders from."""

from keelhaul.leader.protocol import Claim, Invite, Notice, Setback


class Attachment:
    """An executor is connected to every node, and follows the invitation with the highest term."""

    def __init__(self) -> None:
        self.node: str | None = None
        self.invite: Invite | None = None
        self.outbox: list[Notice] = []
        # By key hash: the jobs that failed here, until a leader says that this is committed. The
        # next leader would otherwise run them again.
        self.failures: dict[bytes, tuple[Claim, Setback]] = {}
        self._invites: dict[str, Invite] = {}

    def update(self, node: str, invite: Invite | None) -> bool:
        """Note a node's invitation, or its end. True if the executor must attach afresh."""
        self._invites.pop(node, None)
        if invite is not None:
            self._invites[node] = invite
        before = self.node, self.invite
        best = max(self._invites.items(), key=lambda pair: pair[1].term, default=(None, None))
        self.node, self.invite = best
        if best != before:
            self.outbox = []
        return best != before

    def send_failure(self, claim: Claim, failure: Setback) -> None:
        self.failures[claim.key_hash] = claim, failure
        self.send(failure)

    def send(self, notice: Notice) -> None:
        """With no leader it is dropped, since attaching tells the next one all that it needs."""
        if self.node is not None:
            self.outbox.append(notice)
