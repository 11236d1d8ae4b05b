# 360. Payments to one stopped group made payments among sound groups fail

**Status:** fixed. The test is `payments_to_a_stopped_group_hold_up_none_that_share_a_payer_or_a_fee_account`.

**Found by:** an independent check of clients' requests against the promises.

## How it showed

While customers went on paying a shop whose group had no majority, 95% of the payments to another shop failed, if they had the same fee account.

## Cause

A transaction kept a place in the window of each of its groups until it had ended. So those that waited for the stopped group filled the fee account's window too. The bound on bytes for each group had the same flaw.

## Fix

A task counts against a group only while it awaits that group's answer. Those that wait for late groups have a quarter of the node's room for tasks, beyond which new ones wait only briefly.

## Cost

None has been measured. A window can be exceeded for a moment, since a Resolve takes its place without waiting.
