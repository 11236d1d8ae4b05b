# 373. A leader with a stalled store kept its groups if its followers were unwilling

**Status:** fixed. The test is `a_leader_whose_reads_hang_gives_way_even_to_followers_that_would_rather_not_lead`.

**Found by:** an independent test of replication and disks.

## How it showed

With one follower drained and the other slow, all 12 groups answered `BUSY` until the stalled leader was killed.

## Cause

A node that could not lead ranked the same as one that would rather not.

## Fix

A leader whose store has stalled offers the lead to each voter in turn. One whose own store has stalled ignores the offer. A leader with no room left at all offers it to the voters whose disks are not full.

## Cost

A drained or slow node may lead while another has stalled. If all stores have stalled, the offers go on in vain, with no election.
