# W128: the base model's text was committed as an adapter's

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** 10 of 10 jobs got the base's text: on SGLang under the adapter's bare name, and on a server without the adapter whose base had no `model`.

**Cause.** A listed card counted as proof, and other models were known only by the ids that they are asked for.

**Fix.** No answer is used if the server's list shows that the adapter would not run, or would run on another model. Nor is one under the base's id, or, as the next tester showed, one from a server whose base has been seen to change. A first id that a model with no `model` has given needs consent. Asking SGLang for `parent:id` by ourselves was the other option, but would send an id that the operator never wrote.

**Test.** `tests/routing/test_model_ids.py`.

**Cost.** A server that has the adapter, but lists only its base or answers under the base's id, cannot run it. Two llama.cpp models with one file name and no `model` need one `apply`.
