# Reading whole groups, for backup and export

**Status:** built at 6a565f5. Restored clusters match, but [at full size](#at-full-size) a backup misses both of its aims. [Proofs](51-proved-backups.md) have since replaced its comparing of copies.

## The problem

Version 0.1 had no backup, and no way to find its accounts. A backup must hold every write that was acknowledged before it began, while groups move and change
leader. It must stay cheap when 400,000 groups are nearly all empty, and restore into a cluster of another shape. The options below were weighed by argument, and only the chosen ones were built.

## The barrier

| Option | For | Against |
|---|---|---|
| The leader confirms that it leads, and its applier freezes the copy | One step | A new kind of request in the replica, the applier and the simulator. Only a leader can send. |
| **An ordinary read gives the group's version, and any replica that has reached it sends its copy** | No change to consensus. The client already routes and retries reads. A version of 0 shows an empty group without touching a disk. | One read for each group comes from the command, which must find an account name that hashes to each. |

The version is compared with the frozen copy even on the leader, because a reply leaves before the store is written.

On five nodes with 400,000 groups and 300 accounts, `accounts` took 19 s, `export` 23 s and `backup` 15 s. A later backup took 87 s while another benchmark ran.
The machine's 32 cores had a load average of 75 to 112. Nearly all of that work is the barriers, of which 32 are in flight for each slice.

## Telling that a group has not changed

The log position changes at every election, so a restart would make a node's groups look changed. The version alone is not enough either: after `cluster recover`
a group can reach the same version with other contents, and so can a restored cluster. So the ledger's summary also keeps the time of the entry that made the version.

## Files

A file for each group would mean 400,000 synced files for a cluster of small groups. So blocks are packed into parts of 8 MiB, and an index for each slice of up to 1,024 groups
says where they are. The price is that an old part lives for as long as one block in it is needed. Space is freed by making a full backup and deleting those before it.

## Restoring

| Option | For | Against |
|---|---|---|
| Nodes install copies straight into their stores | The fastest | It ties the format to the store, and needs a new way to found a group. |
| Nodes read their shares, and write them as clients | It grows with the cluster | A node that was paused and given up on could wake after the restore, and overwrite new balances with old ones. That needs a lease. |
| **The command writes everything, as a client** | Nothing outlives the command, any shape works, and admission paces it | One process bounds the rate. It gave 50 to 80 MB/s onto five nodes, verifying included; what limits it on many nodes is not known. |

At first an interrupted restore had to begin again on an emptied cluster. Its progress is now kept in an account of the cluster, since a file beside the command can be lost, or be
used with the wrong cluster. Resuming brings back the danger of the second option, as the first command may only have been paused. So each write expects its first key to be missing, and a
late copy aborts. That costs one read in 16 KiB. It relies on a backup always being divided into the same writes, so only the same version may resume.

Request ids are not in a backup, since an outcome holds a version that means nothing afterwards. A resent write could then run twice. Always waiting out the longest
deadline would cost 60 s, so the summary keeps the latest deadline that a group has seen, and `restore` waits only for that.

## At full size

[One run](data/catch-up.csv) backed up 9 GB from four nodes at **40 MB/s** each, for an aim of 50. Quiet p99 rose from 7.8 to **10.1 ms**, on a very noisy host, beside a scrub at a full node's rate.
At rest the rate was 80 MB/s a node. The restore onto five nodes took 282 s, and all 40 million keys matched.

Before that run, parts were made to reach a directory in [small requests](43-disk-requests.md), where each had been one write of 8 MiB (24aa70c), and the pace rose from 128 to 160 MB/s.
Neither was measured by itself. The backup shares the nodes' one disk there: the log's syncs slowed from 4.0 to 5.6 ms at p99, and the governor ended at its floor.
That floor allows 67 MB/s of reading, so it does not explain all of the shortfall. A slice also reads nothing while it writes a part.

## Earlier runs

All [four runs](data/backup.csv) were on a crowded machine, with the backup going to the nodes' own disk. Three of them missed 10 ms before the backup began.
In one, p99 rose from 26 to 926 ms during the backup, and the cause was not found. The first suspect is that the syncs of parts hold up the log's on a shared file system.
