/*
 * Node 0 boots on a disk from before its cluster grew. Run it with spec/check.py.
 * One to three founders grow to at most five nodes, and the file may list more that wait to be added.
 * At most half the disks are lost. Each node hears any set of the others, and asks before it opens.
 * With PARTITIONS, it is a sole founder whose first partition has been told of a later stage.
 */
#define ALL 31
#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define first(count) ((1 << (count)) - 1)
#define within(a, b) (((a) & ~(b)) == 0)
#define ME (1 << n)

hidden byte old_disk_serves_nothing;
#define serve() old_disk_serves_nothing = false; assert(old_disk_serves_nothing)

#ifndef PARTITIONS
/* Sets of nodes: those whose disks show the growth, and those that have opened without knowing of it. */
byte founders, members, listed, told, emptied, opened;
byte n, s;

#define others (listed & ~ME)
#define silent size(others & ~s)
#define stale (s & members & ~told & ~emptied)

#if defined(ANY_ANSWER)
#define has_heard_enough (s || !others)
#elif defined(ANY_MAJORITY)
#define has_heard_enough (stale || 2 * size(s | ME) > size(listed))
#elif defined(ALL_BUT_ONE)
#define has_heard_enough (stale & founders || silent == 0 || silent == 1 && size(others) > 1)
#elif defined(LEARNER_ANSWERS)
#define has_heard_enough (stale || silent == 0)
#else
#define has_heard_enough (stale & founders || silent == 0)
#endif

#ifdef TWO_DO_NOT_ASK
#define must_ask (founders == 1)
#else
#define must_ask (size(founders) <= 2)
#endif

/* The emptied one of two founders has its old file, which lists no others. */
#ifdef EMPTY_DOES_NOT_ASK
#define strangers 0
#else
#define strangers (size(founders) == 2 -> 0 : listed & ~founders)
#endif

active proctype Cluster() {
    atomic {
        select (n : 1 .. 3); founders = first(n);
        select (n : 2 .. 5); members = first(n);
        select (n : 2 .. 5); listed = first(n);
        select (told : 1 .. ALL); select (emptied : 0 .. ALL); n = 0
    }
    if
    :: (founders < members && members <= listed && within(told | emptied, members)
        && told & 1 && !(emptied & 1) && 2 * size(emptied | 1) <= size(members)
        && 2 * size(told & founders) > size(founders) && 2 * size(told) > size(members)
    ) -> told = told & ~emptied & ~1
    :: else -> goto done
    fi;
#ifdef OLD_FILE
    listed = founders;
#endif
end:
    do
    :: atomic {
        select (n : 0 .. 2); select (s : 0 .. ALL); s = s & others;
        if
        :: !(ME & founders & ~told & ~opened)
        :: else ->
            if
            :: s & told -> told = told | ME
            :: !(s & told) && ME & ~emptied && (!must_ask || has_heard_enough) -> opened = opened | ME
            :: !(s & told) && ME & emptied && size(stale) >= size(founders) / 2 && within(strangers, s) ->
                opened = opened | ME
            :: else
            fi
        fi;
        /* Up to three nodes that have all restarted need each other to recover. */
        if :: opened == founders -> serve() :: else fi;
        n = 0; s = 0
    }
    od;
done:
    skip
}

#else
#define LEARNING 1
#define JOINT 2
#define GROWN 4
/* Stages: of the first partition, of a later one, of that one in the old disk, and in the identity file. */
byte ordered, later, saved, filed;

active proctype Partitions() {
    do
    :: ordered == later && ordered < GROWN -> ordered++
    :: later < ordered -> later++
    :: saved = later
    :: ordered >= JOINT -> break
    od;
    select (filed : JOINT .. ordered);
    if
    :: (saved < JOINT && later >= JOINT     /* It is a sole voter, and others have voted since. */
#ifndef LOG_OVERRULES
        && saved + 1 >= filed
#endif
#ifndef LEARNERS_NOT_ASKED
        && !(saved == LEARNING && filed == JOINT)
#endif
    ) -> serve()
    :: else
    fi
}
#endif
