"""A scoring service for `quality = "url"`. It checks that Python code in an output compiles.

python examples/scorer.py 8100
"""

import ast
import re
import sys

from aiohttp import web

CODE_BLOCK = re.compile(r"```python\n(.*?)```", re.DOTALL)


def compiles(code):
    try:
        ast.parse(code)
    except (SyntaxError, ValueError, RecursionError, MemoryError):
        return False
    return True


async def score(request):
    step = await request.json()
    blocks = CODE_BLOCK.findall(step["output"])
    share = sum(map(compiles, blocks)) / len(blocks) if blocks else 0.5
    return web.json_response({"quality_score": share})


def application():
    app = web.Application(client_max_size=64 << 20)
    app.router.add_post("/score", score)
    return app


if __name__ == "__main__":
    web.run_app(application(), host="127.0.0.1", port=int(sys.argv[1]))
