# 1000. One bad bit in a draft could have every later sweep pass over its group

**Status:** fixed before it was released. The test is `a_bad_bit_in_a_drafts_time_hides_no_payment`.

**Found by:** [a model-made reading](../checks/reading-the-last-changes-of-0.4.md). It was shown in a test of the ledger, and never on a node.

## Cause

An [idle span](../400-idle-spans.md) ends at the time of the entry that made the group's first change. The span has a checksum, and the heads that it is made from have state hashes.
But the entry's time lay unchecked in the draft until that was stored, and no second replica confirmed it. If bad memory set a high bit there, the span reached far into the future, and got a good checksum.
That replica would then tell every sweep that its group owed nothing, until its node restarted. A holder's undeposited credits would be lost, though their payers had been debited.

## Fix

The draft keeps the time twice, and the earlier one counts. A span that ends too early costs only a collection.

Capping the time by that of the new head was considered too. It would still let the span cover a payment in that very entry, if a later step of the entry had raised the group's time.
