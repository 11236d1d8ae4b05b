# 237. Once a guard had met damage on the leader, the sound copies could be neither exported nor compared

**Status:** fixed.

**Found by:** a tester of the operator's tools, on real processes.

## How it showed

One bit was flipped in the leader's copy. A client read that value, and made a write that expected it. That ran on the leader and was aborted on both followers.
`export --group --node` then refused both sound copies as "behind", so the only one that could be read before `keep-copy` was the wrong one. Three backups in a row held the damaged value, and reported nothing.

## Cause

Copies were lined up by their `version`. A guard or a floor that meets damage has another outcome on that copy, whose version is then different for good. So a low version passed for a copy that lags,
and a high one for a later write ([bug 238](238-backup-holds-a-refused-debit.md)). A copy whose version was too high could also have been served while it lacked an acknowledged write, though nobody staged that.

## Fix

A node already asks the leader, before it sends a copy, whether it is still a member. The answer now says how far the leader's copy has got in the log, and the node sends its own once that has got as far (`backup/progress.rs`).
If the same entries have brought the two to different versions, the reading says that they are *out of step*.

This code had been mended case by case in bugs 182, 200, 215, 220 and 224. It now follows one rule (`backup/evidence.rs`):

1. Two copies conflict if they give other contents for the same history, or are out of step. Both their nodes are then suspects.
2. A reading is believed if its node is no suspect, or if another node has given the same. Otherwise the group is disputed.
3. Only such a witness clears a suspect. Until then every later backup inherits it, disputed or not.

That closes three twins:

- A node that had been outvoted was believed again after the next write.
- A reading that was made only for comparison was kept, alone, if a write had overtaken it.
- The earlier backup would have vouched for a copy that equalled it only because it had missed a write.

## Test

`sound_copies_are_read_though_a_guard_has_met_damage_on_the_leader` fails without the fix. The tester's script failed before it, and passes with it.

`one_damaged_copy_is_believed_only_while_nothing_could_have_contradicted_it` runs the real decisions over 50,000 generated histories of 12 backups, with writes, aborted writes, a damaged copy, elections, and nodes down or restarted.
It also passed once with 1,500,000. It fails if being out of step is ignored, or if the fix of [bug 239](239-aborted-write-prevents-comparison.md) or of any one twin is taken out. The copies and the network are a model there, and the twins have no test on real processes.

## Cost

The leader reads its copy's position for each group that is sent. A copy that lags is waited for, for up to 1 s, where it used to be refused at once. One that always lags by more cannot be exported until it has caught up.
A follower that has been written to since the leader answered asks it again. Nothing was measured.

A group that never rests is disputed while only suspects can be read, even if their copies have since been repaired.

`ReadMembershipReply`, `ReadGroupsRequest`, `Revision` and `HashRange` have one more field each. No peer protocol changed, and the format of backups is still 1.
While the node that is read or its leader is of an older release, copies are lined up by version as before.

## What is left

An incremental backup of a group that had changed still rested on one copy, unless that was a suspect or out of step, and the election of a copy that is out of step looks like a change. That is [bug 253](253-backup-rests-on-one-copy.md).
A write that ran only on a damaged leader was acknowledged, but is in no other copy. A backup in which the two sound copies outvote that one lacks it, as the group will once it is scrubbed. That is [bug 254](254-backup-lacks-a-damaged-leaders-write.md).

## Review

A tester who had not written the fixes of bugs 224 and 237 to 239 tried them on real processes. The first four of the eleven runs, and one of the two upgrades, were made before the fix of bug 253.

- **Sound clusters.** Eleven runs made 897 backups under load, beside kills, pauses, cuts, moves, drains, `keep-copy`, rollbacks of one disk, and `recover` after the loss of two. Three of them mixed nodes and commands of 401f03b1 with new ones.
  No backup failed or named a suspect, and each had every group at a version no lower than had been acknowledged. The 33 that were restored were right.
- **A series of 401f03b1** went on through a rolling upgrade, twice, with groups of 7 MB, and its first backup was still restored. Then a group was saturated while nodes were paused. None of 7,304 readings was out of step.
- **One damaged copy.** In 36 random histories of writes, guards, debits, stops and backups, with the fix of bug 253, all 240 confirmed backups were right. The 48 disputed ones were made while a sound node was down.
- All six tests of `backup_disputes.rs` fail with the program of 401f03b1.

Both limits above were reproduced, and are now bugs 253 and 254. S3 and TLS were tried only by the project's own tests.
