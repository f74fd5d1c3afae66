# W11: the wait for a full model ignored its requests' predicted tokens

**Found by** the first independent review of routing (a model).

**How it showed.** It predicted 2.1 s for a wait of 19 s, so jobs ended late beside an idle model.

**Cause.** Requests were taken to end at random, which those of a batch do not.

**Fix.** The k-th step in line waits at least until the request with the k-th fewest predicted tokens left has
ended.

**Test.** `test_a_full_models_wait_follows_the_requests_that_fill_it` in
`tests/routing/attempts/test_stranded_steps.py`.

**Cost.** A sort of a full model's requests in each tick. The table is below.

**What failed.** Summing each request's chance of ending, with log-logistic lengths, is the better theory, but
failed the finder's test. A young router's spread is so wide that one of 32 always seems about to end.

The routing benchmark's miss rate in percent, as the mean of quillmark, atrium and cellar with one seed. A single
world moved by up to 1.5 points between runs that should not differ, so only `labelled` may show a change.

| code | steady-70 | steady-95 | burst | labelled |
| --- | --- | --- | --- | --- |
| 0.4.0 | 16.4 | 18.6 | 22.7 | 16.7 |
| with W12, W16, W19 and the J fixes | 16.7 | 18.6 | 23.0 | 16.4 |
| and S10 | 16.4 | 18.7 | 22.6 | 17.2 |
| and W11, as a plain maximum | 16.7 | 18.6 | 22.9 | 17.3 |
| and W11 as it is | 16.2 | 18.5 | 22.9 | 17.3 |
