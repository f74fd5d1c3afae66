"""Which images are accepted, what they weigh, and what tells them apart."""

import gc
import random
import struct
import time

import msgspec
import pytest
from support.pictures import part, picture, text, url_of, user

from keelhaul.backends.dialect import Dialect
from keelhaul.backends.prompt import Prompt, counting_body
from keelhaul.config.schema import Model
from keelhaul.jobs.affinity import affinity
from keelhaul.jobs.images import MAX_IMAGES, check_images, image_tokens
from keelhaul.jobs.packing import pack_request, unpack_request
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.prompt_size import PromptSize
from keelhaul.jobs.repeated_requests import is_repeat
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Task
from keelhaul.routing.pool.prompts import Prefix

PNG = picture()
KINDS = [
    ("PNG", {}),
    ("GIF", {}),
    ("JPEG", {}),
    ("JPEG", {"progressive": True, "icc_profile": bytes(600_000)}),
    ("WEBP", {}),
    ("WEBP", {"lossless": True}),
    ("WEBP", {"icc_profile": bytes(99)}),
]


def job(*messages, steps=({},)):
    return msgspec.convert({"messages": messages, "steps": steps}, JobRequest)


def png_that_claims(width, height):
    return PNG[:16] + struct.pack(">II", width, height) + PNG[24:]


@pytest.mark.parametrize(("format", "options"), KINDS, ids=[kind for kind, _ in KINDS])
def test_an_image_counts_by_its_dimensions_and_not_its_bytes(format, options):
    data = picture(format, (560, 281), **options)
    for url in url_of(data, format.lower()), url_of(data + bytes(1 << 20)):
        check_images([("it", url)])
        assert image_tokens(url) == 20 * 11


def test_the_count_has_the_range_that_models_scale_to():
    sizes = (1, 1), (10_000, 10_000)
    assert [image_tokens(url_of(png_that_claims(*size))) for size in sizes] == [64, 4096]


@pytest.mark.parametrize(
    ("url", "cause"),
    [
        ("photo.png", "Nothing is fetched"),
        (url_of(b"<svg/>", "svg+xml"), "PNG, JPEG, GIF or WebP"),
        (url_of(b'<svg width="9" height="9"/>'), "is not a PNG"),
        (url_of(picture("BMP")), "is not a PNG"),
        (url_of(b""), "is not a PNG"),
        (url_of(PNG)[:98] + "\n" + url_of(PNG)[98:], "no line breaks"),
        (url_of(PNG) + "é", "base64"),
        (url_of(PNG[:20]), "damaged header"),
        (url_of(png_that_claims(0, 5)), "damaged header"),
        (url_of(png_that_claims(10_001, 10_000)), "10001 by 10000 pixels"),
        (url_of(b"\xff\xd8" + b"\xff" * 5_000_000), "damaged header"),
        (url_of(b"\xff\xd8" + b"\xff\xfe\x00\x02" * 1_250_000), "damaged header"),
    ],
    ids=range(12),
)
def test_a_bad_image_is_refused_quickly_with_its_cause(url, cause):
    gc.collect()  # Or one may fall within the time.
    began = time.thread_time()
    with pytest.raises(Problem) as caught:
        check_images([("it", url)])
    assert time.thread_time() - began < 0.2
    assert caught.value.status == 422
    assert caught.value.detail.startswith("`it` ") and cause in caught.value.detail


def test_too_many_are_refused_before_any_is_read():
    check_images([("it", url_of(PNG))] * MAX_IMAGES)
    with pytest.raises(Problem, match="500 images"):
        check_images([("it", "")] * (MAX_IMAGES + 1))


def test_a_changed_or_cut_header_is_accepted_or_refused_and_nothing_else():
    draw, outcomes = random.Random(1), set()
    files = [picture(format, **options)[:700] for format, options in KINDS]
    for _ in range(3000):
        data = bytearray(draw.choice(files))
        data[draw.randrange(40)] = draw.randrange(256)
        url = url_of(data[: draw.choice([draw.randrange(40), 700])])
        try:
            outcomes.add(check_images([("it", url)]))
        except Problem as problem:
            outcomes.add(problem.status)
        assert 64 <= image_tokens(url) <= 4096
    assert outcomes == {None, 422}


def test_a_prompt_drops_only_the_images_of_the_message_that_it_replaces():
    seen, reply = user(part(url_of(PNG))), {"role": "assistant", "content": ""}
    steps = StepRequest(), StepRequest(prompt="Hi"), StepRequest(output="Mine")
    last, earlier = job(user(text("")), reply, seen), job(seen, reply, user(text("")))
    assert [last.sends_images(step) for step in steps] == [True, False, False]
    assert [earlier.sends_images(step) for step in steps] == [True, True, False]
    sizes = [PromptSize.of(each, step).own_chars for each in (last, earlier) for step in steps[:2]]
    assert sizes == [400, 2, 400, 402]


def test_images_that_differ_only_at_their_end_share_no_prefix_and_are_no_repeat():
    big = picture(size=(1400, 1400))
    first, again, other = [job(user(part(url_of(big + end)))) for end in (b"a", b"a", b"b")]
    keys = [Prefix(Task("id", request, 0.0)).keys for request in (first, again, other)]
    assert keys[0] == keys[1] and len(keys[0]) > 5
    assert not set(keys[0]) & set(keys[2])
    assert affinity(first) == affinity(again) != affinity(other)
    stored = unpack_request(pack_request(first))
    assert is_repeat(again, stored) and not is_repeat(other, stored)


def test_the_prompt_that_ollama_counts_keeps_a_leading_image():
    seen = part(url_of(PNG))
    prompt = Prompt("id", Task("id", job(user(seen, text("Why?"))), 0.0).inputs, 9)
    body = msgspec.json.decode(counting_body(prompt, Model("m"), Dialect(), 2))
    assert body["messages"] == [user(text(" the the"), seen, text("Why?"))]
