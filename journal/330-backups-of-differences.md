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

## A wrong guess

A restore's loads were documented to come in any order, so the layers seemed loadable one after another. But a group refuses a load of history if it holds another record between two of the load's.
A reader therefore merges the layers too (`backup/runs.rs`).
