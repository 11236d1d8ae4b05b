# 385. A restart could hide the first payments after an upgrade from 0.2

**Status:** fixed. The test is `a_restart_does_not_move_a_stored_beginning_past_recorded_changes`, with `nor_does_it_move_one_that_could_not_yet_be_stored`.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

All clocks were 30 s ahead during 0.2's last writes, and were set for the upgrade. After a later restart, a statement lacked the five payments since. Nothing was deleted.

## Cause

The fix of bug 285 lets history begin after 0.2's last write. Only the present bounds that write's date, so each start moved the beginning later.

## Fix

A beginning that has been stored bounds all later searches. It is stored from cluster version 10 on.

Before that nothing may be stored. But the date of a directory's identity file says when 0.2 lost the use of it, and so bounds what that disk reports.
A write that 0.2 really made later, beside 0.3, was made by other disks, and they report it. A disk that 0.2 never used reports none, or a node that joined would move the beginning too.

## Cost

None in speed or format. A directory that is copied without its dates before `cluster upgrade` is bounded only by the date of the copy.
If both versions served side by side, that overlap is forgotten if the disks that served it are replaced, and all nodes then stop at once before `cluster upgrade`.
