/*
 * Machines of a history that the operator does not want. Run it with spec/check.py.
 * A log is the backup alone, or goes on in the old epoch, or in the new one of a restore.
 * Recoveries and commits are atomic, since replication.pml and epochs.pml cover their insides.
 *
 * By default a majority of N was restored, and the old history lives on in the other machines.
 * With REHEARSAL, machines 0 to 2 are live. 3 and 4 are restored copies of 0 and 1, and 5 is a node
 * that the copies add in the place of 2. All three call machine 2 at the address that they saved.
 * With REUSED_ID, machine 3 got its id after a restore, and machine 4 had that id before it.
 */
#if defined(REHEARSAL)
#define N 3
#define M 6
#define UNWANTED NEW
#define id(m) (m < 3 -> m : (m < 5 -> m - 3 : 3))
#define calls(n, m) (n != m && (n < 3 -> m < 3 || m == 5 && forks[n] : m >= 2))
#elif defined(REUSED_ID)
#define N 4
#define M 5
#define UNWANTED OLD
#define id(m) (m < 4 -> m : 3)
#define calls(n, m) (id(n) != id(m))    /* either of the two may be at that member's address */
#else
#ifndef N
#define N 5
#endif
#define M N
#define UNWANTED OLD
#define id(m) (m)
#define calls(n, m) (n != m)
#endif
#ifndef LOSERS
#define LOSERS 31   /* the machines whose disks may be emptied or put back to the backup */
#endif
#define BACKUP 0
#define OLD 1
#define NEW 2
#define Q (N / 2 + 1)
#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1) + ((s) >> 5 & 1))
#define in(m, s) ((s) >> (m) & 1)

byte log[M];
bool knows[M];      /* that its log is committed past the backup */
bool forks[M];      /* it has taken the membership of the new epoch */
byte up, lost;
byte strays;        /* the machines that began with the unwanted history */
byte saw_stop;      /* those that remember node 0's planned stop for the restore */
byte m, n, s;
hidden byte i, j, fits, said, ids, best;
hidden byte cluster_takes_nothing_unwanted, unwanted_history_stays_idle, entry_is_on_the_members;

#ifdef OLD_IS_HIGHER    /* it comes of an earlier restore, which drew the higher epoch */
#define rank(m) (log[m] == OLD -> NEW + 1 : log[m])
#else
#define rank(m) log[m]
#endif
#define is_new(m) (log[m] == NEW || forks[m])
#define cut(m, n) (log[m] == OLD && knows[m] && is_new(n))
#define apart(m, n) (cut(m, n) || cut(n, m))

#if defined(REHEARSAL)
#define is_member(m, n) (n < 5 || forks[m])
#elif defined(REUSED_ID) && !defined(NO_NAME_CHECK)
#define is_member(m, n) (m < 4 && n < 4)
#else
#define is_member(m, n) true
#endif
#define is_kept(m) (id(m) != 2)     /* by the rehearsal's change */
/* Whether m would take a new epoch from n, which calls it. Time is left out, so m may always be alone. */
#if defined(ANY_CALLER)
#define believes(m, n) true
#elif defined(ANY_STRANGER)
#define believes(m, n) (calls(m, n) || !is_member(m, n))
#else
#define believes(m, n) (calls(m, n) || !is_member(m, n) && is_kept(m))
#endif
#define greets(n, m) (calls(n, m) && !apart(m, n) && (is_new(m) || !is_new(n) || believes(m, n)))
#define hears(m, n) (greets(n, m) && is_member(m, n))

inline check() {
    cluster_takes_nothing_unwanted = in(m, strays) || log[m] != UNWANTED && !(UNWANTED == NEW && forks[m]);
#ifndef ONLY_FORKS
    assert(cluster_takes_nothing_unwanted)
#endif
}
inline copy(from) {
    if
    :: rank(from) > rank(m) -> log[m] = log[from]; knows[m] = knows[from]
    :: else -> knows[m] = knows[m] || log[from] == log[m] && knows[from]
    fi;
    check()
}
inline restart() { up = up & ~(1 << m); saw_stop = saw_stop & ~(1 << m) }

/* Whether m hears all of s, which have trusted disks, distinct ids and one history. */
inline gather() {
    fits = !(s & (lost | 1 << m)); ids = 1 << id(m); best = m;
    for (i : 0 .. M - 1) {
        if
        :: in(i, s) ->
            fits = fits && hears(m, i) && hears(i, m) && !in(id(i), ids); ids = ids | 1 << id(i);
            best = (rank(i) > rank(best) || log[i] == log[best] && knows[i] -> i : best);
#ifndef REPORTERS_MAY_DIFFER
            for (j : 0 .. M - 1) { fits = fits && !(in(j, s) && apart(i, j)) }
#endif
        :: else
        fi
    }
    said = (m && !in(0, s) -> s & saw_stop : 0)
}
#define enough(count) (2 * (count) >= N)
#ifdef ANY_STOP_COUNTS
#define are_guides enough(size(s) + (said -> Q : 0))
#else
#define are_guides enough(size(s) + (said && size(s) + 1 >= Q -> Q : 0))
#endif
#if defined(LOST_COPIES_AT_ONCE)
#define may_copy (are_guides || in(m, lost))
#elif defined(INTACT_COPIES_AT_ONCE)
#define may_copy (are_guides || !in(m, lost))
#else
#define may_copy are_guides
#endif

inline recover() {
    gather();
    if :: fits && may_copy -> copy(best) :: else -> fits = 0 fi;
    if
    :: fits && (enough(size(s)) || size(said) + 1 >= Q && enough(size(said) + 1)) ->
        up = up | 1 << m; lost = lost & ~(1 << m);
        if :: !m -> saw_stop = saw_stop & ~s :: else fi
    :: else
    fi
}

/* m is elected by s, and commits an entry on them. Only m need know that it is committed. */
inline commit() {
    gather();
    if
    :: fits && size(ids) >= Q && log[best] == log[m] && (log[m] || UNWANTED == NEW) ->
        log[m] = (log[m] -> log[m] : OLD); knows[m] = true; n = m;
        for (m : 0 .. M - 1) { if :: in(m, s) -> log[m] = log[n]; check() :: else fi }
        s = s | 1 << n;
        /* A rehearsal may do as it likes on its own machines. */
        unwanted_history_stays_idle = log[n] != UNWANTED || UNWANTED == NEW && !(s & ~strays);
        assert(unwanted_history_stays_idle);
        entry_is_on_the_members = log[n] == UNWANTED || size(s & (1 << N) - 1) >= Q;
        assert(entry_is_on_the_members)
    :: else
    fi
}

active proctype Cluster() {
    atomic {
        up = (1 << M) - 1;
        for (m : 0 .. M - 1) {
#if defined(REHEARSAL)
            if :: m >= N -> log[m] = NEW; knows[m] = true; forks[m] = true; strays = strays | 1 << m :: else fi
#else
            if
            :: m < Q -> log[m] = NEW; knows[m] = true
            :: m >= Q   /* it has been away since before the backup */
#ifndef REUSED_ID
            :: m >= Q -> log[m] = OLD; knows[m] = true; strays = strays | 1 << m;
#ifdef STOPS
                saw_stop = saw_stop | 1 << m
#endif
#endif
            fi
#endif
        }
        m = 0
    }
    do
    :: atomic {
        select (m : 0 .. M - 1);
        if
        :: d_step { restart() }
        :: d_step {
            in(m, LOSERS) && size(lost | 1 << m) <= N / 2 -> restart();
            lost = lost | 1 << m; strays = strays & ~(1 << m); log[m] = BACKUP; knows[m] = false; forks[m] = false
        }
#ifdef REHEARSAL
        :: select (n : 0 .. M - 1);
            if :: d_step { greets(n, m) && forks[n] -> forks[m] = true; check() } :: true fi
#endif
        :: select (s : 1 .. (1 << M) - 1);
            if
            :: d_step { !in(m, up) -> recover() }
            :: d_step { in(m, up) && !(s & ~up) -> commit() }
            :: true
            fi
        fi;
        m = 0; n = 0; s = 0
    }
    od
}
