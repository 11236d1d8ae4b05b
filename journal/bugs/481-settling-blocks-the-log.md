# 481. An entry that settled a backlog blocked its group on full followers

**Status:** fixed. The test is `a_backlog_that_no_follower_has_room_to_settle_does_not_hold_an_expiry_up`.

**Found by:** an independent test of the fix of [bug 475](475-backlog-settles-without-room.md), before it was released.

## How it showed

A group overwrote 1 MB while a payment was undecided, and another program left its two followers 15 MiB each. Once the payment ended, every read there ended `EXPIRED`, and `history expire` freed nothing.

## Cause

The leader proposed to settle up to 8 MiB, even if no majority had headroom. Followers take such an entry only above a quarter of the reserve, and the expiry lay behind it.

## Fix

It is proposed only while a majority has headroom, as a delete is, and within the same limit ([bug 480](480-burst-of-deletes-ends-full-followers.md)).

## Cost

A backlog now waits while most voters have under three eighths of the reserve, and statements wait with it. If there is no history to expire, room must be made in another way.
