/*
 * One shard of the replication protocol: elections, commits, reads, crashes and lost disks.
 * Run it with spec/check.py; docs/replication.md explains the protocol.
 *
 * Three abstractions keep it small enough to search whole:
 *
 * - A log is its position. Each term has one owner (asserted), who only appends, so the last
 *   entry names the whole log, and `base` says on which log each term was founded.
 * - Requests are never lost or consumed. A node may at any time adopt any higher term or
 *   position that ever existed, which covers every delayed, repeated or reordered Append,
 *   Fetch and request for votes, also from a node that has since died.
 * - A reply (vote, ack or report) lands in the asker's tally at once, but the asker may act on
 *   its tally at any later time, after the sender has moved on, crashed or lost its disk.
 *
 * Timers, pre-vote and serials only ever hold a step back, so they are left out: every old
 * disk here is one that went undetected.
 */

#ifndef N
#define N 3         /* nodes */
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 1   /* in each term, counting the owner's no-op */
#endif
#ifndef CRASHES
#define CRASHES 1   /* in all; each may leave the disk intact, empty or old */
#endif
#ifndef READS
#define READS 1     /* 0 leaves reads out */
#endif
#ifndef UNSYNCED
#define UNSYNCED 1  /* 0 syncs each write at once, except what an owner appends */
#endif

#ifndef ELECTED
#define ELECTED 0   /* 1 starts with node 0 as the owner of term 1 */
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 1
#endif

#define QUORUM (N / 2 + 1)
#ifdef FEWER_REPORTS
#define REPORTS ((N + 1) / 2 - 1)
#else
#define REPORTS ((N + 1) / 2)
#endif

/* Positions are numbered in their order: 0 is the empty log, then each term's entries. */
#define term_of(p) (((p) + ENTRIES - 1) / ENTRIES)
#define no_op(t) (((t) - 1) * ENTRIES + 1)

#define known(n, m) node[n].incarnations[m]
#define synced(n) (node[n].term == node[n].disk_term && node[n].position == node[n].disk_position)
#define is_up(n) (node[n].role >= FOLLOWER)

#define STARTING 0      /* recovering, and has yet to pick its incarnation */
#define POLLING 1       /* recovering, and gathering reports */
#define CATCHING_UP 2   /* recovering, with enough reports */
#define FOLLOWER 3
#define CANDIDATE 4
#define OWNER 5

#define INTACT 0
#define EMPTY 1
#define OLD 2           /* the protocol cannot tell this from INTACT */

typedef Node {
    byte role = FOLLOWER;
    byte term, position;
    byte disk_term, disk_position;
    byte disk;                  /* what the last crash did to it, until the node has recovered */
    byte commit;                /* as owner */
    byte incarnations[N];       /* the crash vector */
    byte tally[N];              /* 0, or 1 + the position in each node's vote, ack or report */
    bool confirmed[N]           /* who lives on since its report */
}
Node node[N];

/* History, which no node can see. */
byte candidate[TERMS + 1];      /* the only node that may stand in each term */
bool announced[TERMS + 1];
byte base[TERMS + 1];           /* the winner's position when it won */
byte newest[TERMS + 1];         /* the last position written in each term; 0 if nobody won it */
byte committed;                 /* the highest position that any owner has committed */
byte crashes;

/* One read, at any node: the term that it trusts, `committed` at its start, and who has echoed it. */
byte read_term, read_floor, witnesses;
bool owner_echoed, read_is_stale;

byte a, b;                      /* the choices of one step; 0 between steps */
hidden byte i, j, count, walk, highest, copies, committed_entry_is_in_every_later_log;

inline forget_replies(n) {
    for (i : 0 .. N - 1) { node[n].tally[i] = 0; node[n].confirmed[i] = false }
    node[n].commit = 0
}

inline sync(n) {
    node[n].disk_term = node[n].term;
    node[n].disk_position = node[n].position
}

inline written(n) {
    if :: !UNSYNCED -> sync(n) :: else fi
}

inline raise_term(n, t) {
    if
    :: t > node[n].term ->
        node[n].term = t;
        if :: is_up(n) -> node[n].role = FOLLOWER; forget_replies(n) :: else fi
    :: else
    fi
}

/* Node n reads the crash vector on a frame from m, and drops what earlier lives told it. */
inline merge_vector(n, m) {
#ifndef NO_CRASH_VECTOR
    for (i : 0 .. N - 1) {
        if
        :: i != n && known(m, i) > known(n, i) ->
            known(n, i) = known(m, i);
            node[n].tally[i] = 0;
            node[n].confirmed[i] = false
        :: else
        fi
    }
#else
    skip
#endif
}

inline count_tally(n, least) {
    count = 0;
    for (i : 0 .. N - 1) { count = count + (node[n].tally[i] > least) }
}

inline assert_log_holds(log, entry) {
    walk = log;
    do :: term_of(walk) > term_of(entry) -> walk = base[term_of(walk)] :: else -> break od;
    committed_entry_is_in_every_later_log = term_of(walk) == term_of(entry) && walk >= entry;
    assert(committed_entry_is_in_every_later_log)
}

/* A committed entry stays on a quorum of disks, counting those that are yet to be refilled. */
inline assert_durable() {
#ifndef ONLY_VISIBLE_HARM
    copies = 0;
    for (i : 0 .. N - 1) {
        copies = copies + (node[i].disk_position >= committed || node[i].disk != INTACT)
    }
    assert(copies >= QUORUM)
#else
    skip
#endif
}

/* ---- Elections ---- */

inline campaign(n, t) {
    raise_term(n, t);
    node[n].role = CANDIDATE;
    announced[t] = true;
    written(n)
}

#define may_vote(m) (is_up(m) && synced(m))
#ifdef NO_POSITION_CHECK
#define vote_counts(n, m) true
#else
#define vote_counts(n, m) (node[n].position >= node[m].position)
#endif

inline take_office(n) {
    assert(newest[node[n].term] == 0);      /* one owner a term */
    if
    :: term_of(committed) < node[n].term ->
        highest = node[n].position;
        assert_log_holds(highest, committed)
    :: else
    fi;
    forget_replies(n);
    node[n].role = OWNER;
    base[node[n].term] = node[n].position;
    node[n].position = no_op(node[n].term);
    newest[node[n].term] = node[n].position
}

/* ---- Commits and reads ---- */

#ifdef ACK_BEFORE_FSYNC
#define may_ack(m) is_up(m)
#else
#define may_ack(m) (is_up(m) && synced(m))
#endif
#ifdef NO_FENCING
#define ack_counts(n, m) (term_of(node[m].position) == node[n].term)
#else
#define ack_counts(n, m) (term_of(node[m].position) == node[n].term && node[m].term == node[n].term)
#endif

inline commit_through(n, p) {
    node[n].commit = p;
    for (j : node[n].term + 1 .. TERMS) {
        if :: newest[j] -> assert_log_holds(base[j], p) :: else fi
    }
    if :: p > committed -> committed = p :: else fi;
    assert_durable()
}

/* A read is followed only if the first commit of its term would not already cover it. */
#ifdef READ_BEFORE_NO_OP
#define may_read(n) true
#define may_be_stale(t) true
#else
#define may_read(n) (node[n].commit > 0)
#define may_be_stale(t) (no_op(t) < committed)
#endif

inline echo_read(n) {
    witnesses = witnesses | 1 << n;
    if
    :: node[n].role == OWNER && may_read(n) ->
        owner_echoed = true;
        read_is_stale = node[n].commit < read_floor
    :: else
    fi;
    count = 0;
    for (i : 0 .. N - 1) { count = count + (witnesses >> i & 1) }
#ifdef NO_READ_ROUND
    count = N;
#endif
    if :: owner_echoed && count >= QUORUM -> assert(!read_is_stale) :: else fi
}

/* ---- Crashes and recovery ---- */

inline restart(n) {
    crashes++;
#ifndef NO_SECOND_ROUND
    for (i : 0 .. N - 1) {
        if :: node[i].role == POLLING -> node[i].confirmed[n] = false :: else fi
    }
#endif
    forget_replies(n);
    node[n].term = node[n].disk_term;
    node[n].position = node[n].disk_position;
#ifdef NO_RECOVERY
    node[n].role = FOLLOWER;
    node[n].disk = INTACT
#else
    node[n].role = STARTING
#endif
}

inline roll_back(n, kind, t, p) {
    node[n].disk = kind;
    node[n].disk_term = t;
    node[n].disk_position = p;
    for (i : 0 .. N - 1) { known(n, i) = 0 }
}

/* The stated limit: an undetected old disk never overlaps another node's lost disk. */
#define other_is(n, m, kind) (m < N && m != n && node[m % N].disk == kind)
#define another_is(n, kind) (other_is(n, 0, kind) || other_is(n, 1, kind) || \
    other_is(n, 2, kind) || other_is(n, 3, kind) || other_is(n, 4, kind))
#ifdef OLD_DISK_OVERLAPS
#define may_empty(n) true
#define may_age(n) true
#else
#define may_empty(n) (!another_is(n, OLD))
#define may_age(n) (!another_is(n, OLD) && !another_is(n, EMPTY))
#endif

#ifdef TRUST_EMPTY_DISKS
#define trusted(m) true
#else
#define trusted(m) (node[m].disk != EMPTY)
#endif

/* The first poll, answered by trusted nodes that know of no incarnation of n above h. */
inline pick_incarnation(n, h) {
    count = 0;
    highest = known(n, n);
    for (i : 0 .. N - 1) {
        if
        :: i != n && trusted(i) && known(i, n) <= h ->
            count++;
            if :: known(i, n) > highest -> highest = known(i, n) :: else fi
        :: else
        fi
    }
    if
    :: count >= REPORTS -> known(n, n) = highest + 1; node[n].role = POLLING
    :: else
    fi
}

inline report(n, m) {
    merge_vector(m, n);
    merge_vector(n, m);
#ifndef FORGET_TERM
    highest = node[m].term;
    raise_term(n, highest);
#endif
    written(n);
    node[n].tally[m] = 1 + node[m].position;
    node[n].confirmed[m] = true
}

/* The second round. A reporter that has restarted since its report cannot answer it. */
inline close_poll(n) {
    count = 0;
    for (i : 0 .. N - 1) { count = count + node[n].confirmed[i] }
    if
    :: count >= REPORTS ->
        node[n].role = CATCHING_UP;
        for (i : 0 .. N - 1) {
            node[n].tally[i] = node[n].tally[i] * node[n].confirmed[i];
            node[n].confirmed[i] = false
        }
    :: else
    fi
}

inline finish_recovery(n) {
    count = 0;
    for (i : 0 .. N - 1) {
        count = count + (node[n].tally[i] > 0 && node[n].tally[i] <= 1 + node[n].position)
    }
    if
    :: count >= REPORTS ->
        forget_replies(n);
        node[n].role = FOLLOWER;
        node[n].disk = INTACT;
        assert_durable()
    :: else
    fi
}

/* A frame from a life that the receiver knows to be over is dropped. */
#define hears(n, m) (known(m, m) >= known(n, m))

/* ---- The steps. Each is one atomic choice of node `me`, for a term, position or node x. ---- */

#define LEARN_TERM(x) x <= TERMS && x > node[me].term && announced[x] -> \
    raise_term(me, x); written(me)

#define ADOPT_LOG(x) x <= TERMS * ENTRIES && x > node[me].position && x <= newest[term_of(x)] -> \
    raise_term(me, term_of(x)); node[me].position = x; written(me)

#define CAMPAIGN(x) x <= TERMS && x > node[me].term && candidate[x] == me && is_up(me) -> \
    campaign(me, x)

#define GET_VOTE(x) node[me].role == CANDIDATE && x < N && hears(me, x) && may_vote(x) && \
    node[x].term == node[me].term && vote_counts(me, x) -> \
    merge_vector(me, x); node[me].tally[x] = 1

#define GET_ACK(x) node[me].role == OWNER && x < N && hears(me, x) && may_ack(x) && \
    ack_counts(me, x) -> \
    merge_vector(me, x); node[me].tally[x] = 1 + node[x].position

#define BEGIN_READ(x) READS && me == 0 && !read_term && 0 < x && x <= TERMS && may_be_stale(x) -> \
    read_term = x; read_floor = committed

#define COMMIT(x) node[me].role == OWNER && term_of(x) == node[me].term && x > node[me].commit -> \
    count_tally(me, x); if :: count >= QUORUM -> commit_through(me, x) :: else fi

#define PICK_INCARNATION(x) node[me].role == STARTING && x < CRASHES -> pick_incarnation(me, x)

#define GET_REPORT(x) node[me].role == POLLING && x < N && x != me && hears(me, x) && \
    hears(x, me) && trusted(x) && synced(x) -> report(me, x)

#define each(STEP) d_step { STEP(0) } :: d_step { STEP(1) } :: d_step { STEP(2) } \
    :: d_step { STEP(3) } :: d_step { STEP(4) }
#if N > 5 || TERMS * ENTRIES > 4 || CRASHES > 5
#error each() counts only to 4
#endif

#define choose(x, last) do :: x < (last) -> x++ :: break od; skip

proctype Replica(byte me) {
end:
    do
    :: d_step { !synced(me) -> sync(me) }
    :: each(LEARN_TERM)
    :: each(ADOPT_LOG)

    :: each(CAMPAIGN)
    :: each(GET_VOTE)
    :: d_step {
        node[me].role == CANDIDATE && node[me].tally[me] ->
        count_tally(me, 0);
        if :: count >= QUORUM -> take_office(me) :: else fi
    }

    :: d_step {
        node[me].role == OWNER && node[me].position < node[me].term * ENTRIES ->
        node[me].position++;
        newest[node[me].term]++
    }
    :: each(GET_ACK)
    :: each(COMMIT)

    :: each(BEGIN_READ)
    :: d_step { read_term && is_up(me) && node[me].term == read_term -> echo_read(me) }

    /* Nodes that never stand are alike, so it is enough to crash the first few of them. */
    :: atomic {
        crashes < CRASHES && me <= TERMS + crashes ->
        if
        :: d_step { restart(me) }
        :: d_step { may_empty(me) -> roll_back(me, EMPTY, 0, 0); restart(me) }
        :: OLD_DISKS && may_age(me) ->
            choose(a, node[me].disk_term);
            choose(b, node[me].disk_position);
            d_step {
                if
                :: (a == 0 || announced[a]) && term_of(b) <= a && b <= newest[term_of(b)] ->
                    roll_back(me, OLD, a, b);
                    restart(me)
                :: else
                fi;
                a = 0;
                b = 0
            }
        fi
    }
    :: each(PICK_INCARNATION)
    :: each(GET_REPORT)
    :: d_step { node[me].role == POLLING -> close_poll(me) }
    :: d_step { node[me].role == CATCHING_UP && synced(me) -> finish_recovery(me) }
    od
}

init {
    atomic {
        /* Every way to deal the terms to nodes, up to renaming the nodes. */
        for (b : 1 .. TERMS) {
            choose(candidate[b], (b <= N -> b - 1 : N - 1))
        }
        for (b : 0 .. N - 1) {
            node[b].term = ELECTED;
            sync(b);
            run Replica(b)
        }
        if :: ELECTED -> announced[1] = true; take_office(0) :: else fi;
        b = 0
    }
}
