# Sharing a budget between tenants

One tenant could spend a paid model's whole budget, and another's first job then got `busy` (K24). No setting was to be added.

| option | what it gives |
| --- | --- |
| Equal shares | With a hundred keys and one busy tenant, 99% of the budget is never used. Not built. |
| A cap of 90% for each | Two tenants still shut out a third. Not built. |
| Each leaves free a ninth of what it has taken | Chosen. Three tenants in turn got 90, 9 and 1 of 100 requests. One that has taken nothing may have whatever is free. |

The ledger decides, since only it sees every process. Open requests count, or a burst could take everything before any of it is spent. Routers and the gateway read the same figures from the balance.

Each commit writes the whole ledger, so it keeps 16 tenants for each model, in two-hour periods. A newcomer inherits the smallest record. That overstates its spending by at most a sixteenth of the total.

It costs a lone busy tenant a tenth of the budget, if an idle one may use the model too. Until `finalize` the ledger's new fields stay empty. Release 0.6.0 was shown to read a report, a balance and a ledger that have them.
