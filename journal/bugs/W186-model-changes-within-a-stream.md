# W186: another model's text passed under the first chunk's id

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A gateway sent its role chunk, or one word, as `large`, and then fell back to `small`. A step that was limited to `large` committed the text.

**Cause.** `model` was decoded only until it was first seen.

**Fix.** Every chunk's id is read (`backends/reply_ids.py`). The reply's id is the one that its output began under, and a change within the output fails the attempt. Refusing every difference was ruled out, since a gateway may write its own opening and closing chunks under an alias. Those are refused only if they name another configured model.

**Test.** `tests/backends/test_model_changes_within_a_stream.py`.

**Cost.** One more string for each decoded chunk. A gateway whose first chunk and text have different ids is now known by the second, which needs one `apply`.
