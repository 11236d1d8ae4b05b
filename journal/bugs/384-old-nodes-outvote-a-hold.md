# 384. During a rolling upgrade, held history expired

**Status:** fixed. The test is `a_node_that_is_too_old_to_speak_of_holds_has_not_said_that_there_are_none`.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

One node of three restarted on the new build, and 6 s later a held change was gone.

## Cause

The fix of bug 337 took the missing fields of two nodes of 0.3.0 for a majority that knew of no hold.

## Fix

A node counts only if it says that it has all holds.

## Cost

Upgraded nodes expire nothing until most of the metadata group is upgraded.
