"""Talking to model servers: OpenAI chat completions, streamed over HTTP/1.1."""
