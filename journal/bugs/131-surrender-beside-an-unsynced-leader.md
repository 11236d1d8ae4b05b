# 131. A surrender could leave an acknowledged write on one disk

**Status:** fixed.

**Found by** the author of bug 120's fix, by reading.

## How it showed

It was not seen. It takes a leader whose log is not synced for as long as a snapshot takes to be ordered and measured, beside a follower whose disk is full.

## Cause

A node [surrendered its copy](47-full-node-returns.md) if two other voters had applied as much. But a leader applies up to 64 entries that its followers have synced and it has not.
If the full node was one of those two, and had applied such an entry, its surrender left that write durable on the third node alone. A crash of the leader and the loss of that third disk would then have lost it.

## Fix

A copy is surrendered only for a snapshot that goes beyond the end of its replica's log (`scrub/condemn.rs`). The last entry of that was committed without this replica, so a majority of the others have synced it, and all before it.

## Test

`a_copy_is_not_surrendered_while_its_log_may_be_all_that_makes_a_majority` holds the rule. The race was not staged on real nodes.

## Cost

None. A replica whose log reaches as far as the snapshot has the deletes already.

## Review

The rule was read, and no way round it was found. The race was not staged. The rule held up no surrender in twelve stagings by hand, nor in the runs of `surrender.rs` beside them.

A later tester added 30 to 200 ms to each sync of a real leader, and sent a stream of deletes until the full follower surrendered. Within half a second the leader's power was cut, and the third disk was destroyed.
In 8 runs of 8 the group served again, with every acknowledged delete and every key that was to stay. The follower lagged by a thousand entries each time, so the race itself was still not met.
