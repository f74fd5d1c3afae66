# B118: a plan gave two servers the credit for the work of eight

- **Found by:** a tester of the operator's tools.
- **How it showed:** after six of eight servers died, or a resizing and a restart, `plan` forecast no late or refused job. Without labels it also printed a miss rate that could be 37 points off (K17).
- **Cause:** the present pool was taken to have run the past traffic, and the forecast is corrected by what happened to that traffic.
- **Fix:** `planning/past_pool.py` sums the sampled requests' times. If the stated pool could not have run them, it counts the dead servers in, or else the fewest that could, and warns. If the work proves nothing, dead servers give only a warning. With under 100 labels, the tables give the wrong share as unknown and the missed share as a lower bound. The JSON keeps its numbers for the programs that read them, and sets `rightness_is_guess`.
- **Not chosen:** naming each attempt's server in the sample. It is exact, but changes a message between nodes.
- **Tests:** in `tests/planning`, `test_plan_after_servers_die.py`, `test_forecast.py` and `test_plan_interfaces.py`.
