import json
from dataclasses import dataclass, replace

import numpy as np
import pytest

from keelhaul.routing.interface import Attempt, Send
from keelhaul_bench.routing import trial
from keelhaul_bench.routing.answers import AnswerReplay
from keelhaul_bench.routing.cases import CASES
from keelhaul_bench.routing.trial import Trial, ground_of


def short(router, case="steady-70", world="quillmark", capacity=30_000, settings=None, **changes):
    brief = replace(CASES[case], lead_in_s=0, measured_s=30, lead_out_s=0, **changes)
    return Trial(world, brief, router, 1, capacity, scale=1 / 60, settings=settings or {})


@pytest.fixture
def replays(tmp_path):
    rows = (
        {
            "prompt": f"Is it <{n}>?",
            "outputs": {name: {"text": f"{name} <{n}>", "right": name > "b"} for name in "abcde"},
        }
        for n in range(80)
    )
    path = tmp_path / "mine.jsonl"
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    models = ("a", "b"), ("c",), ("d", "e")
    return [(AnswerReplay, path, models, ("a",), (2, 3), held_out) for held_out in (False, True)]


def test_tuning_held_out_and_warm_up_questions_are_apart(replays):
    asked = []
    for ground in map(ground_of, replays):
        for training in (False, True):
            jobs = ground.jobs(1, training=training)
            asked += {q.prompt for _ in range(200) for q in ground.questions(jobs.next_job().truth)}
    assert len(asked) == len(set(asked)) == 80


def test_attempts_take_a_models_recordings_in_turn(replays):
    ground = ground_of(replays[0])
    job = ground.jobs(1, training=False).next_job()

    def says(model, nth, drop=0):
        return ground.attempt(job, 1, model, drop, 1, nth, 100).text[0]

    assert {says(0, 0), says(0, 1)} == {"a", "b"}
    assert (says(1, 0), says(1, 1), says(1, 0, drop=1)) == ("c", "c", "a")


def test_a_replayed_job_commits_the_text_for_its_questions_and_is_graded_by_it(replays):
    engine = trial.set_up(short("fixed-split", world=replays[0], capacity=9000), None)
    engine.run()
    for job in engine.arrivals.values():
        for number, result in enumerate(job.task.results, 1):
            assert f"Question {number}: Is it {result.output[2:]}?" in job.task.request.input
            assert result.quality_score is None
        assert job.lives == all(result.output[0] > "b" for result in job.task.results)


@pytest.mark.parametrize("auc", [0.5, 0.58, 0.7])
def test_a_weak_score_is_as_weak_as_it_says_on_the_same_outcomes(auc):
    own = ground_of("atrium")
    jobs, scored, scores = own.jobs(1, training=False), own.scored_at(auc), ([], [])
    for job in (jobs.next_job() for _ in range(4000)):
        usual, weak = (ground.attempt(job, 1, 0, 0, 1, 0, 8192) for ground in (own, scored))
        assert (usual.right, usual.tokens) == (weak.right, weak.tokens)
        scores[weak.right].append(weak.score)
    assert np.less.outer(*scores).mean() == pytest.approx(auc, abs=0.025)


@dataclass(eq=False)
class LateAttempt(Attempt):
    step_index: int = 0


class Auditor:
    """Repeats each job's first step on the large model, after every commit."""

    def __init__(self, router, server):
        self.router, self.server, self.audits, self.answered = router, server, [], 0

    def __getattr__(self, name):
        return getattr(self.router, name)

    def advance(self, now, task):
        self.router.advance(now, task)
        if task.results:
            self.audits.append(Send(LateAttempt(task, "large", self.server, 8192, step_index=0)))

    def finished(self, now, attempt, completion):
        if isinstance(attempt, LateAttempt):
            self.answered += 1
        else:
            self.router.finished(now, attempt, completion)

    def take_actions(self):
        audits, self.audits = self.audits, []
        return self.router.take_actions() + audits


def test_requests_for_committed_steps_are_counted_and_change_no_outcome():
    first_only = short("fixed-split", capacity=4000, settings={"fill_middle": 0, "fill_top": 0})
    plain, audited = (trial.set_up(first_only, None) for _ in range(2))
    audited.routers = [Auditor(audited.routers[0], audited.models[-1][0].url)]
    plain.run()
    audited.run()
    histories = [[job.history for job in engine.arrivals.values()] for engine in (plain, audited)]
    assert histories[0] == histories[1]
    assert audited.side_requests == audited.attempts - plain.attempts == plain.attempts
    assert audited.routers[0].answered > 0.9 * plain.attempts


def test_a_rival_that_keeps_jobs_on_their_model_finds_more_cached():
    moving, staying = (
        trial.run(short("threshold", world="library", capacity=8000, settings=settings), None)
        for settings in ({"stay_above_s": 1e6}, {"stay_above_s": 0})
    )
    assert 0.3 < moving.cached_share < staying.cached_share - 0.03
    assert staying.cached_share > 0.65


def test_a_warm_up_gives_as_many_labels_as_the_case_says():
    warm_up = short("fixed-split", "taught", capacity=6000, warm_up_labels=150).warm_up()
    engine, labels = trial.set_up(warm_up, None), []
    engine.routers[0].feedback = lambda now, task, correct: labels.append(correct)
    engine.run(until=warm_up.case.measured_s)
    assert len(labels) == 150
