"""The client for OpenAI-style model servers."""
