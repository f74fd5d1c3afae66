"""Promise (docs/configuration.md, `[[tenants]]`): a tenant's `models` are "the only models that may
see its text". Runbook 09 says to `apply` first and to copy the file afterwards.

A second pool that runs the same weights is added for one tenant. Its servers are discovered.
"""

import time

import pytest
from support.model_servers import chats
from support.site import ACME, ZETA, Site

from keelhaul.config.schema import Model, Tenant

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def add_a_private_pool(tmp_path, private_id):
    with Site(tmp_path) as site:
        shared_server, private_server = site.add_server(), site.add_server()
        (shared_list := tmp_path / "shared.txt").write_text(shared_server.url)
        (private_list := tmp_path / "private.txt").write_text(private_server.url)
        shared = Model("shared", model="llama", servers_file=str(shared_list))
        private = Model("private", model=private_id, servers_file=str(private_list))
        site.form(models=(shared,))
        assert site.finish("Before.", ZETA)["status"] == "completed"

        site.apply(models=(private, shared), tenants=(Tenant("acme", models=("private",)),))
        time.sleep(6)
        confined = [site.finish(f"CONFIDENTIAL {n}", ACME) for n in range(10)]
        named = site.finish("Only shared.", ZETA, step={"models": ["shared"]})
        seen = {
            "acme's requests at the shared pool": len(chats(shared_server, "CONFIDENTIAL")),
            "the job that names the shared pool": named["status"],
        }
        wanted = dict(zip(seen, (0, "completed"), strict=True))
        told = {step.get("model") for job in confined for step in job["steps"]}
        assert seen == wanted, f"expected {wanted}, got {seen}; acme's jobs say they ran on {told}"


def test_a_tenants_text_stays_on_its_own_pool(tmp_path):
    add_a_private_pool(tmp_path, "llama")


def test_control_with_another_model_id(tmp_path):
    add_a_private_pool(tmp_path, "llama-private")
