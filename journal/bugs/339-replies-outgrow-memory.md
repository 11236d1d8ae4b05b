# 339. Small writes with large replies take a node past `--memory`

**Status:** open. The expected failure is `replies`, in [memory.py](../../known-issues/plain/memory.py).

**Found by:** a rerun of the reproduction of bug 1, on b7620627.

## How it showed

A burst of writes that each read 960 KiB takes a node with 256 MiB beyond that.

## Cause

Not traced. The new write path undid the fix of bug 1.

## Fix

None has been tried yet.
