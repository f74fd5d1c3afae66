# J88: a server that lacked one adapter went out of service

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** Two of three SGLang servers became `failing` after they refused an adapter's steps with 400.

**Cause.** Only vLLM's 404 was excused.

**Fix.** No refusal of an adapter's step counts against the server.

**Test.** `tests/routing/test_missing_adapter_fails_server.py`.

**Cost.** The step still spends an attempt there.
