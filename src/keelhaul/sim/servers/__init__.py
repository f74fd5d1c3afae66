"""Simulated model servers that speak OpenAI chat completions over real sockets."""
