# 385. A restart could hide the first payments after an upgrade from 0.2

**Status:** open in part. The test is `a_restart_does_not_move_a_stored_beginning_past_recorded_changes`, and the expected failure `nor_does_it_move_one_that_could_not_yet_be_stored`.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

All clocks were 30 s ahead during 0.2's last writes, and were set for the upgrade. After a later restart, a statement lacked the five payments since. Nothing was deleted.

## Cause

The fix of bug 285 lets history begin after 0.2's last write. Only the present bounds that write's date, so each start moved the beginning later.

## Fix

A beginning that has been stored bounds all later searches. It is stored from cluster version 10 on.

Before that, such a date cannot be told from a write that 0.2 really made while it served beside 0.3. Ignoring it would give wrong past values there, so up to an hour of history can still be hidden.

## Cost

None.
