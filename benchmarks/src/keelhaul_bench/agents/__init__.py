"""Agents' sessions, reasoning and short jobs, on servers that are limited by KV memory."""
