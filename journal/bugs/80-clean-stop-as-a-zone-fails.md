# 80. A clean stop just after a zone has failed leaves without its marks

**Status:** fixed in part. Where every sync takes well over 200 ms, it can still show if the metadata group needs the stopped node for its majority. With syncs of over a second it can for any node.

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

A stop must end in 10 s, and a fence takes a fixed number of syncs on other nodes, so slow enough disks defeat any such fix. Fencing a member of the metadata group before that has moved could cost it the majority that lifts fences.

### Partings

So a node that still lacks a mark after 4 s *parts* from the absent disks (`recovery/parting.rs`). That takes one sync, on its own disk.

1. It shuts them out for the rest of its boot, and stores that behind everything else in its log, with the floors that they had set. Any copy that has this record has every promise that this boot made to them.
2. But a later boot may have made more, and its disk then been put back. So the record counts in a group only if another member, the *witness*, says that its present process has met that boot and this one, and none between.
   Every boot in between would have needed the witness's answer in order to speak. A witness that has restarted says nothing.
3. That holds only if both were among the group's three oldest members, and the witness was not fenced. The node marks no witness after it has parted.
4. As with a mark, the map must be known to be current.

The clause went through [the model](../checks/recovery-model.md#partings) first. In the simulator, on 21 nodes with syncs of 500 ms, a node outside the metadata group then served again in 16 seeds of 16, within 11 s of being ready.
On five real nodes with syncs of 600 ms, one was killed and another stopped at once. After its restart 670c927 failed 11 writes of 40 in its one run, and this build none in three. That staging is not among the tests.

### What is left

**The metadata group may need the stopped node.** Let A be stopped, C be dead, and B be the third member, or let B and C each stand for two of five. If the group has not yet moved off C, it has no majority without A, so nobody can call the map current.
A's replicas then wait for C, and so does every edit of the map. Nothing is lost. In the simulator that was so for each of the seven seeds that stopped a member.

The fourth condition cannot just be dropped there. Take a second history: after the stop B is cut off, A restarts and goes on with C, and B is declared destroyed and replaced. Much later A's disk is put back to its parting, and reaches only B, which still runs.
A and B have the same state and messages in both histories. If they serve in the first, they undo edits in the second, which today they cannot. With five members the second history needs two such disks, so a weaker condition might be acceptable there.
It would also have to show that no move has gone on unseen, and the model has only three voters. That was not attempted.

A parting also comes too late if syncs take over a second, and counts for nothing in a group whose third member has restarted since.

Two commands now stand on either side of it. `cluster safe-to-stop` refuses such a stop from the moment of the failure, and `cluster trust-disks` ends the wait and gives up no disk. The rule itself is unchanged.

## Test

`such_a_stop_is_not_called_safe_and_trust_ends_the_wait_that_follows_it` has both commands.
`a_node_that_is_stopped_as_a_zone_fails_leaves_with_its_marks`. `one_outside_the_metadata_group_serves_again_though_every_sync_takes_half_a_second` fails without partings, and `sim/staged/partings.rs` has their safety, as the planted bug `witness-any-parting` shows.
`it_does_so_even_if_every_sync_takes_half_a_second`, which may stop a member of the metadata group, is expected to fail.

## Cost

One new note, to each node twice a second while a stop waits for a fence. Up to five copies of a report. While a node is being stopped, another that restarts at the same time is fenced sooner.

Partings add two notes to protocol 7, and a value to format 8. A disk that comes back in the last seconds of such a stop is ignored by the stopping node until that has restarted.

## Review

This is from before partings.

**The fix had a bug of its own, which is mended.** A node that was stopped just as it was cut off from its peers reported them all early. They were not urged, so they had not yet reported it,
and so did not count as live. Its word alone then shut sound nodes out. A report now says whom it names early, and such a node still counts among the neighbours of which most must agree.
`a_node_that_is_stopped_as_it_is_cut_off_from_its_peers_has_none_of_them_fenced` fails without that, and its first form passed before the fix.

By reading: a stale or repeated report can at worst raise a fence, which is safe at any time. Only reports go to every member. Marks are made and judged as before, and never leave their node.
The first test fails without the fix. On 24 real nodes with syncs of 200 ms and 150 to 350 runnable threads, every group served again in nine rounds of nine, 1.5 to 11.4 s after the restart.
Eight stops took 5.4 to 7.8 s. One took 12.7 s, and outlived even SIGKILL by 2 s, which points to the crowded kernel and not to the watchdog.
No safe way was found to close what is left.

A further reader saw the test of the early names fail without that clause. The clause only adds to the neighbours of which most must agree, so it finds no node down that was not found so before.

### Review of partings

A tester who had not written them found **one hole, which is mended**: [bug 191](191-mark-hides-a-parting.md).

- **The model.** No earlier search was narrowed. The new ones were narrow, and [are now wider](../checks/recovery-model.md#partings). None had both a move and a clone, and that search failed at first.
  Its sequence cannot happen on real nodes, by reading: it needs a member to learn of a commit without a message.
- **Five real nodes,** under a checked load, before bug 191 was mended. Only the link between B and A was cut, so A lived and no fence came, and B was stopped. It served again within 2 s of its start, also from a copy that was taken in the middle of its stop.
  After a later boot had committed with A alone, the copy with the parting stayed silent: put back, as a clone beside that boot, after the witness had restarted, and after a second parting.
  So did B when its witness came back on an old or an empty disk, and so did a boot that reached all but the witness. Each was staged once. None of 20,698 acknowledged writes was lost, and no answer was wrong.
- **By reading,** a witness that has itself been cloned, and has not yet exited, can vouch for a copy that it should not. That is a second disk at fault, and its answer alone is as misleading without partings.

Not tried on real nodes: partings together with moves, and slow syncs.
