# 105. Groups without a majority made sound groups refuse all but small requests

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

A group lost its majority while its uncommitted entries filled its leader's memory for entries. The other groups of that node then answered `BUSY` to every scan and every write of over 450 bytes, until the majority returned.

## Cause

Those entries cannot be dropped, and counted in full against the budget for as long as they were stuck.

## Fix

The entries of a group that has no leader, or whose leader sees no majority, are counted apart. Such a group takes no more. They count for at most seven eighths of a limit, so the other groups always have the last eighth.
A group that is merely slow still counts in full, or overload would have no bound.

## Test

`entries_of_groups_without_a_majority_leave_the_others_room_for_large_writes` fails without the fix.

## Cost

The eighth, 64 MiB at most, comes on top of what is stranded. If more groups then lose their majority with entries in flight, those are added too, [up to a bound](117-stranded-entries-have-no-bound.md).

## Review

The fix had left that memory without a bound, which is [bug 117](117-stranded-entries-have-no-bound.md). It was not tried on real nodes.
