# 332. Over a slow link the feed never got on

**Status:** fixed. The test is `a_batch_of_the_feed_that_takes_seconds_arrives`.

**Found by:** an independent test of the use of libraries.

## How it showed

At 600 kbit/s both clients fetched the same batch again and again.

## Cause

A batch of 256 KiB had to come in 3 s. It is [bug 185](185-slow-link.md) again.

## Fix

A batch ends at 32 KiB. Both clients wait for it with the `Patience` that their requests use, which grows up to 30 s.

## Cost

A consumer that is behind gets eight times as many batches, and may commit as much more often. After one silent node, a second may be awaited for 12 s. A single change must still arrive within 30 s.
