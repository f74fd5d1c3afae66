"""The rules of the one ledger of money, quotas and usage. No I/O.

Each process has a `purse.Purse`, which holds a paid request back until the first partition's leader
has committed its worst-case cost to the `ledger`. Amounts are whole billionths of the currency.
The same reports carry the process's tokens, for `quotas` and for `usage`.
"""
