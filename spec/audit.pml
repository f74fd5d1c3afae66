/*
 * What a change of nodes waits for before it removes one. Run it with spec/check.py.
 * One ended job has been uploaded. Nodes 0 and 1 stay, node 2 leaves, and with SWAP node 3 joins.
 * Until the change begins, the upload and any text may be damaged unnoticed, and any disk may be
 * replaced. Node 2 may be silent at any time, so no step has to hear from it.
 * A survey hears all its answers in one step.
 */
#ifndef SWAP
#define SWAP 0
#endif
mtype = { NOTHING, TEXT, DAMAGED, STUB };
mtype copy[4] = TEXT;
bit is_upload_sound = 1, is_changing;
bit audited[4];
bit knows_all_dropped[4];   /* that no member has the text any more */
bit said_stub;              /* the last word of node 2 */
byte n, m;
hidden byte last_copy_stays;

#define takes_part(x) (x < 3 || SWAP && is_changing)
#define stubs_stay (copy[0] == STUB && copy[1] == STUB && (!takes_part(3) || copy[3] == STUB))
#if defined(SILENCE_IS_NO_TEXT)
#define all_dropped stubs_stay
#elif defined(LAST_WORD_COUNTS)
#define all_dropped (stubs_stay && said_stub)
#else
#define all_dropped (stubs_stay && copy[2] == STUB)
#endif
/* In a swap no text is read, since the new node's has just been. */
#define passes(x) (copy[x] == TEXT || SWAP && copy[x] == DAMAGED || \
                   copy[x] == STUB && (knows_all_dropped[x] || is_upload_sound))
#if defined(SWAP_DOES_NOT_WAIT)
#define may_remove (copy[3] != NOTHING)
#elif defined(OLD_NODE_IS_ENOUGH)
#define may_remove ((audited[0] || audited[1]) && copy[3] != NOTHING)
#else
#define may_remove ((audited[0] || audited[1]) && (!SWAP || audited[3]))
#endif

active proctype Cluster() {
    copy[3] = NOTHING;
    do
    :: atomic {
        select (n : 0 .. 3);
        select (m : 0 .. 3);
        if
        :: !is_changing -> is_upload_sound = 0
        :: !is_changing && copy[n] == TEXT -> copy[n] = DAMAGED
        :: !is_changing -> copy[n] = NOTHING; knows_all_dropped[n] = 0
        :: is_changing = 1
        /* A restart. */
        :: audited[n] = 0; knows_all_dropped[n] = 0
        :: takes_part(n) && copy[n] == NOTHING && copy[m] != DAMAGED -> copy[n] = copy[m]
        :: copy[n] == DAMAGED && copy[m] == TEXT -> copy[n] = TEXT
        :: copy[n] != NOTHING && is_upload_sound -> copy[n] = STUB
        :: copy[n] == TEXT -> is_upload_sound = 1
        :: said_stub = (copy[2] == STUB)
        :: takes_part(n) && (all_dropped || knows_all_dropped[m]) -> knows_all_dropped[n] = 1
        :: is_changing && n != 2 && passes(n) -> audited[n] = 1
        :: is_changing && may_remove ->
            last_copy_stays = copy[2] != TEXT || is_upload_sound ||
                              copy[0] == TEXT || copy[1] == TEXT || copy[3] == TEXT;
            assert(last_copy_stays)
        fi;
        n = 0; m = 0
    }
    od
}
