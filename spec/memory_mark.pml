/*
 * Why a bare majority of three waits even if only a process died. Run it with spec/check.py.
 * This is a rule that the product does NOT have. Node b keeps a mark of its last write in its
 * machine's memory. If its disk matches the mark, it recovers with one peer, provided that the last
 * start of b which that peer heard of is the one on the disk. Peers a and c lose nothing, but either
 * may be out of reach. Node b may run on either of two machines, with any disk that it ever had.
 * With VOUCH, the operator may vouch for b's disk, and does so only if it is current.
 */
#define STARTS 4

/* A disk is the start that last wrote it, times two, plus one if it has the entry. */
byte disk = 2, newest = 2, starts = 1;
short ever = 1 << 2;
byte mark[2], machine;
byte last_heard[2] = 1;
bool holds[2], up = true, acked;
byte p, d;
hidden byte recovered_node_holds_what_it_acked;

inline write(new) { disk = new; newest = disk; mark[machine] = disk; ever = ever | 1 << disk }
inline recover(one, other) {
    starts++; last_heard[one] = starts; last_heard[other] = starts;
    write(2 * starts + (disk & 1 || holds[one] || holds[other]));
    recovered_node_holds_what_it_acked = !acked || disk & 1;
    assert(recovered_node_holds_what_it_acked);
    up = true
}

#define MAY_START (!up && starts < STARTS)

active proctype Cluster() {
    mark[0] = disk;
    do
    :: atomic {
        select (p : 0 .. 1);
        if
        :: up && !acked -> acked = true; holds[p] = true; write(disk | 1)
        :: up = false
        :: up = false; mark[p] = 0      /* a reboot */
#ifndef ONE_MACHINE
        :: !up -> machine = p
#endif
        :: !up -> select (d : 2 .. 2 * STARTS + 1); disk = (ever >> d & 1 -> d : disk)
        :: MAY_START -> recover(0, 1)
        :: (MAY_START && mark[machine] == disk
#ifndef MARK_ALONE
            && last_heard[p] == disk / 2
#endif
            ) -> recover(p, p)
#ifdef VOUCH
        :: MAY_START && disk == newest -> recover(p, p)
#endif
        fi;
        p = 0; d = 0
    }
    od
}
