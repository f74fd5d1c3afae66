"""Whether a photo reaches a real vision model through each API, as it does when sent directly.

llama-server -m MODEL.gguf --mmproj PROJECTOR.gguf --alias vision -np 1 -c 8192
KEELHAUL_THROWAWAY=1 python benchmarks/api/real_vision.py http://127.0.0.1:8080/v1 PHOTO...
"""

import sys
import tempfile
from pathlib import Path

from anthropic import Anthropic
from openai import OpenAI

from keelhaul.client import Client, Message, Step, Text, image
from keelhaul.config.schema import Model
from keelhaul.jobs.images import data_url, image_tokens
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config

QUESTION, TOKENS = "Describe this image in one sentence.", 32
ASKED = {"model": "vision", "extra_body": {"temperature": 0}}


def asking(picture, text_type="text"):
    return [{"role": "user", "content": [picture, {"type": text_type, "text": QUESTION}]}]


def chat(url, photo):
    messages = asking({"type": "image_url", "image_url": {"url": data_url(photo.read_bytes())}})
    chats = OpenAI(base_url=f"{url}/v1", api_key="none").chat.completions
    reply = chats.create(messages=messages, max_tokens=TOKENS, **ASKED)
    return reply.usage.prompt_tokens, reply.choices[0].message.content


def response(url, photo):
    picture = {"type": "input_image", "image_url": data_url(photo.read_bytes())}
    responses = OpenAI(base_url=f"{url}/v1", api_key="none").responses
    reply = responses.create(input=asking(picture, "input_text"), max_output_tokens=TOKENS, **ASKED)
    return reply.usage.input_tokens, reply.output_text


def message(url, photo):
    media_type, data = data_url(photo.read_bytes()).removeprefix("data:").split(";base64,")
    source = {"type": "base64", "media_type": media_type, "data": data}
    reply = Anthropic(base_url=url, api_key="none").messages.create(
        messages=asking({"type": "image", "source": source}), max_tokens=TOKENS, **ASKED
    )
    return reply.usage.input_tokens, reply.content[0].text


def job(url, photo):
    with Client(url) as client:
        done = client.run(
            messages=[Message("user", (image(photo), Text(QUESTION)))],
            steps=[Step(max_tokens=TOKENS, sampling={"temperature": 0})],
        )
    return (done.output,)


def main(server, *photos):
    model = Model("vision", (server,), slots=1, inputs=("text", "image"))
    with tempfile.TemporaryDirectory() as folder:
        path = write_config(Path(folder, "keelhaul.toml"), lay_out(3, [model]))
        with LocalCluster(path, Path(folder, "data")) as cluster:
            cluster.start()
            cluster.wait_ready()
            for photo in map(Path, photos):
                print(photo.name, "counts as", image_tokens(data_url(photo.read_bytes())))
                print("direct", *chat(server.removesuffix("/v1"), photo), flush=True)
                for way in job, chat, response, message:
                    print(way.__name__, *way(cluster.urls[0], photo), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
