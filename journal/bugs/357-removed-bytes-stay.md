# 357. A removed replica's values stay in the log's files

**Status:** open. The expected failure is `run`, in [removed_bytes.py](../../known-issues/plain/removed_bytes.py).

**Found by:** an independent test of replication, on b7620627.

## How it showed

The values can still be read there after the metrics say that they have left the disk.

## Cause

The metrics speak only of the state store, and not of the log's files.

## Fix

None has been tried yet.
