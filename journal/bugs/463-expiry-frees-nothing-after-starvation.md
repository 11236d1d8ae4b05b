# 463. On a starved machine, `history expire` could leave full disks full

**Status:** fixed. The tests are `expiry_empties_disks_on_which_deletes_have_taken_all_that_they_may`, which was itself half of the cause, and `a_merge_that_is_short_of_room_drops_what_a_newer_run_has_expired`.

**Found by:** a run of the tests on a crowded machine.

## How it showed

At a load average of 200 to 400 on 32 cores, that test failed 8 runs of 8. Writes had not resumed 55 s after the command.
In one run the disks were watched: each stayed at about 116 of 192 MiB, and no thread was runnable.

## Cause

There were two. Both showed when only the threads of compaction were starved, on one busy core.

- **Room came late.** No file is thinned while a merge has claimed it, and a merge dropped only what lay behind a cutoff among its own inputs. So the merges
  that the deletes had set off first rewrote all that had expired.
- **The test filled the disks again.** The largest accounts are the last to resume. Until they had, it went on writing 64 KiB to each of the others. In one run
  1,726 of those were taken, which is 103 MB of new history, and the disks ended as they had been seen to.

## Fix

Where room is short, each step of a merge of history looks its cutoffs up, as thinning does. The test [waits with small puts](../checks/changed-tests.md#full-disks).

Side by side, with compaction starved and with the old large puts, writes resumed after 38 and 51 s. Without the fix it was 192 s, and never.

## Cost

Those steps also seek the cutoffs of their accounts. Compaction still needs a processor, so enough starvation can delay it beyond any limit.
