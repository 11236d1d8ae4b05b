# 256. A retirement still dropped a shelved copy if its node was away for a moment

**Status:** fixed.

**Found by** a tester of [bug 246's fix](246-retirement-drops-the-shelf.md), on five real nodes.

## How it showed

A node was down when it was retired, with the rebalancer on. It came back to a group whose other copies were unchecked. The group left it, and it exited for good, in three runs of three.
With the rebalancer paused until the copy was shelved, as in that bug's test, the retirement waited. But it went on after one restart of the node, and in another run after a few pauses. Left alone, it still waited after 75 s.

## Cause

The leader asked the leaving node once, before it compared their copies, and took no answer to mean that nothing was shelved. By reading, the comparison then waited for that node: to be in touch again, or
to get the very snapshot that shelves its copy. It found the present copies equal, and the move's snapshot went.

## Fix

A leaving voter that does not answer counts as having a shelved copy, until it is given up on. And the leader asks again after the comparison (`scrub/retirement.rs`, `scrub/spread.rs`).

## Test

`a_retirement_goes_on_waiting_while_the_node_with_the_shelved_copy_restarts`, in `black_box/shelf.rs`. It failed in three runs of three without the fix, and passed in four with it.
With the fix, the case that first showed the bug held in three runs, and the wait outlasted 75 s of restarts, and 75 s of pauses.

## Cost

If a node is retired while it is down, its unchecked groups stay on it until it is back or is given up on. Those for which it is the last witness did already. Other groups make no further call. No format changed.

## Review

A tester who did not write the fix did not break it. Each case ran on five real nodes with 20 groups, mostly once, and no copy was damaged.

- With no unchecked copy, a live, killed, paused, destroyed, returning or wiped node lost all its groups within 5 s of `cluster retire`. A move ended too, and so did a repair.
- With 11 unchecked groups, a killed node's retirement ended once it was given up on, and a destroyed node's at once. That of a node which came back to catch up from the spool ended in 5 s.
- With 5 groups that a pause and a kill had left unchecked, the retirement of the returning node ended unaided.
- With no spool, and a sound copy of each of 11 groups condemned while it was away, the returning node shelved all 11, and they stayed, in three runs of three. The longest was watched for 47 s.
  In the last, `discard-shelved` ended the wait within 5 s. That is [bug 246's cost](246-retirement-drops-the-shelf.md#cost).

A full disk on the retiring node was not tried.
