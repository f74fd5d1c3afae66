# J55: a reload that gave a model's name to another failed the chats that were running on it

**Found by** an independent tester of the fix of [J52](J52-step-runs-on-the-model-that-took-its-name.md) (a model). It was a regression since 0.4.0, and was never released.

**How it showed.** `large` became `medium`, and a newcomer `large`. 4 of 4 live chats ended in `unusable_output`, 4 of 4 other steps ran again, and the sound server was marked `failing`.

**Cause.** The id in a reply was judged by the model that had the request's name by then.

**Fix.** An attempt keeps the model that it was sent to, and is judged by that.

**Test.** `test_a_request_outlasts_a_reload_that_gives_its_models_name_to_another` in `tests/routing/server_choice/test_step_bounds.py`. Both cases failed before.
The finder's script on real processes passes.

**Cost.** None. Such a step shows the name that its model had when it began, as after any rename.
