"""An error that a request raises fails only that request, never the node (docs/architecture.md). A
body may have 8 MiB, and a process keeps 192 MiB for uploads (docs/api.md, "Limits").
"""

from support.bystander import CAP_MIB, capped_machines


def check(tmp_path, name, description):
    tools = [{"type": "function", "name": f"t{n}"} for n in range(5000)]
    group = {"type": "namespace", "name": name, "description": description, "tools": tools}
    with capped_machines(tmp_path) as m:
        body = {"model": "auto", "input": "Hello", "tools": [group]}
        status, _ = m.call("n1", "/v1/responses", body, timeout_s=60)
        assert not m.capped and m.small_chat() == 200, (
            f"expected an answer or a refusal for a body of 1.2 MB, but the node passed {CAP_MIB} "
            f"MiB ({m.peak_mib}); the request got status {status}"
        )


def test_a_long_namespace_name_leaves_the_node_up(tmp_path):
    check(tmp_path, "n" * 1_000_000, "Tools")


def test_control_the_same_bytes_in_its_description(tmp_path):
    check(tmp_path, "tools", "n" * 1_000_000)
