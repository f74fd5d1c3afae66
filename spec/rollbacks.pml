/*
 * Disks that only another partition knows to be old. Run it with spec/check.py.
 * Four nodes have lost power. In this partition, nodes 0 to 2 had committed an entry, and node 3 had
 * heard nothing. The disks of 1 and 2 were rolled back, and in the other partition node 3 had seen
 * one or both of them later. Each worker starts at any time, and those of node 0 perhaps never.
 * With UNMOUNTED, node 0 may be in reach but has an empty disk, and node 3 had seen both.
 * With SIX, there are two more nodes that heard nothing. Node 3 has the entry, and is in reach here.
 * Recovery is as in restarts.pml. The wait for the other partition may run out if every node is in
 * reach with a disk that is not empty, or at an intact node that needs none of the unheard reports.
 */
#ifdef SIX
#define N 6
#define ACKED 15
#define IN_REACH 8
#else
#define N 4
#define ACKED 7
#define IN_REACH 0
#endif
#define ALL ((1 << N) - 1)
#define NEEDED (N / 2)
#define OLD 6
#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1) + ((s) >> 5 & 1))
#define within(a, b) (((a) & ~(b)) == 0)
#define ME (1 << n)

#ifdef UNMOUNTED
#define EMPTY 1
#else
#define EMPTY 0
#endif
#ifdef EMPTY_IS_PRESENT
#define none_is_missing ((s | ME) == ALL)
#else
#define none_is_missing ((s | ME) == ALL && !EMPTY)
#endif
#define is_intact (!((doubted | EMPTY) & ME))
#ifdef ANY_DISK_GOES_ON
#define needs_no_unheard (size(trusted & heard[n]) >= NEEDED)
#else
#define needs_no_unheard (size(trusted & heard[n]) >= NEEDED && is_intact)
#endif

byte up, holds = ACKED & ~OLD & ~EMPTY, acked = ACKED;
/* In the other partition: the disks that node 3 saw later, the nodes that are up, and whom each has heard. */
byte seen, up_there, heard[N];
/* By node: the disks that its other partition has found to be old. */
byte found[N];
/* Those whose reports in this partition say that their disk is old. */
byte owning_up;
byte n, s;
hidden byte doubted, trusted, recovered_node_holds_what_it_acked;

active proctype Cluster() {
    if :: !EMPTY -> seen = 2 :: !EMPTY -> seen = 4 :: seen = OLD fi;
    do
    :: atomic {
        select (n : 0 .. N - 1);
        select (s : 1 .. ALL);
        if
        :: d_step {     /* the other partition hears a peer */
#ifdef SIX
            /* To keep the search small, it hears at once all but node 3, or all. */
            (s | 8) == (ALL & ~ME | 8) && !(s & ME) ->
#else
            !(s & ME) && size(s) == 1 ->
#endif
            heard[n] = heard[n] | s;
            if :: (heard[n] | ME) & 8 -> found[n] = found[n] | seen & (heard[n] | ME) & ~up_there :: else fi;
#ifndef REPORTS_SAY_NOTHING
            owning_up = owning_up | found[n] & ME
#endif
        }
        :: d_step { (heard[n] | ME) == ALL && ME & OLD && !EMPTY -> up_there = up_there | ME }
        :: d_step {     /* this one recovers, with s in reach */
            !(up & ME) && !(s & ME) && within(IN_REACH, s | ME) ->
            doubted = found[n] | owning_up;
#ifdef ALL_IN_REACH_TRUST
            doubted = ((s | ME) == ALL -> 0 : doubted);
#endif
#ifdef EACH_ALONE
            doubted = 0;
#endif
#ifdef ONLY_OWN_DISK
            doubted = doubted & owning_up;
#endif
            trusted = s & (up | ~(doubted | EMPTY));
            if
            :: (size(s & up) >= NEEDED || size(trusted) >= NEEDED && ((s | ME) == ALL || is_intact)
#ifndef NO_WAIT
                && (within(trusted, heard[n]) || none_is_missing || needs_no_unheard)
#endif
                ) ->
#ifdef UNHEARD_ARE_DROPPED
                trusted = trusted & (up | heard[n]);
#endif
                holds = holds | (holds & trusted -> ME : 0);
                recovered_node_holds_what_it_acked = within(acked & ME, holds);
                assert(recovered_node_holds_what_it_acked);
                up = up | ME
            :: else
            fi
        }
        :: true
        fi;
        n = 0; s = 0
    }
    od
}
