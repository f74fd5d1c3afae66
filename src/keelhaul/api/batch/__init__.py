"""OpenAI's Files and Batch APIs. All that they keep is kept as jobs. See journal/batches.md."""
