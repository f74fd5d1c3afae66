/*
 * The operator abandons an ended job that only an absent node has. Run it with spec/check.py.
 * Three nodes meet in pairs, copy the job or the note that it was abandoned, and lose their disks.
 * One that has neither answers 503.
 */
#define ME (1 << n)
#define PEER (1 << m)

/* Sets of nodes. */
byte holds = 4, noted;
bool was_abandoned;
byte n, m;
hidden byte nodes_that_meet_answer_alike;

#define differ (holds & ME && noted & PEER || holds & PEER && noted & ME)
#ifdef HOLDER_JOINS
#define are_apart false
#else
#define are_apart differ
#endif

active proctype Cluster() {
    do
    :: atomic {
        select (n : 0 .. 2); select (m : 0 .. 2);
        if
        :: !was_abandoned && !(holds & ME) -> was_abandoned = true; noted = ME
        :: holds = holds & ~ME; noted = noted & ~ME
        :: n != m && !are_apart ->
            noted = noted | (noted & PEER -> ME : 0);
            holds = holds | (holds & PEER && !(noted & ME) -> ME : 0);
            nodes_that_meet_answer_alike = !differ;
            assert(nodes_that_meet_answer_alike)
        fi;
        n = 0; m = 0
    }
    od
}
