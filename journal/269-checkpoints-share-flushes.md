# Checkpoints share flushes, and a flush does not starve the log of files

**Status:** the early checkpoints are in use, and the rule about the log's last file is not. The counts are from [the small storm](268-small-steps.md). [Entry 410](410-fewer-bytes-in-a-storm.md) has the timings.

## Checkpoints

The log is cut only once a checkpoint has been flushed. Checkpoints came by the log's bytes and flushes by the buffer's, each at its own time. So a checkpoint often forced a small flush after 2 s, and until then the log grew.

A checkpoint now comes early if the buffer has fifteen sixteenths of a flush, and a quarter of the interval has passed. It never comes later than before, so a start replays no more.
**By itself that took the logs' files from 151 MB to 136, and the flushes from 76 to 66.** It costs up to four times as many checkpoints where the log grows slowly beside the buffer. Each saves only the groups whose votes have changed or whose entries wait.

## Can the back-off cause a stall?

[The back-off](266-slow-spells.md) leaves single seconds of 50 to 260 ms. We read each wait on a write's way, counted them, and injected a spell of 15 s.
In it each 128 KiB of a table or of a new log file took 32 ms, which is 2 ms at full size, and one sync in twenty took 50 ms more.

| Suspect | Finding |
|---|---|
| The write buffer fills | Never, so no quiet write waited for it. Its reserve was reached, where only large and hot writes wait. That also happened with no back-off, since this disk cannot keep up. |
| A pause holds a lock | None was found. A flush and a merge pause between keys. |
| The log waits for the checkpointer | It did for up to 180 ms, but only when cores were very short, and as often outside the spell. It was not traced. |
| A commit of the file system's journal | This machine's ext4 has no journal, so it could not be tried. |
| **The log runs out of files** | **Yes.** A flush that gives way puts off the cut, so the log fills new files on the slow disk. |

| New log files in the spell | Very crowded | Less crowded |
|---|---|---|
| With the back-off | 16 | 10 |
| Flushes never give way | 5 | Not run |
| **They give way only while the log has a spare file** | 9 | 4 |

Each cell is one run, and the very crowded ones served only half of the hot writes. With all of the changes there were 2 new files, and the directories came to 870 MB in place of 1,099.

So we tried a flush that stops giving way once the log is in its last file. It costs the spell some of the back-off's relief.

**One stall remains.** A commit that overtakes the filling of a file waits for the write under way, and then for a sync, and so do all commits behind it. In the very crowded runs that happened 6, 4 and 6 times, for up to 38 ms, and in the others never.
It cannot skip that wait, since the zeros could land on top of it. It stalls one node, which a majority should hide. So the back-off is not shown to cause the slow seconds, and is not cleared of them either.

## Not built

The log still goes round all of its files, though a calm needs fewer than a flood has left. Using only the latest would save no distinct block, and files are numbered without gaps.
