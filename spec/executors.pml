/*
 * Two executors that may both be running one job, and a key that is used again for a second job.
 * Run it with spec/check.py; docs/architecture.md explains the protocol.
 *
 * replication.pml shows that every node sees one sequence of committed entries, so here the log is
 * just its effect on the ledger. The leader is left out, since safety must not rest on it: any
 * executor may be handed the job at any time, and any result that was ever sent may be committed
 * at any later time, any number of times.
 */

#define EXECUTORS 2
#define STEPS 2
#define JOBS 2          /* one after the other, under the same key */
#define ATTEMPTS 4      /* in all. Each has a text of its own, so its number stands for that text */

typedef Result {
    byte job, step;
    byte prompt;                /* the output of the step before, as the executor believed it */
}
Result result[ATTEMPTS + 1];
byte attempts;

/* The ledger. `output` is by step, counted from 1. */
byte job = 1, steps_done;
bool has_ended;
byte output[STEPS + 1];

typedef Executor {
    byte job, steps_done, prompt;
    byte pending                /* the attempt that it has sent and heard nothing of */
}
Executor executor[EXECUTORS];

hidden byte output_is_for_this_job, step_is_committed_once, step_saw_the_committed_output;

#ifdef NO_JOB_IN_RECORD
#define names_the_job(x) true
#else
#define names_the_job(x) (result[x].job == job)
#endif
#ifdef NO_STEP_IN_RECORD
#define comes_next(x) (result[x].step <= steps_done + 1)
#else
#define comes_next(x) (result[x].step == steps_done + 1)
#endif
#ifdef ASSUME_OWN_RESULT_WON
#define has_won(e) true
#else
#define has_won(e) (output[executor[e].steps_done + 1] == executor[e].pending)
#endif

inline apply(x) {
    output_is_for_this_job = result[x].job == job;
    step_is_committed_once = output[result[x].step] == 0;
    step_saw_the_committed_output = result[x].prompt == output[steps_done];
    assert(output_is_for_this_job);
    assert(step_is_committed_once);
    assert(step_saw_the_committed_output);
    steps_done++;
    output[steps_done] = x;
    has_ended = steps_done == STEPS
}

#define COMMIT(x) x <= attempts && !has_ended && names_the_job(x) && comes_next(x) -> apply(x)

active proctype Ledger() {
end:
    do
    :: d_step { COMMIT(1) } :: d_step { COMMIT(2) } :: d_step { COMMIT(3) } :: d_step { COMMIT(4) }

    /* A cancel or a time-out. */
    :: d_step { !has_ended -> has_ended = true }

    /* The job is deleted or expires, and its key is used again. */
    :: d_step {
        has_ended && job < JOBS ->
        job++; steps_done = 0; has_ended = false; output[1] = 0; output[2] = 0
    }
    od
}

#define me executor[_pid - 1]

active [EXECUTORS] proctype Run() {
end:
    do
    /* It is handed the job with its history, whoever else may be running it. */
    :: d_step {
        !has_ended ->
        me.job = job; me.steps_done = steps_done; me.prompt = output[steps_done]; me.pending = 0
    }

    /* It runs the next step. */
    :: d_step {
        me.job && !me.pending && me.steps_done < STEPS && attempts < ATTEMPTS ->
        attempts++;
        me.pending = attempts;
        result[attempts].job = me.job;
        result[attempts].step = me.steps_done + 1;
        result[attempts].prompt = me.prompt
    }

    /* It hears which attempt was committed. A loser discards its text and gives the job back. */
    :: d_step {
        me.pending && me.job == job && steps_done > me.steps_done ->
        if
        :: has_won(_pid - 1) -> me.steps_done++; me.prompt = me.pending
        :: else -> me.job = 0
        fi;
        me.pending = 0
    }
    od
}
