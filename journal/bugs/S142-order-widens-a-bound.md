# S142: a reload that reordered the models widened a workflow's bounds

**Found by** a tester of the fixes (a model), as a lead. A developer (a model) reproduced it.

**How it showed.** A step had `max_model = "own"`. A reload put `outside` before `own`, and that server got the workflow's text. A reload could also move a ruled-out model's servers into a permitted one.

**Cause.** The guard read both versions of a workflow in the new order. The guard for moves of servers knew only tenants' lists.

**Fix.** The version in force is read in the order in force. An order that widens a step is left out. What the file adds then gets no more than the file's own order gives it. Steps' lists and bounds count for moves as tenants' lists do.

Treating such a file as a clash was not chosen, since a model's removal in the same edit would have waited too.

**Tests.** `test_an_old_order_of_models_lifts_no_bound_of_a_step`, and in `tests/settings/test_former_servers_and_workflows.py` every order of four models.
