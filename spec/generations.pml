/*
 * One idempotency key while partitions are added twice. Run it with spec/check.py.
 * Each try starts in a process that knows any generation so far. It goes back through the key's
 * earlier homes until one has a job or a deletion, asking replicas that may be as old as you like.
 * Then it asks the newest home's leader, who proposes the job some time after it has looked the key
 * up. Any step may be delayed for good. The logs are taken as correct.
 */
#ifndef MIDDLE_HOME
#define MIDDLE_HOME 1
#endif
#ifndef LAST_HOME
#define LAST_HOME 2
#endif
#ifndef TRIES
#define TRIES 2
#endif
#define home(g) ((g) == 2 -> LAST_HOME : ((g) == 1 -> MIDDLE_HOME : 0))
/* A partition's state in one byte: its generation, whether it has the key's job, its last deletion. */
#define generation(s) ((s) & 3)
#define has_job(s) ((s) >> 2 & 1)
#define deletion(s) ((s) >> 3)
#define earlier home(g - 1 - asked)
#define later(old, new) (new -> new : old)
byte state[3], stale[3], ordered, deletions;
bool is_judging[3];     /* a leader takes one request at a time for a key */
hidden byte one_key_is_one_job, late_try_creates_nothing;

#ifdef NO_FENCE
#define is_fenced(g) false
#else
#define is_fenced(g) (generation(state[home(g)]) > g)
#endif

active [TRIES] proctype Try() {
    byte g, asked, follows, inherited, s;
    atomic { select (g : 0 .. ordered); select (follows : 0 .. deletions) };
end:
    do
    :: atomic {
        asked < g ->
        if :: s = state[earlier] :: s = stale[earlier] :: s = 0 fi;
        if
        :: earlier == home(g) -> asked++
#ifndef ANY_REPLICA_WILL_DO
        :: earlier != home(g) && generation(s) < g
#endif
        :: else ->
            if :: has_job(s) -> goto done :: else fi;
#ifndef DELETION_STAYS_BEHIND
            inherited = deletion(s);
#endif
#ifdef ONLY_THE_LAST_HOME
            asked = g
#else
            asked = (inherited -> g : asked + 1)
#endif
        fi;
        s = 0
    }
    :: atomic {
        asked == g && !is_judging[home(g)] ->
        s = state[home(g)];
        if
        :: !has_job(s) && follows == later(inherited, deletion(s)) && !is_fenced(g) ->
            is_judging[home(g)] = true; s = 0; break
        :: else -> goto done
        fi
    }
    od;
    atomic {
        if
#ifndef FENCE_ONLY_ON_ARRIVAL
        :: is_fenced(g)
#endif
        :: else ->
            one_key_is_one_job = !(has_job(state[0]) || has_job(state[1]) || has_job(state[2]));
            assert(one_key_is_one_job);
            late_try_creates_nothing = follows == deletions;
            assert(late_try_creates_nothing);
            state[home(g)] = state[home(g)] | 4
        fi;
        is_judging[home(g)] = false
    }
done:
    skip;
    d_step { g = 0; asked = 0; follows = 0; inherited = 0; s = 0 }
}

active proctype Cluster() {
    byte p;
    do
    :: atomic {
        select (p : 0 .. 2);
        if
        :: ordered < 2 -> ordered++
        :: generation(state[p]) < ordered -> state[p]++
        :: has_job(state[p]) -> deletions++; state[p] = generation(state[p]) | deletions << 3
        :: stale[p] = state[p]
        fi;
        p = 0
    }
    od
}
