"""What is wrong with a configuration."""


class ConfigError(ValueError):
    """The message names the key and the cause. It never holds a secret."""
