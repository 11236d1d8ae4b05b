# 960. A run of `quillmark chaos` failed while it verified the same copies for the fifth time

**Status:** open. The run counts as failed. It was examined by a model-made reading of its logs and of the code, and was not repeated. No limit was changed.
[A later search](#whether-a-repair-can-be-lost) found no way to lose a repair, and added the lines that the logs lacked.

**Found by:** `quillmark chaos --duration 30m`, seed 727037576, at 67720940, in the `quick` build, on 32 cores at a load average of 110 to 240.
It stopped after 1,177 s with "moves or rebuilds left stuck: node 7 has not proved group 0 in 2.0s". Every count of safety was 0.

The logs show slow verifications, and no move that was stuck. They do not show what became of two damaged copies, so **that nothing was stuck is likely, and not proved.**

## What the check demands

`await_whole` in `crates/lab/chaos/src/faults/mend.rs` must see four good rounds in a row. A round asks every node whether anything waits or moves and whether their maps agree.
Only if all is well does it go on to verify (or "prove") each copy that the run has damaged, one after another, in the order of their groups.
A verification reads the whole copy. A copy that turns out sound stays on the list, and is read again in every round.

The limit is 62 s for 1,000 groups (60 s, and 1 s for each 500). After it, the first round that fails ends the run. A verification may last until the limit, or for 2 s if that is longer.

## What happened

The wait began at 1,114.0 s, so its limit fell at 1,176.0 s. The last move that the run had asked for, of group 0 from node 6 to node 1, ended at 1,117.0 s.
The list included copies of the three hot groups. The timeline records only verifications that take over 2 s.

| Round | Began to read group 0 | Group 0, node 7 | Group 333, node 7 | Group 666, node 3 | Outcome |
|---|---|---|---|---|---|
| 1 | 1,117.9 s | 4.8 s | 4.3 s | 4.7 s | It failed, rightly, since it found six damaged copies. |
| 2 | 1,137.5 s | 5.3 s | 2.9 s | 3.0 s | Not recorded |
| 3 | 1,150.9 s | 3.0 s | 7.0 s | 2.7 s | Not recorded |
| 4 | After 1,165.1 s | 2 s at most | 2.6 s | 2.6 s, until 1,173.9 s | Not recorded |
| 5 | 1,175.1 s | Given up after 2.0 s | | | The violation |

- **What was unfinished was the fifth verification of group 0 on node 7.** That node had answered the same request four times in this wait, three of them in more than 2 s.
- Each of the five rounds reached the verifications. So each time every node was ready, no group waited or moved, and the maps agreed.
- The eleven recorded verifications took 42.9 s of the 63.1 s. No log reports a failed verification of those three copies. They were on the list for a wrong filter (group 0) and wrong heads (333 and 666).
- The six damaged copies were of groups 132, 430, 433, 783 and 992 on node 7, and 134 on node 3. Each node began to replace its copy within 0.9 s, the last at 1,137.3 s. The end of a replacement is not logged.
- Clients got 126,917 answers during the wait. Of the 12 moves that began when it ended, the last finished 4.0 s later.
- The eleven waits before this one took from 14 to 40 s each.

If rounds 2 to 4 were good, the fifth was the last that was needed, and the wait would have needed about 10 s more. That fits the logs, but so do three failed rounds, since they all ended before the limit.

## What was not traced

- **Groups 903 and 437 on node 7.** Both were made to lose an overwrite, and failed their verifications at 1,108.1 s and 1,109.8 s, about when node 5 began to stop.
  Unlike that node's nine other copies that failed, neither has a line that says that it is being replaced, and the timeline has no later move of either.
  A copy that a snapshot replaces before it is stopped, or that the rebalancer moves away, would leave no such line. Neither would a repair that is stuck, which would have failed rounds 2 to 4.
  The stored data was not opened to tell these apart.
- **Why a verification took up to 7 s.** The hot groups grow throughout a run, and the machine was overloaded. The copies' sizes and the threads' waits were not recorded.
- **Whether the fifth verification would have ended.** It was cancelled.

The run covered 1,178 s of its 1,800. After such a violation it skips the last wait, and with it the last look at damaged copies and `confirm_removals`.
So "0 groups that did not recover" does not settle the first point, as a group serves with two sound copies.

## Whether a repair can be lost

The run's data was gone by then, so the two copies stay untraced. A model-made reading of `node/integrity/repair.rs` and of what it calls found no way in which another node's stop loses a repair.

- The mark on the copy is the only record of the work, and the node looks at every marked copy again after at most 30 s, or at once when a member comes or goes. Only a replacement, a removal or a sound verification lifts the mark.
- A question to another node ends when its connection does, or at most 5 s after that node has fallen silent. The next voter is then asked.
- A copy that is out of service and gets no snapshot returns to service, and is not taken out again for 50 s, or 600 s if its group had a leader. It borrows records meanwhile. That is a delay, and it follows the line that these two copies lacked.

**The missing line has an ordinary cause.** The next write that uses a lost overwrite has another result than on the other replicas. They outvote the copy, whose replica then asks for a snapshot by itself. That wrote nothing to the log.

[A trial on three real nodes](960-random-stops.patch) damaged 12 copies on one node under load, half of them by a lost overwrite, and verified them. Within 350 ms another node was killed, stopped cleanly or paused, for up to 3 s.

| In 45 rounds, at a load average of 100 to 240 | |
|---|---|
| Copies damaged, and replaced | 540 and 540 |
| The longest time from the verifications until all 12 were sound | 6.3 s |
| Failed verifications that were logged | 453 |
| Copies that the repair took out of service, with its line | 274 |
| Copies that were outvoted | 269 |

So about 180 copies left just the trace that groups 903 and 437 did, and all of them were replaced.

A first form of the trial also had eight writers put 8 KiB values into one of those groups without a pause. It failed in its twelfth round, when the verifications outlasted the harness's 55 s.
That group's growth is the likely cause, and was not measured: the rounds had lengthened from 1 s to 33 s, and its last replacement took 26 s where the others' took 3 s at most.

## What has changed

- A node logs that a copy has been outvoted, and that a snapshot has replaced an unfit copy or that one has been removed.
- The timeline records each round of the wait, why it failed, and when each damaged copy was found gone.
- `a_repair_ends_though_a_node_that_it_asks_falls_silent` and `a_repair_ends_though_a_node_stops_once_the_copy_is_out_of_service` stage both moments. They fix nothing, and would fail before this only for the missing lines.

## What remains

The wait still verifies every sound copy on its list four times, and the hot groups grow throughout a run. So a long run on an overloaded machine can fail in the same way again.
In a run of 150 s at a load average of 240 to 460, which passed, one good round took up to 4.9 s though the hot groups were still small.
The check could verify a sound copy once in a wait, and not in every round. That changes a fault test, so it needs [a second reading](../checks/changed-tests.md).
