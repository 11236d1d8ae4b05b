# 486. A request that an undecided transaction held did not end as BUSY

**Status:** fixed. The tests are `a_request_that_an_intent_holds_until_its_deadline_is_busy` and `a_read_that_was_held_stays_busy_though_its_last_copy_expires_or_is_redirected`.

**Found by:** a check of the manual.

## How it showed

`get` and `statement` blamed the deadline, or said that no leader had answered, in 6 calls of 6 on real nodes. The manual says `BUSY`.

## Cause

A held request is tried again and again, and the node passed on the `EXPIRED` of its last try.

The Rust client sends another copy after a second, just before the node refuses the first. It ignored the refusal of an earlier copy, and a follower's redirect made it forget any that it had seen.

## Fix

A node answers `BUSY` if it has held a request until its deadline. The client notes a `BUSY` for any copy, and keeps that through redirects and a last `EXPIRED`.

## Cost

None.
