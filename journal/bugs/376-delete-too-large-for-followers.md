# 376. One large delete stopped its group, on disks that were not full

**Status:** fixed, by the change for bugs 280 and 319. The test is `a_follower_that_is_just_above_its_reserve_takes_the_largest_delete`.

**Found by:** an independent test of replication and disks, on b7620627.

## How it showed

Both followers had 104 MiB free of 600. After one delete of 255 values of 64 KiB, the group served nothing for 65 s.

## Cause

A follower ignored an entry that exceeded a quarter of its headroom, and it was resent for ever.

## Fix

See [the rules for full disks](../135-expiry-needs-a-majority.md), which name what is left. The reproduction then held in 3 runs of 3.

## Cost

None of its own.
