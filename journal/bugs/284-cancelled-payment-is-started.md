# 284. A cancelled payment was started

**Status:** fixed. The tests are `a_payment_that_is_cancelled_in_the_replicas_queue_is_not_started`, `a_payment_that_is_cancelled_at_the_gate_is_not_proposed_again` and `a_payment_that_is_cancelled_before_its_home_is_asked_is_not_started`.

**Found by:** two independent tests, of stalls and of suspects from reading.

## How it showed

Of payments that were cancelled while they waited behind large writes, 24 of 24 were made. So were 15 of 15 that waited behind an undecided debit.

## Cause

The manager kept the client's ticket, and gave the replica a token in its place. The replica, which looks for a cancellation just before it proposes, could not see one. The manager's own check came too early, and left out transactions over several groups.

## Fix

The ticket is shared, as a `Caller`, with whatever would start the request: a plain write that was held, a transaction of one group, or the home's vote, whether that is asked first or last. The replica's check is then the one that counts for every path. Intents that other groups have made by then are undone, as after any refusal at home.

## Cost

One allocation for each request that passes through a manager. A plain write does not.
