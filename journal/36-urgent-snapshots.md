# A group that waits for a snapshot goes first

**Status:** in use. The wait is a quarter to a tenth of what it was, and still grows with the bytes to be copied.

**The problem.** Once, after a restart of every node during a rebuild, [166 groups took no write for 4 to 16 s](checks/independent-check.md#on-the-final-node).

**The cause** has three parts, and the stall needs all of them.

1. One member had missed writes. Its leader kept those entries only in memory, and they had reached the state store, so after the restart only a snapshot could help it.
2. Another member was being rebuilt. The group therefore had no majority until one of two snapshots arrived.
3. Snapshots left in the order asked for, at a pace meant for work that nobody waits for. These queued among the rebuild's, and among those of groups that had a majority anyway.

**The staging.** Fill every group on five nodes. Pause node 2, and write to every group until the others have flushed. Kill all, wipe node 5, start all, and once they are
ready write to every group at once. The figures are the time until the last group answered. [All runs](data/restart-during-rebuild.csv) were on a busy machine, with the data in memory.

| | Before | Urgent snapshots first |
|---|---|---|
| 600 groups of 2 MB | 15.9 s, and 162 groups over 4 s | 4.5 s, and 17 |
| 3,000 groups of 30 kB | 4.5, 5.7, 6.0 and 6.1 s | 0.6, 0.7 and 0.9 s |
| The same without the pause, the flush or the wipe | 0.2 s at most | |

**The choice.** A snapshot is *urgent* while its group has no majority that can take entries. It has streams of its own, a rate of 128 MB/s that the governor does not
lower, and a shorter wait for its flush. One that is already queued is promoted when another member goes away. The price is up to that much more writing on the receiver while
some group is down. What that does to quiet writes in other groups was not measured.

**Not built:** keeping a laggard's entries across a restart. It would avoid these snapshots altogether, but checkpoints would have to carry up to 384 MiB of entries, and a member that
is further behind would stall its group just the same.

**A wrong guess.** The first staging showed nothing. The leaders had not flushed, so they replayed the missing entries from their logs.
