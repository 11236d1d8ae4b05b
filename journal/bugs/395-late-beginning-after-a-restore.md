# 395. Just after a restore, a statement could begin later than history does

**Status:** fixed. The test is `the_time_before_an_upgrade_is_too_old_also_after_a_restart_and_a_restore`, which showed it only once.

**Found by:** that test, on a crowded machine.

## How it showed

A ledger with data of 0.2 was restored. A statement then began just before the first change, and not at the earlier time that the backup names. No change was missing, but a time between the two would have got `TOO_OLD`.

## Cause

By reading: a node learns the backup's time by asking the others, and statements did not wait for that, as cuts and the feed do.

## Fix

They wait for it, for a second at most.

## Cost

A statement can take a second longer just after its node has started while another is down. That is only if it reaches back before the upgrade from 0.2.
