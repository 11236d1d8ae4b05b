# 956. The simulator delivers spooled entries without waiting for room

**Status:** fixed. The fault was the simulator's.

**Found by:** the simulator's seed 493001626, which fails with "group 3 has a connected majority, and does not serve". It fails at 67720940 and at 38db32a7.

## Cause

Group 3 had lost one member, and its only follower lacked 235 entries, which the leader sent from its spool.

A real node waits for `has_room_for_catch_up` before it hands each spooled append to its replica (`node/src/snapshots/entries.rs`). The simulator handed one over every millisecond, and never asked.
This seed leaves 2 KiB for entries that are being applied. So the follower took a few appends, ignored the next because it was behind with applying, and rejected the rest.
The leader tried again about every 2.2 s. The follower gained 120 entries in 31 s, and the group could commit nothing meanwhile.

Nothing was lost, and no answer was wrong. The oracle's demand is right.

## Evidence

A print showed that the follower's group ignored 243 appends, all because the node was behind with applying.
In a trial, the simulator held spooled appends back from the start of the lull until there was room, as a real node does. The follower caught up 4.4 s into the lull, and the whole seed passed.

Seed 273002322 failed with the same message, also at a886f72d. It passes if the simulator waits for room only from the start of its last lull, so it has the same cause.

## Fix

The receiver keeps each sender's spooled appends in a queue, and hands the next to its replica only when there is room. The sender's transfer lasts until its appends have been read, or the receiver is out of reach.
It gives every transfer the room of a small one, and does not model a real node's limits on the rate.

`a_follower_with_little_room_for_applying_takes_a_long_transfer_of_spooled_entries` fails without the wait. The staged tests and the single pinned seeds pass with it.

## What is left

Seeds in which a receiver lacks room take another course, and the planted bugs have not been run again for that.

A real leader also waits 2 s after a follower has ignored a spooled append, which other groups' load can still cause. That was not measured.
