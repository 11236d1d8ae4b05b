# 80. A clean stop just after a zone has failed leaves without its marks

**Status:** fixed in part. It can still show where every sync takes well over 200 ms, or the machines are badly overloaded.

**Found by:** an independent check of the promises.

## How it showed

On 24 nodes, the zone with the metadata group's leader lost its power, and a node elsewhere got SIGTERM at once. After its restart 10 groups took no write for 57 s, until the zone came back. Nothing was lost. It showed in 1 round of 28, and with syncs of 200 ms it shows on 7c70588 too.

## Cause

The stop waited at most 7 s for the dead nodes to be fenced and marked, and three to four of those went by before the first edit. A node was reported only 2.5 s after its death.
Each report then lost 500 ms at each dead member of the metadata group, and its successor began at the same one. The leader looked at the reports once a second.
The rest is the metadata group's move off its dead members, which comes before their fences and takes about 15 syncs in a row.

## Fix

- A report that is new, or whose predecessor had no answer, goes to every member at once. So no dead member can hold it up.
- The leader looks 150 ms after a report names someone new.
- A node that is stopping and misses a neighbour *urges* the others, which then report a lost neighbour after 0.5 s in place of 2 s. It still takes most of a node's neighbours to fence it.
- A node that leads nothing by then may stay for 8 s.

| In the simulator, on 21 nodes | Before | After |
|---|---|---|
| The stop, with syncs of 1 ms | 3.1 to 4.6 s | 1.2 to 1.8 s |
| With syncs of 200 ms | 6.5 to 9.6 s | 5.4 to 6.3 s |

On 24 real nodes with syncs of 200 ms, the node served at once in five rounds of seven, after stops of 4.9 to 6.9 s. In the other two it did not, and the stop took over 10 s, which is past even its watchdog.
The machine had 150 to 380 runnable threads on 32 cores throughout. It has not been run on an idle one.

**What is left.** A stop must end in 10 s, and a fence takes a fixed number of syncs on other nodes, so slow enough disks defeat any such fix. The restart then waits, and loses nothing.
A record of a clean stop cannot stand in for the mark, since an old copy of the disk has one too. Fencing a member of the metadata group before that has moved could cost it the majority that lifts fences.

## Test

`a_node_that_is_stopped_as_a_zone_fails_leaves_with_its_marks`. `it_does_so_even_if_every_sync_takes_half_a_second` is expected to fail.

## Cost

One new note, to each node twice a second while a stop waits for a fence. Up to five copies of a report. While a node is being stopped, another that restarts at the same time is fenced sooner.

## Review

**The fix had a bug of its own, which is mended.** A node that was stopped just as it was cut off from its peers reported them all early. They were not urged, so they had not yet reported it,
and so did not count as live. Its word alone then shut sound nodes out. A report now says whom it names early, and such a node still counts among the neighbours of which most must agree.
`a_node_that_is_stopped_as_it_is_cut_off_from_its_peers_has_none_of_them_fenced` fails without that, and its first form passed before the fix.

By reading: a stale or repeated report can at worst raise a fence, which is safe at any time. Only reports go to every member. Marks are made and judged as before, and never leave their node.
The first test fails without the fix. On 24 real nodes with syncs of 200 ms and 150 to 350 runnable threads, every group served again in nine rounds of nine, 1.5 to 11.4 s after the restart.
Eight stops took 5.4 to 7.8 s. One took 12.7 s, and outlived even SIGKILL by 2 s, which points to the crowded kernel and not to the watchdog.
No safe way was found to close what is left.

A further reader saw the test of the early names fail without that clause. The clause only adds to the neighbours of which most must agree, so it finds no node down that was not found so before.
