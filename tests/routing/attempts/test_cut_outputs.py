"""Only a step's own `max_tokens` may cut what is committed, and limits are learned once."""

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.trials import Trial
from keelhaul.routing.interface import Completion, Failure, Fault

FULL = Failure(Fault.CONTEXT, "full", 500, cache_was_full=True)


def one_model(servers=2, context=32_768):
    return models(servers, names=("only",), contexts=(context,))


class Pool(ScriptedPool):
    """Servers answer at once, as `answer` says: with a Completion or a Failure."""

    def __init__(self, pool, answer):
        super().__init__(pool)
        self.answer = answer

    def _send(self, attempt):
        self.sent.append(attempt)
        outcome = self.answer(attempt)
        report = self.router.failed if isinstance(outcome, Failure) else self.router.finished
        report(self.now, attempt, outcome)

    def result(self, **job):
        task = self.submit(**job)
        for _ in range(600):
            if task in self.ended_at:
                break
            self.run(0.1)
        return self.failures.get(task) or task.results[0]


def writing(tokens, attempt, prompt_tokens=20):
    reason = "stop" if tokens < attempt.max_tokens else "length"
    return Completion("text", reason, min(tokens, attempt.max_tokens), prompt_tokens)


def vllm(tokens, context, prompt_tokens=20, says=True):
    def answer(attempt):
        if prompt_tokens + attempt.max_tokens <= context:
            return writing(tokens, attempt, prompt_tokens)
        counts = {"context_tokens": context, "prompt_tokens": prompt_tokens} if says else {}
        return Failure(Fault.CONTEXT, "too long", 400, **counts)

    return answer


def test_the_steps_own_limit_may_cut_it():
    pool = Pool(one_model(), lambda attempt: writing(500, attempt))
    assert pool.result(step=StepRequest(max_tokens=50)).finish_reason == "length"


@pytest.mark.parametrize("prompt_tokens", [20, None])
@pytest.mark.parametrize("own", [None, 5000])
def test_a_stub_is_never_committed(prompt_tokens, own):
    def answer(attempt):
        is_bad = attempt.server in bad
        return Completion("stub", "length", 10, prompt_tokens) if is_bad else writing(99, attempt)

    pool, bad = Pool(one_model(), answer), {"only-0"}
    assert {pool.result(step=StepRequest(max_tokens=own)).output for _ in range(20)} == {"text"}
    assert sum(attempt.server in bad for attempt in pool.sent) <= 5
    bad.add("only-1")
    assert pool.result(step=StepRequest(max_tokens=own)) == "unusable_output"


@pytest.mark.parametrize("live", [False, True])
@pytest.mark.parametrize(("context", "prompt_tokens"), [(65_536, 20), (131_072, 50_000)])
def test_a_step_with_no_limit_writes_a_long_output_in_one_request(context, prompt_tokens, live):
    pool = Pool(one_model(context=context), streaming(vllm(60_000, context, prompt_tokens)))
    assert pool.result(text="why " * prompt_tokens, live=live).output_tokens == 60_000
    assert len(pool.sent) == 1


def test_a_step_that_our_caution_cut_gets_all_of_the_context():
    pool = Pool(one_model(context=65_536), vllm(65_000, 65_536))
    assert pool.result().output_tokens == 65_000


@pytest.mark.parametrize("live", [False, True])
@pytest.mark.parametrize(
    "refusal",
    [
        Failure(Fault.CONTEXT, "too large", 400, most_output_tokens=16_384),
        Failure(Fault.CONTEXT, "too large", 400),
        Failure(Fault.REJECTED, "no", 400),
    ],
)
def test_a_server_that_refuses_a_whole_context_is_soon_asked_for_less(refusal, live):
    def answer(attempt):
        return refusal if attempt.max_tokens > 16_384 else writing(8000, attempt)

    pool = Pool(one_model(context=1_000_000), streaming(answer))
    assert {pool.result(live=live).output_tokens for _ in range(20)} == {8000}
    assert len(pool.sent) <= 20 + 3


@pytest.mark.parametrize("context", [1500, 32_768, 10_000_000])
@pytest.mark.parametrize("prompt_tokens", [20, None])
def test_an_output_that_no_model_has_room_for_fails(context, prompt_tokens):
    pool = Pool(one_model(context=context), lambda a: writing(10**9, a, prompt_tokens))
    assert pool.result() == "context_exceeded"
    assert len(pool.sent) <= 4


def test_an_own_limit_that_was_lowered_to_fit_is_not_the_steps_own():
    pool = Pool(one_model(context=2048), vllm(500, 2048, prompt_tokens=2014))
    assert pool.result(text="x" * 8000, step=StepRequest(max_tokens=400)) == "context_exceeded"


def test_room_that_the_estimate_missed_is_used():
    pool = Pool(one_model(context=2048), vllm(500, 2048, prompt_tokens=1000))
    assert pool.result(text="x" * 7900).output_tokens == 500


def test_a_model_that_rambles_to_the_end_of_its_context_does_not_speak_for_the_others():
    for rambler in ("small", "large"):
        pool = Pool(models(), lambda a, r=rambler: writing(10**9 if a.model == r else 99, a))
        assert pool.result().output_tokens == 99


@pytest.mark.parametrize("cut_first", [True, False])
def test_a_cut_draft_never_beats_a_whole_one(cut_first):
    def answer(attempt):
        if (len(pool.sent) == 1) == cut_first:
            return Completion("cut", "length", 50, 20, 1.0)
        return Completion("whole", "stop", 40, 20, 0.0)

    pool = Pool(one_model(), answer)
    policy = pool.router.policy
    policy.is_content = lambda step: len(step.drafts) == 2
    policy.try_again = lambda now, step, choices: choices[0]
    policy.best_draft = lambda step: max(step.drafts, key=lambda d: d.completion.quality_score)
    result = pool.result(step=StepRequest(max_tokens=50))
    assert (result.output, result.attempts) == ("whole", 2)


def output_limit(attempt):
    too_large = Failure(Fault.CONTEXT, "too large", 400, most_output_tokens=4096)
    return too_large if attempt.max_tokens > 4096 else writing(99, attempt)


@pytest.mark.parametrize("answer", [vllm(99, 2048), vllm(99, 2048, says=False), output_limit])
def test_what_a_server_taught_is_remembered(answer):
    pool = Pool(one_model(), answer)
    for _ in range(40):
        assert pool.result().finish_reason == "stop"
    assert len(pool.sent) <= 40 + 2 * 3


def test_a_limit_that_no_longer_holds_fails_no_job():
    pool = Pool(one_model(1), vllm(99, 2048))
    pool.result()
    pool.answer = vllm(5000, 32_768)
    assert [pool.result().attempts for _ in range(2)] == [2, 1]


@pytest.mark.parametrize(("tokens", "prompt_tokens"), [(5000, 20), (99, 3000)])
def test_one_server_with_little_room_does_not_speak_for_its_model(tokens, prompt_tokens):
    def answer(attempt):
        return vllm(tokens, 32_768 if attempt.server == "only-2" else 2048, prompt_tokens)(attempt)

    pool = Pool(one_model(3), answer)
    for _ in range(10):
        assert pool.result(text="x" * 4 * prompt_tokens).output_tokens == tokens


def test_a_cache_that_is_full_for_a_moment_lowers_no_limit():
    pool = Pool(one_model(1, 2048), lambda a: FULL if pool.now < 105 else writing(500, a))
    assert pool.result().output_tokens == 500
    assert len({attempt.max_tokens for attempt in pool.sent}) == 1
    pool.answer = lambda attempt: FULL
    assert pool.result() == "context_exceeded"


def naming(ids):
    return lambda a: Completion(ids[a.server], "stop", 9, 20, model_id=ids[a.server])


@pytest.mark.parametrize(("reloads", "outputs"), [(False, {"same"}), (True, {"same", "other"})])
def test_a_router_that_takes_over_knows_what_each_server_answered_as(reloads, outputs):
    ids = {"only-0": "same", "only-1": "same"}
    holder, heir = Pool(one_model(), naming(ids)), Pool(one_model(), naming(ids))
    heir.router.hold(heir.now, heir.models, {})
    assert {holder.result().output for _ in range(20)} == {"same"}
    table = holder.router.state.model_ids
    heir.router.state.model_ids.merge(table.table())
    ids["only-0"] = "other"
    if reloads:
        assert {holder.result().output for _ in range(20)} == {"same"}
        table.note_reload(holder.models)
        heir.router.state.model_ids.merge(table.table())
    heir.router.hold(heir.now, heir.models, dict.fromkeys(ids, 4))
    assert {heir.result().output for _ in range(20)} == outputs


def test_a_server_that_changes_its_model_is_not_believed_until_a_reload():
    ids = {"only-0": "alias-1", "only-1": "alias-2"}
    pool = Pool(one_model(), naming(ids))
    assert {pool.result().output for _ in range(20)} == {"alias-1", "alias-2"}
    assert len(pool.sent) == 20
    ids["only-0"] = "other"
    assert {pool.result().output for _ in range(20)} == {"alias-2"}
    assert pool.load("only-0").changed_id == ("alias-1", "other")
    pool.router.hold(pool.now, one_model(), dict.fromkeys(ids, 4))
    pool.run(10)
    assert {pool.result().output for _ in range(20)} == {"alias-2"}
    pool.router.state.model_ids.note_reload(pool.models)
    pool.run(10)
    assert "other" in {pool.result().output for _ in range(40)}
    assert pool.load("only-0").changed_id is None


@pytest.mark.parametrize("new_id", ["large-2", "small"])
def test_an_id_that_all_of_a_models_servers_give_still_needs_consent(new_id):
    ids = {f"large-{n}": "large" for n in range(12)}
    pool, step = Pool(models(12), naming(ids)), StepRequest(min_model="large")
    for _ in range(200):
        pool.result(step=step)
    ids.update(dict.fromkeys(ids, new_id))
    assert pool.result(step=step) == "unusable_output"
    assert pool.load("large-0").changed_id == ("large", new_id)


def test_requests_that_fill_a_shared_cache_together_take_turns():
    pool = ScriptedPool(one_model(1, 2048))
    streams, tasks = pool.servers["only-0"].streams, [pool.submit() for _ in range(8)]
    for _ in range(300):
        pool.run(0.1)
        for attempt in list(streams) if len(streams) > 1 else ():
            del streams[attempt]
            pool.router.failed(pool.now, attempt, FULL)
        pool.perform()
    assert set(pool.completed) == set(tasks)


def streaming(answer):
    """As the executor notes once a live step's first text has gone out."""

    def live_answer(attempt):
        if isinstance(outcome := answer(attempt), Completion) and attempt.task.is_live:
            attempt.task.streaming = attempt
        return outcome

    return live_answer


@pytest.mark.parametrize("refuses", [True, False])
def test_a_live_step_goes_where_its_limit_fits(refuses):
    def answer(attempt):
        context = {"small": 4096, "large": 32_768}[attempt.model]
        if refuses:
            return vllm(tokens, context)(attempt)
        return writing(tokens, attempt)

    pool, tokens = Pool(models(contexts=(4096, 32_768)), streaming(answer)), 50
    job = {"step": StepRequest(max_tokens=6000), "live": True, "prefer": "speed"}
    for _ in range(20):
        pool.result(**job)
    tokens = 5000
    assert {pool.result(**job).output_tokens for _ in range(3)} == {5000}
    assert {attempt.model for attempt in pool.sent} == {"large"}


def test_others_dense_prompts_do_not_lower_a_live_steps_limit():
    def answer(attempt):
        text = attempt.task.request.input
        return vllm(3000, 32_768, int(len(text) / (4 if text.isascii() else 1.5)))(attempt)

    pool = Pool(one_model(), streaming(answer))
    for _ in range(20):
        pool.result(text="循环" * 600, tenant="birch")
    result = pool.result(text="the loop " * 6700, step=StepRequest(max_tokens=4000), live=True)
    assert (result.output_tokens, result.attempts) == (3000, 1)


@pytest.mark.parametrize("fault", [Fault.REJECTED, Fault.CONTEXT])
def test_a_limit_that_one_job_guessed_does_not_cut_a_live_step(fault):
    def answer(attempt):
        read = len(attempt.task.request.input) // 4
        if read + attempt.max_tokens > 12_000:
            return Failure(fault, "too large for the plan", 413)
        return writing(900 if attempt.task.is_live else 20, attempt, read)

    pool = Pool(one_model(1, 131_072), streaming(answer))
    assert pool.result(text="abc " * 11_200).output_tokens == 20
    assert pool.result(live=True).output_tokens == 900


@pytest.mark.parametrize("stated", [{"most_output_tokens": 12}, {"context_tokens": 600}])
def test_a_limit_in_a_refusal_binds_no_other_step_until_that_one_has_kept_to_it(stated):
    def answer(attempt):
        is_odd = attempt.task.request.input == "odd"
        return Failure(Fault.CONTEXT, "quoted", 400, **stated) if is_odd else writing(900, attempt)

    pool = Pool(one_model(1), answer)
    assert pool.result(text="odd") == "context_exceeded"
    assert pool.result().attempts == 1 and pool.sent[-1].max_tokens > 31_000


def test_a_live_step_that_the_default_limit_cuts_says_so():
    pool = Pool(one_model(1, 1_000_000), streaming(vllm(300_000, 1_000_000)))
    assert pool.result(live=True) == "unusable_output"
    assert "default limit of 262144 tokens" in pool.messages[pool.sent[-1].task]
    assert pool.result(live=True, step=StepRequest(max_tokens=400_000)).output_tokens == 300_000


def test_a_limit_that_was_lowered_a_little_is_raised_again():
    pool = Pool(one_model(1, 4096), vllm(990, 4096, prompt_tokens=2480))
    result = pool.result(text="word " * 2480, step=StepRequest(max_tokens=1000))
    assert result.output_tokens == 990


@pytest.mark.parametrize("live", [False, True])
def test_a_padded_prompt_that_fits_is_answered(live):
    pool = Pool(one_model(1, 4096), streaming(vllm(990, 4096, prompt_tokens=1800)))
    table = "".join(f"{f'row{n}':<250}|\n" for n in range(200))
    assert (
        pool.result(text=table, step=StepRequest(max_tokens=1000), live=live).output_tokens == 990
    )


@pytest.mark.parametrize("tokens", [1200, 5000])
def test_a_trial_leaves_its_split_only_for_an_output_that_does_not_fit(tokens):
    pool = Pool(models(contexts=(4096, 32_768)), lambda attempt: writing(tokens, attempt))
    used = {pool.result(trial=Trial("cheap", 1.0, {"small": 1})).model for _ in range(40)}
    assert used == {"small" if tokens < 4000 else "large"}


def test_a_new_server_that_answers_as_another_model_is_refused():
    ids = {"large-0": "large", "large-1": "small"}
    pool = Pool(models(), naming(ids))
    assert {pool.result(step=StepRequest(min_model="large")).output for _ in range(20)} == {"large"}
    assert pool.load("large-1").changed_id == ("large", "small")


def test_a_router_does_not_accept_an_id_that_only_its_own_servers_give():
    ids = {"only-0": "old", "only-1": "old"}
    pools = [Pool(one_model(), naming(ids)) for _ in ids]
    for pool, url in zip(pools, ids, strict=True):
        pool.router.use_model_ids(pools[0].router.state.model_ids)
        pool.router.hold(pool.now, pool.models, {url: 4})
        assert pool.result().output == "old"
    ids["only-0"] = "new"
    assert pools[0].result() == "unusable_output"
    ids["only-1"] = "new"
    pools[0].router.state.model_ids.note_reload(pools[0].models)
    assert [pool.result().output for pool in reversed(pools)] == ["new", "new"]


def test_no_reload_makes_a_misplaced_servers_first_id_its_own():
    ids = {"large-0": "large", "large-1": "small"}
    pool, step = Pool(models(), naming(ids)), StepRequest(min_model="large")
    for _ in range(3):
        assert {pool.result(step=step).output for _ in range(20)} == {"large"}
        assert pool.load("large-1").changed_id == ("large", "small")
        pool.router.state.model_ids.note_reload(pool.models)
        pool.run(5)
    ids["large-1"] = "large-v2"
    assert "large-v2" in {pool.result(step=step).output for _ in range(20)}


@pytest.mark.parametrize(("context", "tokens"), [(8192, 100), (32_768, 26_000)])
def test_a_count_that_only_follows_the_limit_does_not_walk_a_live_step_down(context, tokens):
    def answer(attempt):
        if tokens + attempt.max_tokens <= context:
            return writing(3000, attempt, tokens)
        seen = context - attempt.max_tokens + 1
        return Failure(Fault.CONTEXT, "long", 400, context_tokens=context, prompt_tokens=seen)

    pool = Pool(one_model(1, context), streaming(answer))
    assert pool.result(text="why " * tokens, live=True).output_tokens == 3000


@pytest.mark.parametrize(("text", "prompt_tokens"), [("1 2 " * 112, 480), ("🙂" * 160, 480)])
def test_a_dense_live_step_is_not_cut_by_a_model_that_stops_at_its_context(text, prompt_tokens):
    def answer(attempt):
        room = {"small": 512, "large": 4096}[attempt.model] - prompt_tokens
        return Completion("text", "length", min(room, attempt.max_tokens), prompt_tokens)

    pool = Pool(models(contexts=(512, 4096)), streaming(answer))
    job = {"text": text, "step": StepRequest(max_tokens=45), "live": True, "prefer": "speed"}
    assert {pool.result(**job).output_tokens for _ in range(20)} == {45}
    assert {attempt.model for attempt in pool.sent} == {"large"}
