# 278. A revived replica could seem to differ from the lost ones

**Status:** fixed. The test is `a_survivor_is_not_contradicted_by_the_receipt_of_an_entry_that_was_lost`.

**Found by:** the simulator, in seed 9000000362 of b0988f38.

## How it showed

After `cluster recover`, a sound survivor asked for a proof of its copy, as if another had contradicted it. By reading, it could also have stopped that copy.

## Cause

A late message had brought it the receipt of an entry that it never got, from a term that it never entered. Its revival took that same term, and so gave another entry the same position.

## Fix

A revival forgets the receipts of all entries beyond the survivor's log.
