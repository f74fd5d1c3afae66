/*
 * When a node may do without an ended job that others have archived.
 * One job, whose entry is committed on a bare majority. Any minority of the disks may be lost at
 * once, again and again. A node acts on the last word of each peer, however old, and forgets that
 * word only when it hears of the peer's next start. Run it with spec/check.py.
 */
#ifndef N
#define N 3
#endif
#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define ME (1 << n)
#define PEER (1 << m)
#define ENOUGH (N < 3 -> 2 : (N + 1) / 2)

/* Sets of nodes. One that has skipped the job has it in neither its log nor its archive. */
byte logged = (1 << N / 2 + 1) - 1, archived, skipped, lost;
byte word[N];           /* the peers that last told this node that they had archived the job */
bool is_called_kept;    /* some heartbeat has said so, and may arrive at any later time */
byte n, m;
hidden byte ended_job_is_on_enough_disks;

#if defined(SOURCE_IS_ENOUGH)
#define calls_it_kept (archived & ME)
#else
#define calls_it_kept (size(word[n] | archived & ME) >= ENOUGH)
#endif
#ifdef RECOVERY_TAKES_HEARSAY
#define may_come_up (size(word[n]) >= ENOUGH || is_called_kept)
#else
#define may_come_up (size(word[n]) >= ENOUGH)
#endif

inline take_checkpoint() { skipped = skipped | ME; logged = logged & ~ME }

active proctype Cluster() {
    do
    :: atomic {
        select (n : 0 .. N - 1);
        select (m : 0 .. N - 1);
        if
        :: d_step { logged & ME -> archived = archived | ME }
        :: d_step { n != m -> word[n] = word[n] & ~PEER | archived & PEER }
        :: d_step { archived & PEER -> archived = archived | ME; skipped = skipped & ~ME }
        :: d_step { logged & PEER && !(skipped & ME) -> logged = logged | ME }
        :: d_step { calls_it_kept -> is_called_kept = true }
        :: d_step { !(archived & ME) && size(word[n]) >= ENOUGH -> take_checkpoint() }
        /* A node that a majority needs takes a peer's word for those that are out of reach. */
        :: d_step { !((archived | lost) & ME) && is_called_kept -> take_checkpoint() }
        :: d_step {
            2 * size(lost | ME) < N -> lost = lost | ME; word[n] = 0;
            logged = logged & ~ME; archived = archived & ~ME; skipped = skipped & ~ME
        }
        :: d_step { (logged | archived) & ME -> lost = lost & ~ME }
        :: d_step { lost & ME && !(archived & ME) && may_come_up -> take_checkpoint(); lost = lost & ~ME }
        :: true
        fi;
        ended_job_is_on_enough_disks = size(logged | archived | lost) >= ENOUGH;
        assert(ended_job_is_on_enough_disks);
        n = 0; m = 0
    }
    od
}
