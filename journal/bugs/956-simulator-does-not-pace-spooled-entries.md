# 956. The simulator delivers spooled entries without waiting for room

**Status:** open. The fault is the simulator's.

**Found by:** the simulator's seed 493001626, which fails with "group 3 has a connected majority, and does not serve". It fails at 67720940 and at 38db32a7.

## Cause

Group 3 had lost one member, and its only follower lacked 235 entries, which the leader sent from its spool.

A real node waits for `has_room_for_catch_up` before it hands each spooled append to its replica (`node/src/snapshots/entries.rs`). The simulator hands one over every millisecond, and never asks.
This seed leaves 2 KiB for entries that are being applied. So the follower took a few appends, ignored the next because it was behind with applying, and rejected the rest.
The leader tried again about every 2.2 s. The follower gained 120 entries in 31 s, and the group could commit nothing meanwhile.

Nothing was lost, and no answer was wrong. The oracle's demand is right.

## Evidence

A print showed that the follower's group ignored 243 appends, all because the node was behind with applying.
In a trial, the simulator held spooled appends back from the start of the lull until there was room, as a real node does. The follower caught up 4.4 s into the lull, and the whole seed passed.

## What is left

The simulator should wait for room. That changes the course of many seeds, so the pinned seeds and the planted bugs must then be checked again. The trial was not kept.

A real leader also waits 2 s after a follower has ignored a spooled append, which other groups' load can still cause. That was not measured.

Seed 273002322 fails with the same message and shows the same pattern of rejected appends. It was not traced further, and it passes at 38db32a7.
