"""However a stream is cut, resumed or begun again, its client gets each character once."""

import json
import re
from itertools import pairwise
from random import Random

import pytest

from keelhaul.api.chat_reply import ChatFormat, Heading, Outcome, Usage
from keelhaul.api.messages_reply import MessagesFormat
from keelhaul.api.narration import Narrator, check_cursor
from keelhaul.api.replayable import ReplayableFormat
from keelhaul.api.responses_reply import ResponsesFormat
from keelhaul.backends.drafts import DraftStream
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.stored_response import StoredResponse
from keelhaul.jobs.transcript import MARK, TranscriptReader

HEADING, ASKED = Heading("job_1", 0, "auto"), StoredResponse("auto", shows_reasoning=True)
FORMATS = {
    "chat": lambda: ChatFormat(HEADING, with_usage=False, shows_reasoning=True),
    "message": lambda: MessagesFormat(HEADING, shows_thinking=True),
    "response": lambda: ResponsesFormat(HEADING, ASKED),
}


def words(random, most=40):
    parts = ["a", "word", " ", "\n", "\n\n: end\n\n", "é", "漢字", "😀", "x" * 40, " " * 20]
    return "So" + "".join(random.choices(parts, k=random.randrange(most)))


def pieces(random, text):
    cuts = sorted({0, len(text), *random.choices(range(len(text)), k=random.randrange(9))})
    return [text[start:end] for start, end in pairwise(cuts)]


def outcome(text, thoughts=None):
    return Outcome(text, (), False, Usage(1, 1, 2), thoughts)


def events_in(stream):
    return [json.loads(line[6:]) for line in stream.split(b"\n") if line.startswith(b"data: {")]


def read(stream):
    thoughts = text = ""
    for event in events_in(stream):
        delta = event["choices"][0]["delta"] if "choices" in event else event.get("delta", {})
        if isinstance(delta, str):
            delta = {"thinking" if "reasoning" in event["type"] else "text": delta}
        thoughts += delta.get("reasoning_content") or delta.get("thinking") or ""
        text += delta.get("content") or delta.get("text") or ""
    return thoughts, text


@pytest.mark.parametrize("protocol", FORMATS)
def test_a_stream_that_is_resumed_again_and_again_is_whole(protocol):
    for seed in range(200):
        random = Random(seed)
        thoughts, text, stream, cursor = words(random), words(random), b"", "start"
        for is_last in False, False, False, True:
            check_cursor(cursor, has_key=True)
            narrator = Narrator("job_1", FORMATS[protocol](), cursor)
            stream += narrator.opening()
            parts = pieces(random, MARK + thoughts + MARK + text)
            for part in parts[: random.randrange(len(parts) + 1)]:
                stream += narrator.add(part) + (narrator.heartbeat() if seed % 2 else b"")
            cursor = re.findall(rb"(?m)^: at (.*)$", stream)[-1].decode()
            stream += narrator.closing(outcome(text, thoughts)) if is_last else b""
        assert read(stream) == (thoughts, text), seed
        kinds = [event.get("type", "") for event in events_in(stream)]
        opened = sum(kind.endswith(("block_start", "item.added")) for kind in kinds)
        closed = sum(kind.endswith(("block_stop", "item.done")) for kind in kinds)
        assert opened == closed == (0 if protocol == "chat" else 2), seed


@pytest.mark.parametrize("other", ["So far, so bad and more", "So far"])
def test_another_text_is_never_joined_to_a_cursor(other):
    first = Narrator("job_1", FORMATS["chat"](), "start")
    cursor = re.findall(rb": at (.*)", first.add("So far, so good"))[0].decode()
    with pytest.raises(Problem, match="not the output"):
        Narrator("job_1", FORMATS["chat"](), cursor).closing(outcome(other))


@pytest.mark.parametrize(("cursor", "has_key"), [("start", False), ("1.2", True), ("", True)])
def test_a_bad_cursor_is_refused(cursor, has_key):
    with pytest.raises(Problem, match="Keelhaul-Resume"):
        check_cursor(cursor, has_key=has_key)


def replayed(random, text, after=None):
    narrator = Narrator("job_1", ReplayableFormat(HEADING, ASKED, after), None)
    parts = pieces(random, text)
    live = map(narrator.add, parts[: random.randrange(len(parts) + 1)])
    return events_in(narrator.opening() + b"".join(live) + narrator.closing(outcome(text, "Hm.")))


def test_a_replay_has_the_same_events_however_its_text_arrives():
    for seed in range(200):
        random = Random(seed)
        whole = replayed(random, text := words(random))
        place = random.randrange(len(whole))
        assert replayed(random, text, whole[place]["sequence_number"]) == whole[place + 1 :], seed
        with pytest.raises(Problem, match="not the output"):
            replayed(random, "No" + text[2:], whole[max(place, 2)]["sequence_number"])


@pytest.mark.parametrize(
    ("thoughts", "content", "expected"),
    [
        (["Hm", f"{MARK}."], ["Yes", MARK], ("Hm\ufffd.", f"Yes{MARK}")),
        ([], [MARK, "Yes", MARK, "!"], ("", f"{MARK}Yes{MARK}!")),
        ([], ["<think>\nHm", ".\n</think>", "\n\nYes", "!"], ("Hm.", "Yes!")),
        (["\ud83d", "\ude00"], ["Yes"], ("😀", "Yes")),
    ],
)
def test_no_text_of_a_models_passes_for_a_mark(thoughts, content, expected):
    reader, got = TranscriptReader(), []
    draft = DraftStream(lambda _, text: got.append(reader.split(text)), None, shows_reasoning=True)
    for count in range(len(thoughts)):
        draft.think(thoughts[: count + 1])
    for count in range(len(content)):
        draft.update(content[: count + 1], reasoned=bool(thoughts))
    assert tuple(map("".join, zip(*got, strict=True))) == expected
