"""A server that lacks an adapter "costs the step an attempt, and stays in service"
(docs/trying-a-model.md, Adapters).
"""

from support.model_servers import answer, listing, model, provider, refusal, sglang
from support.site import Site, endings


def states_after_adapter_jobs(folder, status):
    def lacks_it(body):
        if ":" in body["model"]:
            return refusal(status, "LoRA adapter not loaded: legal")
        return answer("qwen", "text of qwen with no adapter", gap_s=0.01)

    with Site(folder) as site:
        others = [provider(site, lacks_it, listing("qwen")) for _ in range(2)]
        site.form(
            ["n1"],
            models=(
                model("small", sglang(site, "qwen", ["legal"]), *others, model="qwen"),
                model("legal", base="small", model="qwen:legal"),
            ),
        )
        assert endings(site.run_jobs(20, "A longer question")) == {
            "text of qwen with no adapter": 20
        }
        seen = set()
        for _ in range(3):
            assert endings(site.run_jobs(20, models=["legal"])) == {"text of qwen with legal": 20}
            seen |= {each["state"] for each in site.call("n1", "/v1/pool")[1]["servers"]}
        alerts = site.call("n1", "/v1/status")[1]["alerts"]
    return seen, [alert["message"] for alert in alerts if alert["severity"] == "page"]


def test_sglangs_400_for_a_missing_adapter_leaves_the_server_in_service(tmp_path):
    states, pages = states_after_adapter_jobs(tmp_path, 400)
    assert states == {"up"}, f"expected every server to stay up, got {states} and pages {pages}"


def test_control_vllms_404(tmp_path):
    assert states_after_adapter_jobs(tmp_path, 404) == ({"up"}, [])
