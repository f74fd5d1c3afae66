# B120: steps that waited for a dead model were shown against the others

- **Found by:** a tester of the operator's tools.
- **How it showed:** 30 steps that could use only `large`, whose server was dead, showed as 15 for `small`, 15 for `medium` and 0 for `large`.
- **Cause:** steps in the shared queue, and parked ones, were shared out over all models by working slots. A dead model has none.
- **Fix:** `routing/queueing/waiting.py` counts each such step only for the models that it may use: by their slots, or evenly if none works. The shares are rounded so that they add up. A step's models are kept on its ticket, since working them out at every status request would cost most in an overload.
- **Tests:** `tests/contract/telemetry/test_waiting_for_the_wrong_model.py` and `tests/routing/queueing/test_waiting_counts.py`.
