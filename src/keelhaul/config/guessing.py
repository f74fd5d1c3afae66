"""Whoever answers at a peer's address can test guesses at the cluster's secret offline."""

from functools import lru_cache

from keelhaul.config.rules import is_loopback
from keelhaul.config.schema import Config, split_address
from keelhaul.config.throwaway import is_throwaway

GUESSABLE = "cluster.secret: could be guessed. Make one with `openssl rand -hex 24`"
# Three years, at a trillion guesses a second.
_LEAST_GUESSES = 10**20
# The estimate's time grows quickly with the length.
_JUDGED_CHARS = 64


def guessable_secrets(config: Config) -> set[str]:
    """On loopback or with TLS, no other machine gets the proof that a guess is tested against."""
    is_local = all(is_loopback(split_address(node.peer)[0]) for node in config.nodes)
    if is_local or config.tls is not None or is_throwaway():
        return set()
    return set(filter(_is_guessable, config.cluster.secrets))


@lru_cache(maxsize=8)
def _is_guessable(secret: str) -> bool:
    # Most processes never need its dictionaries.
    from zxcvbn import zxcvbn

    return zxcvbn(secret[:_JUDGED_CHARS], ["keelhaul"])["guesses"] < _LEAST_GUESSES
