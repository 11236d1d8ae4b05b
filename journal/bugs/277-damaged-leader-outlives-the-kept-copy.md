# 277. `keep-copy` beside a move can leave a group with only the damaged copy

**Status:** fixed by [proved copies](../49-copies.md). A receiver refuses a copy that does not add up, and keeps its own. Before that, 0bb4db38 had a doubted copy condemn itself if it would otherwise replace the rest. That was not run. The test is `a_damaged_leader_replaces_no_sound_copy_that_was_told_to_give_way_during_a_move`.

The rest is as it was written for version 0.2, when its status was: open, narrowed. **It loses data.**

**Found by:** a tester of the first fix of [bug 275](275-kept-copy-is-leaving.md), on real processes. It also shows without that fix.

## How it showed

A move was taking a group off node K, and had compared the copies. Then the leader's copy was damaged, and `keep-copy --node K` ran. The follower and the newcomer stored their verdicts. The leader refused its own, and the command exited 4.
The move removed the kept copy. When the leader's doubt had lapsed, its copy replaced the two sound ones, which were not shelved. Reads then returned the damaged value.

With syncs of 60 ms that hit 1 group in 335 tries, and 8 in 213 with that fix. Without `keep-copy`, all of 86 moves left two sound copies.

## Cause

Each node passes its verdict by itself, while the kept copy is there to replace its own. Nothing holds that copy in the group until all have done so, and a stored verdict does not say which copy was to replace it.

## Fix

The fix of bug 275 that made it likelier was undone. The command now [refuses a replica whose move is under way](275-kept-copy-is-leaving.md#what-was-kept), if its map shows that move. The tester's race then lost nothing in 360 tries, all of which were refused.

## What remains

The same moment as in [bug 275](275-kept-copy-is-leaving.md#what-remains), with the same cure. By reading, a command that is cut short between its verdicts, while such a move goes on, can do the same.
To condemn the leader first would narrow it further, though the leader can change. That was not tried.

## Test

`known-issues/plain/damaged_leader_outlives_the_kept_copy.py` gives the command's orders itself, with the leader's verdict late, and is expected to fail.

## Cost

That of bug 275.
