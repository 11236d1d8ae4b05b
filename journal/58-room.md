# Placement weighs bytes and capacity

**Status:** in use. [The manual](../docs/operating/troubleshoot.md#a-disk-is-filling) has the marks.

**Problem.** Placement counted replicas, and knew of a disk only that it was full, which is when its groups refuse writes. Three runs on six nodes in three zones showed the cost:

| Run | Quiet writes refused, before |
|---|---|
| A zone stays away, with disks of 1 GiB two thirds full. Repair filled the other four. | 100% |
| One disk of 400 MiB among others of 1,600, under 1,500 writes of 8 kB a second | 50% |
| Disks of 1 GiB, and one account that is offered 20 MB a second | 75% |

## Decisions

**A few numbers for each node, and no size for each group.** Hashing makes groups alike, but for those with a large account. So a node reports its bytes, its free space, its
count of copies and its largest accounts. The store gets those from its list of files, as a file whose first and last key are in one account belongs to it. No write pays for that.
A size for each group would be 240,000 numbers from each node. Bytes alone would have a merchant's neighbours moved off in vain, and then the merchant to a disk that it fills.

**Capacity is what the data could grow to,** and not the size of the file system. Otherwise a cluster on a laptop that is 85% full of other files would never repair.

**Reports are asked for, and not kept in the map.** A node reports unasked only while its disk is filling. In the map, reports would be an edit a second and a new stored format.
In heartbeats they would reach only neighbours, and passing them on would grow with the square of the nodes.

**Relief goes only to a much emptier disk,** and begins at 60%. A disk then keeps a share that suits its size, and nothing can move back. Shares in proportion
to capacity from the start would move replicas in every cluster with unequal disks, however empty. A single mark at 80% leaves the small disk about 10 s.

**An account is refused, and not its group.** A node's heartbeat names the accounts, and leaders refuse them. While no neighbour is short of room a leader looks at one flag,
where it used to look up three voters twice. The group counts as serving: a merchant may stay refused for days, and that must not block a rolling restart.

**A third zone gives way to a disk that is about to refuse writes.** That costs some groups their safety from one zone's loss, which `status` says. Refusing would stop them for certain.

## Figures

All runs were on 32 cores that other work shared, with the data in memory. A write is missed if it is refused or takes over 1 s, so at a load average of over 100 some were missed before any disk filled.

These are the shares that were missed in the 30 s that each run judges:

| Run | First version | With the lasting size | With lower marks on small disks, at a load of 170 | Final, at a load of 100 to 150 |
|---|---|---|---|---|
| A zone away | 0% | 0% | 0% | 0% |
| The small disk | 0% | **1.7%** | **0.13%**, and 36 to 78% before any disk filled | 0% |
| The growing account | **5.9%** | 0% | 0% | 0% |

The last two columns place alike. In the final runs no write was missed at any time. Repair left the disks at 70 to 75% of their size, the small disk ended with 980 of its 3,000 replicas,
and the account was refused at 641 MiB. In the two runs before, the machine was so slow that the account never reached its mark. Each figure is one run.

A step that finds nothing to move, in ms, at best of seven, with 80,000 groups for each node and three zones:

| Nodes | At rest | All disks at 70% | One zone at 85%, and the others at 30% | A zone away, and no room |
|---|---|---|---|---|
| 250 | 0.1 | 0.5 | 2.8 | 2.9 |
| 500 | 0.3 | 1.1 | 4.8 | 5.6 |
| 1,000 | 0.9 | 3.0 | 11.7 | 12.3 |
| 2,000 | 1.5 | 4.8 | 27.8 | 26.8 |

## What failed

- **Free space as it is.** Compactions take up to 90 MB of a small disk for seconds. That sent replicas across zones and back. Placement now goes by the most that was lately there, and refusals by the least.
- **That memory without a bound.** In the simulator a disk that had just shrunk passed for empty for 20 s, and repair filled it. No more than the reserve is now taken to come back.
- **Moving a large account wherever it fitted.** It went to an equal disk, which it filled, and 5.9% of quiet writes were refused. It now needs a disk that it leaves half empty.
- **Judging what is large by one node's average.** A disk that had been relieved of all else no longer named its merchant, which then moved as an ordinary group. A property test found that.
- **Evening out up to the giver's level.** It fed a disk that relief emptied again. It now stops at 55%.
- **Demanding a much emptier disk even at the last mark.** Replicas left their zone although it had room, and were then brought back.
- **The same marks on a small disk.** Steps of compaction that ran together took all that was spare, and the disk was full for moments. They now share what is spare, and a small disk's marks are lower.

## Limits

- A node that takes replicas takes their leaderships too, so a large disk's node leads more.
- Writes of 8 kB wait up to half a second while compaction is behind. With the small disk that was the p99 from the 50th second on. With equal disks it was so in 3 spells of 5 s out of 22.
- During a bulk load, equal disks of 1 GiB differed by enough to have up to 20 of their 270 replicas moved.
- Sizes count overwritten values until they are merged away, so repair may stop sooner than it must, and go on later.
- No disk over 2 GiB, and no real disk, was filled.
