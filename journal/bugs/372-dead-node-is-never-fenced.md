# 372. A dead node is not fenced while its seat in the metadata group cannot be refilled

**Status:** open. The expected failure is `fence`, in [cut_links.py](../../known-issues/plain/cut_links.py).

**Found by:** an independent test of replication and disks, on b7620627.

## How it showed

Of four nodes, link 1-4 is cut and node 3 dies. A restart of node 2, 20 s later, stops six groups that served. The same happens on seven nodes with no cut, if node 6's store has stalled and node 5 dies. The expected failure stages only the first.

## Cause

By reading, a fence waits until the metadata group has dropped the disk (`placement/disks.rs`). In the first case node 4 counts as down, as in bug 327. In the second the seat goes to the stalled node, as in bug 375.

## Fix

None has been tried yet.
