# 188. A busy group with large values could not be compared

**Status:** fixed.

**Found by** a tester of the core, on real processes.

## How it showed

A group held 40 MB in values of 60 kB, and took about 80 writes a second. The scrubber skipped a group 10 times in 12 passes, and moves of this one waited for up to 34 s.

## Cause

Copies are compared at one index, at which each group's writer copies its unflushed changes. It gave up at 24 MiB, and the snapshot was then taken late, at another index. A late snapshot has the buffer flushed,
so that the next try succeeds, but only if there are over 2,000 changes. 420 values of 60 kB pass the first limit and not the second. So every try failed until something else caused a flush.

## Fix

A value of over 512 bytes already had an allocation of its own in the write buffer. Snapshots now share that and do not copy it, so it does not count towards the limit (`store/state/buffer/arena.rs`).
The writer now gives up only on so many changes that the late snapshot has them flushed.

## Test

`an_appointment_is_kept_however_large_the_unflushed_values_are`.
It fails without the fix. On real processes the moves then took under 4 s, and the scrubber skipped a group once.

## Cost

Each large value in the buffer takes 16 bytes more. While a copy is read, its snapshot keeps the large values that were unflushed when it was taken, which may now be over 24 MiB, up to what the buffer held. No format changed.

## Review

On four real nodes one group took 21,000 puts and deletes, with values of up to 60 kB and on both sides of 512 bytes. Meanwhile it was scrubbed every second, moved 21 times and backed up 21 times, and a node was killed five times.
All 5,200 scans, in both directions, and the final values matched a model. No copy was disputed or condemned, and no move took over 1.5 s. By reading, a shared value is never changed in place.
