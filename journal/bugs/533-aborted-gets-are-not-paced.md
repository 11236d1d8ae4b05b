# 533. Writes that get large values and then abort are not paced

**Status:** fixed. The test is `writes_that_get_much_and_then_abort_are_paced_by_what_they_read`.

**Found by:** reading, during the fix of [bug 479](479-aborted-deletes-read-much.md).

## How it showed

That bug's flood was repeated with 15 gets of 64 KB in place of the deletes. In one run, a put to another group took 19 ms in place of 9, and at most 78.

## Cause

Results are charged by the size of the reply, and an abort discards them. They end at 1 MiB for each write.

## Fix

Results of over 1 KiB that a failure discards are counted, and charged as a reply of that size would be. No outcome changes. The flood was not repeated on real nodes.

A dry run cannot skip the gets, since results beyond 1 MiB make a refusal of what would be an abort.
