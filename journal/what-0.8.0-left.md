# The release of 0.8.0: what was checked, and what is left

We set out to leave the project simpler than 0.7.0, and to check every promise before the release. The checks passed, except that memory did not level off. The project is not simpler.

## The checks

| check | commit | result |
| --- | --- | --- |
| Spin, with `--full` | `53819b5d`, since when no model has changed | All 198 cases came out as they must. |
| `make simulate` | `ed626789` | One of 7,950 schedules failed, for [a real fault](sessions-from-one-log.md#a-row-with-an-earlier-number). |
| The same, after its fix | `9d3710ef` | All 7,950 passed. |
| `.ci/run`, which includes the stories | `4e28ef5a` | It passed in 1,306 s. |
| `keelhaul demo --scale 1` | `53819b5d` | All 149,668 jobs were verified, and 12.4% missed. The last job ended about 13 minutes after the last offer. It had eight long steps, and a deadline of 24 minutes. |
| [The check from outside](check-of-0.8.0.md) | `4e28ef5a` | All 24 checks passed. |
| [Installing, and following the manual](newcomer-to-0.8.0.md) | | Both worked, and some messages and passages were mended. |
| [The soak](soak.md) | `53819b5d` | **Memory still grew** after 40 minutes. |

## The aims that were missed

| | 0.7.0 | 0.8.0 | aim |
| --- | --- | --- | --- |
| Lines of source, in Python and C | 87,490 | 102,972 | no more than 0.7.0's |
| Words in the README and the manual, without the runbooks | 48,000 | 37,400 | 30,000 |
| Known issues | 61 | 47 | 30 |

**The source.** The mechanisms that were deleted were smaller than the features that were added. The largest growth is in `api` (3,500 lines), `routing` (3,300), `jobs` (1,600), `backends` (1,500) and `sim` (1,000).
A search for unused functions found only callbacks, public names and one helper of the tests. A search of the whole tree found 333 pairs of places with six or more similar lines, and 275 of those share only their shape. We did not go through them, since they are far too few to close a gap of 15,000 lines.
Moving the simulator and the forecasts to a second package would take out about 7,800 lines, but users would then install two packages, and nothing would be simpler. Anything more means dropping features.

**The manual.** A search for similar sentences found little that is said twice. What remains is mostly limits, formats and promises, for more features than 0.7.0 had. We chose to keep those.

**Known issues.** The six rows of losses need a disk that was rolled back, or a clone of the cluster. Most of the others are about overload, or jobs that wait or fail in rare set-ups. We merged no rows to lower the count.

**`routing/pool`** still has [a circle of imports](near-the-bound.md), for types only.
