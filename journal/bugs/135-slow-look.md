# 135. `/healthz` took moving groups for an outage if its looks were slow

**Status:** fixed.

**Found by** the author of [bug 113](113-moves-pass-for-an-outage.md)'s fix, on real processes.

## How it showed

With 60,000 groups on five crowded nodes, and leaders moved 40 at a time, 2 of 31 probes failed. It did not show again in 123 probes of that kind, so only the test below reproduces it.

## Cause

A survey began no look after 2 s, so that a node that hangs would cost only one. But a look is also slow on a busy node, and that is when it misses the most groups.

## Fix

A survey stops short of its four looks only if one has taken 3 s and some node has not answered it.

## Test

`a_group_that_a_slow_look_misses_does_not_fail_the_probe` fails without the fix.

## Cost

In a real outage a probe takes four looks, which is about 4 s on full nodes, where it took up to 2 s and one look. A node waits 25 s for another's survey, in place of 7, as long as that one answers pings.

## Review

A tester probed five real nodes with 300 groups, while one, two and three were paused, and while two were dead. The answers were right, and with two or more away they took as long as before the fix, about 2 s at most.
`/metrics` did not wait for a survey. Slow looks on full nodes were not tried. The test passed 24 times on crowded cores.
