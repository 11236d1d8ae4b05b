# 371. Restarting both ends of a cut link stops their groups

**Status:** open. The expected failure is `restarts`, in [cut_links.py](../../known-issues/plain/cut_links.py).

**Found by:** an independent test of replication and disks, on b7620627.

## How it showed

Link 1-2 is cut, and each end is killed and started, 20 s apart. Seven groups of 12 and the metadata group stop until the link returns, or `trust-disks` is run. On three nodes all do.

## Cause

By reading, vote floors are asked only over a direct link (`coordinator/recovery/requester.rs`), and neither end is fenced.

## Fix

None has been tried yet. Relaying the floors touches the recovery rule, so it needs the model.
