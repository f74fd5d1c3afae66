/*
 * Disks that only another partition knows to be old. Run it with spec/check.py.
 * Four nodes have lost power. In this partition, nodes 0 to 2 had committed an entry, and node 3 had
 * heard nothing. The disks of 1 and 2 were rolled back, and in the other partition node 3 had seen
 * one or both of them later. Each worker starts at any time, and those of node 0 perhaps never.
 * With UNMOUNTED, node 0 may be in reach but has an empty disk, and node 3 had seen both.
 * Recovery is as in restarts.pml. The wait for the other partition may run out only if every node
 * is in reach with a disk that is not empty.
 */
#define ALL 15
#define OLD 6
#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))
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

byte up, holds = 1 & ~EMPTY, acked = 7;
/* In the other partition: the disks that node 3 saw later, the nodes that are up, and whom each has heard. */
byte seen, up_there, heard[4];
/* By node: the disks that its other partition has found to be old. */
byte found[4];
/* Those whose reports in this partition say that their disk is old. */
byte owning_up;
byte n, s;
hidden byte doubted, trusted, recovered_node_holds_what_it_acked;

active proctype Cluster() {
    if :: !EMPTY -> seen = 2 :: !EMPTY -> seen = 4 :: seen = OLD fi;
    do
    :: atomic {
        select (n : 0 .. 3);
        select (s : 1 .. ALL);
        if
        :: d_step {     /* the other partition hears a peer */
            !(s & ME) && size(s) == 1 -> heard[n] = heard[n] | s;
            if :: (heard[n] | ME) & 8 -> found[n] = found[n] | seen & (heard[n] | ME) & ~up_there :: else fi;
#ifndef REPORTS_SAY_NOTHING
            owning_up = owning_up | found[n] & ME
#endif
        }
        :: d_step { (heard[n] | ME) == ALL && ME & OLD && !EMPTY -> up_there = up_there | ME }
        :: d_step {     /* this one recovers, with s in reach */
            !(up & ME) && !(s & ME) ->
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
            :: (size(s & up) >= 2 || size(trusted) >= 2 && ((s | ME) == ALL || !((doubted | EMPTY) & ME))
#ifndef NO_WAIT
                && (within(trusted, heard[n]) || none_is_missing)
#endif
                ) ->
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
