# The flush at 300,000 postings a second, and RocksDB's share

**Status:** in use. **The aim of 18 µs a write for the whole store is missed on real nodes,** where it takes about 30 on a crowded machine.

**Problem.** A flush took about 2.9 µs of CPU a posting, on one thread, which also waits for each write of 128 KiB. At 300,000 a second it has 3.3 µs for both.

## What was tried

The figures are from `postings bare`, with 240,000 groups, on a machine with a load of 40 to 80. They are µs for one replica's posting, from single runs.

| Change | Result | Verdict |
|---|---|---|
| Entries on a second thread | Not timed by itself. It halves the work of the slower thread. | Kept. The two share one pace. |
| Blocks of 8 KiB, in place of 4 | LZ4 took 0.35 against 0.40, and 3% less was written. | Kept |
| And LZ4's acceleration at 4 | LZ4 took 0.20, and no more was written. At 8 it took 0.19. | Kept. Only keys and heads could be compressed in these runs. |
| Blocks of 16 KiB | No less CPU, and 5% less written | No: each read of a young key would double. |
| No compression | About 0.3 less, and at least a quarter more written | No |
| Setting the cache of numbers eight at a time | About 0.35, against 0.7 | Kept |
| Merging heads as lazily as entries | Merges took 1.53, against 1.77. | Kept |
| And numbers too | 1.29 | No: every scan of an account seeks in each run of numbers. |

**The flush is no cheaper for quiet groups:** 2.9, 3.1 and 2.8 µs, against 2.9, 3.0 and 3.0 side by side. What it saved went to the work that [it took over from the poller](69-whole-drafts.md):
setting the numbers, dropping overwritten values, and touching new memory. For one hot group it fell from 1.2 to 0.9.

Offered 300,000 a second for 15 s, the store alone took 276,000, at a load of 80, and its buffer was full for part of that time. It used 2.2 µs in calls, 2.5 in flushes and 1.2 in merges, which is 17.6 over three replicas.
A run so short meets few merges of entries.

## Is RocksDB to blame?

This is a profile of three real nodes with 240,000 groups, offered 40,000 writes a second for 50 s, at a load of 50. They served 97%, and a write cost 126 µs. Heads were still merged eagerly.

| µs a write, over three replicas | In all | RocksDB's own code, LZ4 and checksums | The largest of the rest |
|---|---|---|---|
| Calls, without copying | 10.9 | 1.3, nearly all in reading filters | The rest of the filters' probes, 3.5; balances, 2.3; the buffer, 2.9 |
| Flushes | 10.2 | 2.7 | Gathering changes from all over the buffer, 2.3; balances, 0.9 |
| Merges | 9.0 | 5.6 | Copying, and the kernel |

So RocksDB's code is a third of the store's cost, and has all but left the poller. But flushes and merges are two thirds, and follow from keeping all groups in shared, sorted files:
each flush rewrites the head of nearly every group, and merges then rewrite all heads and numbers again. A store that only appends a quiet group's changes would spare most of those 19 µs.
Writing RocksDB's files with code of our own would spare under 2, and was not built.

## Debt with no merge due

After a disk had been filled and emptied three times, an idle node kept 18 runs in 5 MB of files, and a debt of 10. That holds bulk writes to 1 MB/s
in place of 32, and slows hot groups and repairs. Debt begins at 8 runs, but below 20 a lazy table was merged only if 7 neighbours were of a like size.
We did not see which table it was. The likely one is that of the heads, whose flushes now and then hold a checkpoint's entries.

A table that is in debt, with no merge under way or due, now takes the widest merge that it has, down to two runs. Lowering the 20 instead would also
have changed the merges of a full node, which has no debt at that height.
