# B117: the autoscaler's metric grew the wrong model, and counted traffic twice

- **Found by:** a tester of the operator's tools.
- **How it showed:** a batch for the large model took the small one from 10 servers to 21. Adding a model took the sum from 21 to 31.
- **Cause:** one growth of the backlog scaled every set of models. And each set took its own highest window before the sets were added.
- **Fix:** the router counts the steps left by the models that they name, and each set is scaled by its own backlog. Each window is sized by itself, and the highest result is taken.
- **Limit:** a job whose steps name different models is split evenly among them. Counting each step would cost a pass over the job at every commit.
- **Tests:** in `tests/planning`, `test_autoscaler_grows_the_wrong_model.py`, `test_autoscaler_counts_twice.py` and `test_servers_wanted.py`.
