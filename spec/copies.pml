/*
 * When a node may do without an ended job that others have archived. Run it with spec/check.py.
 * One job, whose entry is committed on a bare majority. Any minority of the disks may be lost at
 * once, again and again. A node acts on the last word of each peer, however old, and forgets that
 * word only when it hears of the peer's next start, from the peer or by another's crash vector.
 * Two nodes that meet hear each other in one step.
 */
#ifndef N
#define N 3
#endif
#ifndef LOSSES
#define LOSSES 0    /* in all; 0 sets no bound */
#endif
#define ALL ((1 << N) - 1)
#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define ME (1 << n)
#define PEER (1 << m)
#define ENOUGH ((N + 1) / 2)

/* Sets of nodes. One that has skipped the job has it in neither its log nor its archive. */
byte logged = (1 << N / 2 + 1) - 1, archived, skipped, lost;
byte word[N];           /* the peers that last told this node that they had archived the job */
byte unheard[N];        /* the peers whose newest start this node has not heard of */
byte reporters[N];      /* while its disk is lost */
byte told;              /* the nodes to whom a peer has said that enough have archived the job */
byte losses, n, m;
hidden byte i, ended_job_is_on_enough_disks;

#ifdef SOURCE_IS_ENOUGH
#define calls_it_kept (archived & PEER)
#else
#define calls_it_kept (size(word[m] | archived & PEER) >= ENOUGH)
#endif

inline hear(x, y) {
#ifndef WORD_OUTLIVES_A_START
    word[x] = word[x] & ~(unheard[x] & ~unheard[y] | 1 << y);
#endif
    word[x] = word[x] | archived & 1 << y;
    unheard[x] = unheard[x] & unheard[y]
}
inline take_checkpoint() { skipped = skipped | ME; logged = logged & ~ME }
inline lose_disk() {
    losses = losses + (LOSSES > 0); lost = lost | ME;
    for (i : 0 .. N - 1) { unheard[i] = unheard[i] | ME }
    word[n] = 0; reporters[n] = 0; unheard[n] = ALL & ~ME; told = told & ~ME;
    logged = logged & ~ME; archived = archived & ~ME; skipped = skipped & ~ME
}

active proctype Cluster() {
    do
    :: atomic {
        select (n : 0 .. N - 1);
        select (m : 0 .. N - 1);
        if
        :: d_step { logged & ME || archived & PEER -> archived = archived | ME; skipped = skipped & ~ME }
        :: d_step { logged & PEER && !(skipped & ME) -> logged = logged | ME }
        :: d_step {
            n != m -> hear(m, n); hear(n, m);
            reporters[n] = reporters[n] | (lost & ME -> PEER & ~lost : 0);
            told = told | (calls_it_kept -> ME : 0)
        }
        :: d_step { !(archived & ME) && size(word[n]) >= ENOUGH -> take_checkpoint() }
        /* A node that a majority needs takes a peer's word for those that are out of reach. */
        :: d_step { !((archived | lost) & ME) && told & ME -> take_checkpoint() }
        :: d_step { 2 * size(lost | ME) < N && (!LOSSES || losses < LOSSES) -> lose_disk() }
        :: d_step {
            2 * size(reporters[n]) >= N &&
            ((logged | archived) & ME || skipped & ME && size(word[n]) >= ENOUGH) ->
            lost = lost & ~ME; reporters[n] = 0
        }
        :: true
        fi;
        ended_job_is_on_enough_disks = size(logged | archived | lost) >= ENOUGH;
        assert(ended_job_is_on_enough_disks);
        n = 0; m = 0
    }
    od
}
