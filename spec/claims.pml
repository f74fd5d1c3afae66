/*
 * The claims that keep a copy of a cluster from erasing the live one's uploads. Run it with
 * spec/check.py. A live claim is a bit, numbered by the entry that it names. The copy is taken at
 * any moment, and has the entries so far. It is a clone under the same host names, a clone
 * ELSEWHERE, or a REHEARSAL with an id of its own. Its operator may run `adopt-bucket` at any time.
 *
 * The live leader looks at the bucket in every tick, unless it MAY_BE_DOWN. The copy may be paused
 * for any time between two steps, so a list can be old when it acts on it.
 */
#ifndef MAY_BE_DOWN
#define MAY_BE_DOWN 0
#endif
#ifndef ELSEWHERE
#define ELSEWHERE 0
#endif
#ifndef REHEARSAL
#define REHEARSAL 0
#endif
#ifndef ADOPTIONS
#define ADOPTIONS 2
#endif
#ifndef GRACE
#define GRACE 2
#endif
byte entry, live_claims = 1;    /* the live cluster's last claimed entry, and its claims */
bit has_answered, has_looked, has_renewed;
byte shared;                    /* the claims whose entries the copy has */
bit copy_claims;
byte alone, alone_at_list;      /* ticks since the copy last had a reason to wait */
hidden byte copy_erases_nothing;    /* always 0 */

#ifdef NO_HOSTS
#define rivals (REHEARSAL -> listed : listed & ~shared)
#else
#define rivals (REHEARSAL || ELSEWHERE -> listed : listed & ~shared)
#endif
#ifdef OLD_LIST_COUNTS
#define has_waited (alone == GRACE)
#else
#define has_waited (alone_at_list == GRACE)
#endif

inline claim_again() {
#ifndef NO_NEW_ENTRY
    entry++;
#endif
    live_claims = 1 << entry
}

active proctype Live() {
end:
    do
    :: d_step {
        if :: !live_claims || copy_claims && !has_answered -> claim_again() :: else fi;
        has_answered = copy_claims; has_looked = 1
    }
    /* A renewal, or a new leader. */
    :: d_step { !has_renewed -> has_renewed = 1; claim_again() }
    :: d_step { has_looked || MAY_BE_DOWN -> has_looked = 0; alone = alone + (alone < GRACE) }
    od
}

active proctype Copy() {
    byte listed, adoptions;
    bit owns = !REHEARSAL;
    shared = (2 << entry) - 1;
end:
    do
    :: d_step { owns -> listed = live_claims; alone_at_list = alone };
       if
       :: !copy_claims ->
           copy_claims = 1;
           live_claims = live_claims & ~(listed & ~rivals);
           alone = 0
       :: copy_claims && rivals -> alone = 0
       :: copy_claims && !rivals && has_waited -> assert(copy_erases_nothing)
       :: else
       fi
    :: d_step { adoptions < ADOPTIONS -> adoptions++; listed = live_claims };
       live_claims = live_claims & ~rivals;
       alone = 0;
       /* A clone owns the uploads already, and goes on with its other work meanwhile. */
       if :: owns :: alone == GRACE -> owns = owns || !live_claims fi
    od
}
