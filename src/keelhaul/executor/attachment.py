"""An executor's side of one partition: which node leads it, and what is on its way there."""

from collections.abc import Callable
from dataclasses import dataclass

from keelhaul.admission.output_window import OutputWindow
from keelhaul.executor.audience import DraftOutbox
from keelhaul.jobs.records import Accepted
from keelhaul.leader.protocol import Claim, Invite, Notice, Output, Setback

# The partition whose leader deals the slots.
DEALER = 0


@dataclass(slots=True)
class JobCounts:
    normal: int = 0
    background: int = 0
    # Of either kind.
    graphs: int = 0

    def add(self, job: Accepted, count: int) -> None:
        self.normal += count * (not job.is_background)
        self.background += count * job.is_background
        self.graphs += count * job.may_be_wide


class Attachment:
    """An executor is connected to every node, and follows the invitation with the highest term."""

    def __init__(self) -> None:
        self.node: str | None = None
        self.invite: Invite | None = None
        # Invitations of earlier terms are passed over.
        self.least_term = 0
        self.led_at = 0.0
        # From the leader's latest ping.
        self.echo, self.economizes = 0.0, False
        self.counts = JobCounts()
        # The driver sets this. A leader whose link is on standby is told only what is urgent.
        self.is_on_standby: Callable[[], bool] = bool
        self.outbox: list[Notice] = []
        # Each partition has its own, so that one with no leader holds up no other's outputs.
        self.window = OutputWindow[Output]()
        # Provisional text, by the process that it is for. The driver clears it.
        self.drafts = DraftOutbox()
        # By key hash: the jobs that failed here, until a leader says that this is committed. The
        # next leader would otherwise run them again.
        self.failures: dict[bytes, tuple[Claim, Setback]] = {}
        self._invites: dict[str, Invite] = {}

    @property
    def is_invited(self) -> bool:
        return bool(self._invites)

    def note_invite(self, node: str, invite: Invite | None) -> None:
        """None stands for the end of that node's invitation."""
        self._invites.pop(node, None)
        if invite is not None:
            self._invites[node] = invite

    def choose_leader(self) -> bool:
        """True if the executor has lost its leader, or must attach afresh."""
        usable = [pair for pair in self._invites.items() if pair[1].term >= self.least_term]
        best = max(usable, key=lambda pair: pair[1].term, default=(None, None))
        if best == (self.node, self.invite):
            return False
        self.node, self.invite = best
        self.outbox, self.window, self.economizes = [], OutputWindow(), False
        return True

    def send_failure(self, claim: Claim, failure: Setback) -> None:
        self.failures[claim.key_hash] = claim, failure
        self.send(failure)

    def send(self, notice: Notice) -> None:
        """With no leader it is dropped, since attaching tells the next one all that it needs."""
        if self.node is not None:
            self.outbox.append(notice)
