# B125: `keelhaul check` passed a proxied llama.cpp on which steps fail

**Found by** the independent tester of the connectors to model servers (a model).

**How it showed.** `check` exited 0, and a job of 120 words failed as `server_denied`.

**Cause.** `check` knew llama.cpp by its list of models, which the proxy wrote itself. A node goes by the reply's fingerprint.

**Fix.** `check` also goes by its sample's fingerprint.

**Test.** `tests/contract/cli/test_check_passes_proxied_llama_cpp.py`.
