"""What to search, and what must come of it."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Case:
    name: str
    switches: str
    # Part of the assertion that must fail. None if all must hold.
    breaks: str | None = None
    # The test suite runs the others.
    large: bool = False
    model: str = "replication.pml"
    # The longest path that the search has room for.
    depth: int = 10_000
    # Keep a hash of each state in its place, which fits in memory but could miss a few states.
    hashed: bool = False


LOST = "committed_entry_is_in_every_later_log"
THIN = "committed_entry_is_on_a_quorum"
ACTS_LATE = "answered_call_does_nothing_more"
LACKS_TEXT, TEXT_STAYS = "kept_job_has_its_text", "no_needless_text_stays"
STALE = "read_is_stale"
TWO_LEADERS = "newest["

HARM = "ONLY_VISIBLE_HARM"
LEAN = "UNSYNCED=0 READS=0"
INHERITING = "N=3 TERMS=3 INHERITS=1 UNSYNCED=0"
THREE_CRASHES = f"N=4 TERMS=1 CRASHES=3 ELECTED=1 OLD_DISKS=0 {LEAN}"
FORGOTTEN = "recovered_node_holds_what_it_acked"
BESIDE = f"N=4 TERMS=1 CRASHES=2 {LEAN} OLD_BESIDE_EMPTY"
# Within their bounds, two safeguards are needed only once this third one is gone too.
UNWARY = "EMPTY_TRUSTS_RECOVERING"
STOP = f"N=3 TERMS=1 ENTRIES=2 ELECTED=2 STOPS=1 {LEAN}"
MISREADS = "old_release_reads_nothing_new"
COMES_BACK = "late_try_creates_nothing"
SERVES_OLD = "old_disk_serves_nothing"
LAST_COPY = "last_copy_stays"
USED_TWICE = "slot_is_used_once"
COPY_ERASES = "copy_erases_nothing"


def bits(nodes):
    return sum(1 << int(node) for node in nodes)


def change(
    before, after, extra="", *, terms=1, entries=4, crashes=1, victims="01234", fillers=0, reads=0
):
    """The switches for a change of voters, each set given as digits. Node 0 leads at first."""
    nodes = f"N={1 + int(max(before + after))} FROM={bits(before)} TO={bits(after)} ELECTED=2"
    log = f"TERMS={terms} ENTRIES={min(entries, 6 // terms)} FILLERS={fillers} READS={reads}"
    return f"{nodes} {log} CRASHES={crashes} VICTIMS={bits(victims)} UNSYNCED=0 {extra}"


def large(name, switches, breaks=None):
    return Case(name, switches, breaks, large=True)


def vast(name, switches):
    return Case(name, switches, large=True, hashed=True)


def executors(name, switches="", breaks=None):
    return Case(name, switches, breaks, model="executors.pml")


def late(name, switches, breaks=None, *, large=False):
    bounds = "" if large else " CALLS=3 TRIES=2"
    return Case(name, switches + bounds, breaks, large, "late_tries.pml", depth=1_000_000)


def lineage(name, switches, breaks=None, *, large=False):
    return Case(name, switches, breaks, large, "lineage.pml", depth=200_000)


def restarts(name, switches, breaks=None, *, large=False):
    return Case(name, switches, breaks, large, "restarts.pml", 20_000_000 if large else 1_000_000)


def rollbacks(name, switches, breaks=None):
    return Case(name, switches, breaks, model="rollbacks.pml", depth=100_000)


def memory_mark(name, switches, breaks=None):
    return Case(name, switches, breaks, model="memory_mark.pml", depth=100_000)


def copies(name, switches, breaks=None, *, large=False):
    return Case(name, switches, breaks, large, "copies.pml", 40_000_000 if large else 100_000)


def versions(name, switches, breaks=None):
    return Case(name, switches, breaks, model="versions.pml", depth=1_000_000)


def quiet(name, switches, breaks=None):
    return Case(name, switches, breaks, model="quiet.pml", depth=1_000_000)


def generations(name, switches, breaks=None, *, large=False):
    return Case(name, switches, breaks, large, "generations.pml", 1_000_000)


def bucket(name, switches, breaks=None, *, large=False):
    return Case(name, switches, breaks, large, "bucket.pml", 1_000_000)


def growth(name, switches, breaks=None, *, large=False):
    return Case(name, switches, breaks, large, "growth.pml")


def audit(name, switches, breaks=None):
    return Case(name, switches, breaks, model="audit.pml", depth=100_000)


def claims(name, switches, breaks=None):
    return Case(name, switches, breaks, model="claims.pml")


def shared_text(name, switches="", breaks=None, *, large=False):
    return Case(f"shared text: {name}", switches, breaks, large, "shared_text.pml", depth=100_000)


def roster(name, switches="", breaks=None, *, large=False):
    return Case(f"roster: {name}", switches, breaks, large, "roster.pml", depth=1_000_000)


MUST_HOLD = [
    shared_text("one leader", "LEADERS=1"),
    shared_text("two leaders", large=True),
    roster("two dealers", "REVISIONS=3"),
    roster("two moves", "MOVES=2 LOSSES=2", large=True),
    Case("3 nodes", "N=3 TERMS=2 CRASHES=1"),
    Case("5 nodes", f"N=5 TERMS=1 CRASHES=1 {LEAN}"),
    Case("an archive ahead of its log", f"N=3 ARCHIVES=1 {LEAN}"),
    Case("an archive and a planned stop", f"{STOP} ARCHIVES=1 CRASHES=1"),
    Case("votes commit a log", f"{INHERITING} CRASHES=0 READS=1"),
    large("votes commit a log, a crash", f"{INHERITING} CRASHES=1 READS=0"),
    large("votes commit a change", change("01", "12", "INHERITS=1", terms=3, crashes=0)),
    large("2 nodes", "N=2 TERMS=2 ENTRIES=2 CRASHES=2"),
    large("3 nodes, 2 crashes", f"N=3 TERMS=2 CRASHES=2 {LEAN}"),
    large("3 nodes, 3 terms", f"N=3 TERMS=3 CRASHES=1 {LEAN}"),
    large("3 nodes, 2 entries", "N=3 TERMS=2 ENTRIES=2 CRASHES=1 UNSYNCED=0"),
    large("4 nodes, reads", "N=4 TERMS=2 CRASHES=1 UNSYNCED=0"),
    large("4 nodes, 2 crashes", f"N=4 TERMS=1 CRASHES=2 {LEAN}"),
    large("3 nodes, 2 crashes, reads", "N=3 TERMS=2 CRASHES=2"),
    # The followers are alike, so between them these two cover any three crashes.
    large("4 nodes, 3 crashes of followers", f"{THREE_CRASHES} VICTIMS={bits('123')}"),
    vast("4 nodes, 3 crashes with the leader", f"{THREE_CRASHES} VICTIMS={bits('012')}"),
    large("5 nodes, 2 terms", f"N=5 TERMS=2 CRASHES=1 {LEAN}"),
    Case("planned stop", f"{STOP} CRASHES=2 VICTIMS=4"),
    large("planned stop, any node", f"{STOP} CRASHES=2"),
    # Likewise, these three cover any three crashes.
    vast("planned stop, 3 of followers", f"{STOP} CRASHES=3 VICTIMS={bits('12')}"),
    vast("planned stop, 3 with the leader", f"{STOP} CRASHES=3 VICTIMS={bits('01')}"),
    vast("planned stop, 3 of all nodes", f"{STOP} CRASHES=3 ONCE_EACH=1"),
    large(
        "planned stop in a change",
        change("012", "023", "STOPS=1 OLD_DISKS=0", crashes=2, victims="2", entries=3),
    ),
    Case("2 to 2 others", change("01", "12")),
    Case("2 to 2 others, reads", change("01", "12", terms=2, crashes=0, reads=1)),
    large("2 to 2 others, other entries", change("01", "12", fillers=1)),
    large("2 to 2 others, 2 crashes", change("01", "12", crashes=2)),
    large("1 to 3, 2 terms", change("0", "012", terms=2)),
    large("3 to 1, 2 terms", change("012", "2", terms=2)),
    large("2 to 3, 2 terms", change("01", "012", terms=2)),
    large("3 to 3, one replaced", change("012", "123")),
    large("3 to 3, one replaced, 2 terms", change("012", "123", terms=2, crashes=0)),
    large("1 to 4, 2 crashes", change("0", "0123", crashes=2, victims="3")),
    large("3 to 3, two replaced", change("012", "234", victims="2", entries=3)),
    large("4 to 5", change("0123", "01234", victims="1", entries=3)),
    large("an old disk beside an empty one", BESIDE),
    executors("two executors"),
    late("late tries", ""),
    late("late tries, a plain caller", "PLAIN"),
    late("late tries, 4 calls", "", large=True),
    late("late tries, plain, 4 calls", "PLAIN", large=True),
    lineage("disks that are put back", ""),
    lineage("the same, 6 entries", "ENTRIES=6", large=True),
    restarts("restarts of 3", "N=3 THAWS"),
    restarts("restarts of 4", "N=4", large=True),
    restarts("restarts of 5", "N=5 STOPPERS=1", large=True),
    rollbacks("old disks in two partitions", ""),
    rollbacks("old disks beside an empty one", "UNMOUNTED"),
    rollbacks("old disks beside a hung worker", "SIX"),
    memory_mark("a mark, with no vouch", ""),
    memory_mark("a mark, on one machine", "ONE_MACHINE MARK_ALONE VOUCH"),
    copies("copies on 3", "N=3"),
    copies("copies on 4", "N=4 LOSSES=1", large=True),
    audit("a node is removed", ""),
    audit("a node is swapped", "SWAP"),
    claims("a clone", ""),
    claims("a rehearsal that adopts", "REHEARSAL"),
    claims("a clone elsewhere, in an outage", "ELSEWHERE MAY_BE_DOWN ADOPTIONS=0"),
    growth("a disk from before a growth", ""),
    growth("its later partitions", "PARTITIONS"),
    versions("an upgrade", ""),
    quiet("quiet followers", ""),
    bucket("uploads by two leaders", "LATE"),
    bucket("late erasures of two jobs", "LATE DELETABLE=2", large=True),
    bucket("no loss without conditions", "LATE DELETABLE=2 NO_CONDITIONS ONLY_LOSS", large=True),
    bucket("a rehearsal beside the bucket", "RESTORE", large=True),
    generations("a key moves twice", ""),
    generations("a key stays, and then moves", "MIDDLE_HOME=0"),
    generations("a key moves, and then stays", "LAST_HOME=1"),
    generations("three tries of a moving key", "TRIES=3", large=True),
]

# Each removes one safeguard, but for those that show a stated limit.
MUST_FAIL = [
    shared_text("one time of expiry", "ONE_TIME", LACKS_TEXT),
    shared_text("live jobs hold nothing", "LIVE_JOBS_HOLD_NOTHING", LACKS_TEXT),
    shared_text("a turn joins an old tree", "JOINS_OLD_TREES", LACKS_TEXT),
    shared_text("a check goes on naming", "GOES_ON_NAMING", LACKS_TEXT),
    shared_text("a check ignores proposals", "IGNORES_PROPOSALS", LACKS_TEXT),
    shared_text("a check precedes the job", "CHECKS_AWAITED", LACKS_TEXT),
    shared_text("an heir takes a noted part", "INHERITS_NOTED", LACKS_TEXT),
    shared_text("an heir takes a checked part", "INHERITS_CHECKED", LACKS_TEXT),
    shared_text("an heir takes an expired part", "INHERITS_EXPIRED", LACKS_TEXT),
    shared_text("no note of new parts", "NO_NOTE_OF_NEW_PARTS", TEXT_STAYS),
    shared_text("a check stops at one part", "STOPS_AT_ONE_PART", TEXT_STAYS),
    roster("1, no stints", "NO_STINTS", USED_TWICE),
    roster("2, no wait for the roster", "FREES_AT_DETACH", USED_TWICE),
    roster("2, no grace period", "NO_GRACE", USED_TWICE),
    roster("5, jobs outlast a stint", "KEEPS_OLD_JOBS", USED_TWICE),
    roster("3, back to an old dealer", "ANY_TERM MOVES=2", USED_TWICE),
    roster("4, no wait for claims", "DEALS_AT_ONCE", USED_TWICE),
    roster("5, leaders ignore it", "LEADERS_IGNORE_ROSTER", USED_TWICE),
    roster("6, no hand-over", "NO_HAND_OVER", "cut_off_dealer_removes_nobody"),
    roster(
        "6, endless hand-overs",
        "SUCCESSOR_HANDS_OVER TERMS=3 LOSSES=0 MOVES=0",
        "dead_holders_are_removed",
    ),
    roster("limit: cut off from all", "CUT_FROM_ALL", USED_TWICE),
    Case("no recovery", f"NO_RECOVERY N=3 {HARM} {LEAN}", LOST),
    Case("later pages show commits", f"LATER_PAGES_COUNT N=3 ARCHIVES=1 {LEAN}", LOST),
    Case("one report fewer", f"FEWER_REPORTS N=3 {HARM} {LEAN}", LOST),
    large("empty disks report", f"TRUST_EMPTY_DISKS {UNWARY} N=4 TERMS=1 CRASHES=2 {LEAN}", THIN),
    Case("recovery forgets the term", f"FORGET_TERM N=3 {LEAN}", TWO_LEADERS),
    Case("no crash vector", f"NO_CRASH_VECTOR N=4 TERMS=1 {LEAN}", THIN),
    large("no second round", f"NO_SECOND_ROUND {UNWARY} {THREE_CRASHES} VICTIMS=6", THIN),
    Case("ack before fsync", "ACK_BEFORE_FSYNC N=3 READS=0", THIN),
    Case("votes ignore positions", f"NO_POSITION_CHECK N=3 CRASHES=0 {LEAN}", LOST),
    Case("no fencing", f"NO_FENCING N=3 CRASHES=0 {LEAN}", LOST),
    Case("a voter skips a term", f"SKIPS_TERMS {INHERITING} CRASHES=0 READS=0", LOST),
    large("an old disk names its term", f"RECOVERING_KNOWS_ITS_TERMS {INHERITING} READS=0", LOST),
    Case("no read round", "NO_READ_ROUND N=3 CRASHES=0", STALE),
    Case("read before the no-op", "READ_BEFORE_NO_OP N=3 CRASHES=0", STALE),
    Case("no witnesses", f"NO_WITNESSES {STOP} CRASHES=2 VICTIMS=4", THIN),
    Case("any one witness", f"ANY_WITNESS {STOP} CRASHES=3 VICTIMS=4", THIN),
    Case("a witness tells all", f"WITNESS_TELLS_EVERY_START {STOP} CRASHES=2 VICTIMS=4", THIN),
    large(
        "a witness outlives a change",
        change(
            "012",
            "023",
            "WITNESS_OUTLIVES_CHANGE STOPS=1 OLD_DISKS=0",
            crashes=2,
            victims="2",
            entries=3,
        ),
        THIN,
    ),
    large(
        "one server at a time",
        change("0123", "01234", "NO_JOINT_STAGE", victims="1", entries=2),
        THIN,
    ),
    Case("recovery by its own membership", change("01", "02", "OWN_MEMBERSHIP"), THIN),
    Case(
        "a learner hears only half",
        change("01", "12", "HALF_FOR_LEARNERS", crashes=2, victims="2"),
        THIN,
    ),
    large(
        "incarnations ignore membership",
        change("0", "0123", "NO_ERAS OLD_DISKS=0", crashes=2, victims="3"),
        THIN,
    ),
    Case(
        "a change before the last commits",
        change("012", "0", f"CHANGE_BEFORE_COMMIT {HARM}", terms=2, crashes=0),
        LOST,
    ),
    executors("a result names no job", "NO_JOB_IN_RECORD", "output_is_for_this_job"),
    executors("a result names no step", "NO_STEP_IN_RECORD", "step_is_committed_once"),
    executors("a loser goes on", "ASSUME_OWN_RESULT_WON", "step_saw_the_committed_output"),
    large("a stand-in is ahead", f"RELAY_IGNORES_POSITION {STOP} CRASHES=2", THIN),
    large("a stand-in has started", f"RELAY_AFTER_A_START {STOP} CRASHES=2", THIN),
    large("an empty disk trusts an old one", f"EMPTY_TRUSTS_RECOVERING {BESIDE}", THIN),
    restarts("too few witnesses", "FEW_WITNESSES N=5 STOPPERS=1", FORGOTTEN, large=True),
    restarts("one witness speaks for all", "ANY_RELAY N=5 STOPPERS=1", FORGOTTEN, large=True),
    lineage("terms only count up", "COUNTED_TERMS", ""),
    lineage("an unknown term passes", "ANY_EARLIER_TERM", ""),
    copies("a needed node skips anything", "SOURCE_IS_ENOUGH", "ended_job_is_on_enough_disks"),
    copies("a word outlives a start", "WORD_OUTLIVES_A_START", "ended_job_is_on_enough_disks"),
    rollbacks("each partition judges alone", "EACH_ALONE", FORGOTTEN),
    rollbacks("no wait for other partitions", "NO_WAIT", FORGOTTEN),
    rollbacks("a verdict on one's own disk only", "ONLY_OWN_DISK", FORGOTTEN),
    rollbacks("with all in reach, no verdict counts", "UNMOUNTED ALL_IN_REACH_TRUST", FORGOTTEN),
    rollbacks("an empty disk counts as present", "UNMOUNTED EMPTY_IS_PRESENT", FORGOTTEN),
    rollbacks("an empty disk gives up on a worker", "UNMOUNTED ANY_DISK_GOES_ON", FORGOTTEN),
    rollbacks("a hung worker's node is ignored", "SIX UNHEARD_ARE_DROPPED", FORGOTTEN),
    rollbacks("reports carry no verdict", "REPORTS_SAY_NOTHING", FORGOTTEN),
    restarts("a vouch lasts", "VOUCH_LASTS N=3 THAWS", FORGOTTEN),
    quiet("the leader's word is not taken", "NO_VOUCHING", "live_peer_stays_in_reach"),
    quiet("a follower wakes only without a leader", "WAKES_LATE", "live_peer_stays_in_reach"),
    quiet("a follower that wakes is not told", "IGNORES_THE_AWAKE", "live_peer_stays_in_reach"),
    quiet("an old word counts as new", "VOUCHES_FOR_NOW", "dead_peer_goes_with_the_leader"),
    quiet("the leader's doubts are ignored", "IGNORES_DOUBTS", "dead_peer_is_missed"),
    versions("old links stay", "NO_GATE", MISREADS),
    versions("old links close at the commit", "GATE_AT_COMMIT", MISREADS),
    versions("only new links are refused", "GATE_ONLY_AT_THE_GREETING", MISREADS),
    bucket("writes have no conditions", "LATE NO_CONDITIONS", "text_stays_erased"),
    bucket("uploads are not announced", "NO_ANNOUNCEMENT", "text_stays_erased"),
    bucket("the archive is read at once", "READS_AT_ONCE", "text_stays_erased"),
    bucket("an upload is not read back", "NO_READING_BACK", "live_jobs_are_kept"),
    bucket("a copy goes before the commit", "DROPS_BEFORE_THE_COMMIT", "live_jobs_are_kept"),
    bucket("unlisted objects are swept", "SWEEPS_THE_UNLISTED ONLY_LOSS", "live_jobs_are_kept"),
    bucket("a rehearsal owns the bucket", "RESTORE LEADERS=1 NO_OWNERS", "live_jobs_are_kept"),
    bucket("expiry leaves no marker", "RESTORE LEADERS=1 NO_MARKER", "restored_jobs_are_kept"),
    audit("a silent node has no text", "SILENCE_IS_NO_TEXT", LAST_COPY),
    audit("a silent node's last word counts", "LAST_WORD_COUNTS", LAST_COPY),
    audit("a swap waits for no audit", "SWAP SWAP_DOES_NOT_WAIT", LAST_COPY),
    audit("only an old node audits a swap", "SWAP OLD_NODE_IS_ENOUGH", LAST_COPY),
    claims("a new leader hardly waits", "GRACE=1", COPY_ERASES),
    claims("an old entry is claimed again", "NO_NEW_ENTRY", COPY_ERASES),
    claims("a list from within the wait counts", "OLD_LIST_COUNTS", COPY_ERASES),
    claims("a claim names no hosts", "NO_HOSTS ELSEWHERE MAY_BE_DOWN ADOPTIONS=0", COPY_ERASES),
    generations("no fence", "NO_FENCE", COMES_BACK),
    generations("the fence stops only arrivals", "FENCE_ONLY_ON_ARRIVAL", COMES_BACK),
    generations("a replica before the fence", "ANY_REPLICA_WILL_DO", COMES_BACK),
    generations("only the last home is asked", "ONLY_THE_LAST_HOME", COMES_BACK),
    generations("a deletion stays behind", "DELETION_STAYS_BEHIND", COMES_BACK),
    growth("any answer will do", "ANY_ANSWER", SERVES_OLD),
    growth("any majority of the file will do", "ANY_MAJORITY", SERVES_OLD, large=True),
    growth("one node may be silent", "ALL_BUT_ONE", SERVES_OLD, large=True),
    growth("a learner's answer will do", "LEARNER_ANSWERS", SERVES_OLD, large=True),
    growth("one of two does not ask", "TWO_DO_NOT_ASK", SERVES_OLD, large=True),
    growth("an empty member does not ask", "EMPTY_DOES_NOT_ASK", SERVES_OLD, large=True),
    growth("a log overrules the file", "LOG_OVERRULES PARTITIONS", SERVES_OLD),
    growth("learners are not asked", "LEARNERS_NOT_ASKED PARTITIONS", SERVES_OLD, large=True),
    late("doubt is forgotten", "FORGET_DOUBT", "refusal_did_nothing"),
    late("any 404 is a deletion", "ANY_404", "confirmed_deletion"),
    late("a submit names no deletion", "NO_FOLLOWS", ACTS_LATE),
    late("a change names no version", "NO_VERSION", ACTS_LATE),
    late("a tag call has no bound", "NO_BOUND", ACTS_LATE),
    late("any node renews a name", "NODE_RENEWS", ACTS_LATE),
    late("no look for a hang-up", "PLAIN NO_CHECK", ACTS_LATE),
    late("one look for a hang-up", "PLAIN CHECK_FIRST", ACTS_LATE),
    late("reached: a key is used again", "NO_REUSE", "no_key_is_used_again"),
    late("limit: a late hang-up", "PLAIN LATE_HANG_UP", ACTS_LATE),
    late("limit: later than retention", "EXPIRY", ACTS_LATE),
    claims("limit: a clone in an outage", "MAY_BE_DOWN ADOPTIONS=0", COPY_ERASES),
    claims("limit: adopting in an outage", "REHEARSAL MAY_BE_DOWN", COPY_ERASES),
    growth("limit: an old disk and file", "OLD_FILE", SERVES_OLD, large=True),
    restarts("limit: a bare majority", "BARE_MAJORITY N=3", FORGOTTEN),
    memory_mark("limit: a mark alone", "MARK_ALONE", FORGOTTEN),
    memory_mark("limit: a mark and a true vouch", "VOUCH", FORGOTTEN),
    restarts("limit: a planned stop of all", "STOP_OF_ALL N=3", FORGOTTEN),
    restarts(
        "limit: an empty disk of five",
        "EMPTY_TRUSTS_RECOVERING N=5 STOPPERS=1",
        FORGOTTEN,
        large=True,
    ),
    restarts(
        "limit: a known old disk of five",
        "KNOWN_OLD_TRUSTS_RECOVERING N=5 STOPPERS=0",
        FORGOTTEN,
        large=True,
    ),
    restarts("limit: two old disks of four", "TWO_OLD N=4", FORGOTTEN, large=True),
    large("limit: old and lost disks", f"OLD_DISK_OVERLAPS N=4 TERMS=1 CRASHES=2 {LEAN}", THIN),
]

CASES = MUST_HOLD + MUST_FAIL
