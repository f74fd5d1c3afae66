"""Which cases are run in which worlds."""

from pathlib import Path

from keelhaul_bench.routing.answers import AnswerReplay

USUAL = (
    *("steady-30", "steady-50", "steady-70", "steady-85", "steady-95"),
    *("burst", "drift", "slow", "worse", "lost", "cold"),
)
SCORES = ("scores-none", "scores-50", "scores-58", "scores-70")
GROUPS = ("usual", "surge", "text", "scores", "caches", "lasting", "labels", "speed", "server")

# For each recording: the recorded models that each simulated one stands for, those that a model
# replays once it gets worse, and the numbers of questions in a job.
_ANSWERS = {
    "gsm8k": (
        (
            ("qwen2-7b", "phi3.5-4b", "llama3.1-8b"),
            ("gemma2-9b", "gemma2-27b"),
            ("llama3.1-405b", "llama3.1-405b-again", "llama3.1-70b"),
        ),
        ("gemma2-2b",),
        (2, 3, 4),
    ),
    "mmlu_pro": (
        (
            ("phi3-4b", "mathstral-7b", "llama3.1-8b"),
            ("llama3.1-70b", "gemini1.5-flash"),
            ("gemini1.5-pro",),
        ),
        ("phi3-4b", "mathstral-7b"),
        (1, 1, 2),
    ),
}


def suite(size: str, answers: Path | None):
    """Each group's worlds and cases. `size` is "quick", "full" or "held-out"."""
    held_out, quick = size == "held-out", size == "quick"
    plain = {
        "quick": ["quillmark", "atrium", "cellar"],
        "full": ["quillmark", "atrium", "cellar", "bazaar", "dockyard", "ladder"],
        "held-out": ["estuary", "meadow", "quarry", "summit"],
    }[size]
    cached = ["tribunal", "parlour"] if held_out else ["library", "helpdesk"]
    texts = [
        (AnswerReplay, answers / f"{name}.jsonl.gz", *pool, held_out)
        for name, pool in _ANSWERS.items()
        if answers
    ]
    return {
        "usual": (plain, ("steady-70", "steady-95", "burst", "worse", "cold") if quick else USUAL),
        "surge": (plain, ("overload",)),
        "text": (texts, ("steady-30", "steady-70", "worse")),
        "scores": (plain[: 1 if quick else 2], SCORES),
        "caches": (cached, ("steady-70",) if quick else ("steady-70", "steady-95")),
        "lasting": (plain[: 1 if quick else 2], ("lasting-overload",)),
        "labels": (plain, ("taught",)),
        "speed": (plain, ("speed",)),
        "server": (plain, ("bad-server",)),
    }
