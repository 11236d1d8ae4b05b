# The promises, checked a seventh time

The check is of commit d74bfbd6, which has the fixes of bugs 176 to 207, by someone who wrote none of the node. All of it was on that one build. Ids are those of [the list](promises.md).
Every node was a process of its own, with real packets dropped, on one machine of 32 cores whose load was about 220 to 840. Disks were in memory.

No acknowledged write was lost, doubled or reordered, and no answer held wrong data.
**Two of those fixes had gaps that no document named. All cost only service:**

1. **[Bug 197](../../bugs/197-reports-reach-only-the-leader.md) is fixed only for fences.** A node whose one link to the metadata group's leader is cut still waits after a clean restart, beside a node that died 12 s before (S2). The sixth check had shown that too. It became [bug 208](../../bugs/208-requests-reach-only-the-leader.md).
2. **A leader whose client port is closed does not hand over while it scrubs** ([bug 198](../../bugs/198-leader-without-a-client-port.md)). Its calls to itself count as a client's. It showed with `--scrub-every 2s`. It became [bug 216](../../bugs/216-scrubber-counts-as-a-caller.md).
3. **Nor does it if one member is dead and the other is being moved away** (bug 198). If it cannot reach its own port, that move does not end either. It became [bug 217](../../bugs/217-unreachable-leader-and-leaving-member.md).

Gaps 2 and 3 are within S1's exception (g), but not within what the guarantees now say.
What is left of bugs 80, 107, 133, 164 and 197 showed again. With 75,000 groups, [service returned very slowly](#not-settled) at that load.

## What was run

| | What | Size | Result |
|---|---|---|---|
| V | `quillmark-verifier run --cuts --rate 200 --service-timeout 40s`, with seed 16664172365801078948 | All 48 episodes; 236,648 postings | No breach |
| R | The earlier checks' recorder and checker: 21 runs, of which 4 had 20 nodes or more | 261,351 acknowledged writes | No breach outside the exceptions |
| N | The same recorder under random faults, with new seeds: 44 runs, of which 16 had 20 to 30 nodes, and the others 3 to 7 | 229,252 acknowledged writes; 101 clean stops; 49 power cuts; 45 old or empty disks; 168 sets of cut links; 13 losses of two disks | Gap 3, bug 197, and [alarms](#alarms) |
| M | A second load in every run of N, with an exact model of all six operations | 284,453 writes; 42,826 aborts; 223,634 reads; 3,636 copies of accounts compared | No breach |
| P | Short checks, one or more for a promise | About 50, and 13 restarts beside a dead node | All held |
| B | Reproductions of bugs 1 to 76, with the 54 that the sixth check left out | 112, once each | 108 held, 3 could not be staged, and 1 is [out of date](#alarms) |
| F | The testers' stagings of bugs 181, 182, 194 to 202, and 205 to 207, and 24 of the project's tests of bugs 177 to 207, on real processes | Once each | Gap 1. See also [the alarms](#alarms) |
| K | Stagings of what is open: bugs 80, 107, 133 and 164 | Once or twice each | All showed |

Six runs of N had the faults behind bugs 176, 177, 180, 187, 198 and 202: returns during a repair, a death beside a drained node, crashes during `keep-copy`, forgotten connections, and closed client ports.
N also had pauses, lost packets, reset connections, slow syncs, full disks, drains, retirements, a scrub every few seconds, disks put back to a parting, and faults during `recover`.
A power cut there is an ext4 that is shut down without a flush. R and N together watched 19,843 removals and compared 15,294 copies. The checker caught all eight lies that were planted in a record, and a rollback of every disk.

## The verdicts

"Held" means in these runs, and within the promise's exceptions.

| Id | Verdict | Evidence |
|---|---|---|
| B1 | Held | N's power cuts, on 5 and 20 nodes, and V. |
| B2 | Held | V, R, N and M. |
| B3 | Held | 880,629 answers in R and N were in an order that real time allows. Also V and M. |
| B4 | Held | V, R, N and B. |
| B5 | Not checked; **broken** by the project's own figures | The machine was too crowded to measure it. |
| B6 | **Broken** by what is left of [bug 133](../../bugs/133-flood-of-calls.md) | K: 120,256 of 128,000 calls had no answer by their deadline. It held on pipelines, in P and R. |
| B7 | Held | None of 21,328 late writes ran in R and N, leaving aside the runs whose clocks jumped. F, for bugs 195 and 205. |
| B8 | Held | V, R, N and M. |
| B9 | Held, but for [one starved run](#not-settled) that was ended first | Service returned in every other run, though [some were slow](#alarms). |
| B10 | Held | V, R and B, and N's old and empty disks. |
| B11 | Held | All 490,603 acknowledged writes of R and N were read back from every copy. Also M, and F for bugs 180 and 199. |
| B12 | Held | P, V and B, and F for bugs 194 and 207. |
| B13 | Not checked | The most was 45,000 nearly empty replicas on a node in N, and 30 nodes. |
| B14 | Held | P: no election beside five hot groups and 2,000 removals. |
| L1 | Held | M, P and V. |
| L2 | Held | M and P. |
| L3 | Held | R, N and M. |
| L4 | Held | 188,992 resent writes in R and N. Also M. |
| L5 | Held | 50,145 writes were answered again in R and N, and 34,179 in M. |
| L6 | Held | P, after a move and a crash. |
| L7 | Held | 76,302 writes were only refused in R and N. Also M. |
| L8 | Held | R, N and M. |
| L9 | Held | R and N. |
| L10 | Held | M and P. |
| L11 | Held | P. The size of reply batches was not measured. |
| L12 | Held | V, B for bug 29, and F. |
| L13 | Held | R, N and M, and B for bug 37. |
| L14 | Held | P, as a node died, and B for bug 58. |
| L15 | Held | V and R. |
| L16 | **Broken** by what is left of [bug 107](../../bugs/107-jump-returns.md), which its exception admits | K: after a jump of 80 s, writes were refused for the 44 s that were watched once the true time got there. It held in R. |
| L17 | Held | P and B. |
| L18 | Held | P, with both clients, and B. |
| M1 | Held | P and V. |
| M2 | Held | R, N and V. |
| M3 | Held, but for gap 3 | 4,367 moves ended in R and N. In gap 3 the move ended only once the port was open. |
| M4 | Held | P. No repeat was as late as an hour. |
| M5 | Held | P, R and N. |
| M6 | Held | V, as far as can be seen from outside. |
| M7 | Held | P, R and M. |
| M8 | Held | P. |
| S1 | **Broken** by what is left of bug 197 | In 3 of N's 7 runs with cut links, on 5, 7 and 21 nodes, groups with two connected members stopped behind a fence. In each, the neighbour reached no member of the metadata group that reached its leader. On 21 nodes the fenced node did, which the guarantees say is enough. |
| S2 | **Broken** by gap 1, and by what is left of [bug 80](../../bugs/80-clean-stop-as-a-zone-fails.md) | F: 7 groups of 7 waited, in three runs of three. K: with syncs of 600 ms, 16 of 32 did. It held in R and N, and in P for bug 202. |
| S3 | Held | V, R and N, and F for bugs 178, 179 and 203. |
| S4 | Held | V, R and N. |
| S5 | Held | P, R and N. |
| S6 | Held | P, R and N. |
| S7 | Held | P and R. |
| S8 | Held | P, N and B. |
| S9 | Held for a killed process | P: within 0.13 s. A silent death was not timed. |
| S10 | Held | No node crashed or exited unasked in V, R or N. |
| S11 | Held | P and B, and the end of N's runs, some with `--memory 256MiB`. |
| D1 | Held | V, R and N. |
| D2 | Held | V, R and N. |
| D3 | Held | V, R and B. |
| D4 | Held | P. |
| D5 | Held | R, B and F. |
| D6 | Held | V and B. |
| D7 | Held | P and B. |
| D8 | Held | P and B. |
| D9 | Held | P and B. |
| D10 | Held | P and B. N filled a disk 38 times, and lost nothing. |
| D11 | Held | P. Another format was not tried. |
| D12 | Held | P, B and F. |
| D13 | Held | P, R, B, and F for bug 201. In N, 13 losses of two disks during moves, with a fault during `recover`, lost no write. |
| O1 | Held | P. An interrupted `init` was not tried. |
| O2 | Held | P, R and N. It was not judged while clocks jumped, when `status` did succeed beside groups that answered nothing. |
| O3 | Held | R and N, but for two starved runs. |
| O4 | Held | R and N. |
| O5 | Held | R and N. |
| O6 | Held | P, N, and F for bug 177. |
| O7 | Held | B, for bug 35. |
| O8 | Held | P, R and B. |
| O9 | Held | P, for `cluster destroyed`. |
| O10 | Held in part | P. Bug 33's large map could not be staged. |
| O11 | Held in part | The verifier was seen to pass. `chaos` and `bench` were not part of this check. |
| K1 | Held | R, V and B, and F for bugs 182 and 200. |
| K2 | Held | R and V. |
| K3 | Held | R and B. |
| K4 | Held | P, R and B. |
| K5 | Held | P and R. |
| K6 | Held | R, and F for bug 206. |
| K7 | Held | P. |
| K8 | Held | B, for bugs 24 and 25. |
| K9 | Held | P, and F for bug 181. |
| T1 | Held | P and B. |
| T2 | Held | P. |
| T3 | Held | P and B. |
| T4 | Held | P, with 2,000 connections of rubbish, and B. |
| T5 | Held | P and B. |
| T6 | Held in part | P. That nodes store no S3 keys was not looked at. |

## Not exercised

- `chaos`, latency, full groups at full scale, 60 nodes, true power loss, S3, delay between nodes, upgrades, and votes, which cannot be seen from outside.
- The particular stagings of bugs 183, 186, 188, 189 and 191, and of bugs 77 to 175 but for those in K.

## Not settled

- **Five nodes with 75,000 groups had not settled seven minutes after their faults ended,** at a load of about 500 to 700. The nodes' log threads mostly waited for a core, and the nodes said that their logs had stalled. The run was ended before its record was checked.
  That seed was run twice more, with and without its scrub, as the load fell from about 450 to 220. Both settled, in about three minutes, when the threads got their cores. One was checked, and had no wrong answer. The totals leave these three out.
- **Bug 164 is not rare under N.** 19 runs ended with copies shelved. Two were watched for a minute more, and none went: 142 copies of 30 groups on three nodes with no spool, and 12 on five nodes. One of the sixth check's runs had 114.
- **With 640,000 groups, moves of 53,000 groups each timed out** at the metadata group, once ten times in a row, at a load of about 700. So bug 33's reproduction was not staged in three tries.

## Alarms

- **Six runs of N had groups that took no write for 15 to 25 s, or outlasted `cluster wait`.** Five shared one share of the processor with each other, by the checker's mistake, and the recorder was starved too.
  In the sixth, at a load of about 800, the log threads were measured to wait for a core most of the time. Their records had no wrong answer. Each seed passed once it had a share of its own, or a lower load.
- **`clients/dispute_hides_a_copy` fails,** since it follows the manual's steps from before bug 17's fix. The present steps read all three copies.
- **Bug 199's staging stops** where `cluster destroyed` now refuses the disk with the last writes. That is the fix.
- **Bug 204's test failed** with an installed Python client from before that fix, and passed with this commit's.
- **Two more reproductions were not staged.** That of bug 40 made too few writes, and the cluster of one of bug 1's did not become ready. The sixth check could not stage them either.
- **One run of N ended on an error of the script,** and passed once that was mended.
