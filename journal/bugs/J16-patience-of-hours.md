# J16: a long prompt's silent request was awaited for hours

**Found by** the router's seeded fuzzer, while its author (a model) was adding invariants.

**How it showed.** One seed's job never ended.

**Cause.** The time to read a character had been learned from tiny prompts, and patience was four times the
prediction.

**Fix.** Patience is at most 120 s, or four times the model's usual wait for a first token.

**Test.** `test_short_prompts_do_not_make_a_long_ones_silence_seem_usual` in
`tests/routing/attempts/test_stranded_steps.py`.

**Cost.** An unusual prompt that takes over 120 s to read gets a second attempt beside it.
