"""Shows that each check can fail, by planting breaches in a clean record, one at a time.

    python benchmarks/outside-check/planted.py FOLDER

The record must be of a run with `--settle`, and long enough to spend the quota.
"""

import copy
import sys
from pathlib import Path

import checks
import toy
from run import read_record


def an_answer(record):
    streams = (each for each in record.of["try"] if record.calls[each["call"]]["stream"])
    return next(each for each in streams if each["is_whole"] and len(each["text"]) > 200)


def a_kept_read(record):
    end = record.of["read"][-1]["at"]
    kept = (job for job in record.call_of if not record.may_be_gone(job, end))
    reads = (record.last[job] for job in kept if job in record.last)
    return next(read for read in reads if read["state"] == "completed" and read["steps"][0]["text"])


def edit_words(record, edit):
    answer = an_answer(record)
    answer["text"] = " ".join(edit(answer["text"].split(" ")))


def another_sample(record):
    """The start of the client's answer, and then the rest of another to the same prompt."""
    answer, words = an_answer(record), []
    prompt, own = record.calls[answer["call"]]["prompt"], toy.WORD.findall(answer["text"])
    for place in range(len(own)):
        words.append(toy.next_word(prompt, words, is_last=own[place][0] == "z"))
    spliced = [*own[:3], *words[3:]]
    answer["text"] = "".join(toy.spelled(word, place) for place, word in enumerate(spliced))


def leave_text(record):
    scan, job = record.of["disk"][0], next(job for job in record.deleted if job in record.last)
    mark = toy.marks(checks.whole_text(record.last[job]["steps"][0]))[0]
    for call in record.calls.values():
        call["marks"] = [each for each in call["marks"] if each != mark]
    scan |= {"began": scan["began"] + checks.ERASED_S, "files": {"log": [mark]}}


def overfill(record):
    record.of["fault"].clear()
    record.options["slots"] = 1


def ignore_the_quota(record):
    refused = (each for each in record.of["try"] if "quota_exceeded" in (each["error"] or ""))
    for each in refused:
        each["is_whole"] = True
    # The calls that were refused would have been served too.
    record.of["served"] += [each for each in record.of["served"] if each["who"] == "limited"]


def refuse_a_call(record):
    record.of["fault"].clear()
    record.of["request"][0].update(status=503, code="unavailable")


def break_a_stream(record):
    record.of["fault"].clear()
    record.options["breaks"] = 0
    an_answer(record)["is_whole"] = False


def give_up_a_stream(record):
    error = {"code": "unusable_output", "message": "It had begun to stream."}
    record.thoughts.clear()
    a_kept_read(record).update(state="failed", error=error)


TEXT = checks.clients_get_the_committed_text
PLANTS = {
    "a word is dropped": (TEXT, lambda r: edit_words(r, lambda words: words[:2] + words[3:])),
    "a word is repeated": (TEXT, lambda r: edit_words(r, lambda words: words[:3] + words[2:])),
    "the end is cut off": (TEXT, lambda r: edit_words(r, lambda words: words[:-1])),
    "a space is doubled": (TEXT, lambda r: edit_words(r, lambda words: [words[0], "", *words[1:]])),
    "two answers are spliced": (TEXT, another_sample),
    "a step saw another prompt": (
        checks.outputs_follow_from_their_prompts,
        lambda r: r.call_of[a_kept_read(r)["job"]].update(prompt="other"),
    ),
    "a stem lacks its reasoning": (
        checks.reasoning_goes_whole_to_servers_and_only_to_clients_that_ask,
        lambda r: r.of["began"][0].update(stem=9, think="60", limit=99, reasoning=""),
    ),
    "a request has changed": (
        checks.requests_are_kept_as_sent,
        lambda r: a_kept_read(r).update(input="other"),
    ),
    "a key has two jobs": (checks.one_key_is_one_job, lambda r: r.of["job"][0]["ids"].extend("ab")),
    "a job is lost": (checks.no_job_is_lost, lambda r: a_kept_read(r).update(status=404)),
    "a job never ends": (
        checks.jobs_end_for_a_reason,
        lambda r: a_kept_read(r).update(state="in_progress"),
    ),
    "a stream is given up": (checks.jobs_end_for_a_reason, give_up_a_stream),
    "a chat is cancelled": (
        checks.chats_are_not_cancelled_under_their_callers,
        lambda r: an_answer(r).update(job="kept", error="The job was cancelled."),
    ),
    "a read goes back": (checks.reads_never_go_back, lambda r: a_kept_read(r).update(version=0)),
    "a deleted job is served": (
        checks.deleted_and_foreign_jobs_are_not_served,
        lambda r: r.deleted.update({a_kept_read(r)["job"]: 0}),
    ),
    "the feed repeats a job": (
        checks.lists_and_feeds_hold_each_job_once,
        lambda r: r.of["listing"][0]["jobs"].append(r.of["listing"][0]["jobs"][0]),
    ),
    "labels change": (
        checks.labels_are_kept,
        lambda r: [label.update(correct=None) for label in r.of["label"]],
    ),
    "a report counts twice": (
        checks.reports_count_each_job_once,
        lambda r: [row.update(ended=2 * row["ended"]) for row in r.of["report"][0]["rows"]],
    ),
    "a sound cluster refuses": (checks.requests_are_answered, refuse_a_call),
    "a sound cluster breaks a stream": (checks.streams_break_only_in_faults, break_a_stream),
    "a server is overfilled": (checks.servers_are_not_overfilled, overfill),
    "tenants share a salt": (
        checks.tenants_have_their_own_salts,
        lambda r: [began.update(salt="same") for began in r.of["began"]],
    ),
    "no salt is sent": (
        checks.tenants_have_their_own_salts,
        lambda r: [began.update(salt=None) for began in r.of["began"]],
    ),
    "each call gets its session's whole time": (
        checks.sessions_keep_one_deadline,
        lambda r: [read.update(deadline_s=600) for read in r.last.values()],
    ),
    "the quota is ignored": (checks.the_quota_holds_and_counts_once, ignore_the_quota),
    "the budget is overspent": (checks.the_budget_holds, lambda r: r.options.update(budget=0.1)),
    "usage counts twice": (
        checks.usage_counts_nothing_twice,
        lambda r: r.of["usage"][0]["rows"].extend(list(r.of["usage"][0]["rows"])),
    ),
    "usage counts tokens twice": (
        checks.usage_counts_nothing_twice,
        lambda r: [
            row.update(output_tokens=2 * row["output_tokens"]) for row in r.of["usage"][0]["rows"]
        ],
    ),
    "a dead server keeps its tokens": (
        checks.nothing_stays_reserved,
        lambda r: r.of["silent"][0].update(reserved_tokens=9),
    ),
    "tokens stay reserved": (
        checks.nothing_stays_reserved,
        lambda r: r.of["pool"][0]["servers"][0].update(reserved_tokens=9),
    ),
    "erased text stays": (checks.text_leaves_the_disks_with_its_last_job, leave_text),
    "a command fails": (
        checks.commands_work_and_nothing_is_logged_as_a_bug,
        lambda r: r.of["command"].append({"argv": ["backup"], "code": 1, "output": ""}),
    ),
}


def main(folder):
    events, missed = read_record(folder), 0
    if breaches := checks.breaches(events):
        sys.exit(f"The record is not clean: {', '.join(breaches)}")
    assert {check for check, _ in PLANTS.values()} == set(checks.CHECKS)
    for name, (check, plant) in PLANTS.items():
        record = checks.Record(copy.deepcopy(events))
        plant(record)
        found = next(check(record), None)
        missed += found is None
        print(f"{name}: {found or 'MISSED'}"[:150])
    sys.exit(bool(missed))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
