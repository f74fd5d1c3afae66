"""Images work with llama.cpp (docs/images.md), and only a prompt that it cut counts as a context
overflow. The mock's counts are those of a real llama.cpp b9222 with a Qwen2-VL projector.
"""

from support.model_servers import answer, listing, model, provider
from support.pictures import part, picture, text, url_of, user
from support.scripted_server import reply
from support.site import Site

QUESTION = "Compare these answers of a pupil, and say which is right. " * 12


def llama_cpp_with_vision(site, image_tokens, marker_tokens=30):
    """Its `/apply-template` gives a long random marker for each image, and `/tokenize` counts that
    as text. Other words are one token each. The defaults are those measured on a real b9222.
    """
    marker = "<__media_" + "x7Kq" * 8 + "__>"

    def rendered(body):
        contents = [message["content"] for message in body["messages"]]
        parts = [p for c in contents for p in ([{"text": c}] if isinstance(c, str) else c)]
        return " ".join(part.get("text", marker) for part in parts)

    def count(prompt, for_each_marker):
        return sum(for_each_marker if word == marker else 1 for word in prompt.split())

    def chat(body):
        usage = {"prompt_tokens": count(rendered(body), image_tokens), "completion_tokens": 4}
        return answer("vision", "The first is right.", usage=usage, system_fingerprint="b1-3c585b3")

    def own_api(request):
        if request.path == "/apply-template":
            return reply(200, {"prompt": rendered(request.body)})
        if request.path == "/tokenize":
            return reply(200, {"tokens": [1] * count(request.body["content"], marker_tokens)})
        return reply(200, {"default_generation_settings": {"n_ctx": 8192}, "media_marker": marker})

    return provider(site, chat, listing({"id": "vision", "owned_by": "llamacpp"}), own_api)


def job_with_two_images(folder, size, image_tokens):
    with Site(folder) as site:
        server = llama_cpp_with_vision(site, image_tokens)
        site.form(
            ["n1"], models=(model("vision", server, inputs=["text", "image"], context_tokens=8192),)
        )
        return site.run_job([user(text(QUESTION), *[part(url_of(picture(size=size)))] * 2)])


def test_two_small_images_do_not_pass_for_a_cut_prompt(tmp_path):
    job = job_with_two_images(tmp_path, (160, 40), image_tokens=14)
    assert job["status"] == "completed", f"expected an answer to a short prompt, got {job['error']}"


def test_control_two_larger_images(tmp_path):
    assert job_with_two_images(tmp_path, (600, 400), image_tokens=296)["status"] == "completed"
