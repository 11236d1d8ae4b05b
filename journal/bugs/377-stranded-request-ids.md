# 377. Expired request ids in a replica without a leader slowed its node's hot groups

**Status:** fixed. The test is `a_member_that_is_cut_off_frees_its_index_and_still_knows_a_repeat_afterwards`.

**Found by:** an independent test of replication and disks.

## How it showed

A sound group refused 76% of its writes as `BUSY`, long after the deadlines of the other group's ids.

## Cause

Only an entry prunes the index of outcomes, and a large index was never dropped.

## Fix

A member that can get no leader, or leads no majority, drops its index if the node's indexes take over half of their memory. The next entry rebuilds it from the store.

## Cost

That group's first write afterwards waits for the rebuilding.
