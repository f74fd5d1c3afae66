"""Builds of earlier releases, for tests of upgrades."""

import os

import pytest

_VARIABLES = {
    "0.3.0": "KEELHAUL_OLD",
    "0.4.0": "KEELHAUL_0_4",
    "0.5.0": "KEELHAUL_0_5",
    "0.6.0": "KEELHAUL_0_6",
    "0.7.0": "KEELHAUL_0_7",
}


def release(version):
    """Its `keelhaul` command. A test that asks for one is heavy."""
    if not (command := os.environ.get(_VARIABLES[version])):
        pytest.skip(f"needs the command of {version} in {_VARIABLES[version]}")
    return [command]
