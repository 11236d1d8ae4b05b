# 269. `keep-copy` exited 1 after it had condemned copies

**Status:** fixed.

**Found by:** the review of [bug 267](267-timeout-passes-for-a-refusal.md#review), by reading. A developer then reproduced it on real nodes.

## How it showed

One node obeyed its order, and the other died before it had answered. The command exited 1 and said only "cannot reach" that node, as it does when it has changed nothing. But a copy had been condemned, and whatever only that copy held is then lost.

## Cause

It gives several orders, repeats those that fail, and then compares the copies. It exited by the last error alone.

## Fix

Once it begins to send verdicts, any failure exits 4, and says that copies may have been condemned or replaced (`cli/src/cluster/keep_copy.rs`). That includes a verdict that is refused, since the node may have suspended its copy first.

So after exit 1 it has condemned no copy. It may have had some doubted, which keeps them from being sent to another replica for 30 s.

`cluster recover` also exits 1 after it has revived groups, if others are beyond help or it gets no further. That was left, since it is meant to be given again, and its failure does not pass for a refusal: it has listed the groups by then.

## Test

`keep_copy_does_not_pass_for_a_refusal_once_it_has_condemned_a_copy` fails without the fix, with exit 1. No test stages a failure of the last comparison, which leaves by the same way.

## Cost

A script sees 4 where it saw 1, even if every node refused its verdict.

## Review

A tester read the change, and found no way to exit 1 after a verdict has been sent. On real nodes it exited 4 in four runs of four, also when the node that then died had been stalled for 3 s or 20 s before the command.
So a stray sync does not upset the test, which passed 32 runs of 32, eight at once.
