# 181. `restore` went by its own clock, so a resent write ran twice

**Status:** fixed.

**Found by:** a tester of the operator's tools, on real processes.

## How it showed

The command ran on a machine whose clock was 30 s ahead. It succeeded with 30 s left of a deposit's deadline. The deposit was in the backup, was sent again, and counted twice.

## Cause

The command waited for the backup's last deadline by its own clock, but the nodes judge a request by theirs. Nodes whose clocks were behind had the same effect.

## Fix

After its own wait, it asks each node until that refuses the deadline as expired (`backup/clocks.rs`). If one does not answer, the others must be 5 s past it.
A deadline that the nodes refuse as too far ahead is waited for 65 s, by which time its sender has given up.

## Test

`a_restore_waits_for_the_nodes_clocks_though_its_own_is_ahead_of_them`.

## Cost

One more call to each node. A restore takes as much longer as the slowest clock is behind, up to about two minutes, and fails with all its data in place if a clock stands still.
A node that does not answer, and whose clock is over 5 s behind the others', is not allowed for.

## Review

The test fails on 670c927, which also ran six deposits twice on real nodes with the command's clock 30 s ahead. With the fix none ran twice: in that case, with all nodes 15 s behind and restarting in turn,
with one node 4 s behind and down, and with one 20 s ahead and the other two paused. **The fix had a bug of its own, which is mended:** [bug 206](206-restore-beside-a-doubtful-clock.md).
