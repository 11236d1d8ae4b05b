# 508. In a ring, a read of many accounts may not end on a crowded machine

**Status:** open. It has no expected failure, and makes `all_but_repair_works_while_each_node_reaches_only_two_others` fail now and then.

**Found by:** running that test many times at once, at a load of 100 to 240 on 32 cores.

## How it showed

Five nodes each reach two others, and all read the same twelve accounts in one transaction. Some node's read got no result in 55 s of retries. Once a statement got none.
A release build failed 1 of 18 runs. Quick builds failed 7 of 12 without the fix of bug 506, and 11 of 28 with it.

## Cause

Not found. Payments had just succeeded at every node. Two such clusters had reached versions 15 and 24 of the map with the metadata group's seats reordered, so nodes may be suspected again and again.

## Fix

None was tried.

## Cost

No answer was wrong.
