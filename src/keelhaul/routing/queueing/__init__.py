"""Which jobs are admitted, in which order steps wait, and what a busy model costs."""
