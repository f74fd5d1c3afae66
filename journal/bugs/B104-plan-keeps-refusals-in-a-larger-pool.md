# B104: a plan kept a full pool's refusals in a far larger pool

**How it showed.** In [case 2014](../planning.md#the-final-measurement), a plan for twice the servers at 0.7 of the load had 14.8% of sessions late or refused. None was.

**The cause.** A replay runs a session as a whole job, and the router is warier of admitting sessions. The sample had 16.5% refused, and its replay 0.02%.
That error was to fade with the replay's own refusals, and with none to fade, it stayed. A later router's replay happened to refuse 3%, which hid the fault. Whole jobs can meet it too, in a pool that is just full.

**The fix.** If the replay finds every slot taken more often than jobs were refused, the error also fades with that share. Refusals beside an idle pool have another cause, and stay.
The same sample now gives 0.1% late or refused. Its misses are 33.9%, against 43.6% before, and a true 32.7% then and 33.2% in one run now.
In four other overloaded pools of sessions (cases 34, 57, 59 and 62), the late and refused share moved by at most 0.1 points. The other final cases were not run again.

Fading with the replay's late jobs was tried first. It did nothing where deadlines were so long that the replay had none.
Replaying sessions call by call was not built, so such a sample can still get the warning of an outage.
