# 257. A retirement that waits for a shelved copy holds up that group's repair

**Status:** fixed by [proved copies](../49-copies.md). No retirement waits for a shelved copy any more. `cluster retire` refuses a node that has one, before any move. The test is `the_retirement_of_a_full_node_holds_up_no_repair`.

The rest is as it was written for version 0.2, when its status was: open if the retiring node's disk is full, and otherwise fixed. It came with [the fix of bug 246](246-retirement-drops-the-shelf.md). No data is lost, and no answer is wrong.

**Found by** a tester of that fix, on five real nodes.

## How it showed

While a retirement waited for a shelved copy, another member of that group was killed, and given up on. The group served with two copies for as long as it was watched, which was 40 s or more in each of two runs.
`quillmark status` said that it was short of a copy, but not why. It had three within 5 s of `cluster discard-shelved`. 401f03b1 repaired it at once, having already dropped the shelved copy.

## Cause

The repair joins the move that is under way, and a move replaces all its voters in one step. So it waits for as long as the retirement does.

## Fix

The move goes in two steps (`placement/retirements.rs`). If a group is leaving a retiring node and has lost one of its voters, the rebalancer calls the retiring node's replica back, in the place of the lost one or of a newcomer.
What is left is a plain repair, which waits for no shelf. The retirement begins anew once that is done.

The shelved copy stays safe. The map lists its node throughout, so that node is not retired. And the second move brings a new replica, whose snapshot waits as before. No format or protocol has changed.

## Test

`a_group_is_repaired_while_its_retirement_waits_for_a_shelved_copy` and `it_is_repaired_even_if_only_the_target_of_that_retirement_is_left`, in `black_box/shelf.rs`, replace the expected failure. Both fail without the fix, and both demand that the shelved copy keep its right value.
The expected failure passed in three runs of three with the fix. `planning/recall.rs` tests the decision, for a member that is given up on, destroyed, or back on an empty disk.

Three more cases ran once each on five real nodes. The lost member came back on an empty disk, or on its own as soon as a newcomer had a copy, or after the repair while the retiring node restarted.
Each time the group had three copies, the shelved one was still there 25 s later, and `discard-shelved` ended the retirement.

## Cost

The map does not know of shelved copies, so every retirement's move is put off in this way. It takes one more move, and a snapshot that a dropped newcomer had is sent again.
An operator's `Move` of such a group off the retiring node ends as `ABORTED`.

With no further node to go to, the group now stays on the retiring node with three copies. It used to leave it, and have two.

A replica on a full disk is not called back, since it may have been voted out already, and could not catch up. So if the retiring node is full as well, the repair still waits for `discard-shelved`, or for room.

## Review

A tester who did not write the fix did not lose the shelved copy. The first script passed. On seven real nodes, with writes going on, both other members were destroyed in turn, so that a newcomer led.
In three more runs, nodes were killed, paused, wiped and destroyed at random for 70 s. Each time the group had three copies at the end, the shelved one was still there, `discard-shelved` ended the retirement, and no acknowledged write was missing.

The planner was given 36,000 random histories that began with a retirement. It never looped, all work ended, and it never took a retiring voter out without a new replica. Three earlier series had stopped at [a fault in that test's own rule](../checks/changed-tests.md) for drained nodes.

The message of an aborted `Move` blamed its target alone. It now names a repair too.

**The full disk is a real gap.** The group had two copies after 30 s in three runs of four, and in four of four once the script gave the news of that disk time to spread. It refused new data, as any with a full voter does. With room, or with no retirement, it was repaired within seconds. `discard-shelved` ended the wait.
`known-issues/plain/full_retirement_holds_up_a_repair.py` is expected to fail. No fix was built. By reading, calling a full replica back would also keep groups with no shelved copy on that disk for one more move, and unable to write, since the map cannot tell them apart.
