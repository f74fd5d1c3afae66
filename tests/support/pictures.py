"""Real image files, and the parts that hold them."""

import base64
import io

from PIL import Image


def picture(format="PNG", size=(280, 280), colour="red", **options):
    file = io.BytesIO()
    Image.new("RGB", size, colour).save(file, format, **options)
    return file.getvalue()


def url_of(data, media="png"):
    return f"data:image/{media};base64,{base64.b64encode(data).decode()}"


def part(url, **fields):
    return {"type": "image_url", "image_url": {"url": url, **fields}}


def text(words):
    return {"type": "text", "text": words}


def user(*parts):
    return {"role": "user", "content": list(parts)}
