# Giving way to a disk that slows down

**Status:** in use. It brings most seconds of a spell from 12 to 40 ms down to 8 to 10. **The storm still misses when the disk stalls outright.** [The storm after these changes](investigations/storm-0.4.md) has the runs of the whole.

## The problem

Every miss of the storm was [a spell in which the virtual disk slows down](investigations/cleanup-window.md), after about 18 GB. Of six storms, five met one, and their cleanups had a p99 of 14 to 307 ms.
The one that did not had 16 cores, and ended at 17.9 GB.

## What slows the disk

One thread wrote directly in requests of 128 KiB, and another overwrote a page and synced it. Each row is one run, in this order. A build at idle priority ran beside them.

| The first thread | Written | The sync's p99 in each 3 s, ms |
|---|---|---|
| Overwrote a file of 1 GB, at 600 MB/s | 31 GB | 0.5 to 4.8, and once 7.3. **No spell.** |
| Wrote a new file, as fast as it could | 18 GB at 450 MB/s, and then 2 GB at 200 | 3 to 7, and then **9 to 12** |
| Overwrote that file | 22 GB, at 200 to 1,100 MB/s | 2 to 22 |
| Wrote a new file, at 250 MB/s | 23 GB | 0.3 to 1.6, but 5.5 and 7 at 15 GB |

So the bytes of a small ring cost little, and **new blocks are taken quickly only up to some amount, and then at 200 to 300 MB/s.** That fits a cache in the host, which we cannot see. Many real disks behave so, by a cache of fast flash or by a cloud's burst credits.

## Where the bytes go

These are all five nodes' writes in one short storm, from each thread's count in the kernel. They add up to within 7% of the disk's own count during the load. The nodes store 100,000 quiet postings a second between them, and 390,000 hot ones.

| | Before the calm, GB | Calm, MB/s | Hot | Wave | Cleanup | Bytes for one replica's posting: calm; hot | The least |
|---|---|---|---|---|---|---|---|
| The log's commits | 2.4 | 61 | 177 | 196 | 142 | 610; 360 | 250 |
| Filling the log's new files | 1.9 | 0 | 39 | 6 | 2 | Once in a node's life | 0 |
| Flushes | 2.3 | 62 | 160 | 189 | 153 | 620; 330 | 250 |
| Merges | 0.4 | 49 | 117 | 33 | 128 | 490; 240 | 0 |
| Incoming copies | 0 | 0 | 2 | 93 | 0 | | |
| **In all** | 7.0 | 172 | 495 | 517 | 425 | 1,720; 930 | 500 |

A posting has about 250 bytes that cannot be compressed: a random value of 200, a request id, and a key. Its record in the log has about 340, and the rest of the calm's 610 is the padding of each commit to whole pages.
A flush also writes each posting's history and request id, and the head of each group. The calm's flushes and merges still include some of the preload's.

**So the hot windows write about twice the least, and even the least is 245 MB/s.** No redesign could keep a long storm under this disk's lasting rate, with hot groups at their full pace. The node has to notice a spell, and give way.

| Way to write less | Gain | Verdict |
|---|---|---|
| Commits of whole sectors of 512 bytes | Up to 25 MB/s in the calm | No. This disk's physical blocks have 4,096, so a torn commit could damage the one before it. And the ring's bytes are the harmless ones. |
| Compressing commits | An estimated fifth of the log's bytes | No, for the second reason. It would cost CPU on a write's way. |
| Not filling the log's new files | 2 GB, once | No. The same new blocks would be written by commits, whose syncs would then also wait for the file system. |
| Leaving values in the log, as WiscKey does | At most the flushes' and merges' values, about 150 MB/s | Not built. The log would then write only new blocks, in the place of tables. |

## The design

- **Flushes are spread out** (`engine/progress.rs`). One had run at full speed once an eighth of its size had arrived since it began, which beside hot groups was nearly all of it. It now keeps just ahead of the new writes, as PostgreSQL's checkpoints do. Its gain was not timed by itself.
- **Flushes and merges back off while syncs are late** (`tables/backoff.rs`). A sync is late by what it takes beyond twice the usual time and 2 ms. A leaky bucket tolerates 4 ms of that in a second, and each 3 ms more halve the pace, down to a sixteenth.
  Two syncs of 12 ms are enough for that. The governor needs half a second, and had left merges 42% of their pace and flushes all of theirs.
- **Nothing starves.** An earlier gate on all bulk requests once starved a wave. Here moves are not touched, a merge resumes once it is in debt or something waits for it, and a flush still ends before its room does. A disk that stays slow becomes the usual one.
- [The governor cuts hot groups faster](267-governor-starts-by-slack.md).
