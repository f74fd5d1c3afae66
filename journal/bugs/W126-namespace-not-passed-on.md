# W126: a namespace's description was dropped, and its tools could not be chosen

**Found by** the independent tester of clients and protocols (a model).

**How it showed.** The server was offered `gradebook__look_up` and told to call `gradebook.look_up`. A rule in the description never reached the model.

**Cause.** Only the tools' names were flattened.

**Fix.** `api/responses_tools.py` flattens the choice and `allowed_tools` too, and puts the description before each tool's own. Giving it only once would lose it when `allowed_tools` leaves that tool out.

**Test.** `tests/api/test_what_a_request_becomes.py`.

**Cost.** The description takes tokens once for each tool.
