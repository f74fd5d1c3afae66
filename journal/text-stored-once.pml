/*
 * The proposed rules for turns that refer to earlier turns' text. See text-stored-once.md.
 *
 *     spin -search -m100000 [-DSWITCH] journal/text-stored-once.pml
 *
 * Three jobs of one conversation are accepted in order, and each may name any earlier one as its
 * parent. Clients delete any of them at any time. The log is taken as correct: a new leader finds
 * some prefix of what the last one proposed, and has none of its memory. Expiry is left out.
 * Each switch removes one rule, and must give a counterexample.
 */
#define JOBS 3
#define NONE 9
#define TAIL 3
#define LEADERS 3
mtype = { Accepted, Kept, Deleted, Freed, Checked };

/* The committed state. A job's text is in its own row, or in a row that has outlasted it. */
bit is_job[JOBS], is_kept[JOBS];
byte parent[JOBS] = NONE;
bit to_check[JOBS];           /* one of its children has gone, so its kept text may be needless */
/* The leader's proposals, and its memory. */
chan tail = [TAIL] of { mtype, byte, byte };
bit may_name[JOBS];           /* it may give a new job this parent */
bit is_busy[JOBS];            /* a proposal about the job is uncommitted */
byte proposed_children[JOBS];
byte deleting = NONE, next, term;
bit needs_keeping;

#define has_text(j) (is_job[j] || is_kept[j])
#define is_child(c, j) (has_text(c) && parent[c] == j)
#ifdef IGNORES_PROPOSALS
#define has_child(j) (is_child(1, j) || is_child(2, j))
#else
#define has_child(j) (is_child(1, j) || is_child(2, j) || proposed_children[j])
#endif

inline note_parent(j) {
#ifndef NO_NOTE
    if :: parent[j] != NONE -> to_check[parent[j]] = 1 :: else fi
#else
    skip
#endif
}

inline commit() {
    tail ? kind, j, p;
    if
    :: kind == Accepted ->
        is_job[j] = 1; parent[j] = p;
        if :: p != NONE -> proposed_children[p]-- :: else fi
#ifdef NO_CHECK_AFTER_DELETION
    :: kind == Deleted -> is_job[j] = 0; note_parent(j)
#else
    :: kind == Deleted -> is_job[j] = 0; to_check[j] = 1; note_parent(j)
#endif
    :: kind == Kept -> is_kept[j] = 1
    :: kind == Freed -> is_kept[j] = 0; to_check[j] = 0; note_parent(j)
#ifdef CLEARS_BLINDLY
    :: kind == Checked -> to_check[j] = 0
#else
    /* It says how many children it saw, and counts only if none has gone since. */
    :: kind == Checked ->
        to_check[j] = to_check[j] && p != is_child(1, j) + is_child(2, j)
#endif
    fi;
    if :: kind != Kept -> is_busy[j] = 0 :: else fi;
    /* Deleting one job never damages another. */
    assert(!has_text(1) || parent[1] == NONE || has_text(parent[1]));
    assert(!has_text(2) || parent[2] == NONE || has_text(parent[2]));
    kind = 0; j = 0; p = 0
}

inline accept(named) {
    tail ! Accepted, next, named;
    if :: named != NONE -> proposed_children[named % JOBS]++ :: else fi;
    may_name[next] = 1; is_busy[next] = 1; next++
}

/* The search for children reads the archive, so other requests go on before the proposal. */
inline begin_deletion(k) {
#ifndef GOES_ON_NAMING
    may_name[k] = 0;
#endif
    deleting = k; needs_keeping = has_child(k)
}

inline check(k) {
    is_busy[k] = 1;
    if
    :: is_kept[k] && !is_job[k] && !has_child(k) -> tail ! Freed, k, 0
    :: else -> tail ! Checked, k, is_child(1, k) + is_child(2, k)
    fi
}

#define may_delete(k) (deleting == NONE && is_job[k] && !is_busy[k])
#define may_check(k) (to_check[k] && !is_busy[k] && deleting != k && len(tail) < TAIL)
#define has_room (next < JOBS && len(tail) < TAIL)
#define is_needless(k) (is_kept[k] && !is_job[k] && !has_child(k))

active proctype leader() {
    mtype kind;
    byte j, p;
    do
    :: atomic { has_room -> accept(NONE) }
    :: atomic { has_room && may_name[0] -> accept(0) }
    :: atomic { has_room && may_name[1] -> accept(1) }
    :: atomic { may_delete(0) -> begin_deletion(0) }
    :: atomic { may_delete(1) -> begin_deletion(1) }
    :: atomic { may_delete(2) -> begin_deletion(2) }
    :: atomic {
        deleting != NONE && len(tail) < TAIL - 1 ->
#ifdef KEEPS_AFTERWARDS
        tail ! Deleted, deleting, 0;
        if :: needs_keeping -> tail ! Kept, deleting, 0 :: else fi;
#else
        if :: needs_keeping -> tail ! Kept, deleting, 0 :: else fi;
        tail ! Deleted, deleting, 0;
#endif
        may_name[deleting] = 0; is_busy[deleting] = 1; deleting = NONE; needs_keeping = 0
       }
    :: atomic { may_check(0) -> check(0) }
    :: atomic { may_check(1) -> check(1) }
    :: atomic { may_check(2) -> check(2) }
    :: atomic { nempty(tail) -> commit() }
    :: atomic {
        term < LEADERS - 1 ->
        do :: tail ? _, _, _ :: empty(tail) -> break od;
        for (j : 0 .. JOBS - 1) { may_name[j] = 0; is_busy[j] = 0; proposed_children[j] = 0 }
        deleting = NONE; needs_keeping = 0; j = 0; term++
       }
    /* Once the leader has nothing left to do, no text stays that no job holds. */
    :: atomic {
        len(tail) == 0 && !to_check[0] && !to_check[1] && !to_check[2] ->
        assert(!is_needless(0) && !is_needless(1) && !is_needless(2))
       }
    od
}
