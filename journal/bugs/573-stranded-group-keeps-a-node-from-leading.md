# 573. A group that waits for `mend --accept` can keep its leader's node from leading sound groups

**Status:** fixed. The test is `the_seed_in_which_only_a_damaged_copy_can_lead_its_group_holds`, which failed without the fix. It is a seed, so a later change can move it off this case.

**Found by:** the simulator, in seed 904000153 on 03f540b5.

## How it showed

A group's only current copy was damaged before its adoption. Its leader gave way again and again, and the sound groups that prefer that node served under other leaders.

## Cause

A leader that gives way makes its whole node stand back (`replica/src/member/stall.rs`), even if no other leader could do better.

## Fix

If every follower at hand needs a snapshot, none could have led instead, and the obstacle may be that one copy. The leader still gives way, but its node does not stand back.
A fault of the whole node still shows through its other groups.

Asking only whether a snapshot was under way did not work. The damaged copy's snapshots break off at once, so the followers are nearly always between two tries.
