# Tool calls and their results

## Which call a result answers

A client names a call by its id alone. Some servers begin at `call_0` in every reply, so a job can hold one id many times ([W122](bugs/W122-result-answers-another-call.md)).

| option | why not, or why |
| --- | --- |
| Look only among what the result's step sees | It mends the reported case. But the items of one step cannot be told apart, nor can two callers that one result needs. It is kept for stored jobs. |
| Always give our own ids | Some models expect their own form of id in a history, and servers with sound ids would be changed for nothing. |
| Keep a repeated id if the earlier call was answered | A result that does not see the new call would then fit the old one. |
| **Replace an id that the job already has** | Chosen. One executor runs a whole job, so it knows every committed and pending call. No record changes its form. |

With unique ids, a known id that a result does not see is known to be wrong even while other steps run. So the append can be refused, and the job lives.

## A call that was cut

| option | why not, or why |
| --- | --- |
| Mark it, as [W7](bugs/W7-cut-call-is-called-completed.md) did for responses | We guessed that frameworks read the mark. A tester saw LangChain complete a streamed call's JSON and run it. A call that was cut before its first argument looks like one that takes none. |
| Send the cut text on the Messages API | Its `input` must be an object. |
| **Leave it out of every protocol's reply** | Chosen. The reply still says that the limit was reached, and the job's step shows the text. |

The last call is left out even if its JSON is whole, since it was not checked, and `{}` may stand for arguments that were yet to come.
So a whole call that is followed by cut text is left out too. A stored step does not say which came last.
