"""An answer under a changed model id is not committed, and the status warns. A step reaches only
models within its bounds. `apply` is how an operator accepts a change that has happened.
"""

import time

import pytest
from support.model_servers import answer, chats, listing, model, provider
from support.site import KEYS, Site, endings

from keelhaul.config.schema import Key

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def jobs_after_a_swap(folder, *, applies_first):
    with Site(folder) as site:
        runs = {"small": "small", "sound": "large", "swapped": "large"}
        servers = {
            name: provider(
                site,
                lambda body, name=name: answer(runs[name], f"text of {runs[name]}", gap_s=0.02),
                lambda name=name: listing(runs[name]),
            )
            for name in runs
        }
        pool = (
            model("small", servers["small"]),
            model("large", servers["sound"], servers["swapped"]),
        )
        site.form(["n1"], models=pool)
        assert endings(site.run_jobs(30, min_model="large")) == {"text of large": 30}
        assert chats(servers["swapped"])
        if applies_first:
            site.apply(models=pool, keys=(*KEYS, Key("new-token", "newcomer")))
        # The server still runs and lists the large model, and is probed several times.
        time.sleep(20)
        runs["swapped"] = "small"
        time.sleep(6)
        return endings(site.run_jobs(40, min_model="large"))


def test_an_earlier_apply_does_not_accept_a_later_swap(tmp_path):
    ended = jobs_after_a_swap(tmp_path, applies_first=True)
    assert ended == {"text of large": 40}, f"expected only the large model's text, got {ended}"


def test_control_the_swap_is_refused_without_an_apply(tmp_path):
    assert jobs_after_a_swap(tmp_path, applies_first=False) == {"text of large": 40}
