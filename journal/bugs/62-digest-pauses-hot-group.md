# 62. The scrubber's digest stopped a hot group for the length of a flush

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

While a flush took 3 s, a digest left a busy group without an answer for over 6 s.

## Cause

The snapshot for a digest is taken on the group's applier. With many unflushed changes, it waited there for the next flush to begin.

## Fix

The applier is the group's only writer, so it copies the newest changes a page at a time, and leaves those that are being flushed for the reader to copy. Beyond 24 MiB it declines, and the scrubber tries again.

## Test

`the_writer_of_a_hot_group_keeps_an_appointment_without_waiting_for_a_flush`

## Cost

The applier may copy up to 24 MiB between two writes. The reader holds one stripe of a flushed buffer until it first reads.

## Review

A second reader checked the order in which the layers are taken, and reran the reproduction. Moves and `keep-copy` compared groups under heavy load, with large values and with small ones, and found no false difference.
