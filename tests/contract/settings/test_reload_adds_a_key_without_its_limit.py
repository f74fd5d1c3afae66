"""Promise (docs/configuration.md, `[[tenants]]`): a tenant's `models` are "the only models that may
see its text". Every file that has this tenant's key also has its limit, and no file is stale.

The same edit puts one paid model in another's place, of which docs/paid-models.md says that "a
reload leaves it out and warns".
"""

import time

from support.model_servers import chats
from support.site import ACME, OPERATOR, Site

from keelhaul.config.schema import Cost, Model, Tenant


def add_a_confined_tenant(tmp_path, paid_name):
    with Site(tmp_path, keys=(OPERATOR,)) as site:
        shared, provider = site.add_server(), site.add_server()
        free = Model("private", (site.add_server().url,)), Model("shared", (shared.url,))

        def models(name):
            return *free, Model(name, (provider.url,), cost=Cost(3.0, 15.0), budget_per_day=50.0)

        site.form(models=models("gpt-old"))
        tenants = (Tenant("acme", models=("private",)),)
        site.edit(*site.nodes, models=models(paid_name), keys=(OPERATOR, ACME), tenants=tenants)
        time.sleep(5)
        statuses = {site.send(f"CONFIDENTIAL {number}", ACME)[0] for number in range(20)}
        time.sleep(3)
        seen = len(chats(shared, "CONFIDENTIAL") + chats(provider, "CONFIDENTIAL"))
        assert not seen, f"expected none of acme's text at other models, got {seen} requests"
        return statuses


def test_a_new_key_never_works_without_its_tenants_limit(tmp_path):
    add_a_confined_tenant(tmp_path, "gpt-new")


def test_control_with_the_paid_model_left_as_it_is(tmp_path):
    assert add_a_confined_tenant(tmp_path, "gpt-old") == {202}
