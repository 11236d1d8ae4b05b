# 39. A few seconds of large reads ran up a debt that stopped other groups

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

One reader took two replies from each of 1,500 groups in 6 s. The next account to turn hot then answered nothing for 53 s, on an idle node.

## Cause

A reply is booked on the node's hot bandwidth after it has been sent. A reader that moved on never waited for its slots, and the bookings had no horizon.

## Fix

While hot work is booked over 0.5 s ahead, hot groups refuse requests that read as `BUSY`, and from 1.5 s all others. What is in flight by then can book the node
no more than 2 s ahead. A group still waits out its own slot whole, and refuses a request whose deadline lies within a long one. Quiet groups and the metadata group are never refused for this.

## Test

`a_debt_is_owed_by_its_own_group_and_holds_up_the_node_only_briefly`, `a_hot_group_refuses_reads_before_writes_while_the_node_is_overbooked`.

## Cost

A job that reads faster than `--hot-bandwidth` across many groups now gets `BUSY`. While it runs, other hot groups wait about 0.5 s for each slot.

## Review

The reproductions held. Nothing else was tried.
