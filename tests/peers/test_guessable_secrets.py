"""Where a listener could test guesses, no guessable secret comes into use."""

import pytest
from msgspec.structs import replace

from keelhaul.config.error import ConfigError
from keelhaul.config.guessing import guessable_secrets
from keelhaul.config.schema import Cluster, Config, Node
from keelhaul.config.throwaway import THROWAWAY
from keelhaul.membership.formation import Formation
from keelhaul.membership.identity import Identity
from keelhaul.membership.mark import put_mark
from keelhaul.runtime.reloading import take_reloadable

OWN = Node("a", "127.0.0.1:1", "node-a:2")
WEAK, RANDOM = "keelhaul-cluster-secret", "9f2c71e0b84d5a36c1e7f0429bd8a653"


@pytest.fixture(autouse=True)
def _for_real(monkeypatch):
    monkeypatch.delenv(THROWAWAY, raising=False)


def file(*secrets):
    return Config((OWN,), (), cluster=Cluster(secrets))


@pytest.mark.parametrize("weak", [WEAK, "s" * 200, "MySuperSecret2026!", "0123456789abcdef" * 2])
def test_a_reload_adds_no_guessable_secret(weak):
    with pytest.raises(ConfigError, match="could be guessed"):
        take_reloadable(file(RANDOM), file(RANDOM, weak), OWN)


def test_a_guessable_secret_stays_valid_until_it_is_rotated():
    running = file(WEAK)
    for secrets in (WEAK,), (WEAK, RANDOM), (RANDOM, WEAK), (RANDOM,):
        running = take_reloadable(running, file(*secrets), OWN)
        assert running.cluster.secrets == secrets


def test_any_secret_does_on_loopback():
    assert not guessable_secrets(replace(file(WEAK), nodes=(replace(OWN, peer="127.0.0.1:2"),)))


@pytest.mark.parametrize("secret", [WEAK, RANDOM])
async def test_no_cluster_forms_with_a_guessable_secret(tmp_path, secret):
    put_mark(tmp_path)
    formation = Formation(tmp_path, Identity.blank("a", file(secret)), lambda: file(secret))
    assert (formation._choose() is None) == (secret == WEAK)
    assert ("could be guessed" in formation.waiting_for) == (secret == WEAK)
