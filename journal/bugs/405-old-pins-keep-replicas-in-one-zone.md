# 405. Two replicas stayed in one zone for good, and even zones were called misspelt

**Status:** fixed. The tests are `zones_are_parted_after_a_move_off_one_that_was_down_whatever_was_moved_before` and `zones_that_differ_a_little_need_none_either_unless_one_looks_split`.

**Found by:** an independent check of the promises, and the run with a thousand nodes.

## How it showed

Two groups were moved off a zone that was down. It returned, they stayed twice in another, and `safe-to-stop --wait --zone` went on refusing.
Zones of 333, 333 and 334 nodes got the warning to check their spelling.

## Cause

A group remembers the four nodes that an operator last moved it off or onto, and the rebalancer touched none of them. With two nodes in a zone, two moves could rule out every way to part it.
The warning came for any difference in size.

## Fix

Only the two ends of the latest move outrank the parting of zones. The warning needs a zone with at most half the nodes of another, which is what a misspelling makes of equal zones.

## Cost

An earlier move may be undone, if nothing else parts the zones. A group that was moved off a zone's only node still stays off it. A misspelling that names another real zone may get no warning.
