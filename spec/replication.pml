/*
 * One shard of the replication protocol: elections, commits, reads, crashes, lost disks, a
 * planned restart and a change of membership.
 * Run it with spec/check.py; docs/architecture.md explains the protocol.
 *
 * Three abstractions keep it small enough to search whole:
 *
 * - A log is its position. Each term has one leader (asserted), who only appends, so the last
 *   entry names the whole log, and `base` says on which log each term was founded.
 * - Requests are never lost or consumed. A node may at any time adopt any higher term or
 *   position that ever existed, which covers every delayed, repeated or reordered Append,
 *   Fetch and request for votes, also from a node that has since died.
 * - A reply (vote, ack or report) lands in the asker's tally at once, but the asker may act on
 *   its tally at any later time, after the sender has moved on, crashed or lost its disk.
 *
 * Timers, pre-vote and serials only ever hold a step back, so they are left out: every old
 * disk here is one that went undetected. A node that joins starts as a learner that recovered
 * when the log was empty, which is the least that one can know. A node that is removed is never
 * told, and goes on as far as the protocol lets it.
 */

#ifndef N
#define N 3         /* nodes */
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 1   /* in each term, counting the leader's no-op */
#endif
#ifndef CRASHES
#define CRASHES 1   /* in all; each may leave the disk intact, empty or old */
#endif
#ifndef READS
#define READS 1     /* 0 leaves reads out */
#endif
#ifndef UNSYNCED
#define UNSYNCED 1  /* 0 syncs each write at once, except what a leader appends */
#endif

#ifndef ELECTED
#define ELECTED 0   /* 1 starts with node 0 as the leader of term 1, and 2 with its no-op committed */
#endif
#ifndef OLD_DISKS
#define OLD_DISKS 1
#endif

#ifndef FILLERS
#define FILLERS 1   /* 0 allows ordinary entries only after the change of membership */
#endif
#ifndef STOPS
#define STOPS 0     /* 1 lets one of the crashes be a planned stop */
#endif

#ifndef ARCHIVES
#define ARCHIVES 0  /* 1 checks that a node may commit as far as its archive reached at its start */
#endif

#ifndef INHERITS
#define INHERITS 0  /* 1 lets the votes commit the winner's log, as on slow disks */
#endif

/* The voters before and after the change of membership, as sets of bits. */
#define EVERYONE ((1 << N) - 1)
#ifndef FROM
#define FROM EVERYONE
#define TO EVERYONE
#endif
#define CHANGES (FROM != TO)
#ifndef VICTIMS
#define VICTIMS EVERYONE    /* who may crash; fewer make a counterexample quicker to find */
#endif
#ifndef ONCE_EACH
#define ONCE_EACH 0         /* 1 lets no node crash twice */
#endif

/* The membership in force in a log is that of its last entry, committed or not. */
#define BEFORE 0
#define JOINT 1
#define AFTER 2

#define has(set, n) ((set) >> (n) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define majority_of(voters, set) (2 * size((set) & voters) > size(voters))
#define is_quorum(set, stage) \
    ((stage == AFTER || majority_of(FROM, set)) && (stage == BEFORE || majority_of(TO, set)))

/*
 * Whether the reporters of node n meet every majority of the voters, and the reporters of each of
 * its other starts. A sole voter has only its disk.
 */
#ifdef FEWER_REPORTS
#define half_of(voters, n, set) (2 * (size((set) & voters) + 1) >= size(voters))
#elif defined(HALF_FOR_LEARNERS)
#define half_of(voters, n, set) (2 * size((set) & voters) >= size(voters))
#else
#define half_of(voters, n, set) (2 * size((set) & voters) + has(voters, n) > size(voters))
#endif
#define meets(voters, n, set) (voters == 1 << n -> node[n].disk != EMPTY : half_of(voters, n, set))
#define enough_reports(n, set, stage) \
    ((stage == AFTER || meets(FROM, n, set)) && (stage == BEFORE || meets(TO, n, set)))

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
#define LEADER 5

#define INTACT 0
#define EMPTY 1
#define OLD 2           /* the protocol cannot tell this from INTACT */

typedef Node {
    byte role = FOLLOWER;
    byte term, position;
    byte disk_term, disk_position;
    byte left_term;             /* in memory: its term before this one, if it was up in that */
    byte disk;                  /* what the last crash did to it, until the node has recovered */
    byte commit;                /* as leader */
    byte incarnations[N];       /* the crash vector */
    byte tally[N];              /* 0, or 1 + the position in each node's vote, ack or report */
    bool confirmed[N];          /* who lives on since its report */
    bool as_stopped;            /* its disk is, or is a copy of, the one of the planned stop */
    byte successor;             /* as witness, in memory: 0, UNBOUND or the incarnation that followed */
    byte attested;              /* the witnesses that named this incarnation */
    byte relayed;               /* the reporters that had heard of no start since the planned stop */
    byte shaky;                 /* as an empty disk: the reporters that were recovering */
    byte archived;              /* the most that its archive can show to be committed */
    byte stage_at_start         /* only for the switch OWN_MEMBERSHIP */
}
Node node[N];

/* History, which no node can see. */
byte candidate[TERMS + 1];      /* the only node that may stand in each term */
bool announced[TERMS + 1];
byte base[TERMS + 1];           /* the winner's position when it won */
byte newest[TERMS + 1];         /* the last position written in each term; 0 if nobody won it */
byte committed;                 /* the highest position that any leader has committed */
byte crashes;
byte spent;                     /* the nodes that may crash no more */
byte stage_of[TERMS * ENTRIES + 1];     /* the membership in force at each position */
byte used[N];                   /* each node's incarnations so far, which random bits keep apart */

/* The planned stop: who made it, what its disk then held, and the witnesses that it named. */
#define UNBOUND 255
byte stopper = N, stop_term, stop_position, stop_witnesses;
#define stage(n) stage_of[node[n].position]

/* One read, at any node: the term that it trusts, `committed` at its start, and who has echoed it. */
byte read_term, read_floor, read_stage, echoes;
bool leader_echoed, read_is_stale;

byte a, b;                      /* the choices of one step; 0 between steps */
hidden byte i, j, set, walk, highest;
hidden byte committed_entry_is_in_every_later_log, committed_entry_is_on_a_quorum;

inline forget_replies(n) {
    for (i : 0 .. N - 1) { node[n].tally[i] = 0; node[n].confirmed[i] = false }
    node[n].commit = 0;
    node[n].attested = 0;
    node[n].relayed = 0;
    node[n].shaky = 0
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
#ifdef RECOVERING_KNOWS_ITS_TERMS
        node[n].left_term = node[n].term;
#else
        node[n].left_term = (INHERITS && is_up(n) -> node[n].term : 0);
#endif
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
            node[n].confirmed[i] = false;
            if
            :: i == stopper && node[n].successor == UNBOUND -> node[n].successor = known(n, i)
#ifdef WITNESS_TELLS_EVERY_START
            :: i == stopper && node[n].successor % UNBOUND -> node[n].successor = known(n, i)
#else
            :: i == stopper && node[n].successor < known(n, i) -> node[n].successor = 0
#endif
            :: else
            fi
        :: else
        fi
    }
#else
    skip
#endif
}

inline tally_above(n, least) {
    set = 0;
    for (i : 0 .. N - 1) { set = set | (node[n].tally[i] > least) << i }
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
    set = 0;
    for (i : 0 .. N - 1) {
        set = set | (node[i].disk_position >= committed || node[i].disk != INTACT) << i
    }
    committed_entry_is_on_a_quorum =
        (stage_of[committed] == BEFORE -> majority_of(FROM, set) : majority_of(TO, set));
    assert(committed_entry_is_on_a_quorum)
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

/* A voter that came straight from the term of its last entry has helped no term in between to win. */
#ifdef SKIPS_TERMS
#define pledged(m) node[m].position
#else
#define pledged(m) (node[m].left_term == term_of(node[m].position) -> node[m].position : 0)
#endif

inline take_office(n) {
    assert(newest[node[n].term] == 0);      /* one leader a term */
    if
    :: term_of(committed) < node[n].term ->
        highest = node[n].position;
        assert_log_holds(highest, committed)
    :: else
    fi;
    forget_replies(n);
    node[n].role = LEADER;
    base[node[n].term] = node[n].position;
    stage_of[no_op(node[n].term)] = stage(n);
    node[n].position = no_op(node[n].term);
    newest[node[n].term] = node[n].position
}

/* ---- Appends and changes of membership ---- */

#define may_append(n) (node[n].role == LEADER && node[n].position < node[n].term * ENTRIES)

/* An entry of the leader's own term, and the last change, must be committed first. */
#ifdef CHANGE_BEFORE_COMMIT
#define may_change(n) (stage(n) != AFTER)
#else
#define may_change(n) (stage(n) != AFTER && term_of(node[n].commit) == node[n].term && \
    stage_of[node[n].commit] == stage(n))
#endif
#ifdef NO_JOINT_STAGE
#define next_stage(n) AFTER
#else
#define next_stage(n) (stage(n) + 1)
#endif

inline append(n, new_stage) {
    stage_of[node[n].position + 1] = new_stage;
    node[n].position++;
    newest[node[n].term]++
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
    /* An ack that can commit nothing more is as good as none, which makes for fewer states. */
    for (j : 0 .. N - 1) { node[n].tally[j] = node[n].tally[j] * (node[n].tally[j] > 1 + p) }
    for (j : term_of(p) + 1 .. TERMS) {
        if :: newest[j] -> assert_log_holds(base[j], p) :: else fi
    }
    if :: p > committed -> committed = p :: else fi;
    assert_durable()
}

/* The winner's log is committed at once if a quorum has pledged that very log. */
inline win(n) {
    set = 0;
    for (i : 0 .. N - 1) { set = set | (node[n].tally[i] == 1 + node[n].position) << i }
    if
    :: INHERITS && node[n].position && is_quorum(set, stage(n)) ->
        take_office(n);
        commit_through(n, base[node[n].term])
    :: else -> take_office(n)
    fi
}

/* A read is followed only if the first commit of its term would not already cover it. */
#ifdef READ_BEFORE_NO_OP
#define may_read(n) true
#define may_be_stale(t) true
#else
#define may_read(n) (node[n].commit > 0)
#define may_be_stale(t) (no_op(t) < committed || INHERITS)
#endif

inline echo_read(n) {
    echoes = echoes | 1 << n;
    if
    :: node[n].role == LEADER && may_read(n) ->
        leader_echoed = true;
        read_stage = stage(n);
        read_is_stale = node[n].commit < read_floor
    :: else
    fi;
#ifdef NO_READ_ROUND
    echoes = EVERYONE;
#endif
    if :: leader_echoed && is_quorum(echoes, read_stage) -> assert(!read_is_stale) :: else fi
}

/* ---- Crashes and recovery ---- */

inline restart(n) {
    crashes++;
    spent = spent | ONCE_EACH << n;
#ifndef NO_SECOND_ROUND
    for (i : 0 .. N - 1) {
        if :: node[i].role == POLLING -> node[i].confirmed[n] = false :: else fi
    }
#endif
    forget_replies(n);
    node[n].term = node[n].disk_term;
    node[n].position = node[n].disk_position;
    node[n].left_term = 0;
    node[n].successor = 0;
    node[n].archived = ARCHIVES * committed;
#ifdef OWN_MEMBERSHIP
    node[n].stage_at_start = stage(n);
#endif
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
    node[n].as_stopped = false;
    for (i : 0 .. N - 1) { known(n, i) = 0 }
}

/* Node n writes nothing more, and names some nodes as its witnesses. */
inline stop(n, named) {
    stopper = n;
    stop_term = node[n].term;
    stop_position = node[n].position;
    stop_witnesses = named;
    node[n].as_stopped = true;
    for (i : 0 .. N - 1) {
        if
        :: has(named, i) && known(i, n) == known(n, n) -> node[i].successor = UNBOUND
        :: else
        fi
    }
    restart(n)
}

/* The stated limits: an undetected old disk overlaps no other lost disk, and is no sole voter's. */
#define other_is(n, m, kind) (m < N && m != n && node[m % N].disk == kind)
#define another_is(n, kind) (other_is(n, 0, kind) || other_is(n, 1, kind) || \
    other_is(n, 2, kind) || other_is(n, 3, kind) || other_is(n, 4, kind))
#ifdef OLD_DISK_OVERLAPS
#define may_empty(n) true
#define may_age(n) true
#elif defined(OLD_BESIDE_EMPTY)
/* Two lost disks at once, of which one may be old. That leaves a copy if there are four nodes. */
#define lost(n, m) (other_is(n, m, OLD) || other_is(n, m, EMPTY))
#define may_empty(n) (lost(n, 0) + lost(n, 1) + lost(n, 2) + lost(n, 3) + lost(n, 4) < 2)
#define may_age(n) (may_empty(n) && !another_is(n, OLD))
#else
#define may_empty(n) (!another_is(n, OLD))
#define may_age(n) (!another_is(n, OLD) && !another_is(n, EMPTY) && FROM != 1 << n && TO != 1 << n)
#endif

#ifdef TRUST_EMPTY_DISKS
#define trusted(m) true
#else
#define trusted(m) (node[m].disk != EMPTY)
#endif

inline report(n, m) {
    merge_vector(m, n);
    merge_vector(n, m);
#ifndef FORGET_TERM
    highest = node[m].term;
    raise_term(n, highest);
#endif
    written(n);
    node[n].tally[m] = 1 + node[m].position;
    node[n].confirmed[m] = true;
#ifdef RELAY_AFTER_A_START
    set = has(stop_witnesses, m);
#else
    set = node[m].successor == UNBOUND;
#endif
    node[n].relayed = node[n].relayed & ~(1 << m) | (n != stopper && set) << m;
#ifndef EMPTY_TRUSTS_RECOVERING
    node[n].shaky = node[n].shaky & ~(1 << m) | (node[n].disk == EMPTY && !is_up(m)) << m
#endif
}

/* A witness attests from memory. It saves nothing, so its disk may be full. */
inline attest(n, m) {
    if
    :: node[m].successor == UNBOUND && known(n, n) > known(m, n) -> node[m].successor = known(n, n)
    :: else
    fi;
    merge_vector(n, m);
    node[n].attested = node[n].attested | (node[m].successor == known(n, n)) << m
}

/* A disk that every witness attests is current, so its node completes a quorum of reporters. */
#ifdef NO_WITNESSES
#define is_attested(n, set) true
#elif defined(ANY_WITNESS)
#define is_attested(n, set) (node[n].attested & set)
#else
#define is_attested(n, set) (node[n].attested == stop_witnesses)
#endif

/* A node that stopped counts with its last position, if no reporter has heard of it starting. */
#define is_relayed(n, set) (set && (node[n].relayed & set) == set && is_quorum(set | 1 << n, stage(n)))
#ifdef RELAY_IGNORES_POSITION
#define may_stand_in(n, set) is_relayed(n, set)
#else
#define may_stand_in(n, set) (is_relayed(n, set) && node[n].position >= stop_position && \
    node[n].term >= stop_term && stage(n) == stage_of[stop_position] && \
    enough_reports(n, set | 1 << stopper, stage(n)))
#endif
#ifdef WITNESS_OUTLIVES_CHANGE
#define may_resume(n, set) (node[n].as_stopped && is_attested(n, set) && \
    is_quorum(set | 1 << n, stage_of[stop_position]))
#else
#define may_resume(n, set) (node[n].as_stopped && is_attested(n, set) && \
    stage(n) == stage_of[stop_position] && is_quorum(set | 1 << n, stage(n)))
#endif

/* The new voters may never have heard of a start under the old ones, so numbers name their era. */
#ifdef NO_ERAS
#define ERAS 0
#else
#define ERAS CHANGES
#endif
#define outranks_earlier_memberships(n) (!ERAS || stage(n) != AFTER || known(n, n) > CRASHES)

#ifdef OWN_MEMBERSHIP
#define may_finish(n, set) (enough_reports(n, set, node[n].stage_at_start) || may_resume(n, set))
#else
#define may_finish(n, set) (enough_reports(n, set, stage(n)) || may_resume(n, set) || \
    may_stand_in(n, set))
#endif

/* The second round. A reporter that has restarted since its report cannot answer it. */
inline close_poll(n) {
    set = 0;
    for (i : 0 .. N - 1) { set = set | node[n].confirmed[i] << i }
    /* An empty disk counts recovering reporters only if every node is in reach, and copies the best. */
    walk = set;
    for (i : 0 .. N - 1) { walk = walk | (node[i].disk == EMPTY) << i }
    if
    :: walk != EVERYONE -> set = set & ~node[n].shaky
    :: else ->
        highest = 0;
        for (i : 0 .. N - 1) {
            if :: has(set, i) && node[n].tally[i] > highest -> highest = node[n].tally[i] :: else fi
        }
        for (i : 0 .. N - 1) { if :: has(node[n].shaky, i) -> node[n].tally[i] = highest :: else fi }
    fi;
    if
    :: enough_reports(n, set, BEFORE) || enough_reports(n, set, AFTER) ||
       node[n].as_stopped && is_attested(n, set) || is_relayed(n, set) ->
        node[n].role = CATCHING_UP;
        for (i : 0 .. N - 1) {
            node[n].tally[i] = node[n].tally[i] * has(set, i);
            node[n].confirmed[i] = false
        }
    :: else
    fi
}

inline finish_recovery(n) {
    set = 0;
    for (i : 0 .. N - 1) {
        set = set | (node[n].tally[i] > 0 && node[n].tally[i] <= 1 + node[n].position) << i
    }
    if
    :: may_finish(n, set) && outranks_earlier_memberships(n) ->
#ifdef LATER_PAGES_COUNT
        node[n].archived = committed;
#endif
        assert_log_holds(node[n].position, node[n].archived);
        node[n].archived = 0;
        forget_replies(n);
        node[n].as_stopped = false;
        node[n].stage_at_start = 0;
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
    merge_vector(me, x); node[me].tally[x] = 1 + INHERITS * pledged(x)

#define GET_ACK(x) node[me].role == LEADER && x < N && hears(me, x) && may_ack(x) && \
    ack_counts(me, x) -> \
    merge_vector(me, x); node[me].tally[x] = (1 + node[x].position) * (node[x].position > node[me].commit)

#define BEGIN_READ(x) READS && me == 0 && !read_term && 0 < x && x <= TERMS && may_be_stale(x) -> \
    read_term = x; read_floor = committed

#define COMMIT(x) node[me].role == LEADER && x <= node[me].position && term_of(x) == node[me].term && \
    x > node[me].commit -> \
    tally_above(me, x); if :: is_quorum(set, stage(me)) -> commit_through(me, x) :: else fi

/* Only their order matters, so a number leaves room below it only for starts that can still come. */
#define is_near(x, taken) (x <= 1 + CRASHES - crashes || (taken) >> (x - 1 - CRASHES + crashes))
#define is_worth_picking(x) (x <= CRASHES -> is_near(x, used[me] & (2 << CRASHES) - 1) : \
    ERAS && (stage(me) == AFTER || used[me] >> CRASHES + 1) && \
    is_near((x - CRASHES), used[me] >> CRASHES & ~1))

/* Any number that is new and above the one on its disk. Nodes that know a higher one ignore it. */
#define PICK_INCARNATION(x) node[me].role == STARTING && x <= 2 * CRASHES && x > known(me, me) && \
    !has(used[me], x) && is_worth_picking(x) -> \
    known(me, me) = x; used[me] = used[me] | 1 << x; node[me].role = POLLING

#define GET_REPORT(x) node[me].role == POLLING && x < N && x != me && hears(me, x) && \
    hears(x, me) && trusted(x) && synced(x) -> report(me, x)

#define GET_ATTESTATION(x) me == stopper && node[me].role == POLLING && x < N && hears(x, me) && \
    node[x].successor -> attest(me, x)

#define each(STEP) d_step { STEP(0) } :: d_step { STEP(1) } :: d_step { STEP(2) } \
    :: d_step { STEP(3) } :: d_step { STEP(4) }
#define each_position(STEP) each(STEP) :: d_step { STEP(5) } :: d_step { STEP(6) }
#if N > 5 || TERMS > 4 || TERMS * ENTRIES > 6 || CRASHES > 3
#error each() counts only to 4, and each_position() to 6
#endif

#define choose(x, last) do :: x < (last) -> x++ :: break od; skip

proctype Replica(byte me) {
end:
    do
    :: d_step { !synced(me) -> sync(me) }
    :: each(LEARN_TERM)
    :: each_position(ADOPT_LOG)

    :: each(CAMPAIGN)
    :: each(GET_VOTE)
    :: d_step {
        node[me].role == CANDIDATE && node[me].tally[me] ->
        tally_above(me, 0);
        if :: is_quorum(set, stage(me)) -> win(me) :: else fi
    }

    :: d_step { may_append(me) && (FILLERS || stage(me) == AFTER) -> append(me, stage(me)) }
    :: d_step { CHANGES && may_append(me) && may_change(me) -> append(me, next_stage(me)) }
    :: each(GET_ACK)
    :: each_position(COMMIT)

    :: each(BEGIN_READ)
    :: d_step { read_term && is_up(me) && node[me].term == read_term -> echo_read(me) }

    /* Voters that never stand are alike, so it is enough to crash the first few of them. */
    :: atomic {
        crashes < CRASHES && has(VICTIMS, me) && !has(spent, me) &&
        (CHANGES || STOPS || me <= TERMS + crashes) ->
        if
        :: d_step { restart(me) }
        :: d_step { may_empty(me) -> roll_back(me, EMPTY, 0, 0); restart(me) }
        :: STOPS && stopper == N && is_up(me) && synced(me) ->
            choose(a, EVERYONE);
            d_step {
                if :: !has(a, me) && is_quorum(a | 1 << me, stage(me)) -> stop(me, a) :: else fi;
                a = 0
            }
        :: d_step {
            me == stopper && may_age(me) ->
            roll_back(me, OLD, stop_term, stop_position);
            node[me].as_stopped = true;
            restart(me)
        }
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
    :: each_position(PICK_INCARNATION)
    :: each(GET_REPORT)
    :: each(GET_ATTESTATION)
    :: d_step { node[me].role == POLLING -> close_poll(me) }
    :: d_step { node[me].role == CATCHING_UP && synced(me) -> finish_recovery(me) }
    od
}

init {
    atomic {
        /* Every way to deal the terms to nodes, up to renaming the nodes that are alike. */
        for (b : 1 + (ELECTED > 0) .. TERMS) {
            choose(candidate[b], (b <= N && !CHANGES -> b - 1 : N - 1))
        }
        for (b : 0 .. N - 1) {
            node[b].term = ELECTED > 0;
            sync(b);
            run Replica(b)
        }
        if :: ELECTED -> announced[1] = true; take_office(0) :: else fi;
        if
        :: ELECTED == 2 ->
            for (b : 0 .. N - 1) { node[b].position = 1; sync(b) }
            commit_through(0, 1)
        :: else
        fi;
        b = 0
    }
}
