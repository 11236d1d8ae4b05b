# 330. Backups of differences

**Status:** in use, in `backup/difference.rs` and `backup/layers.rs`.

## The problem

A backup copied each changed group whole, and payments spread evenly over the groups. With 64 groups and 20,000 payments, 200 more made the next backup 99% of the first.

## The options

Only the last was built. The other figures are estimates.

| Option | Verdict |
|---|---|
| Blocks with content-defined boundaries, as in restic | Rejected. A change in every hundredth record touches nearly every block that is large enough to compress. |
| Store the history since the last cut, and replay it | Rejected. Expiry, late credits and restores each need a rule, and it fails once a change since that cut has expired. |
| Keep a hash of each record beside the blocks | Rejected. It saves reading, but adds a tenth to every backup, and memory grows with the group. |
| A merge join with the earlier blocks, and deletion vectors as in Delta Lake | Chosen |

A cut has a fixed order, so the join needs a few blocks in memory however large the group is. A record is left out only if an equal one has just been read from the repository.
So a wrong order, a wrong base or a damaged block costs space, and never a record. The kept and the new records must add up to the sum that the copy has proved, and `--verify` checks that again.
Each index still names every block that it needs, so the rules for deleting old backups are unchanged.

In the case above, the second backup is now 2.6% of the first (48 kB of 1.86 MB), in one run.

## The costs

- The node still reads and proves each changed group whole, and now also reads that group from the repository. Before, it wrote it there and read it back. Neither time was measured, and nor was S3.
- A group has at most 32 layers. Beyond that each backup stores the smallest again, which is at most 3% of the group.
- A block of which over half has gone is stored again, and so is a layer under 512 bytes. So a cluster of nearly empty groups gains nothing, and its indexes are much of each backup.
- In S3 a node reads at most 9 MiB of an index for one group. A group of over about 10 GB is therefore copied whole.

## The second reading

It found [bug 935](bugs/935-backup-of-an-emptied-cluster.md). It also found that a layer was read 256 KiB at a time, and one group after another, which in S3 is a round trip each.
A group of up to 4 MiB is now read at once, and a restore opens up to 32 layers together. Tests now restore every backup of a series, in a directory and in a mock of S3, after deletes and expiry.
Another makes backups on top of ones that were killed, damaged or incomplete.

Version 0.3.1 itself then backed up 20,000 payments between 2,000 accounts in 64 groups, in 2.75 MB. After the upgrade, three backups that each followed 200 more took 2.8%, 3.2% and 3.2% of that.
The last was restored into 7 groups, with the same export and the same feed.

## A wrong guess

A restore's loads were documented to come in any order, so the layers seemed loadable one after another. But a group refuses a load of history if it holds another record between two of the load's.
A reader therefore merges the layers too (`backup/runs.rs`).
