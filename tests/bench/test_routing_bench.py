import gzip
import json
import multiprocessing
from dataclasses import replace
from random import Random

import pytest
from click.testing import CliRunner

from keelhaul_bench.routing import stored, trial
from keelhaul_bench.routing.arrivals import Fate, schedule
from keelhaul_bench.routing.cases import CASES
from keelhaul_bench.routing.command import routing, tune
from keelhaul_bench.routing.recordings import read_gaps, read_lengths, read_questions
from keelhaul_bench.routing.replay import LengthReplay, OutcomeReplay
from keelhaul_bench.routing.rivals.base import Knob
from keelhaul_bench.routing.trial import TUNABLE, Trial, ground_of
from keelhaul_bench.routing.tuning import Search


def short(router, case="steady-70", world="quillmark", capacity=40_000, **more):
    brief = replace(CASES[case], lead_in_s=0, measured_s=30, lead_out_s=0)
    return Trial(world, brief, router, 1, capacity, scale=1 / 60, **more)


@pytest.mark.parametrize("router", ["ours", *TUNABLE])
def test_every_router_accounts_for_every_job(router):
    found = trial.run(short(router), None)
    assert found.offered > 200
    assert found.miss == pytest.approx(found.wrong + found.late + found.refused, abs=3e-4)
    assert (found.failed, found.most_past_slots) == (0, 0)
    assert found.miss < 0.45


def test_a_run_repeats_exactly():
    assert trial.run(short("cascade"), None) == trial.run(short("cascade"), None)


def test_the_same_is_learned_to_the_last_bit_in_any_process(monkeypatch):
    learned = set()
    for hash_seed in ("1", "2"):
        monkeypatch.setenv("PYTHONHASHSEED", hash_seed)
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            learned.add(pool.apply(trial.learn, [short("ours")]))
    assert len(learned) == 1


@pytest.mark.parametrize("world", ["quillmark", "bazaar"])
def test_knowing_the_truth_beats_ignoring_it(world):
    knowing, blind = (
        trial.run(short(router, world=world, capacity=30_000), None).miss
        for router in ("bound", "shortest-queue")
    )
    assert knowing < blind - 0.05


def test_a_lone_job_takes_the_time_that_the_world_says():
    engine = trial.set_up(short("fixed-split", settings={"fill_middle": 0, "fill_top": 0}), None)
    arrival = next(iter(engine.arrivals.values()))
    engine.arrivals = {arrival.task.id: arrival}
    engine.run(until=400)
    small = engine.ground.world.models[0]
    decode_s = sum(result.output_tokens for result in arrival.task.results) * small.token_s(1)
    assert decode_s < arrival.took_s < decode_s + 0.15 * len(arrival.task.results)


def test_cells_that_split_a_server_never_pass_its_slots():
    found = trial.run(short("shortest-queue", "steady-95", capacity=80_000, cells=5), None)
    assert found.most_past_slots == 0
    assert min(found.slots_used) > 0.6


def test_jobs_on_a_server_that_dies_finish_elsewhere():
    engine = trial.set_up(short("shortest-queue"), None)
    engine.at(10, engine.kill, engine.models[0][0])
    engine.run()
    arrivals = engine.arrivals.values()
    assert any(result.attempts > 1 for a in arrivals for result in a.task.results)
    assert Fate.FAILED not in {a.fate for a in arrivals}


def test_a_surge_adds_to_the_very_same_ordinary_jobs():
    calm, burst = (
        {a.job.truth.seed: a for a in schedule(ground_of("pair"), CASES[case], 3, seed=1)}
        for case in ("steady-70", "burst")
    )
    assert calm.keys() < burst.keys()
    assert {burst[seed].job.request.tenant for seed in burst.keys() - calm.keys()} == {"forge"}


def test_the_search_finds_a_best_that_no_single_knob_leads_to():
    knobs = {"a": Knob(2, (0, 1, 2, 3, 4)), "b": Knob(2, (0, 1, 2, 3, 4))}
    search = Search(knobs, [{"a": 2, "b": 2}], Random(1))
    while tries := search.propose(4):
        search.learn(tries, [0.2 * abs(s["a"] - s["b"]) + 0.01 * s["a"] for s in tries])
    assert (search.best, search.least) == ({"a": 0, "b": 0}, 0)


def test_stored_figures_survive_a_round_trip(tmp_path):
    kept = stored.Stored(1000.0, {"slow": {"cascade": {"a": 0.5}}}, {"slow": {"bound": {1: 0.1}}})
    stored.save(tmp_path, "mine", kept)
    assert stored.load(tmp_path, "mine") == kept


def questions(count):
    small, other = {"score": 0, "tokens": 50}, {"score": 1, "tokens": 20}
    rows = (
        {"prompt": f"Question {n}?", "small": small, "medium": other, "large": other}
        for n in range(count)
    )
    return "".join(json.dumps(row) + "\n" for row in rows)


def test_a_replay_gives_the_recorded_outcomes_on_prompts_not_warmed_up_on(tmp_path):
    path = tmp_path / "mine.jsonl.gz"
    path.write_bytes(gzip.compress(questions(40).encode()))
    replay = OutcomeReplay(path, None)
    seen, unseen = (replay.jobs(1, training=training) for training in (True, False))
    jobs = [unseen.next_job() for _ in range(50)]
    assert not {j.request.input for j in jobs} & {seen.next_job().request.input for _ in range(50)}
    outcomes = [replay.pairing(jobs[0], 0, model).attempt(lives=1, nonce=0) for model in range(3)]
    assert [(o.lives, o.tokens) for o in outcomes] == [(0, 50), (1, 20), (1, 20)]


def test_a_replay_of_lengths_keeps_the_steps_of_one_conversation_in_order(tmp_path):
    path = tmp_path / "mine.csv"
    path.write_text("job,output_tokens\na,10\nb,500\na,11\nb,501\na,12\nb,502\n")
    replay = LengthReplay(path, None)
    source = replay.jobs(1, training=False)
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


def test_the_command_prints_stores_and_draws(tmp_path):
    stored.save(tmp_path, "pair", stored.Stored(capacity=600))
    arguments = "--worlds pair --cases steady-30,cold --routers ours,cascade --processes 1 --store"
    paths = ["--tuned", tmp_path, "--plots", tmp_path, "--json", tmp_path / "runs.json"]
    result = CliRunner().invoke(routing, [*arguments.split(), *map(str, paths)])
    assert result.exit_code == 0, result.output
    runs = json.loads((tmp_path / "runs.json").read_text())["runs"]
    miss = runs[-1]["summary"]["miss"]
    assert stored.load(tmp_path, "pair").misses["cold"] == {"cascade": {1: miss}}
    assert f"{100 * miss:.1f}" in result.output
    assert {path.name for path in tmp_path.glob("*.png")} == {"load.png", "trouble.png"}


def test_tuning_stores_settings_that_a_report_then_uses(tmp_path):
    stored.save(tmp_path, "pair", stored.Stored(capacity=600))
    shared = ["--worlds", "pair", "--cases", "cold", "--processes", "1", "--tuned", str(tmp_path)]
    result = CliRunner().invoke(tune, [*shared, "--routers", "threshold", "--rounds", "1"])
    assert result.exit_code == 0, result.output
    assert "fill_top" in stored.load(tmp_path, "pair").settings_for("cold", "threshold")
    result = CliRunner().invoke(routing, [*shared, "--routers", "leaders"])
    assert "threshold" in result.output
    assert "cascade" not in result.output


def test_an_unknown_name_lists_the_known_ones():
    result = CliRunner().invoke(routing, ["--worlds", "quilmark"])
    assert result.exit_code == 2
    assert "quillmark, pair" in result.output
