# 462. `history expire` could leave the latest payment for an hour

**Status:** fixed by reading, and not confirmed. The test that showed it is `what_has_expired_is_too_old_for_a_cut_and_stays_so_after_a_restore`.

**Found by:** a run of the tests on a crowded machine.

## How it showed

That test gave up waiting in 1 run of 57.

## Cause

Probably a round of expiry came while a payment of an expired time was still an intent. A node that led every due group then took the round for complete, and rested for an hour.

## Fix

Any round in which a group was due is followed by another, as it already was if the node followed one.

## Cost

One more round on a node that leads all its due groups.
