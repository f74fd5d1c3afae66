"""Running an owner's jobs on the server slots that it holds."""
