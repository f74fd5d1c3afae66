/*
 * Some ended jobs on their way to a bucket. Run it with spec/check.py.
 * Jobs are bits: 1 and 2 may be deleted, and 4 is kept. Two leaders of the live cluster follow each
 * other, and a deposed one goes on acting on what it knew. A leader reads its archive, which lags
 * behind its ledger. An upload may arrive incomplete. The log is taken as correct.
 *
 * With LATE, any write may land again later, also after its retry. With RESTORE, a backup may be
 * recovered at any moment as side 1, with an uncommitted record in its tail. That is a rehearsal
 * beside the live cluster, with any retention, until the operator stops side 0 and adopts the bucket.
 */
#ifndef LATE
#define LATE 0
#endif
#ifndef RESTORE
#define RESTORE 0
#endif
#ifndef DELETABLE
#define DELETABLE 1
#endif
#ifndef LEADERS
#define LEADERS 2
#endif
#define ALL 7
#define NONE 9
#define UPLOADS 3
#define side_of(u) ((u) == 2)
byte text[UPLOADS];           /* the jobs whose text is in an upload; 0 if it is absent */
byte stored[2] = NONE;        /* each side's ledger: the upload that it lists, */
byte deleted[2], to_erase[2]; /* its deletions, and those that it has noted for the bucket */
bit announced[2], expired[2];
byte archived[2];             /* the deletions that have reached its archive */
bit has_copy[2];              /* whether its nodes still have the jobs on disk */
bit marker[2];                /* in the bucket, in each side's folder: "expired through here" */
byte tail = NONE, leader;
bit restored, adopted, stopped;
hidden byte live_jobs_are_kept, restored_jobs_are_kept, text_stays_erased;  /* always 0 */
byte late_to[UPLOADS] = NONE, late_text[UPLOADS], late_over[UPLOADS];

#ifdef NO_OWNERS
#define owns(s, u) true
#else
#define owns(s, u) (side_of(u) == s || s == 1 && adopted)
#endif
#ifdef NO_CONDITIONS
#define fits(u, over) true
#else
#define fits(u, over) (text[u] == over)
#endif
#ifdef NO_ANNOUNCEMENT
#define is_noted(s) (stored[s] != NONE)
#else
#define is_noted(s) announced[s]
#endif
#ifdef READS_AT_ONCE
#define has_caught_up true
#else
#define has_caught_up (!(known & ~archived[s]))
#endif
#ifdef NO_READING_BACK
#define reads_back true
#else
#define reads_back (text[me] == seen)
#endif
#define leads (me == 2 || leader == me && !stopped)
#define runs (me == 2 || !stopped)

inline may_linger(u, new, over) {
    if
    :: LATE && late_to[me] == NONE -> late_to[me] = u; late_text[me] = new; late_over[me] = over
    :: true
    fi
}

inline delete(s, job) {
    if :: is_noted(s) && !(deleted[s] & job) -> to_erase[s] = to_erase[s] | job :: else fi;
    deleted[s] = deleted[s] | job
}

proctype Leader(byte me) {
    bit s = side_of(me), has_uploaded;
    byte seen, known, u;
    do
    :: atomic {
           leads && stored[s] == NONE && !has_uploaded && !expired[s] ->
           announced[s] = 1; known = deleted[s]
       };
       atomic { has_caught_up -> seen = ALL & ~archived[s]; known = 0 };
       atomic {
           runs -> may_linger(me, seen, 0); has_uploaded = 1;
           if :: text[me] = seen :: !RESTORE -> text[me] = seen & 3 fi
#ifdef DROPS_BEFORE_THE_COMMIT
           ; has_copy[s] = 0
#endif
       };
       atomic {
           if
           :: me == 2 && reads_back -> stored[1] = 2
           :: me < 2 && leads && reads_back -> tail = me
           :: else
           fi;
           seen = 0
       }
    :: atomic {
           leads && stored[s] != NONE && to_erase[s] && owns(s, stored[s]) ->
           u = stored[s]; known = to_erase[s]
       };
       atomic { runs -> seen = text[u] };
       atomic {
           runs ->
           if
           :: seen && fits(u, seen) -> may_linger(u, seen & ~known, seen); text[u] = seen & ~known
           :: else -> known = 0
           fi
       };
       atomic { if :: leads -> to_erase[s] = to_erase[s] & ~known :: else fi; seen = 0; known = 0; u = 0 }
    :: atomic { leads && expired[s] -> select (u : 0 .. 2) };
#ifndef NO_MARKER
       atomic { runs -> if :: owns(s, u) -> marker[side_of(u)] = 1 :: else -> u = NONE fi };
#endif
       atomic { runs -> if :: u != NONE && owns(s, u) -> text[u] = 0 :: else fi; u = 0 }
#ifdef SWEEPS_THE_UNLISTED
    :: atomic { leads -> select (u : 0 .. 2); known = stored[s] != u && u != me && owns(s, u) };
       atomic { if :: known -> text[u] = 0 :: else fi; u = 0; known = 0 }
#endif
    od
}

#define listed(s) (stored[s] == NONE -> 0 : text[stored[s]])
#define is_told_expired (stored[1] != NONE && marker[side_of(stored[1])])
#define lacks(s, gone) (!has_copy[s] && !expired[s] && (listed(s) | gone) != ALL)
#define shows_erased(s) (!expired[s] && listed(s) & deleted[s] & ~to_erase[s])
init {
    byte n;
    atomic { has_copy[0] = 1; run Leader(0); if :: LEADERS > 1 -> run Leader(1) :: else fi };
    do
    :: d_step { tail != NONE && !stopped -> stored[0] = tail; tail = NONE }
    :: d_step { leader == 0 -> leader = 1; tail = NONE }
    :: atomic { !stopped -> select (n : 1 .. DELETABLE); delete(0, n); n = 0 }
    :: d_step { restored -> delete(1, 2) }
    :: d_step { archived[0] = deleted[0]; archived[1] = deleted[1] }
    :: d_step { !stopped -> expired[0] = 1 }
    :: d_step { restored -> expired[1] = 1 }
    :: d_step { stored[0] != NONE -> has_copy[0] = 0 }
    :: d_step { stored[1] != NONE -> has_copy[1] = 0 }
    :: atomic {
           LATE -> select (n : 0 .. 2);
           if
           :: late_to[n] != NONE && fits(late_to[n], late_over[n]) -> text[late_to[n]] = late_text[n]
           :: else
           fi;
           late_to[n] = NONE; late_text[n] = 0; late_over[n] = 0; n = 0
       }
    :: atomic {
           RESTORE && !restored -> restored = 1; stored[1] = (tail != NONE -> tail : stored[0]);
           deleted[1] = deleted[0]; archived[1] = archived[0]; to_erase[1] = to_erase[0];
           announced[1] = announced[0]; expired[1] = expired[0]; has_copy[1] = has_copy[0];
           run Leader(2)
       }
    :: d_step { restored -> stopped = 1; adopted = 1 }
    :: d_step { !stopped && lacks(0, deleted[0]) -> assert(live_jobs_are_kept) }
    :: d_step { restored && !is_told_expired && lacks(1, deleted[0] | deleted[1]) -> assert(restored_jobs_are_kept) }
#ifndef ONLY_LOSS
    :: d_step { !stopped && shows_erased(0) -> assert(text_stays_erased) }
    :: d_step { restored && !is_told_expired && shows_erased(1) -> assert(text_stays_erased) }
#endif
    od
}
