"""Whether a new job is taken on."""
