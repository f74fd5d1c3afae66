# J87: paid answers were thrown away if the provider also listed one of our models

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** 10 of 10 jobs failed with "the reply is from another model", after 20 paid requests.

**Cause.** A list of several models that lacked the id was taken to show that the server runs the one of ours in it.

**Fix.** Such a list overrules no id if the model is paid, if the cards name an owner other than SGLang or llama.cpp, or if it has the id without its suffix.

**Test.** `tests/routing/test_model_ids.py`.

**Cost.** None.
