/*
 * Two followers that go quiet toward each other, and take their leader's word that the other lives.
 * Run it with spec/check.py. Time passes in heartbeats, and a message takes up to one of them.
 * The leader may die or stall at any time, follower 1 may die or lose its link to the leader,
 * and either may wake for no reason.
 */
#define SILENCE 6
#define SUSPICION 3
#define ROUND 9
#define OVERDUE (2 * ROUND + SILENCE)
#define PATIENCE (SILENCE + 2)
#define older(age, most) age = (age < most -> age + 1 : most)
#define reaches(n) (answered[n] < SILENCE)

bit quiet[2], thinks_quiet[2];
/* Ages: of the other's last answer, with and without the leader's word, and of the last message to it. */
byte answered[2], really_answered[2], told[2];
/* Whether its next message will echo a stamp that the other has not had echoed yet. */
bit has_news[2];
/* The message on its way to each: 0 for none, or 1 + 2 * is_quiet + 4 * moves + 8 * wants_reply. */
byte flying[2];
bit must_tell[2], wants_reply[2];
byte leader_silent, dead_for;
bit leader_dead, is_dead, died_first;
/* Whether the leader last said that it has not heard this follower for a while. */
bit doubted[2];
hidden byte live_peer_stays_in_reach, dead_peer_goes_with_the_leader, dead_peer_is_missed;

inline receive(n) {
    if
    :: flying[n] ->
       thinks_quiet[n] = (flying[n] & 2) > 0; has_news[n] = 1;
       if
       :: flying[n] & 4 -> answered[n] = 0; really_answered[n] = 0
       :: else
       fi;
       must_tell[n] = must_tell[n] || flying[n] & 8; flying[n] = 0
    :: else
    fi
}

inline review(n) {
#ifndef NO_VOUCHING
    if
    :: quiet[n] && thinks_quiet[n] && reaches(n) ->
       if
#ifndef IGNORES_DOUBTS
       :: doubted[1 - n] && answered[n] < leader_silent + SUSPICION -> answered[n] = leader_silent + SUSPICION
#endif
#ifdef VOUCHES_FOR_NOW
       :: !doubted[1 - n] -> answered[n] = 0
#elif defined(IGNORES_DOUBTS)
       :: leader_silent < answered[n] -> answered[n] = leader_silent
#else
       :: !doubted[1 - n] && leader_silent < answered[n] -> answered[n] = leader_silent
#endif
       :: else
       fi
    :: else
    fi;
#endif
#ifdef WAKES_LATE
    calm = leader_silent < SILENCE;
#else
    calm = leader_silent < SUSPICION;
#endif
#ifndef IGNORES_DOUBTS
    calm = calm && doubted[1 - n] == !reaches(n);
#endif
    calm = calm && (!reaches(n) || really_answered[n] < OVERDUE);
    if
    :: quiet[n] -> quiet[n] = 0; must_tell[n] = 1; wants_reply[n] = 1
    :: !quiet[n] && calm -> quiet[n] = 1; must_tell[n] = 1
    :: !quiet[n] || calm
    fi;
    calm = 0
}

inline send(n) {
    if
#ifdef IGNORES_THE_AWAKE
    :: must_tell[n] || told[n] >= ROUND || !quiet[n] ->
#else
    :: must_tell[n] || told[n] >= ROUND || !(quiet[n] && thinks_quiet[n] && reaches(n)) ->
#endif
       flying[1 - n] = 1 + 2 * quiet[n] + 4 * has_news[n] + 8 * wants_reply[n];
       told[n] = 0; has_news[n] = 0; must_tell[n] = 0; wants_reply[n] = 0
    :: else
    fi
}

inline step(n) {
    if
    :: n == 1 && is_dead
    :: else ->
       older(answered[n], SILENCE); older(really_answered[n], OVERDUE); older(told[n], ROUND);
       receive(n); review(n); send(n)
    fi
}

active proctype Cluster() {
    bit calm;
    has_news[0] = 1; has_news[1] = 1;
    do
    :: atomic {
        if
        :: !is_dead -> is_dead = 1; died_first = !leader_dead && leader_silent == 0
        :: !leader_dead -> leader_dead = 1
        :: skip
        fi;
        if
        :: is_dead -> older(dead_for, PATIENCE)
        :: else
        fi;
        if
        :: leader_dead || !is_dead -> older(leader_silent, SILENCE)
        :: !leader_dead -> leader_silent = 0; doubted[1] = dead_for >= SUSPICION
        :: !leader_dead && !is_dead -> leader_silent = 0; doubted[1] = 1
        fi;
        /* Follower 0's messages arrive within this heartbeat, and follower 1's in the next. */
        step(0); step(1);
        live_peer_stays_in_reach = is_dead || (reaches(0) && reaches(1));
        assert(live_peer_stays_in_reach);
        /* Its last message may have been a heartbeat on its way. */
        dead_peer_goes_with_the_leader = !(died_first && dead_for > SILENCE && leader_silent == SILENCE && reaches(0));
        assert(dead_peer_goes_with_the_leader);
        dead_peer_is_missed = dead_for < PATIENCE || leader_dead || !reaches(0);
        assert(dead_peer_is_missed)
    }
    od
}
