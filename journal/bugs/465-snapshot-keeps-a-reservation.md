# 465. A snapshot left the old copy's intents counted

**Status:** fixed. The test is `a_snapshot_ends_what_was_reserved_for_the_old_copys_intents`.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

A follower twice missed the end of a 15 MB intent, and caught up by snapshot. Large transactions in other groups that it led then got `BUSY` until it restarted.

## Cause

Only a stored entry or a removal changed a replica's reservation. Since the fix of bug 340, that counts against memory too.

## Fix

A snapshot sets it to nothing, as a restart does.

## Cost

The new copy's own intents are not counted until its group's next transaction or election.
