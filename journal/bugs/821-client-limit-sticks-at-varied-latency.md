# 821. Once it has shed calls, the Rust client serves few for good if its calls differ in latency

**Status:** fixed. The test is `latencies_that_vary_for_other_reasons_are_not_taken_for_a_queue`, which failed without the fix.

**Found by:** payments between zones that were 30 ms apart. Three quarters missed their deadlines, on nodes that were mostly idle.

## Cause

A client that sheds calls keeps each node's latency within 40 ms of an empty node's (`client/limit.rs`). It learns that latency anew only at its least limit.
After a fall it counts only the calls that it has sent since, and the first of those to end are the quick ones. So each fall was followed by a rise, and the limit never got low enough to learn.
Its calls then went on being shed. Any outage of a second or two began this.

## Fix

The limit rises, and an empty node's latency falls, only as far as the moving average of all answers bears that out. In the test's model it served 743 of 5,000 calls before, and 4,950 after.
