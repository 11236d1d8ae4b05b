# 96. A group over 57 GB was never scrubbed

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

It was found by reading. A comparison was given an hour, at 16 MB/s or less. Since [bug 16](16-two-moves.md) the same limit would have held up a second move for good, above 576 GB at best, and `keep-copy` had its own.
On real nodes, a reading went on to its end after its caller had left.

## Cause

The limit was on the whole time, and not on progress. Three more things wasted a long reading: one missed heartbeat ended it, two copies were read in full though the third had missed the index, and nothing called a reading off.

## Fix

A comparison has no limit (`scrub/gather.rs`). A reading ends if its node is unheard for five seconds, if it gets no further for ten minutes, or if its caller leaves.
Once one copy has failed or missed the index, the others are called off within a second. A comparison before a snapshot ends as soon as its leader is deposed, or the snapshot becomes urgent. `keep-copy` waits for a week.

## Test

`a_reading_ends_when_its_caller_leaves`, `readings_that_cannot_be_compared_are_not_waited_for`.
`readings_that_advance_are_waited_for_all_day_though_heartbeats_are_missed` and `readings_end_once_they_stand_still_or_their_nodes_fall_silent` run the three waits of a comparison on a simulated clock.
Both fail with a limit of an hour put into `gather`. They would not see one in its callers, and no group of that size has been scrubbed.

## Cost

A group of 200 GB takes three and a half hours or more. Its node compares no other group meanwhile, and the three stores keep the files that the readings pin.
A second move of it first reads for 20 minutes or more. A restart of any of its nodes begins the reading again, in the next pass.

## Review

**Without its limit, a comparison could wait for ever:** that is [bug 121](121-comparison-waits-for-ever.md), now fixed.
