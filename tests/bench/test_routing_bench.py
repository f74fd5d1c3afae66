import gzip
import json
import subprocess
import sys
from dataclasses import dataclass
from functools import cache
from random import Random

import pytest
from click.testing import CliRunner

from keelhaul.routing.interface import Attempt, Send
from keelhaul.sim.world import WORLDS
from keelhaul_bench.routing import answers, rows
from keelhaul_bench.routing.arrivals import Fate, schedule
from keelhaul_bench.routing.cases import Case, Surge
from keelhaul_bench.routing.command import routing
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.recordings import read_gaps, read_lengths, read_questions
from keelhaul_bench.routing.replay import LengthReplay, OutcomeReplay
from keelhaul_bench.routing.rivals import RULES
from keelhaul_bench.routing.trial import UNLABELLED, Pool, Trial


@cache
def pool_of(world, cells):
    return Pool(Ground(WORLDS[world]), 1 / 60, cells)


def short(world="quillmark", cells=1, **changes):
    return Trial(pool_of(world, cells), Case(**{"measured_s": 30} | changes))


@pytest.mark.parametrize("router", ["ours", *RULES])
def test_every_router_accounts_for_every_job(router):
    found = short().run(router)
    assert found.offered > 150
    assert found.miss == pytest.approx(found.wrong + found.late + found.refused, abs=3e-4)
    assert (found.failed, found.most_past_slots) == (0, 0)
    assert found.miss < 0.45


def test_a_run_repeats_to_the_last_bit_in_any_process(monkeypatch):
    script = """
from keelhaul_bench.routing import cases, family, trial
pool = trial.Pool(family.tuning(0), 1 / 60)
engine = trial.Trial(pool, cases.Case(measured_s=20)).set_up("ours")
engine.run()
print(engine.routers[0].save(), [job.took_s for job in engine.arrivals.values()])
"""
    runs = set()
    for hash_seed in ("1", "2"):
        monkeypatch.setenv("PYTHONHASHSEED", hash_seed)
        runs.add(subprocess.check_output([sys.executable, "-c", script]))
    assert len(runs) == 1


def test_a_lone_job_takes_the_time_that_the_world_says():
    engine = short().set_up("strongest-free")
    arrival = next(iter(engine.arrivals.values()))
    engine.arrivals = {arrival.task.id: arrival}
    engine.run(until=400)
    large = engine.ground.world.models[-1]
    decode_s = sum(result.output_tokens for result in arrival.task.results) * large.token_s(1)
    assert decode_s < arrival.took_s < decode_s + 0.25 * len(arrival.task.results)


@pytest.mark.parametrize("is_fixed", [False, True])
def test_only_the_earlier_time_out_fails_a_job_that_makes_progress(is_fixed, monkeypatch):
    monkeypatch.setattr("keelhaul.jobs.request.DEFAULT_TIMEOUT_S", 1.0)
    engine = short().set_up("strongest-free")
    arrival = next(iter(engine.arrivals.values()))
    engine.arrivals, engine.has_fixed_time_outs = {arrival.task.id: arrival}, is_fixed
    engine.run(until=400)
    assert arrival.fate is Fate.FAILED if is_fixed else arrival.took_s > 2


def test_cells_that_split_a_server_never_pass_its_slots():
    found = short(cells=5, load=2.6).run("shortest-queue")
    assert found.most_past_slots == 0
    assert min(found.slots_used) > 0.6


def test_jobs_on_a_server_that_dies_finish_elsewhere():
    engine = short().set_up("shortest-queue")
    engine.at(10, engine.kill, engine.models[0][0])
    engine.run()
    arrivals = engine.arrivals.values()
    assert any(result.attempts > 1 for a in arrivals for result in a.task.results)
    assert Fate.FAILED not in {a.fate for a in arrivals}


def test_a_surge_adds_to_the_very_same_ordinary_jobs():
    calm, burst = (
        {a.job.truth.seed: a for a in schedule(Ground(WORLDS["pair"]), case, 3, seed=1)}
        for case in (Case(), Case(surges=(Surge(20, 40, 1, one_tenant=True),)))
    )
    assert calm.keys() < burst.keys()
    assert {burst[seed].job.request.tenant for seed in burst.keys() - calm.keys()} == {"forge"}


@pytest.mark.parametrize(("suffix", "count"), [("", 50), (UNLABELLED, 0)])
def test_a_router_gets_as_many_labels_as_the_case_says(suffix, count):
    trial = short(measured_s=70, labelled_share=1, most_labels=50)
    engine, labels = trial.set_up("split-90" + suffix), []
    engine.routers[0].feedback = lambda now, task, correct: labels.append(correct)
    engine.run()
    assert len(labels) == count


def test_a_rival_that_keeps_jobs_on_their_model_finds_more_cached(monkeypatch):
    shares = []
    for stay_above_s in (1e6, 0):
        monkeypatch.setattr(RULES["shortest-queue"], "stay_above_s", stay_above_s)
        shares.append(short("library").run("shortest-queue").cached_share)
    assert 0.2 < shares[0] < shares[1] - 0.03


@dataclass(eq=False)
class LateAttempt(Attempt):
    step_index: int = 0

    def __post_init__(self):
        self.inputs = self.task.progress.inputs(self.step_index)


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
    plain, audited = (short(load=0.1).set_up("split-90") for _ in range(2))
    audited.routers = [Auditor(audited.routers[0], audited.models[-1][0].url)]
    plain.run()
    audited.run()
    histories = [[job.history for job in engine.arrivals.values()] for engine in (plain, audited)]
    assert histories[0] == histories[1]
    assert audited.side_requests == audited.attempts - plain.attempts == plain.attempts


@pytest.fixture
def recorded(tmp_path, monkeypatch):
    monkeypatch.setattr(answers, "LADDERS", {"mmlu_pro": ("a+b c",)})
    monkeypatch.setattr(answers, "_TRACES", (None,))
    lines = (
        {
            "prompt": f"Is it <{n}>?",
            "outputs": {name: {"text": f"{name} <{n}>", "right": name > "a"} for name in "abc"},
        }
        for n in range(40)
    )
    (tmp_path / "answers").mkdir()
    text = "".join(json.dumps(line) + "\n" for line in lines)
    (tmp_path / "answers/mmlu_pro.jsonl.gz").write_bytes(gzip.compress(text.encode()))
    return tmp_path


def test_tuning_and_held_out_questions_are_apart(recorded):
    asked = []
    for is_held_out in (False, True):
        jobs = answers.AnswerReplay(recorded, Random(1), is_held_out=is_held_out).jobs(1)
        asked += {jobs.next_job().request.input.split("?")[0] for _ in range(600)}
    assert len(asked) == len(set(asked)) == 40


def test_a_replayed_job_commits_the_text_for_its_questions_and_is_graded_by_it(recorded):
    pool = Pool(answers.AnswerReplay(recorded, Random(1), is_held_out=False))
    engine = Trial(pool, Case(measured_s=300 / pool.capacity)).set_up("shortest-queue")
    engine.run()
    for job in engine.arrivals.values():
        for number, result in enumerate(job.task.results, 1):
            asked = result.output.split()[1]
            assert f"Question {number}: Is it {asked}?" in job.task.request.input
        assert job.lives == all(result.output[0] > "a" for result in job.task.results)
    assert {job.lives for job in engine.arrivals.values()} == {0, 1}


def questions(count):
    small, other = {"score": 0, "tokens": 50}, {"score": 1, "tokens": 20}
    rows = (
        {"prompt": f"Question {n}?", "small": small, "medium": other, "large": other}
        for n in range(count)
    )
    return "".join(json.dumps(row) + "\n" for row in rows)


def test_a_replay_gives_the_recorded_outcomes(tmp_path):
    path = tmp_path / "mine.jsonl.gz"
    path.write_bytes(gzip.compress(questions(40).encode()))
    replay = OutcomeReplay(path, None)
    job = replay.jobs(1).next_job()
    outcomes = [replay.attempt(job, 0, model, 0, 1, 0, 100) for model in range(3)]
    assert [(o.lives, o.tokens) for o in outcomes] == [(0, 50), (1, 20), (1, 20)]


def test_a_replay_of_lengths_keeps_the_steps_of_one_conversation_in_order(tmp_path):
    path = tmp_path / "mine.csv"
    path.write_text("job,output_tokens\na,10\nb,500\na,11\nb,501\na,12\nb,502\n")
    replay = LengthReplay(path, None)
    source = replay.jobs(1)
    found = {
        tuple(replay.pairing(job, step, 0).attempt(lives=1, nonce=0).tokens for step in range(2))
        for job in (source.next_job() for _ in range(80))
    }
    assert found == {(10, 11), (11, 12), (12, 10), (500, 501), (501, 502), (502, 500)}


def test_arrivals_are_read_as_a_spreadsheet_saves_them(tmp_path):
    path = tmp_path / "a.csv"
    path.write_bytes(b'\xef\xbb\xbfarrival_s,n\r\n"10",1\r\n,\r\n11,1\r\n\r\n14,1\r\n')
    assert read_gaps(path) == [0.5, 1.5]


@pytest.mark.parametrize(
    ("read", "content", "complaint"),
    [
        (read_gaps, "time\n1\n2\n", "header with arrival_s"),
        (read_gaps, "arrival_s\n1\n5\n0\n", "line 4"),
        (read_gaps, "arrival_s\n1\nsoon\n", "line 3"),
        (read_gaps, "arrival_s\n1\n1\n", "two different"),
        (read_lengths, "output_tokens\n1\n", "header with output_tokens and job"),
        (read_lengths, "job,output_tokens\n1,5\n2\n", "line 3"),
        (read_questions, questions(1) + '{"prompt": "?"}', "line 2.*small"),
    ],
)
def test_a_bad_recording_is_named(tmp_path, read, content, complaint):
    path = tmp_path / "bad"
    path.write_text(content)
    with pytest.raises(ValueError, match=complaint):
        read(path)


def test_the_command_keeps_each_run_and_tells_a_changed_constant_apart(tmp_path, monkeypatch):
    monkeypatch.setitem(rows.SIZES, "tiny", rows.Size(1 / 100, 1, 150, 1 / 100, 50))
    changed = "ours+queueing.prices.LEAST_PRICE=0.4"
    arguments = f"ours {changed} --rows labels --worlds 0 --size tiny --cache {tmp_path}".split()
    first = CliRunner().invoke(routing, [*arguments, "--processes", "2", "--each"])
    assert first.exit_code == 0, first.output
    assert "misses at most 0.85 of ours/unlabelled's" in first.output
    kept = {path: path.read_text() for path in tmp_path.iterdir()}
    assert len({json.loads(text)["mean_s"] for text in kept.values()}) == 3
    assert CliRunner().invoke(routing, [*arguments, "--each"]).output == first.output
    assert {path: path.read_text() for path in tmp_path.iterdir()} == kept


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        ("--rows scoerd", "scored, surge"),
        ("--worlds 3:4", "a range such as"),
        ("ours+queueing.prices.WIDHT=1 --alone", "WIDHT"),
        ("casacde --alone", "casacde"),
    ],
)
def test_a_mistyped_name_is_named(arguments, complaint):
    result = CliRunner().invoke(routing, arguments.split())
    assert result.exit_code
    assert complaint in result.output
