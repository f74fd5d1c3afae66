# B159: `servers_wanted` kept a burst's figure while the pool could not grow

**Found by** the independent tester of the fixes to planning (a model). It came with the fix of B116.

**How it showed.** Ten servers had a burst that needed 24, and then traffic that needed 14. After 450 s the scraped node still said 24.

**Cause.** Any model that was short of servers kept its last figure, and each scrape renewed that.

**Fix.** The figure is kept only while the model has fewer servers than when it was worked out.

**Test.** `test_a_burst_is_forgotten_though_the_pool_could_not_grow`.
