# 253. A backup of a group that has changed rests on one copy

**Status:** fixed, by [proving the blocks that are stored](../51-proved-backups.md). That replaced both fixes below, and closed [what they left](#what-is-left).
`damage_that_is_overwritten_after_it_was_read_reaches_no_backup` restores 101 with 79fb89a9. An export had the same fault with no overwriting at all, and there `an_export_gives_100_though_the_leaders_copy_has_101` fails with 101.
The cost is a new format of backups, whose first copies everything.

**Found by:** a tester, in the review of [bug 237](237-sound-copies-count-as-behind.md), which had named it as a limit. On real processes.

## How it showed

All nodes were up. A balance of 100 was damaged to 101 on the preferred leader, as bad memory would do it, and the scrubber had not yet passed. Each of these backups was confirmed, and each was right with the damage left out.

| Then | The backup | Restored | Now |
|---|---|---|---|
| Nothing | Incremental | 101 | 100 |
| That node was stopped, a debit of 101 was refused for its floor, and the node came back, ran the debit and took the lead | Incremental | 0 | 100 |
| Another account of the group was written to without a pause | `--full` | 101 | 100 |

## Cause

An incremental backup read one copy of a changed group, and left the comparison to the next. That compared only if the group had not changed again, and could not mend the earlier backup.
So a group that was written to between any two backups was never compared.

## Fix

Every backup now compares at once, as a first or full one has since [bug 224](224-backup-of-a-disputed-group.md).

That left the third row. Two readings can be compared only if no write came between them, and a node sends its copy as it stands.
So a second fix has the copies compared afterwards, at one entry, for each reading that lacks a witness (`backup/src/digests.rs`).

- A node whose checksum no other shares becomes a suspect. If its copy was the one read, the group is read from another, and compared again.
- So it is if that copy is out of reach or condemned, or if a repair or a restart may have mended it since.
- There is no limit on the time. A node is waited for while it answers and has reached the entry. The first copy that agrees ends the wait.
- If three tries find no other copy in service, ten find none at the same entry, or four readings are all in vain, the group is *uncompared*. The backup succeeds, since its copies may well be sound, but warns and records that.
- A store used to keep one appointment for each group, so one comparison displaced another. Now each has its own, and gives it up when its caller leaves. A store keeps 64, not 16, and a backup takes at most 4.

## What is left

- The copy is compared after it was read. A damaged value that is overwritten or deleted between the two is not seen, by the backup or by the scrubber. The backup holds what clients could read from that copy just then.
- An uncompared group rests on one copy. That needs two of its copies to give no checksum, as just after `cluster recover`, or when one is away and another cannot be read. Or it needs faults that keep striking the node just read.

A full cure needs a node to send the very copy that it froze for the comparison. It is a change to the protocol, would store each busy group twice, and was not built.

## Test

`an_incremental_backup_of_a_changed_group_does_not_rest_on_one_copy` fails without the fix. The generated histories of `evidence/histories.rs` now demand that no backup of a group at rest is wrong, unless it is disputed.
The tests of the second fix are in `black_box/backup_busy.rs`, where `a_backup_of_a_group_that_never_rests_does_not_rest_on_one_copy` stages the third row. The store's is `no_appointment_displaces_or_hastens_another_of_its_group`.
The generated histories do not model the second fix. `known-issues/plain/backup_of_overwritten_damage.py` stages what is left, and is expected to fail.

## Cost

An incremental backup makes one more barrier for each changed group, and a second node reads that group. For a group that then stayed quiet, that reading used to fall to the next backup. For one that changes between any two, the nodes read twice as much.
A group that is written to just before its second reading is stored up to three times. A follower that hangs now delays a backup that did not need it before. Nothing was measured.

While a sound copy is away and another is damaged, a changed group is now disputed, even if the sound one that is left was read first.

The second fix has up to three nodes read each busy group once more, out of the allowance for backups. A group whose node fails between its reading and its comparison is stored twice.
With 200 small groups, all busy, on a crowded machine, backups took 4.6 to 9.0 s, against 3.5 and 5.7 s, and one took 26 s at a load of 550 on 32 cores. It was not measured at full size.
A node of an earlier release still keeps one appointment for each group. There a backup can displace the scrubber's or a move's, as those can each other's.

No protocol changed. Indexes and manifests have one more field each, which earlier releases ignore. The hidden flag `--uncompared` makes a backup in the old way, for the tests that begin from one.

## Review

A tester who had not written the first fix tried it on real processes, and did not break it.

- The first two rows restored 101 and 0 with the last release, and were right with the fix. The third still restored 101.
- Sound groups were changed and backed up seven times, six of them with a node killed or paused before or during the backup. All were confirmed, and those six restored exactly. A paused node made a backup take 6 s or more.
- In four random histories with one damaged copy at rest, all 18 confirmed backups were right. Nine more were disputed, each while a sound copy was away.

That tester then wrote the second fix. With one damaged copy of a busy group, 31 of 36 confirmed backups were wrong without it, and none of 35 with it. A developer read it, and mended these:

- The comparisons had a limited time, and ran at the scrubber's pace. A group of 96 MB with a `--timeout` of 2 s still restored 101, and nothing said so.
- A reading passed unchecked if its copy had since been condemned or its node had died, and a repaired copy vouched for its own damaged reading.
- A group at rest was not compared if its other nodes had failed lately.
- A backup could displace the scrubber's appointment.

A first form of the mending waited some seconds for each group that had only one copy in service. The three tests of `backup_recovery.rs` found that.
It also read a disputed group again if its node had died, and so could store the dissenter's values. `a_third_copy_decides_though_the_sound_nodes_are_restarted_in_turn` found that.

The mended fix was tried on real processes, by that developer alone:

- With the damaged node, the two sound ones or all three on the last release, all six backups of a busy group restored 100.
- Twelve backups of 200 sound busy groups, eight of them with a node paused or killed, were all confirmed, with no group disputed or uncompared. For half of them one node ran the last release, which also verified the last backup.

Another tester, who had written neither fix, then tried the second on real processes, and did not break it.

- The script of the third row restored 101 without the fix, and passed with it.
- Sound clusters of 1 or 40 busy groups were backed up 57 times, while a node was killed, restarted, paused or retired, or with no fault. Two of those backups were killed and resumed. All were confirmed, none was uncompared, and the longest took 11 s.
  Of them 32 were verified and restored. Each held every write confirmed before it began, and each group as of one moment. The program also had a draft of an unrelated change to the client.
- With 3,000 busy groups, backups took 1.6 and 1.8 s, against 2.5 and 1.6 s without the fix. They also ended with a node paused or killed.
- A node was killed, or paused for good, while it read 48 MB for a comparison. If it had the damaged copy, the backup restored 100. If it had a sound one, the group was disputed. None of the four hung.

One new test failed by chance on a crowded machine, and [its limit was changed](../checks/changed-tests.md). It still needs nodes that answer within its `--timeout` of 2 s.

Not tried: a cut network, S3, and a disk that hangs. By the code, a reading that such a disk holds up is given up only after ten minutes or more, and may be tried ten times.
