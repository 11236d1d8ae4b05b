# 534. A write beyond its allowance reads all that it would replace

**Status:** open. The expected failure is `a_write_beyond_its_allowance_stops_reading`.

**Found by:** reading, during the fix of [bug 479](479-aborted-deletes-read-much.md). It was then shown on real nodes.

## How it showed

That bug's flood was repeated without the condition that fails. The slowest put to another group took 2.0 s, and 3.0 s before that fix, in one run each.

## Cause

A write's first attempt measures what it would replace, up to 16 MiB, by reading it. Only the second is paced by that.

## Fix

None was tried. The first attempt could stop early, and ask for as much as its other operations might replace. That amount is in the receipt, so it needs a cluster version.
Too large an amount would also keep deletes from a full disk that has room for them.
