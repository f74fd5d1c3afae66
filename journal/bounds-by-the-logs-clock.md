# A tag's bound, when wall clocks are days wrong

A late erase must spare jobs that came after its bound. The bound was a time of creation, and [L83](bugs/L83-late-erase-after-a-fast-clock.md) showed that those can go back.
We built only the last option.

| option | verdict |
| --- | --- |
| Never let times of creation go back | The least code, but one clock that was ten years fast would misdate every job for twenty years. An erase by `created_before` would miss them all. |
| Refuse a bound that is ahead of the leader's clock | Jobs with future dates could not be erased. It also misses a leader that was days behind, once that is corrected. |
| Count the times that a floor was dropped, and put the count in the bound | It needs new replicated state. A bound taken after the drop, from a job with a future date, still covers later jobs. |
| Add the time of each log's last committed entry | Chosen. That clock never goes back, and every job already stores its acceptance on it. |

Lists still go by the time of creation, which the archive indexes. The log's time is checked where a cancel or a deletion finds its job, which it reads anyway.

**Costs.** After such a clock fault, a repeated try reads each spared job once more. A tenant can tell from a bound when each partition last wrote anything, though not how much.
