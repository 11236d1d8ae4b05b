# 507. With two links cut, `cluster drain` never ended

**Status:** fixed. The test is `a_drain_does_not_wait_for_leaders_that_two_cut_links_have_deposed`.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

Node 3 of four was cut off from nodes 1 and 2. `cluster drain 3` waited for as long as the cuts lasted, though all its groups had other leaders.

## Cause

Since the fix of bug 443 the command waits while any node hears the drained one. That node's count includes parked leaders which reach neither follower, and so cannot learn that they were deposed.

## Fix

If the node misses two or more peers, only its leaders that have a majority count.

## Cost

One more call to that node for each look, and a census if it misses two peers. A leader whose followers are present but have not answered for a second is then not awaited either.
