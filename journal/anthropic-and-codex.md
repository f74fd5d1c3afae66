# Anthropic's Messages API, and Codex

**Problem.** Anthropic's package got 404, and Codex got 422 for its `namespace` tools.

Both are adapters that restate a call as a chat, so a job, its retries and its streams are the same for every protocol. They were run against `anthropic` 2.25.0 and
Codex 0.182.0, with a scripted model server.

| what the client does | what we do | the other option |
| --- | --- | --- |
| The package's tool runner sends `thread`, and then only the new turn. We had not expected that, and the first version refused it. | `create` is taken, and `continue` gets 404 `thread_not_found`. The package then sends the whole history, and stops threading after a second miss. | Keeping threads would make a deletion or an expiry break a later call. Refusing `create` works only for callers who chose to go on unthreaded. |
| A last message of the assistant's asks for its continuation. | 422. | A server would start a new turn, and the caller would join two texts that do not fit. |
| A result has `is_error`. | Its text begins with "Error:". | Dropping the flag hides a failure whose text does not show it. |
| It expects `thinking` blocks first. | They come after the text, and only if asked for. | A live stream has sent its text before the committed reasoning is known. |
| Codex groups tools in namespaces. | The model sees `NAMESPACE__NAME`, and a clash is a 422. | Bare names clash more often. |
| Codex always offers `web_search`. | Without external access it is left out. With it, 422 as before. | Leaving a live search out would pass off an unsearched answer as a searched one. |

Codex is a download of about 400 MB, so its test runs only where `KEELHAUL_CODEX` names the command. The same shapes are tested without it.
