/*
 * One slot, the processes that may hold it, successive dealers, and the leader of another
 * partition. Run it with spec/check.py; journal/one-pool.md numbers the protocol's rules.
 *
 * replication.pml shows that only the newest leader can commit, so here the roster is a variable
 * that only the newest dealer can change. A deposed dealer goes on doing all the rest. A dealer may
 * give up on any process at any time, which stands for silence, lateness and a broken link.
 *
 * Time appears only in the grace period, which is taken to be long enough for the other leader to
 * read the roster and be obeyed. A process need never read it.
 */

#define N 2
#ifndef TERMS
#define TERMS 2
#endif
#ifndef REVISIONS
#define REVISIONS 3
#endif
#ifndef LOSSES
#define LOSSES 1
#endif
#ifndef MOVES
#define MOVES 1
#endif

typedef Roster { byte revision; byte stint[N] }
Roster committed, at_leader;

typedef Dealer {
    bool attached[N];
    bool gave[N];       /* its latest Hold for the process has the slot */
    bool overstays[N];  /* the process may be using the slot, though it no longer holds it */
    bool unsent[N];     /* the process has yet to read that Hold */
    byte stint[N];      /* as far as this dealer knows */
    bool is_settled, is_cut_off
}
Dealer dealer[TERMS];
byte newest, hand_overs, losses, moves;

typedef Process {
    byte follows, highest;
    bool holds, occupied, has_job, is_running;
    byte stint;                 /* that of its Hold */
    bool is_void                /* it has read that this stint is over */
}
Process process[N];
bool most_were_lost;

hidden byte slot_is_used_once, cut_off_dealer_removes_nobody, dead_holders_are_removed;

#define me process[_pid]
#define other (1 - _pid)
#define own dealer[d]

#ifdef NO_STINTS
#define has_ended(revision, listed, held) (revision >= held && !listed)
#else
#define has_ended(revision, listed, held) (revision >= held && listed != held)
#endif
#ifdef LEADERS_IGNORE_ROSTER
#define leader_shuns(p) false
#else
#define leader_shuns(p) has_ended(at_leader.revision, at_leader.stint[p], process[p].stint)
#endif
#ifdef NO_GRACE
#define grace_is_over true
#else
#define grace_is_over (at_leader.revision == committed.revision)
#endif
#ifdef ANY_TERM
#define may_follow(d) true
#else
#define may_follow(d) (d >= me.highest)
#endif
#define is_known(p) (own.attached[p] || !own.stint[p])
#ifdef DEALS_AT_ONCE
#define all_have_claimed true
#else
#define all_have_claimed (is_known(0) && is_known(1) && grace_is_over)
#endif
#ifdef NO_HAND_OVER
#define may_remove true
#else
#define may_remove (!own.is_cut_off)
#endif
#define is_following (me.follows == d && own.attached[_pid])
#define may_commit (d == newest && committed.revision < REVISIONS)

inline revise(d, value) {
    committed.revision++;
    committed.stint[_pid] = value;
    own.stint[_pid] = value;
    own.unsent[_pid] = own.attached[_pid]
}

inline take_back(d, p) {
    own.overstays[p] = own.overstays[p] || own.gave[p];
    own.gave[p] = false;
    own.unsent[p] = true
}

/* What passes between process `_pid` and dealer `d`. */
inline deal_with(d) {
    if
    :: d_step {
        d <= newest && !is_following && !own.is_cut_off && may_follow(d) ->
        me.follows = d; me.highest = d;
        me.holds = me.holds && !me.is_void;
        own.attached[_pid] = true; own.unsent[_pid] = true;
        if
        :: has_ended(me.stint, own.stint[_pid], me.stint) -> take_back(d, _pid)
        :: else ->
            own.gave[_pid] = me.holds;
            own.overstays[_pid] = me.is_running && !me.holds;
            if :: own.is_settled -> take_back(d, _pid) :: else fi
        fi
    }
    :: d_step {
        own.attached[_pid] && losses < LOSSES ->
        losses++;
        own.attached[_pid] = false;
        take_back(d, _pid);
#ifdef FREES_AT_DETACH
        own.overstays[_pid] = false
#endif
    }
    :: d_step { may_commit && own.attached[_pid] && !own.stint[_pid] -> revise(d, committed.revision) }
    :: d_step {
        may_commit && !own.attached[_pid] && own.stint[_pid] && may_remove ->
        cut_off_dealer_removes_nobody = !own.is_cut_off;
        assert(cut_off_dealer_removes_nobody);
        revise(d, 0)
    }
    /* The slot is free once its last holder has said so, or a grace period after its removal. */
    :: d_step {
        own.overstays[_pid] && is_following && !own.unsent[_pid] && !me.is_running &&
        own.stint[_pid] -> own.overstays[_pid] = false; own.unsent[other] = true
    }
    :: d_step {
        own.overstays[_pid] && !own.stint[_pid] && grace_is_over ->
        own.overstays[_pid] = false; own.unsent[other] = true
    }
    :: d_step {
        own.is_settled && own.attached[_pid] && own.stint[_pid] &&
        (!own.gave[_pid] || own.gave[other]) && moves < MOVES ->
        moves++;
        take_back(d, other); own.gave[_pid] = true; own.unsent[_pid] = true
    }
    /* The process reads its Hold. Until the dealer is settled, that only repeats its claim. */
    :: d_step {
        is_following && own.unsent[_pid] ->
        own.unsent[_pid] = false;
        me.holds = own.gave[_pid];
        if
        :: own.stint[_pid] && own.stint[_pid] != me.stint ->
            me.stint = own.stint[_pid]; me.is_void = false;
#ifndef KEEPS_OLD_JOBS
            me.has_job = false; me.is_running = false
#endif
        :: else
        fi;
        me.occupied = own.overstays[other] || own.gave[other] || (!own.is_settled && me.occupied)
    }
    :: d_step {
        d <= newest && !own.is_settled && all_have_claimed && !(own.gave[0] && own.gave[1]) ->
        own.is_settled = true; own.unsent[0] = true; own.unsent[1] = true
    }
    fi
}

active [N] proctype Run() {
    d_step {
        committed.revision = 1; committed.stint[_pid] = 1;
        at_leader.revision = 1; at_leader.stint[_pid] = 1;
        dealer[0].stint[_pid] = 1; me.stint = 1;
        dealer[0].attached[_pid] = true; dealer[0].is_settled = true;
        dealer[0].gave[_pid] = _pid; me.holds = _pid
    }
    committed.stint[other];
end:
    do
    :: deal_with(0)
    :: deal_with(1)
#if TERMS > 2
    :: deal_with(2)
#endif
    :: d_step { has_ended(committed.revision, committed.stint[_pid], me.stint) -> me.is_void = true }
    :: d_step { !me.has_job && me.holds && !leader_shuns(_pid) -> me.has_job = true }
    :: d_step {
        me.has_job && me.holds && !me.occupied && !me.is_void && !me.is_running ->
        slot_is_used_once = !process[other].is_running;
        assert(slot_is_used_once);
        me.is_running = true
    }
    :: d_step { me.is_running -> me.is_running = false }
    od
}

inline elect() {
    newest++;
    dealer[newest].stint[0] = committed.stint[0];
    dealer[newest].stint[1] = committed.stint[1]
}

inline enforce(p) {
    at_leader.stint[p] = committed.stint[p];
#ifndef CUT_FROM_ALL
    if :: leader_shuns(p) -> process[p].has_job = false; process[p].is_running = false :: else fi
#endif
}

active proctype World() {
    committed.stint[0] && committed.stint[1];
end:
    do
    :: d_step { newest < TERMS - 1 -> elect() }
    :: d_step { at_leader.revision = committed.revision; enforce(0); enforce(1) }

    /* The dealer loses all its holders at once, and cannot tell whether they are dead. */
    :: d_step {
        !most_were_lost && newest == 0 && !losses && !moves &&
        dealer[newest].attached[0] && dealer[newest].attached[1] ->
        most_were_lost = true; dealer[newest].is_cut_off = true
    }
    :: d_step {
        dealer[newest].is_cut_off && newest < TERMS - 1 ->
        hand_overs++;
        dead_holders_are_removed = hand_overs < 2;
        assert(dead_holders_are_removed);
        elect();
#ifdef SUCCESSOR_HANDS_OVER
        dealer[newest].is_cut_off = true
#endif
    }
    od
}
