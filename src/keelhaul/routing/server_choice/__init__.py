"""Which models and servers can take a step, and which server of a model gets it."""
