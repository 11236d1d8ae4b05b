# 264. The Rust client gave a caller's own id a new deadline each time, so a resend ran twice

**Status:** fixed.

**Found by:** a tester of the clients, by reading. A developer then showed it on real processes.

## How it showed

A program gave a write an id and no deadline, and passed it to `Client::request` twice, 5 s apart, with a timeout of 2 s. Both were acknowledged, and an addition of 5 gave 10. With a deadline in the request, it gave 5.

## Cause

A resend is known by its id and its deadline, so a node refuses an id that comes without one. The client filled in a deadline first, which hid the mistake and made each copy a new write once the earlier deadline had passed.

## Fix

The client fills in no deadline for a request that has an id (`client/src/client.rs`). Such a request is `INVALID`, as it is at a node. The Python client takes no id from its caller.

## Test

`an_id_of_the_callers_own_needs_a_deadline_of_its_own` fails without the fix. On real nodes both copies are now refused, and neither runs.

## Cost

A program that sets ids of its own must set deadlines too. No format changed.

## Review

Another tester has read the fix (4908fca0) and found no fault, by reading only.
