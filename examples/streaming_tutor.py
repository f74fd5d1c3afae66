"""A tutor that remembers the conversation and answers as it thinks. One question on each line.

python examples/streaming_tutor.py [URL]
"""

import os
import sys
import uuid

from openai import APIError, OpenAI

SYSTEM = "You are a patient tutor. Give one short hint at a time, and never the whole solution."

url = sys.argv[1] if len(sys.argv) > 1 else "http://127.0.0.1:7400"
client = OpenAI(base_url=f"{url}/v1", api_key=os.environ.get("KEELHAUL_KEY", "unused"))
history = [{"role": "system", "content": SYSTEM}]
# Turns that share this key go to the server that has the earlier ones cached.
conversation = uuid.uuid4().hex

for question in filter(None, map(str.strip, sys.stdin)):
    turn = [*history, {"role": "user", "content": question}]
    answer = ""
    try:
        stream = client.chat.completions.create(
            model="auto", messages=turn, stream=True, max_tokens=300, prompt_cache_key=conversation
        )
        for chunk in stream:
            text = chunk.choices[0].delta.content or ""
            print(text, end="", flush=True)
            answer += text
    except APIError as error:
        # What was shown of a stream that ends in an error is not the job's answer.
        print(f"\nPlease ask that again: {error.message}", file=sys.stderr)
    else:
        history = [*turn, {"role": "assistant", "content": answer}]
        print()
