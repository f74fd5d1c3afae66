"""Promise (docs/operations.md, "What a reload commits"): "Of a model or a tenant it takes only the
fields that changed." A `listed_only` model sees only the steps that name it. This is B93 again,
with `name` as the edited field. The node's file never had `listed_only`, and is not rolled back.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace
from support.model_servers import chats
from support.site import ACME, Site

from keelhaul.config.schema import Model


def edit_a_file_that_missed_an_apply(tmp_path, **edit):
    with Site(tmp_path) as site:
        provider = site.add_server()
        small = Model("small", (site.add_server().url,), slots=2)
        hosted = Model("hosted", (provider.url,), model="their-id")
        site.form(models=(small, hosted))
        site.apply(models=(small, replace(hosted, listed_only=True)))

        site.edit("n2", models=(small, replace(hosted, **edit)))
        time.sleep(5)
        with ThreadPoolExecutor(8) as pool:
            list(
                pool.map(lambda n: site.finish(f"CONFIDENTIAL {n}. Think 0.3 s.", ACME), range(40))
            )
        seen = len(chats(provider, "CONFIDENTIAL"))
        assert not seen, f"expected the listed_only model to get no request, but it got {seen}"


def test_a_rename_commits_only_the_name(tmp_path):
    edit_a_file_that_missed_an_apply(tmp_path, name="provider")


def test_control_with_an_edit_of_slots(tmp_path):
    edit_a_file_that_missed_an_apply(tmp_path, slots=32)
