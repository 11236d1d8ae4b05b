# 460. A feed on a node that could dial no client port drew all leaders to that node

**Status:** fixed, by undoing half of the fix of bug 398. It has no test in the suite, whose proxies cannot cut one node's calls alone.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

In an idle cluster, that node came to lead all 30 of its groups, where it had led 10.

## Cause

A poll that found no route complained to the leader, which handed over though the fault was the caller's.

## Fix

Polls no longer complain. From cluster version 10 they reach such a leader by its peer port.

## Cost

At version 9 the feed waits for such a leader, as in 0.3.0.
