# 01. Stored replies filled every disk, and no node could start again

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

124 KB of valid writes, each with a request id, a `Delete` and 15 `Get`s of a 64 KiB value, filled three disks of 512 MiB. All three nodes exited, and did so
again at every start. A node that came back after 2,080 such writes passed twice its `--memory` at every start.

## Cause

A write with an id stores its whole reply, up to 1 MiB. Every guard on memory and disk looked only at the size of the request or of its entry.

## Fix

- An entry gives each write an *allowance* for its reply. A write whose reply would exceed its own size and its allowance has no effect, on any replica, and
  is not remembered. Its leader queues it again with enough, and the client sees one reply. This depends on the entry and the group's state alone.
- The usual allowance covers numbers, and 1 KiB of values. A write that needs more counts as new data: a full disk refuses it, and it waits for a bulk slot.
- An entry's header says how much it may store beyond its size. Memory budgets, turns, appends and transfers from the spool all measure entries with that.
- Leaders and followers count each entry against the disk before it enters their log: see [bug 48](48-burst-overruns-the-reserve.md).
- Idle groups forget their outcomes, even on an exhausted disk: see [bug 40](40-outcomes-stay.md).

Counting each write's worst case was rejected: any `Add` or `Expect` may return 64 KiB, so every posting would have counted as that.

A burst of 1,200 such writes now takes nodes with `--memory 256MiB` to between 228 and 253 MiB, which is a thin margin.

## Test

`small_writes_with_large_replies_stop_no_node`, `a_write_beyond_its_allowance_has_no_effect_until_it_is_given_more`,
`large_replies_are_stored_only_as_far_as_the_leader_has_room`, `a_follower_takes_only_the_entries_whose_replies_it_has_room_for`,
`a_full_disk_takes_deletes_unless_they_would_store_large_replies`, `entries_of_the_first_format_apply_as_they_did`.

## Cost

- **Speed.** A write with an id that returns over about 1 KiB more than its own size is committed twice. An entry is 6 bytes longer, and 1 or 2 more for each write. Not benchmarked.
- **Availability.** Such a write gets `BUSY` while a voter's disk is full, or while entries take a quarter of their share of memory.
- **Format.** Entries and summaries have a version 2, which version 0.2 cannot read. Entries of version 1 apply as they did, without a limit, so a
  directory that this bug has already filled still needs a larger disk.

## Review

Three disks of 192 or 256 MiB took seven loads of up to 1,500 requests in flight, while one node or all three were killed every ten seconds or so. The loads mixed large replies, large aborts,
scans, deletes of long keys and large values. No node exited, every node started again, and writes resumed by themselves. [The margin is thin](48-burst-overruns-the-reserve.md#review).

3,200 postings with replies beyond their allowance were each sent twice or more, while what they read changed its size and nodes were killed. Each ran once, and all its copies got one outcome. The reproductions held.
