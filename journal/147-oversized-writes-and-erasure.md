# Memory for oversized writes, and erasing entries

**Status:** in use. It fixes bugs 339, 340 and 357. Only the chosen options were built, and the others lost by reasoning.

## Oversized writes

A request of 3 KiB can store 16 MiB, and nobody knows that until it has run. The first try must therefore hold little, and the second must be counted from the moment that it is let in.

| Option | Verdict |
|---|---|
| Charge every write its worst case | Any put may replace 64 KiB, so every posting would pay. |
| Stop a write as it passes its allowance | The size that it would have had is in the receipt, so this needs a new cluster version. |
| **Run it to its end, and only count beyond the allowance** | Every result stays the same. |
| Let large drafts take turns on each node | A draft is freed only once a second node has made it too. Three nodes could each hold another, for ever. |
| **Charge as the leader queues it, and let a follower ignore it while it holds others** | A follower counts only what waits for a live leader, which frees itself. |

| Peak with `--memory 256MiB` | Before | After |
|---|---|---|
| 1,200 writes with large replies | 294 MiB | 104 MiB |
| Sixteen deletes of 16 MiB, sent again until all are done | 286 MiB | 185 MiB |
| Twelve transactions of as much, for half a minute | 261 MiB | 173 MiB |

It was a wrong guess that those twelve would then get done. On a machine with six times as much work as cores, none was before and one was after. One alone takes 0.4 s.
Each attempt reads all its values again, and each leg is let in or refused by itself.

## Erasure

| Option | Verdict |
|---|---|
| Only count the log in the metric | An idle node would never reach 0, and would miss the three days. |
| Overwrite a replica's records in place | Commits have checksums, and other groups' records share their pages. A power cut would damage the log. |
| Fill each file with zeros before it is used again | That doubles the log's writes for good. |
| Delete the spares, newest first | Those are new states for a power cut to meet. |
| **Pass through every file with an empty commit, make a checkpoint, and delete what it cuts** | The log has been through each of these steps before. |

The first version put erasure off while the disk was full. `nothing_lingers_on_a_disk_that_is_short_of_room` failed, and rightly: it needs room for only one more file.
