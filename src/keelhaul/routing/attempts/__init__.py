"""Sends, watches, checks and retries attempts, whatever the policy."""
