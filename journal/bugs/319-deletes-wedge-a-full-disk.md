# 319. Deletes took the room that expiry needed

**Status:** fixed. The tests are `expiry_empties_disks_on_which_deletes_have_taken_all_that_they_may`, and those in the replica's `full_disks.rs`.

**Found by:** an independent test of the store.

## How it showed

Deletes took three full disks from 77 MiB free to 28. `history expire` then exited 0 and freed nothing, and some groups could no longer be read.

## Cause

An expiry stopped at the same mark as the deletes. A leader with a little more room than its followers also proposed deletes that neither could take, and nothing could commit behind those.

## Fix

Expiries may go on until an eighth of the reserve is left, and no other entry goes below a quarter. A leader refuses deletes that a majority has no headroom for. A follower that its group needs takes those that were already proposed.
A follower also takes the first part of a message whose entries would never fit together. It used to lag for good, unless its disk counted as full.

## Cost

While most voters of a group are full, a leader that has room takes one large delete at a time, of up to 8 MiB. If they are also drained or slow, it takes none.
