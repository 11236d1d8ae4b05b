# 312. A cluster can be founded with five replicas

**Status:** in use.

## The problem

On 60 nodes with three replicas, two dead nodes stop some groups one time in five to ten, since that often they share a copyset. Five replicas survive any two.

## Options

| Option | Why it lost, or won |
|---|---|
| Fewer copysets, with three replicas | Disjoint sets of three bring that chance to 3.4%, but a repair then has two sources, and takes five times as long. Both figures are calculated. |
| A count that can change while the cluster runs | Each group would pass through a move that changes its majority. The rule for restarts could no longer tell the settled voters from the count. |
| A count for each group | The same, and every planner would have to mix sets of two sizes. |
| **One count, fixed at founding** | The first map already has it, as the length of its assignments. So no stored format changes, and every earlier directory means three. |

## What assumed three

| Place | Now |
|---|---|
| The rule for restarts | It asks the five oldest members, and [drops the promises of superseded boots](310-five-voters.md). |
| Fence marks | Two other members must have stored the fence, and not one. The model found that, and the design had missed it (`MarkTellsOne`). |
| Copysets | They have three nodes or five. A node is in three sets of five if those come out even, and otherwise in five, which gives it up to 20 peers. |
| Zones | Counting zones cannot tell 3, 1, 1 from 2, 2, 1. The spread now adds the members that survive the loss of any zone. Sets of three rank as before, so their layouts are unchanged. |
| The fast path | It commits on the middle two of four followers. Reads among five still go through raft-rs, which counts their answers. |
| Closings for the feed and backups | They take two followers, and each two of the three must know each other's latest boot. Otherwise one could forget a time, as it can forget an entry. |
| `Now`, health, remnants of transactions, forced recovery | They count a majority. `status` believes a leader only on the word of two followers. |
| Deleting a copy on a full disk | All four others must have been verified. |
| The cross-check | Unchanged. Any two copies that agree will do, so two that are damaged alike still outvote the rest. |
| The cluster clock | Unchanged. It follows the metadata group, which has five voters, or three while only three or four nodes are left. |
| Standing prepares | Unchanged. If a holder and its neighbour die together, the recovery sweeps the payers' groups, and with five replicas those all serve. |

## What they cost

These are exact counts for one calm posting in the core, over all its replicas. The three columns were built alike from one tree, the first without this change and the two before it.

| | Three, before | Three | Five |
|---|---|---|---|
| Instructions | 82,429 | 82,519 | 149,939 |
| Allocations | 10.00 | 10.00 | 14.83 |
| Bytes allocated | 2,911 | 2,911 | 4,652 |
| Turns | 7 | 7 | 12 |
| Messages | 6 | 6 | 12 |
| Log writes | 3 | 3 | 5 |
| Rebuilds of raft-rs's state | 0 | 0 | 0 |

So five cost 1.82 times as much as three, where their copies alone would explain 1.67. The leader has four acknowledgements to read, and a group of five is never *stable*, so each turn looks its members up in the view.

Three pay 90 instructions more, or 0.1%, most likely for asking of each message and commit whether its group has five. A replica's state grew by one pointer, to 1,032 bytes, and its slot in the scheduler is still 1,152.
With five, the lists of members no longer fit in line, and go to the heap. That memory was not measured, and neither was latency. A consumer of the feed keeps 8 bytes more for each group, whatever the count.

## How it was checked

- The simulator's seeds from 100 million have five replicas, and let two disks of a group be at fault together. The first 1,200 all passed, with 2,539 such second faults.
- `quillmark chaos --replicas 5` has two faults of its own, `two-absences` and `two-lost-disks`. Its first run failed for a fault of the test: on six nodes a move's only possible target was given up on, the move ended as `ABORTED`, as the manual says, and the test kept asking.
- A second run passed, in which two disks were wiped at once, two were rolled back at once, two nodes were cut off, and copies were damaged.
