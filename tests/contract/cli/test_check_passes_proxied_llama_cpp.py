"""`keelhaul check` exits 1 if a server cannot run steps. If a proxy hides a path of llama.cpp's,
"the error and `keelhaul check` name it" (docs/model-servers.md).
"""

from support.model_servers import answer, listing, model, provider, said
from support.site import Site


def llama_cpp(body):
    usage = {"prompt_tokens": len(said(body)) // 4, "completion_tokens": 2}
    return answer("small", "Fine.", usage=usage, system_fingerprint="b9222-abcdef1")


def check_and_job(folder, owner):
    """The proxy passes on only chats."""
    with Site(folder) as site:
        server = provider(site, llama_cpp, listing({"id": "small", "owned_by": owner}))
        site.form(["n1"], models=(model("small", server, quality="none"),))
        return site.check(), site.run_job("Some words. " * 60)


def test_check_fails_a_server_whose_proxy_lists_the_models_itself(tmp_path):
    check, job = check_and_job(tmp_path, "llama-swap")
    is_true = check.returncode == (job["status"] != "completed")
    assert is_true, f"check exited {check.returncode} with {check.stdout!r}, but {job['error']}"


def test_control_a_proxy_that_passes_on_the_list(tmp_path):
    check, job = check_and_job(tmp_path, "llamacpp")
    assert check.returncode == (job["status"] != "completed")
