# 103. A restarted node took its groups back before its store could serve them

**Status:** fixed, but not measured at the size that showed it.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

With 2 billion keys, [the store's p99 was 3.8 s](../07-state-store.md#figures) in its first minute. A node takes its leaderships back after 3 s.

## Cause

Filters were read only when a write first needed them, and nothing told the node to wait for that.

## Fix

After a start, one thread looks for a missing key in each copy, which reads the filters in (`state/warming.rs`). It ends early if the cache is nearly full. Until then the node is `Settling`, so it votes and follows but is handed no leaderships.

## Test

`once_it_has_warmed_up_a_store_tells_that_a_key_is_new_without_reading_the_disk` fails without the fix. No test shows that a real node holds back for that long, since a small store is warm at once.

## Cost

A full node leads again later, by the time that it takes to read 2.8 GB in parts of 16 KiB. Of a group far larger than 2 MiB, only the first part of each filter is read ahead.

## Review

By reading only. The list of keys is fixed at the start, each is sought once, and errors are ignored. So only a read that hangs can keep a node settling, and such a node should not lead.
