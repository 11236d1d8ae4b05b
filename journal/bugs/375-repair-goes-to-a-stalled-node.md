# 375. Repair sends groups to a node whose store has stalled

**Status:** open. The expected failure is `repair_beside_a_stalled_store`, in [cut_links.py](../../known-issues/plain/cut_links.py).

**Found by:** an independent test of replication and disks, on b7620627.

## How it showed

They still have two copies 80 s later, though a sound node has room. Neither `drain` nor `move` helped.

## Cause

By reading, `is_open` in `placement/draft.rs` ignores unwilling nodes, and a move is redirected only if its target is gone or full.

## Fix

None has been tried yet.
