# B153: attempts with no text escaped `tokens_per_minute`

**Found by** the independent tester of clients and connectors (a model).

**How it showed.** A model reasoned unseen, and was cut with no usage or was still silent at the job's time-out. 16 prompts of 5,000 words were priced in 40 s, and a quota of 5,000 a minute refused nothing.

**Cause.** An attempt counted only if it had text or usage.

**Fix.** The quota and the bill now share one rule for a request that was turned away. Any other request that was sent counts its estimated prompt, and `max_tokens` too if it was cut before any text.

**Cost.** At first a short outage could use up the whole quota: see B160. What a model reasons unseen before a time-out cannot be known, and is not counted.

**Test.** `tests/contract/money/test_silent_attempts_and_the_quota.py`.
