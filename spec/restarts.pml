/*
 * Whose word is enough for a node to finish recovering. Run it with spec/check.py.
 * One entry, any number of crashes, and one planned stop each of nodes 0 and 1. A recovery is
 * atomic, which leaves room for five nodes; replication.pml has the same rules with their races.
 * At most half the disks are lost at once, and at most one of those is old.
 * A disk that a peer knows to be old is treated as empty, and so may be a second old one.
 * With THAWS, node 0 was vouched for, and may freeze beside enough peers and thaw after its replacement.
 */
#ifndef N
#define N 5
#endif
#ifndef STOPPERS
#define STOPPERS 2
#endif
#define ALL ((1 << N) - 1)
#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define quorum(s) (2 * size(s) > N)
#define within(a, b) (((a) & ~(b)) == 0)
#define ME (1 << n)

/* Sets of nodes. A node that is not up is recovering, whether or not anyone hears it. */
byte up = ALL, holds, acked, emptied, old;
byte as_stopped, held_at_stop;      /* its disk is the one of its stop; that disk has the entry */
/* By stopper: its witnesses, those that have heard of no start since, and those that attest this one. */
byte named[N], unspent[N], attests[N];
byte n, s;
byte known_old;     /* those of the emptied that were only rolled back */
#ifdef THAWS
byte vouched = 1, frozen, frozen_vouch;
#endif
hidden byte i, may, recovered_node_holds_what_it_acked;

inline restart() {
#ifdef THAWS
    vouched = vouched & ~ME;
#endif
    up = up & ~ME; attests[n] = 0;
    for (i : 0 .. N - 1) { unspent[i] = unspent[i] & ~ME; attests[i] = attests[i] & ~ME }; skip
}
inline heard_by(set) { attests[n] = attests[n] | unspent[n] & set; unspent[n] = unspent[n] & ~set }
inline mend() { as_stopped = as_stopped & ~ME; emptied = emptied & ~ME; old = old & ~ME; known_old = known_old & ~ME }
inline lose() { holds = holds & ~ME; mend() }

#define may_lose (size(emptied | old | ME) <= N / 2)
#ifdef TWO_OLD
#define may_age may_lose
#else
#define may_age (may_lose && within(old, ME))
#endif

inline recover() {      /* s is the reporters */
    heard_by(s);
    may = 2 * size(s) >= N;
#ifndef EMPTY_TRUSTS_RECOVERING
    if :: emptied & ME & ~known_old -> may = 2 * size(s & up) >= N || may && (s | emptied) == ALL :: else fi;
#endif
#if defined(BARE_MAJORITY)
    may = may || quorum(s | ME) && !(emptied & ME);
#elif defined(STOP_OF_ALL)
    may = may || quorum(s | ME) && as_stopped & ME && within(s, as_stopped | up);
#elif defined(ANY_WITNESS)
    may = may || quorum(s | ME) && as_stopped & ME && attests[n];
#elif defined(FEW_WITNESSES)
    may = may || quorum(s | ME) && as_stopped & ME && attests[n] == named[n];
#else
    may = may || quorum(s | ME) && as_stopped & ME && attests[n] == named[n] && quorum(named[n] | ME);
#endif
#ifdef THAWS
    may = may || vouched & ME && quorum(s | ME);
#endif
    for (i : 0 .. N - 1) {
        may = may || (i != n && !(s >> i & 1) && quorum(s | ME) && (!(emptied & ME) || within(s, up))
#ifdef ANY_RELAY
            && s & unspent[i]
#else
            && within(s, unspent[i])
#endif
#ifndef NO_STOP_POSITION
            && (!(held_at_stop >> i & 1) || holds & (s | ME))
#endif
        )
    }
    if
    :: may ->
        holds = holds | (holds & s -> ME : 0);
        recovered_node_holds_what_it_acked = within(acked & ME, holds);
        assert(recovered_node_holds_what_it_acked);
        up = up | ME; mend(); attests[n] = 0
    :: else
    fi
}

active proctype Cluster() {
#ifdef STOP_OF_ALL
    d_step { up = 0; as_stopped = ALL; for (i : 0 .. N - 1) { named[i] = ALL }; skip };
#endif
    do
    :: atomic {
        select (n : 0 .. N - 1);
        if
        :: d_step { restart() }
        :: d_step { may_lose -> restart(); lose(); emptied = emptied | ME }
#ifdef KNOWN_OLD_TRUSTS_RECOVERING
        :: d_step { may_lose -> restart(); lose(); emptied = emptied | ME; known_old = known_old | ME }
#endif
        :: d_step { may_age -> restart(); lose(); old = old | ME }
        :: d_step {     /* a copy from its stop is put back */
            may_age && named[n] -> restart(); lose();
            old = old | ME; as_stopped = as_stopped | ME; holds = holds | held_at_stop & ME
        }
#ifdef THAWS
        :: d_step {
            n == 0 && up & ME && 2 * size(up & ~ME) >= N ->
#ifndef VOUCH_LASTS
            vouched = 0;
#endif
            frozen = ME; frozen_vouch = vouched
        }
        :: d_step { frozen & ME && may_age -> restart(); lose(); old = old | ME; vouched = frozen_vouch }
#endif
        :: select (s : 1 .. ALL);
            if
            :: d_step { !acked && s & ME && quorum(s) && within(s, up) -> acked = s; holds = s }
            :: d_step {
                n < STOPPERS && !named[n] && up & ME && within(s, up & ~ME) -> restart();
                named[n] = s; unspent[n] = s;
                as_stopped = as_stopped | ME; held_at_stop = held_at_stop | holds & ME
            }
            :: d_step { !(up & ME) && !(s & (ME | emptied)) -> recover() }
            :: true
            fi
        fi;
        n = 0; s = 0
    }
    od
}
