# 253. A backup of a group that has changed rests on one copy

**Status:** fixed for a group that is at rest while it is read twice. Open for one that is written to meanwhile.

**Found by:** a tester, in the review of [bug 237](237-sound-copies-count-as-behind.md), which had named it as a limit. On real processes.

## How it showed

All nodes were up. A balance of 100 was damaged to 101 on the preferred leader, as bad memory would do it, and the scrubber had not yet passed. Each of these backups was confirmed, and each was right with the damage left out.

| Then | The backup | Restored | Now |
|---|---|---|---|
| Nothing | Incremental | 101 | 100 |
| That node was stopped, a debit of 101 was refused for its floor, and the node came back, ran the debit and took the lead | Incremental | 0 | 100 |
| Another account of the group was written to without a pause | `--full` | 101 | 101 |

## Cause

An incremental backup read one copy of a changed group, and left the comparison to the next. That compared only if the group had not changed again, and could not mend the earlier backup.
So a group that was written to between any two backups was never compared.

## Fix

Every backup now compares at once, as a first or full one has since [bug 224](224-backup-of-a-disputed-group.md).

## What is left

That was the attempt, and the third row survives it. Two readings can be compared only if no write came between them, and a node sends its copy as it stands, not as of a given entry.
The backup then holds what clients read from that copy. The same goes for a group whose other nodes have failed to send theirs in the last 10 s.

A cure needs two stores to freeze their copies at one agreed entry, as they do for the scrubber, and one of them to send that. It is a change to the protocol, and was not built.
Reporting each uncompared group as disputed would fail the backups of every busy cluster.

## Test

`an_incremental_backup_of_a_changed_group_does_not_rest_on_one_copy` fails without the fix. The generated histories of `evidence/histories.rs` now demand that no backup of a group at rest is wrong, unless it is disputed.
`known-issues/plain/backup_of_a_busy_group.py` stages the third row, and is expected to fail.

## Cost

An incremental backup makes one more barrier for each changed group, and a second node reads that group. For a group that then stayed quiet, that reading used to fall to the next backup. For one that changes between any two, the nodes read twice as much.
A group that is written to just before its second reading is stored up to three times. A follower that hangs now delays a backup that did not need it before. Nothing was measured.

While a sound copy is away and another is damaged, a changed group is now disputed, even if the sound one that is left was read first.

No format or protocol changed. The hidden flag `--uncompared` makes a backup in the old way, for the tests that begin from one.

## Review

A tester who had not written the fix tried it on real processes, and did not break it.

- The first two rows restored 101 and 0 with the last release, and were right with the fix. The third still restored 101.
- Sound groups were changed and backed up seven times, six of them with a node killed or paused before or during the backup. All were confirmed, and those six restored exactly. A paused node made a backup take 6 s or more.
- In four random histories with one damaged copy at rest, all 18 confirmed backups were right. Nine more were disputed, each while a sound copy was away.

## A second attempt, which is not in the code

That tester then had the copies of a busy group compared after the reading, at one entry, by `GetDigest`. A node whose checksum no other shared became a suspect, and the group was read from another.
The store kept that call from displacing a move's appointment. No protocol or format changed. It worked, but was finished too late to be included, and nobody else reviewed it.

- With one damaged copy of a busy group, 31 of 36 confirmed backups were wrong without it, and none of 35 with it. Another 30 were disputed, each while a sound copy was away.
- The backup's and the scrubber's tests passed, and three runs of sound clusters under faults had no dispute.
- With 200 small busy groups, on a crowded machine, a backup took 7.5 and 8.4 s, against 5.7 and 4.6 s.
- It was no full cure. The comparisons had a limited time, and a group of 96 MB with a `--timeout` of 2 s still restored 101.
