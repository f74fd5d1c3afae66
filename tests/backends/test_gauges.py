"""Reading what model servers publish about their memory and their work."""

import random

import pytest
from support.scripted_server import CLOSE, Harness, ScriptedServer, reply

from keelhaul.backends.gauges import parse_metrics
from keelhaul.config.schema import Model
from keelhaul.routing.interface import Gauges

VLLM = b"""# TYPE vllm:num_requests_running gauge
vllm:num_requests_running{engine="0",model_name="m"} 3.0
vllm:num_requests_running{engine="1",model_name="m"} 2.0
vllm:num_requests_waiting{engine="0",model_name="m"} 1.0
vllm:num_requests_waiting_by_reason{engine="0",reason="capacity"} 9.0
vllm:prompt_tokens_total{engine="0",model_name="m"} 1.2e+06
vllm:generation_tokens_total{engine="0",model_name="m"} 34.0
vllm:lora_requests_info{max_lora="8",running_lora_adapters="a,b"} 1.7e+09
vllm:cache_config_info{block_size="16",engine="0",note="a \\"b\\", c",num_gpu_blocks="1000"} 1.0
vllm:cache_config_info{block_size="16",engine="1",note="a \\"b\\", c",num_gpu_blocks="1000"} 1.0
"""
SGLANG = b"".join(
    b'sglang:%b{dp_rank="%d",tp_rank="%d"} %d.0\n' % (name, replica, gpu, value)
    for name, value in ((b"max_total_num_tokens", 5000), (b"num_running_reqs", 2))
    for replica, gpu in ((0, 0), (0, 1), (1, 2), (1, 3))
)
LLAMA = b"# HELP x\nllamacpp:n_decode_total 7\nllamacpp:requests_processing 1\n"
PROPS = {"default_generation_settings": {"n_ctx": 4096}, "total_slots": 4}


@pytest.mark.parametrize(
    ("page", "gauges"),
    [
        (VLLM, Gauges(32_000, 5, 1, 1_200_034, 8)),
        (VLLM.replace(b"\n", b"\r\n"), Gauges(32_000, 5, 1, 1_200_034, 8)),
        (
            VLLM.replace(b"note=", b'kv_cache_size_tokens="700",note='),
            Gauges(1400, 5, 1, 1_200_034, 8),
        ),
        (SGLANG, Gauges(10_000, 4)),
        (b'vllm:cache_config_info{block_size="16",num_gpu_blocks="None"} 1.0', Gauges()),
        (b"sglang:max_total_num_tokens NaN\nsglang:num_queue_reqs 2", Gauges(waiting=2)),
        (b"sglang:max_total_num_tokens -5\nsglang:num_queue_reqs{a=", Gauges()),
        (b"<html>\xff</html>", Gauges()),
    ],
)
def test_a_page_gives_the_gauges_that_can_be_read(page, gauges):
    assert parse_metrics(page) == gauges


def test_a_damaged_page_raises_nothing_and_gives_no_negative_count():
    rng = random.Random(1)
    for _ in range(1500):
        page = bytearray(rng.choice([VLLM, SGLANG]))
        for _ in range(rng.randint(1, 12)):
            at = rng.randrange(len(page))
            page[at : at + rng.randint(0, 3)] = rng.choices(
                b'{}",=\\ -e9\n\xff', k=rng.randint(0, 3)
            )
        gauges = parse_metrics(bytes(page))
        assert gauges.kv_tokens is None or gauges.kv_tokens > 0
        assert (gauges.running or 0) >= 0


@pytest.mark.parametrize(
    ("scripts", "gauges"),
    [
        ([reply(200, SGLANG)], Gauges(10_000, 4)),
        (
            [reply(200, LLAMA), reply(200, PROPS)],
            Gauges(16_384, 1, progress=7, least_kv_tokens=4096),
        ),
        ([reply(501), reply(200, PROPS)], Gauges(16_384, least_kv_tokens=4096)),
        ([reply(501), reply(404, b"no")], Gauges()),
        ([reply(404, VLLM)], Gauges()),
        ([[CLOSE]], None),
    ],
)
async def test_a_server_is_asked_beside_its_api(scripts, gauges):
    client = Harness().client
    async with ScriptedServer(*scripts) as server:
        assert await client.gauges(server.url, Model("m", (server.url,), api_key="k")) == gauges
        await client.aclose()
    assert [each.path for each in server.requests] == ["/metrics", "/props"][: len(scripts)]
    assert server.requests[0].headers["authorization"] == "Bearer k"
