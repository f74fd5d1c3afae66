"""Promise (docs/configuration.md, Secrets): a URL's query may hold a key, so it stays on its
machine, and "replies, logs, spans, metrics and stored jobs show a server's URL without its query".
"""

import json

from support.site import Site
from support.waiting import within

from keelhaul.config.schema import Model

SECRET = "the-secret-in-the-query"


def reload_a_file_with_a_mistake(tmp_path, *, repeats_the_url):
    with Site(tmp_path) as site:
        url = f"{site.add_server().url}?key={SECRET}"
        flash = Model("flash", (url,))
        site.form(models=(flash,))
        # A second model of the same provider.
        pro = Model("pro", (url,)) if repeats_the_url else Model("pro", (url + "&2",), slots=0)
        site.write("n2", models=(flash, pro))
        site.reload("n2")
        assert within(15, lambda: any("refused its file" in each for each in site.warnings("n1")))
        assert SECRET not in site.log("n2")
        shown = [each for each in site.warnings("n1") if SECRET in each]
        is_shown = SECRET in json.dumps(site.call("n1", "/v1/status")[1])
        assert not is_shown, f"expected no query in another node's /v1/status, got {shown}"


def test_the_alert_about_a_refused_file_holds_no_query(tmp_path):
    reload_a_file_with_a_mistake(tmp_path, repeats_the_url=True)


def test_control_with_another_mistake(tmp_path):
    reload_a_file_with_a_mistake(tmp_path, repeats_the_url=False)
