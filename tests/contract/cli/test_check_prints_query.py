"""A URL's query is a secret, and is never shown (docs/configuration.md, Secrets)."""

from support.model_servers import answer, provider
from support.site import Site

from keelhaul.config.schema import Model

SECRET = "s3cr3t-0123456789"


def checked(folder, query="", **fields):
    with Site(folder) as site:
        server = provider(site, lambda body: answer("small", "Hello."))
        site.write("n1", models=(Model("small", (server.url + query,), **fields),))
        done = site.check()
    assert done.returncode == 0, done
    return done.stdout + done.stderr


def test_check_does_not_print_a_key_in_a_query(tmp_path):
    shown = checked(tmp_path, f"?key={SECRET}")
    assert SECRET not in shown, f"expected no key in the output, got: {shown}"


def test_control_check_does_not_print_an_api_key(tmp_path):
    assert SECRET not in checked(tmp_path, api_key=SECRET)
