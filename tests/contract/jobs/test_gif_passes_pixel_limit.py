"""An image of over 100 million pixels is a 422."""

import struct

from support.model_servers import answer, chats, model, provider
from support.pictures import part, picture, url_of, user
from support.site import Site

LARGE = struct.pack("<HH", 13_000, 13_000)


def job_with_gif(folder, *, screen_is_large):
    """Its one frame has 169 million pixels, which is the size that Pillow then gives the image."""
    data = bytearray(picture("GIF", (16, 16)))
    frame = data.index(b",\0\0\0\0")
    data[frame + 5 : frame + 9] = LARGE
    if screen_is_large:
        data[6:10] = LARGE
    with Site(folder) as site:
        server = provider(site, lambda body: answer("vision", "Fine."))
        site.form(["n1"], models=(model("vision", server, inputs=["text", "image"]),))
        return site.run_job([user(part(url_of(bytes(data), "gif")))])["status"], len(chats(server))


def test_a_large_frame_behind_a_small_screen_is_refused(tmp_path):
    got = job_with_gif(tmp_path, screen_is_large=False)
    assert got == ("refused", 0), f"expected a 422; status and requests to the server: {got}"


def test_control_the_screen_is_as_large(tmp_path):
    assert job_with_gif(tmp_path, screen_is_large=True) == ("refused", 0)
