# 06. `recover` revived a stale copy of a group that still had its majority

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A node was cut off while its groups moved and took writes. By its old map they had lost two disks, so its copies were revived, and the writes were lost.

## Cause

Each node chose the groups to list by its own map, and by what it had heard of destroyed disks.

## Fix

Every node must know of every destroyed disk, and have the map that was newest once they all answered. A group is revived only once each living member has been heard about it ([the design](../32-forced-recovery.md)).
Logs are compared by their ends. A learner used to report only its commit index, and so could be passed over though it held the last acknowledged write.

## Test

`recover_waits_for_a_node_whose_map_is_old`, `a_learner_that_alone_holds_the_last_write_is_not_passed_over`, `nothing_is_revived_until_every_living_member_has_been_heard`, and the seeds with disasters.

## Cost

`recover` fails after 20 s, and revives nothing, while a node is cut off from the newest map. `Admin.ListSurvivors` and `Admin.Revive` have new fields, and an order must name the node's boot.

## Review

Its reproduction held. The random disasters of [bug 4](04-destroyed-disk-returns.md#review) cut survivors off beforehand, and ran two or three `recover`s at once, killed them half way, or restarted a survivor, cut its links or took a backup meanwhile.
Some had a second disaster, during or after the repair. Every acknowledged write that a survivor's log held was there afterwards.
Three early runs reported a loss. The check had taken the write's place in the log from a leader that was cut off; it now asks the node that acknowledged. Two of them were run again, and held.
