"""Paid models' budgets. No I/O and no clock.

Each process has a `purse.Purse`, which holds a paid request back until the first partition's leader
has committed its worst-case cost to the `ledger`. Amounts are whole billionths of the currency.
"""
