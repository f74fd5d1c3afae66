# Caveats that admit a wrong answer

The aim is that no caveat in the manual admits a wrong answer under defaults, unless no system could tell. The pages on the API, jobs, sessions, servers, routing, results, settings and storage were read whole.
The others, and the limits and costs in the bugs' files from W122 on, were searched for words such as "wrong", "unseen" and "still".

## Fixed

| the caveat | now |
| --- | --- |
| A count under 128 prompt tokens may be a placeholder, and is passed over. | [It is judged](bugs/W164-small-count-hides-a-cut-prompt.md). |
| A whole call before cut text is left out of the reply. | [It is kept](bugs/W167-whole-call-before-cut-text.md). |
| A session's deadline starts again after a fail-over, a `repartition`, a call of over an hour, or the deletion of its jobs. It may come from a call that is then refused. | [It is in the log](bugs/W141-sessions-wrong-deadlines.md). |

## No system could tell

Each row has two histories that show the same bytes. Whatever is done with them is wrong in one, and to refuse both would refuse ordinary sound work.

| the caveat | the two histories |
| --- | --- |
| A proxy invents `stop` for a stream that broke (model servers). | The model wrote "Yes." and ended. Or it was to go on, its server died, and the proxy closed the stream with its own count. Any sound answer is also the start of a longer one. Asking again proves nothing, since answers are drawn at random. |
| A server's first model id becomes its name (backends). | It runs the intended weights under an alias, or others under that alias. Only the operator knows which were intended. Ids that belong to another configured model are refused. |
| `stop_reason` is `end_turn` if the server does not name the stop string (API). | The model ended, or it wrote the string and the server removed it. Both are the same text and `stop`. |
| Usage is an estimate if the server gives none (API). | Two tokenizers, or hidden reasoning, give one text different counts. |
| A whole answer says `length` if hidden reasoning has no count of its own ([W161](bugs/W161-high-count-hides-a-cut.md)). | A count past the limit is that reasoning, or a gateway's new count of a cut text. This is the safe reading. |
| An error that quotes plain output is believed ([W144](bugs/W144-output-read-as-servers-words.md)). | The server said "invalid role", or repeated it from the model with no mark. |
| A job may come twice in the feed after an old disk (results). | See [what can lose jobs](../docs/guarantees.md#what-can-lose-jobs). |
| A recovery brings deleted jobs back (guarantees). | The backup is the same whether or not a deletion followed it. |

## A stated meaning, and no error

| the caveat | why it stays |
| --- | --- |
| In a pattern, `\w` may match beyond ASCII. | It does for the author of a pydantic model, and does not in ECMA-262. The schema does not say which was meant. `[A-Za-z0-9_]` does. |
| Without `strict`, `format`, malformed keywords and unreadable patterns are passed over. | The standard makes `format` an annotation. A caller who wants all of it checked says `strict`. |
| Nodes may differ on `correct`, or serve a deleted job, for 5 s. | That is the promise. |
| A session ends if its partition has over 32,000, or has no deadline and no call for an hour. | Memory needs a bound, and refusing new sessions would let abandoned ones stop a tenant. |

## Not proven, so the aim is not met

| the caveat | what is known |
| --- | --- |
| Behind a proxy that drops `system_fingerprint`, a small loss of the prompt goes unseen (W164). | One reply cannot show it: a count of 4,000 for 3,500 words is a sound server's, or is what a cut left under a less thrifty tokenizer. But a second request with filler can, as it does for Ollama. Four forms of that [were tried](bugs/W164-small-count-hides-a-cut-prompt.md#probes-with-filler). Three work for a single steady server, but each refused the answers of some sound ones. |
| Until an upgrade from 0.6.0 is finalized, a session's deadline can start again, and a whole call before cut text is left out. | Both need a record that 0.6.0 cannot read. |
| Reports may differ between nodes on jobs that were deleted before `finalize` (results). | [Their figures were not recorded](counting-deleted-jobs.md). |
