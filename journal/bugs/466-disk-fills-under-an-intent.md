# 466. A disk that fills under a large deleting intent leaves it undecided

**Status:** open. It has no expected failure yet.

**Found by:** an independent test of the fixes, before they were released. It is in 0.3.0 too.

## How it showed

Three nodes had disks of 500 MiB, and syncs of 150 ms. A transaction deleted 240 values of 64 KB outside its first account's group. Before that intent ended, another file
left 80 MiB free on its leader's disk, just inside the reserve. The transaction was acknowledged, but reads of its keys got `BUSY` for the 65 s that were tried, in three runs of three.
`history expire` did not help, and removing the file did.

## Cause

By reading, `room::take_for` charges the step that ends the intent like any small write, while the intent's own reservation already exceeds that share. It is why the fix of bug 411 failed.

## What was tried

Nothing yet.
