/*
 * Turns that share text, while jobs are deleted and expire and leaders change.
 *
 * Job j adds part j, whose parent is any earlier part that its leader still knows, or none. The log
 * is taken as correct: a new leader finds some prefix of what the last one proposed, and knows only
 * the latest parts in that. Each switch removes one rule, and must give a counterexample.
 */
#define JOBS 3
#define NONE 9
#define TAIL 3
#ifndef LEADERS
#define LEADERS 2
#endif
#ifndef TIMES
#define TIMES 2
#endif
mtype = { Part, Accepted, Ended, Deleted, Unshared, Freed, Checked, Expired };

/* The committed state. A job `holds` its text until it is deleted, unshared or has expired. */
bit has_part[JOBS], holds[JOBS], is_live[JOBS], has_expired[JOBS], to_check[JOBS];
byte parent[JOBS] = NONE, began[JOBS], ended[JOBS];
/* Rows from before this time may have left the disks. */
byte removable_before, expired_before;
/* The part has had neither a child nor a check. */
bit is_latest[JOBS];

/* The leader's proposals, and its memory. */
chan tail = [TAIL] of { mtype, byte, byte };
bit is_known[JOBS], is_awaited[JOBS], is_proposed[JOBS], is_busy[JOBS], is_gone[JOBS];
byte clock, closed_before, next, term;
/* A check goes from a noted place toward the root. At each it asks for the job, then the children. */
byte noted = NONE, at = NONE;
bit has_looked, has_found_child;

#define has_room(n) (len(tail) + n <= TAIL)
#define is_child(c, j) (parent[c] == j && has_part[c])
#ifdef IGNORES_PROPOSALS
#define counts(c, j) (is_child(c, j) && !is_gone[c])
#else
#define counts(c, j) (parent[c] == j && (has_part[c] && !is_gone[c] || is_proposed[c]))
#endif
#define holds_back(j, time) (holds[j] && began[j] < time -> began[j] : time)

inline note(j) { to_check[j] = 1 }

inline check_kept(j) {
    p = j;
    do
    :: holds[j] && p != NONE ->
        kept_job_has_its_text = has_part[p] && began[p] >= removable_before;
        assert(kept_job_has_its_text);
        p = parent[p]
    :: else -> break
    od
}

inline commit() {
    tail ? kind, j, time;
    if
    :: kind == Part ->
        has_part[j] = 1; is_proposed[j] = 0; is_latest[j] = 1;
        if :: parent[j] != NONE -> is_latest[parent[j]] = 0 :: else fi;
#ifndef NO_NOTE_OF_NEW_PARTS
        note(j)
#endif
    :: kind == Accepted -> holds[j] = 1; is_live[j] = 1; is_awaited[j] = 0; to_check[j] = 0
    :: kind == Ended -> is_live[j] = 0; ended[j] = time; is_busy[j] = 0
    :: kind == Deleted || kind == Unshared -> holds[j] = 0; is_busy[j] = 0; note(j)
    :: kind == Freed -> has_part[j] = 0; is_gone[j] = 0
    :: kind == Checked ->
#ifndef INHERITS_CHECKED
        is_latest[j] = 0;
#endif
        to_check[j] = 0; noted = NONE
    :: kind == Expired ->
        expired_before = time;
        for (j : 0 .. JOBS - 1) {
            if :: holds[j] && !is_live[j] && ended[j] < time -> holds[j] = 0; has_expired[j] = 1
               :: else
            fi
        }
#ifndef ONE_TIME
        for (j : 0 .. JOBS - 1) {
#ifdef LIVE_JOBS_HOLD_NOTHING
            if :: !is_live[j] -> time = holds_back(j, time) :: else fi
#else
            time = holds_back(j, time)
#endif
        }
#endif
        if :: time > removable_before -> removable_before = time :: else fi
    fi;
    for (j : 0 .. JOBS - 1) { check_kept(j) }
    kind = 0; j = 0; p = 0; time = 0
}

inline accept(named, root_time) {
    parent[next] = named; began[next] = root_time;
    tail ! Part, next, 0; tail ! Accepted, next, 0;
    is_known[next] = 1; is_awaited[next] = 1; is_proposed[next] = 1; next++
}

#ifdef JOINS_OLD_TREES
#define may_name(j) (next < JOBS && has_room(2) && is_known[j])
#else
#define may_name(j) (next < JOBS && has_room(2) && is_known[j] && began[j] >= closed_before)
#endif
#ifdef CHECKS_AWAITED
#define may_check(j) (noted == NONE && to_check[j])
#else
#define may_check(j) (noted == NONE && to_check[j] && !is_awaited[j])
#endif
#define may_change(j) (has_room(1) && !is_busy[j])

inline of_each_job(k) {
    if
    :: may_name(k) -> accept(k, began[k])
    :: may_change(k) && is_live[k] -> tail ! Ended, k, clock; is_busy[k] = 1
    :: may_change(k) && holds[k] && is_live[k] -> tail ! Unshared, k, 0; is_busy[k] = 1
    :: may_change(k) && holds[k] && !is_live[k] -> tail ! Deleted, k, 0; is_busy[k] = 1
    :: may_check(k) -> noted = k; at = k
    fi
}

inline end_check() { tail ! Checked, noted, 0; at = NONE }

#define is_needless(j) (has_part[j] && !holds[j] && !has_expired[j] && !is_child(1, j) && !is_child(2, j))

active proctype leader() {
    mtype kind;
    byte j, p, time;
    bit kept_job_has_its_text = 1;
    do
    :: atomic { next < JOBS && has_room(2) -> accept(NONE, clock) }
    :: atomic { of_each_job(0) }
    :: atomic { of_each_job(1) }
    :: atomic { of_each_job(2) }
    :: atomic { clock < TIMES - 1 && has_room(1) -> clock++; closed_before = clock; tail ! Expired, 0, clock }
    :: atomic { at != NONE && !has_looked && holds[at] && has_room(1) -> end_check() }
    :: atomic {
        at != NONE && !has_looked && !holds[at] ->
#ifndef GOES_ON_NAMING
        is_known[at] = 0;
#endif
        has_looked = 1; has_found_child = counts(1, at) || counts(2, at)
       }
    :: atomic {
        has_looked && has_room(2) ->
        if
        :: has_found_child -> end_check()
        :: else ->
            if :: has_part[at] -> tail ! Freed, at, 0; is_gone[at] = 1 :: else fi;
            if
#ifndef STOPS_AT_ONE_PART
            :: parent[at] != NONE -> at = parent[at]
#endif
            :: else -> end_check()
            fi
        fi;
        has_looked = 0; has_found_child = 0
       }
    :: atomic { nempty(tail) -> commit() }
    :: atomic {
        term < LEADERS - 1 ->
        do :: tail ? _, _, _ :: empty(tail) -> break od;
        for (j : 0 .. JOBS - 1) {
#ifdef INHERITS_NOTED
            is_known[j] = is_latest[j];
#else
            is_known[j] = is_latest[j] && !to_check[j];
#endif
            is_awaited[j] = 0; is_proposed[j] = 0; is_busy[j] = 0; is_gone[j] = 0
        }
#ifdef INHERITS_EXPIRED
        closed_before = 0;
#else
        closed_before = expired_before;
#endif
        noted = NONE; at = NONE; has_looked = 0; has_found_child = 0; j = 0; term++
       }
    /* Once the leader has nothing left to do, no text stays but what a job holds or held to its expiry. */
    :: atomic {
        len(tail) == 0 && !to_check[0] && !to_check[1] && !to_check[2] ->
        bit no_needless_text_stays = !is_needless(0) && !is_needless(1) && !is_needless(2);
        assert(no_needless_text_stays)
       }
    od
}
