# 374. A busy group's move never ended if its target's syncs were slower

**Status:** fixed. The test is `a_busy_group_is_moved_to_a_node_whose_syncs_are_slower`.

**Found by:** an independent test of replication and disks.

## How it showed

At 700 writes a second, a target with syncs of 250 ms was still a learner after 80 s, though it kept up.

## Cause

A member had to be within 16 entries of the leader to get a vote or the lead, whatever the rate.

## Fix

It also suffices that it is fed from memory, and that entries reach it within a second and four of its syncs. A handover allows for that delay.

## Cost

A handover to such a member holds requests for as long as it is behind.
