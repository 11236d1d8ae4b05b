# 98. Copies that cannot be compared are replaced by a damaged one

**Status:** open. It is narrower than it was.

## How it showed

The leader's copy differed. A follower that came back beyond the spool got that copy, and so did the successor of a lost disk. After two such snapshots all three copies agree, and the scrubber finds them sound.

## Cause

[Bug 16's fix](16-two-moves.md) compares the leader's copy with the one that leaves. One that lags, is lost or is condemned cannot be read at any index that the leader still has.

## Fix

The leader then compares its copy with that of a voter that stays, the *reference* (`scrub/spread.rs`). If they differ, the snapshot waits and a dispute is raised. The metadata group does the same at each of its moves.
`keep-copy` no longer needs an answer from a voter that the cluster has written off, or that dispute could never be settled.

## What is left

Two snapshots still go unchecked. If the other follower's copy is lost or replaced before the next pass, its only reference has inherited the damage.

- **One for which no reference can be read,** as when it is urgent. The third member is away, so there is nothing to compare with, and waiting would stop a group that has a majority. When that member returns beyond the spool, no two of its and the leader's states share an index.
- **A group's first move in a pass.** To close this, drop the early return in `spread::check`. Every move of a follower would then read three copies where it reads one, in the very wave that the fourth promise is about. That has not been measured, and so has not been done.

## Test

`a_laggard_gets_no_copy_that_differs_from_the_third_members`, `a_lost_copy_is_not_replaced_by_one_that_differs_from_the_third_members`. `known-issues/plain/laggard_after_a_move.py` shows what is left.

## Cost

Before a snapshot for a laggard, a repair or a lost disk, two copies are read in full, at the pace of a backup. So rebuilding a node reads three times as much, and a large group waits about twice as long for its third copy.
A reference whose store stands still delays the snapshot by five seconds. During a dispute the group has only two current copies, until an operator acts. `Digest` has a new field.
