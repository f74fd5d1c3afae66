"""The options that a step's `sampling` may hold.

It is an allow list because a gateway or server may take any other field as an order to run another
model, load an adapter or read a file, and those choices are the operator's.
"""

from collections.abc import Mapping
from typing import Any

# They only shape the text, under the names of OpenAI, vLLM, SGLang and llama.cpp.
STANDARD_OPTIONS = frozenset(
    {
        *("temperature", "top_p", "top_k", "min_p", "typical_p", "top_n_sigma", "seed"),
        *("sampling_seed", "stop", "stop_token_ids", "logit_bias", "bad_words", "min_tokens"),
        *("presence_penalty", "frequency_penalty", "repetition_penalty", "repeat_penalty"),
        *("repeat_last_n", "length_penalty", "include_stop_str_in_output", "no_stop_trim"),
        *("dynatemp_range", "dynatemp_exponent", "mirostat", "mirostat_tau", "mirostat_eta"),
        *("xtc_probability", "xtc_threshold", "dry_multiplier", "dry_base", "dry_allowed_length"),
        *("dry_penalty_last_n", "dry_sequence_breakers", "min_keep", "samplers"),
        *("ignore_eos", "skip_special_tokens", "reasoning_effort", "verbosity"),
    }
)

# These settle what runs, how much of it and how it is streamed, so `extra_sampling` cannot name
# them. The second row is the other names that servers have for `max_tokens` and `n`.
RESERVED_OPTIONS = frozenset(
    {
        *("model", "messages", "stream", "stream_options", "max_tokens", "n"),
        *("max_completion_tokens", "max_new_tokens", "n_predict", "n_cmpl", "best_of"),
    }
)


def stops_in(sampling: Mapping[str, Any] | None) -> list[Any]:
    """The strings, tokens and patterns at which a step asks its text to end."""
    asked = (value for name, value in (sampling or {}).items() if name.startswith("stop") and value)
    return [stop for value in asked for stop in (value if isinstance(value, list) else [value])]


def extra_options(sampling: Mapping[str, Any] | None) -> list[str]:
    """The options that only a model with them in its `extra_sampling` may be sent."""
    return [name for name in sampling or () if name not in STANDARD_OPTIONS]
