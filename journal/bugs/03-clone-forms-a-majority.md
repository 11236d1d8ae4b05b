# 03. A node and its clone each formed a majority

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A node was frozen, and a clone of it served. The clone then paused, and a member that had never answered it was let in again, or was given new replicas.
That member formed a majority with the original. Reads were stale, acknowledged writes were lost, and the copies stayed different.

## Cause

Such a member could learn of the clone only from heartbeats, which named only the boots that were present. Nothing made it wait for one, and it stored none of what it heard.

## Fix

Knowledge of boots now travels with everything that could let a member count.

- Every note ends with its sender's *roll*: the latest boot that it knows of each node. The receiver shuts out earlier boots at once, and stores the roll ahead of any map.
- Every frame, snapshot and stream of spooled entries has a *stamp*, which names the sender's roll. The gate admits it only once that roll is stored. So a newcomer
  knows of the clone before it takes the entry that makes it a voter. The original can never store such a roll, so it acts on nothing that was meant for the clone.
- A clone that uses a mark must first read the metadata group. That read leaves its boot stored on a majority there, so whichever leader lifts the fence knows it, and so does each node that passes that map on.

Recording boots in the map would have covered fences, but not a learner that was listed before the clone started. Naming more boots in heartbeats covers nothing for certain, since they may be lost.

## Test

[The model](../checks/recovery-model.md#two-processes-for-one-disk) has a second process for a disk. Its controls find both losses, and a third through the original's mark. With the fix its searches hold.

In the simulator, `a_member_that_was_fenced_learns_of_the_clone_with_the_map_that_lets_it_in`, `a_learner_that_gets_no_heartbeats_learns_of_the_clone_before_it_is_made_a_voter`
and `the_original_takes_nothing_that_was_meant_for_its_clone` fail without the fix. The planted bugs `ignore-hearsay-of-boots` and `ignore-stamps` each take half of it out.
Both stagings with real processes held in three runs of three.

## Cost

- **Protocol.** Notes grow by about 10 bytes for each node that the cluster has ever had, and frames by one or two. No stored format changes.
- **Speed.** Each start of any node costs every node one sync. Frames that arrive meanwhile wait for it, up to 1 MiB from each peer, and any more are sent again.
  A snapshot or a catch-up that opens in that moment is refused, and retried. `a_write_waits_only_for_a_sync_when_another_node_restarts` holds that. It was not measured on real disks.

## Review

**A second reader broke it with `cluster recover`, and that is fixed.** A revived group's sole voter is its own quorum. Its node was cloned, the clone repaired the group and took a write,
and the original, cut off, answered a stale read. No member was there to shut it out. Such a voter's reads now wait for a round of the metadata group, which has stored the clone's boot before the clone speaks.
`a_survivor_answers_no_read_once_its_clone_has_gone_on` fails without that. The model does not cover it.
The cost: until it has other voters, a revived group's reads need the metadata group, which begins a round at most every 100 ms. So that they can be had soon after a restart,
a node no longer waits for destroyed neighbours as it starts, or asks destroyed members of that group.

If the cloned node is the metadata group's sole voter too, nothing can be the witness: the original cannot tell being cut off from being the last node. But that clone speaks only once an operator gives it `recover`.

With real processes, before that change:

- Both stagings held again, once each.
- A clone beside a fenced member and a rolled-back member of the metadata group, three times on nine nodes: every promise held.
- Syncs of 50 to 300 ms, moves, and a node that was killed about twice a second for 40 s: every group served within 3 s, moves went on, and no node took more than 102 MiB.
- Ten clones across partitions of five shapes: no wrong answer and no lost write. Three times an original that was cut off still showed the role of a follower whose removal its clone had confirmed.
  It served nothing. That is the limit which the guarantees name, since nothing reaches it.
