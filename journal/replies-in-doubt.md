# Replies that a sound and a broken server send alike

Four kinds of reply can be a whole answer or a spoiled one: an unknown word for the ending, a call's id that comes twice, a cut with no usage, and a low count of prompt tokens.
0.6.0 took each for sound, and testers got a wrong answer committed with each (W132, W136 to W138).

| option | why not, or why |
| --- | --- |
| Move the thresholds, or list more words | W27 and W109 did that, and the next tester found a case just past them. |
| Retry once, and accept a second doubtful reply | A server's habit repeats, so the same wrong answer would come a little later. |
| A setting for each case | Four names for one decision. |
| **Refuse them, with one list, `vouched_for`, on the model** | Chosen. A job that fails says why, and a wrong answer does not. |

By their source, vLLM, SGLang, llama.cpp and Ollama end a whole answer with `stop`, `tool_calls` or `function_call`, which are all known. None was run for this change.

A count of under 128 prompt tokens is not judged. It is smaller than any real context, and servers that count nothing send small constants.
So a proxied Ollama that drops one huge message, and keeps only a few words, still goes unseen.
