# 118. Writers and readers together took a small node past `--memory`

**Status:** fixed.

**Found by** the second reader of [bug 68](68-reader-exhausts-memory.md), on real processes.

## How it showed

Twenty-four callers wrote large values, while another opened hundreds of connections, asked for 8 MB of reads on each, and left them unread.
A node with 256 MiB used 340 to 520. With the writers alone it used under 200. In one run each, nodes with 512 MiB and 1 GiB used 373 and 566.

## Cause

- An applier gathered the results of all the reads of a turn before it passed any on, and nothing counted them meanwhile. A read of 200 bytes can bring 1 MB.
- The shares came to more than the whole: 272 MiB of 256, and 1,044 of 1,024. The check at the start left out the map, and let the replicas take everything.
- The allocator keeps freed pages for about 10 s, and results that are made and then dropped leave many.

## Fix

- An applier passes its replies on after each MiB (`replica/apply/run.rs`).
- The store gets what the other shares leave, after 48 MiB for the program and a thirty-second part for slack, but never over three quarters. Where that would be under a fifth, the others all shrink alike (`node/memory.rs`).
- A node refuses to start unless its replicas and the map leave 192 MiB.
- A thread watches the resident size (`cli/allocator.rs`). Within an eighth of the limit, or within 256 MiB of it, pages go back to the system as they are freed, until the node has stayed clear of that for a minute.
  Any other node keeps its pages as before, since [pages that come and go](../investigations/hidden-stalls.md#huge-pages-that-come-and-go) have caused stalls.

The same load now leaves the node at 166, 174 and 174 MiB. In a run between those, the version before used 402.

## Test

`the_smallest_node_stays_within_memory_beside_writers_and_replies_that_are_not_read` fails without the fix. Also `the_results_of_many_reads_are_not_all_held_at_once`,
`all_shares_at_once_fit_whatever_memory_is_accepted` and `memory_that_holds_the_replicas_but_not_the_map_is_refused`.

## Cost

| With a `--memory` of | 256 MiB | 512 MiB | 1 GiB | 8 GiB |
|---|---|---|---|---|
| The store's share before, in MiB | 64 | 128 | 468 | 5,844 |
| And now | 51 | 102 | 368 | 5,408 |

At 256 MiB every other share is 28% smaller too. Some nodes that used to start are refused: 240,000 replicas of 400,000 groups need 710 MiB, and needed 469.
A node that is near its limit, as the smallest always is, pays for a system call whenever it frees pages. Neither that nor the smaller cache has been timed.
The watching thread wakes about 30 times a second at most, and once a second on a node with 8 GiB to spare.

What [bug 68](68-reader-exhausts-memory.md#cost) lists as not counted still is not, nor is the second copy of a map that is being fetched. They must fit in the slack, and in shares that are not full.

## Review

A tester ran the first script again, and the node used 160 MiB.

- **The fix had taken most of a large node's slack.** The store got all that the other shares left, so a node of 470 GiB kept about 3% for the allocator's waste, where it had kept a quarter.
  The test that forbade this had been merged into one that did not. The old bound on the store is back, and so is `the_shares_leave_some_memory_over`. No node that large was run.
- Three nodes of 256 MiB with 40,000 groups ran on the build before, and are now refused, with the message that they need 276. The directory was unchanged, and with 276 MiB they started and had their data.
  The manual's steps for an upgrade now warn of it.
