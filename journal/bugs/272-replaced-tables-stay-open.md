# 272. A node ran out of descriptors while it deleted many tables beside a slow reader

**Status:** fixed.

**Found by:** a developer who ran the store's tests with threads that stall at random.

## How it showed

With stalls of up to 1.5 s, `a_store_is_full_before_its_tables_use_up_the_descriptors` ended with "Too many open files" in 2 of 190 runs. A node would have stopped with code 74. No data is lost.
It takes a node whose tables have used most of [their share](49-descriptors.md), which is half the limit on open files.

## Cause

The reclaimer holds tables a second time, with the descriptors that the live tables leave of that share. But RocksDB keeps a deleted table open for as long as a reader or a merge that began earlier goes on.
So each table that cleanup deleted let the reclaimer open another, though nothing had been closed.

## Fix

The reclaimer counts the tables in the directory, which a deleted one leaves only when it is closed (`held_tables`, in `store/descriptors.rs`).

## Test

That test now also empties the store while a scan stands still. Without the fix it then failed in 10 runs of 10. With it, it passed 10 of 10, and 120 of 120 with such stalls.

## Cost

The directory is listed after each flush, merge and deletion, beside RocksDB's own list of files. That was not timed.
Whether the disk counts as full still goes by the live tables. New tables that come while one reader keeps the old ones open are among those that bug 49 leaves uncounted.

## Review

A second reader found no fault, from the code. The fix changes only how many live tables are held a second time. One that is not held is freed at once when RocksDB deletes it, so no space is kept for longer.
A file is still shrunk only once it has no name, and no wait was added. If the listing fails, the reclaimer keeps to its sixteenth.
When a reader ends, its descriptors go back to the reclaimer only at the next change of the tables. That can cost pacing, and nothing else.

The test passed 24 runs of 24, eight at once, ten of them with a pause of 1.2 or 5 s before or amid the removals. Sampled every 10 ms, it had at most 181 of its 256 descriptors open.
It also passed 24 of 24 with random stalls of up to 1.5 s.
