# Which models a step may use

## The problem

A new model in a 1% trial touched 59% of jobs, since the router also chose it, audited it and explored it like any other. Nothing kept a
tenant's text from a model, and a server could be in only one model, so it could not serve two adapters.

## One place

Every request's model already came from `fitting.permitted_models`, by way of `suitable` or `possible`: retries, second attempts and
canaries directly, and side requests from the choices of their step. So the rules went there, in `pool/permits.py`, on top of the same
`config/permitted.py` that the API checks a new step with. Three things went around it, and each needed a change:

- `suitable` had a quick path for steps with no restriction of their own. It now asks `Permits.is_free`.
- A step in a model's queue has chosen already, and so have its side requests. A changed tenant's list rechecks those, as changed models do.
- Where executors share a slot, a request can be held back for as long as another runs. It is now confirmed when it starts.

A step's names are resolved to permanent ids, as its bounds are. The stored list negates the id of a model that had no place in the order,
so that promoting it later does not bring it within an accepted step's bounds.

A tenant's list is not copied into the job. A copy would close the moment in which one machine has a change and another does not, but a job
could then never use a model that its tenant was given later. A step that only this list leaves with no model fails at once, and does not
wait the five minutes that a removed model gets.

## Adapters

| option | verdict |
| --- | --- |
| A `ModelState` for each adapter, sharing `Server` objects | Not built. Slots, queues, prices, waits and health all count by `server.model`, so each would have to sum over a family, and any that did not would exceed the slots. |
| Splitting the base's slots between its adapters | Not built. An idle adapter would waste its part. |
| An adapter's step is its base's step, and `fitting.asked_of` picks the id to send | Built. The slots cannot be exceeded, because there is only one count. |

The cost is that the router learns nothing of an adapter's quality. Its outputs are kept out of the base's scores, agreement and decline
checks, though they still teach lengths and speed. Prefix hashes are salted with the adapter's id.

I first expected a missing adapter to need no care. Reading `blame.note_failure` showed that its 404s would take the base's servers out of
service, so they no longer count. A test then showed that one adapter's wrong replies barred the whole base for the step, with its other
adapters.

## The shared queue

The pool counted as full only when every model was. An idle `listed_only` model would have turned the shared queue off for everyone, so it
is left out of that test, and steps that may use one do not join that queue. Its slots still count in the pool's capacity at admission, which
is why every step is also judged by the wait for its own models once such a model exists.

## Measured

With none of these settings, the routing check in `tests/bench` gives the same misses to the last digit before and after (0.4293881810203909
in its overload row). `tests/settings/test_models_that_steps_may_use.py` checks on real nodes that a 1% trial's model sees exactly the jobs
that were drawn for it. Misses in pools that use these settings were not measured.
