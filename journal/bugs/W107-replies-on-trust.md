# W106 to W113, J59, B79 to B81: servers' replies were taken on trust

**Found by** independent testers of 0.5.0 (models), on real nodes with mock servers that follow the source of vLLM, SGLang and llama.cpp.

Most had one root: a check listed the bad cases that were known, and passed all else. Where it was possible, it now lists the good ones.

| id | how it showed | fix |
| --- | --- | --- |
| W106 | The caller got a call of a tool that `allowed_tools` ruled out. | `jobs/tool_choice.py` reads every form. The server is offered only the allowed tools, and the calls are checked. |
| W107 | A small model's text completed steps that needed the large one, since SGLang repeats any id. | If a server lists one model, and not the one asked for, that is the reply's id. |
| W108 | A call with `{}` was committed, though its tool requires arguments. | Required members are checked at any depth, and a `strict` tool's whole schema. |
| J59 | Arguments with a stray quotation mark were committed, and the server then refused the job's next step. | They must be a JSON object. A stored call that does not parse is sent back inside one. |
| W109 | Half a sentence was committed, with the `stop_reason` "recomputed". | A stop string must be the step's own, or look like a chat template's marker. |
| W110 | A 500 that mentioned the KV cache became `context_exceeded`. | A 5xx must say that the cache is full, or that the request is too long. |
| W111 | With the default `context_tokens`, an answer that ended at token 1,000 of a 512-token llama.cpp was committed. | `n_ctx` is read from `/props` after each answer that could have passed it. |
| W112 | The word PASS in a `<think>` block skipped a revision. | A block that the output begins by opening is cut by default. A live stream holds text back only while it may be the start of that tag. |
| W113 | "banana" passed the pattern `^[A-F]$`. | `pattern` and `patternProperties` are checked, in the processes that limit a check's time. |
| B79 | SGLang's refusal of `return_logprob` failed every job. | Any refusal that speaks of logprobs is tried without them. |
| B80 | llama.cpp's 500 for unreadable arguments in a history took eight attempts and became a 502. | More of its refusals are known, in a stream too. |
| B81 | `keelhaul check` said that a reasoning model sends no logprobs, since its 16 tokens were all reasoning. | It counts those of any token. It made the same mistake about `quality_url`. |

**When the list is read (W107).** Probes fetch it, but a busy server is never probed, and a new server's first requests raced its first probe. So the client reads it itself:
a server in use is asked every 2 s, beside its requests, and a request waits only if the list is over 5 s old or the connection that it came on has closed. That is one
small request for each busy server every 2 s, which was not timed. A list of several counts only if it has another configured model, since gateways take names that they do not list.

**Patterns (W113).** Python's dialect is not the standard's. `$` is rewritten, since it let "A\n" through. A pattern is tried with `\w` as ASCII and as Unicode, and
decides only if both agree. `\p{L}` becomes a class of the text's own letters. A pattern that Python still cannot compile is unchecked. An engine for the standard's dialect would be a new native dependency.

**What the first fix missed,** as an independent tester (a model) showed. A server replaced within 0.3 s, while idle, answered 101 of 200 steps on its old list; hence the watch on the
connection. A list of a model and an adapter was taken for a gateway's. It also passed `required` under `allOf` or `anyOf`, a null for a required string, a tool that was
never offered, a second `<think>` block, a byte order mark before the first, and a gateway's `native_finish_reason`.

**Left as it was.** An unknown `finish_reason` still counts as `stop`, though more words for a cut are known. Servers have many words for a sound ending, and one that we
lacked would fail every job there, with no setting to mend that. A tool that is not `strict` has no types checked, since callers' libraries convert "5" to 5.

**On a real llama.cpp** (b9222, with a tiny model of random weights, `--ctx-size 512 --context-shift`), 0.5.0 committed 900 tokens after a prompt of 179. That is now
`context_exceeded`, and an answer of 200 tokens still completes. With `--ctx-size 1024`, `/props` gave each of four default slots 1,024 tokens, and each of `--parallel 2` 512,
as the manual's table now says. vLLM and SGLang were only read about, and mocked.

**Tests.** `tests/backends/test_replies_on_trust.py`, and new cases in `test_llama_cpp_cuts.py`, `test_schema_checks.py` and `tests/cli/test_check_command.py`. Each
row has cases that fail on 0.5.0.
