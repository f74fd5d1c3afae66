/*
 * A disk that is put back to an earlier state and passes for current, as after a false vouch, in one
 * shard of three voters. Run it with spec/check.py. Commits may then be lost, and what is checked is
 * that no node or cursor takes one history for another. It also checks the choice of log that
 * `keelhaul recover` makes. Elections and commits are atomic, since replication.pml has their insides.
 * An entry is a number, and a log or a commit point is its last entry.
 */
#ifndef ENTRIES
#define ENTRIES 4
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 2
#endif

byte parent[ENTRIES + 1], eterm[ENTRIES + 1], eindex[ENTRIES + 1];
bool leads[3];
byte term[3], last[3], commit[3];
byte entries = 1, rollbacks;
hidden byte w, found, apart, through, e, one_history, no_false_alarm, cursor_skips_nothing;
hidden byte newest_log_has_every_commit;

#define pos(e) (eterm[e] * 16 + eindex[e])

inline has(l, entry) {
    w = l;
    do :: w > entry -> w = parent[w] :: else -> break od;
    found = w == entry
}

/* The lineage of a commit point: the index of its last entry of term t, or 0. */
inline shared_through(c, t) {
    w = c;
    do :: eterm[w] > t -> w = parent[w] :: else -> break od;
#ifdef ANY_EARLIER_TERM
    through = eindex[w]
#else
    through = (eterm[w] == t -> eindex[w] : 0)
#endif
}
inline contradicts(m, n) {
    shared_through(commit[m], eterm[commit[n]]);
    apart = apart || eterm[commit[n]] < eterm[commit[m]] && eindex[commit[n]] > through
}

/* Either of two nodes tells the other that they are apart. */
inline meet(m, n) {
    apart = 0; contradicts(m, n); contradicts(n, m);
    no_false_alarm = rollbacks || !apart; assert(no_false_alarm);
    has(commit[m], commit[n]); e = found; has(commit[n], commit[m]);
    one_history = apart || e || found; assert(one_history);
    has(last[m], commit[n]);
    newest_log_has_every_commit = rollbacks || pos(last[m]) < pos(last[n]) || found;
    assert(newest_log_has_every_commit);

    /* A reader has had everything through n's commit point, and goes on at m. */
    shared_through(commit[m], eterm[commit[n]]);
    e = commit[m];
    do :: eindex[e] > through || eindex[e] > eindex[commit[n]] -> e = parent[e] :: else -> break od;
    has(commit[n], e); cursor_skips_nothing = found; assert(cursor_skips_nothing)
}

inline append(m) {
    entries++;
    parent[entries] = last[m]; eterm[entries] = term[m]; eindex[entries] = eindex[last[m]] + 1;
    last[m] = entries
}

inline elect(m, n) {
    e = (term[m] > term[n] -> term[m] : term[n]);
#ifdef COUNTED_TERMS
    term[m] = e + 1;
#else
    /* Its random bits make a term unlike that of any other election, be it higher or lower. */
    e = e + 1 + 2 * (entries == 1);
    w = 1;
    do
    :: w > entries -> break
    :: else -> if :: eterm[w] == e -> e++; w = 1 :: else -> w++ fi
    od;
    term[m] = e;
#endif
    term[n] = term[m]; leads[n] = false; leads[m] = true; append(m)
}

/* A node stops rather than take a log that lacks its commit point. */
inline replicate(m, n) {
    has(last[m], commit[n]);
    if
    :: found -> term[n] = term[m]; leads[n] = false; last[n] = last[m];
        commit[m] = last[m]; commit[n] = last[m]
    :: else
    fi
}

#define together(n, body) meet(me, n); if :: !apart -> body :: else fi
#define ELECT(n) entries < ENTRIES && pos(last[n]) <= pos(last[me]) -> together(n, elect(me, n))
#define REPLICATE(n) leads[me] && term[n] <= term[me] -> together(n, replicate(me, n))
#define each(S) d_step { S((me + 1) % 3) } :: d_step { S((me + 2) % 3) }
#define MEET(n) meet(me, n)

proctype Machine(byte me) {
end:
    do
    :: each(ELECT) :: each(REPLICATE) :: each(MEET)
    :: d_step { leads[me] && entries < ENTRIES -> append(me) }
    :: atomic {
        rollbacks < ROLLBACKS -> rollbacks++; leads[me] = false;
        do :: last[me] > 1 -> last[me] = parent[last[me]] :: break od;
        commit[me] = (commit[me] < last[me] -> commit[me] : last[me]); term[me] = eterm[last[me]]
    }
    od
}

init {
    atomic {    /* Entry 1 is committed on the three machines, and machine 0 leads. */
        eterm[1] = 1; eindex[1] = 1; leads[0] = true;
        for (w : 0 .. 2) { term[w] = 1; last[w] = 1; commit[w] = 1 }
        run Machine(0); run Machine(1); run Machine(2)
    }
}
