# The promises, checked a sixth time

The check is of commit ab4c8227, by someone who wrote none of the node. All of it was on that one build. Ids are those of [the list](promises.md).
Every node was a process of its own, with real packets dropped, on one machine of 32 cores whose load was about 90 to 580. Disks were in memory.

No acknowledged write was lost, doubled or reordered, and no answer held wrong data.
**Two new bugs showed, and both cost only service:**

1. **Requests to the metadata group are not relayed.** If a node cannot reach that group's leader, a neighbour that reaches only this node is fenced though their groups need it (S1), and the node's own marks count for nothing after a restart (S2). That is [bug 197](../../bugs/197-reports-reach-only-the-leader.md).
2. **On four nodes of which one is drained or full, a dead member of the metadata group is never fenced,** so a later restart stops half of the groups (S2). That is [bug 202](../../bugs/202-no-seat-no-fence.md).

What is left of bugs 80, 107 and 133 showed again. Bug 164's reproduction passed once, but two runs of N ended with one or two copies shelved.

## What was run

| | What | Size | Result |
|---|---|---|---|
| C | `quillmark chaos --rate 300 --groups 300`: 3 minutes on 5 nodes with seed 2377765456, and 2 on 20 with seed 3623661027 | 123,165 acknowledged writes; 798 removals; 52 faults | Passed |
| V | `quillmark-verifier run --cuts --rate 200 --service-timeout 40s`, with seed 6779895045254710497 | All 48 episodes; 205,392 postings | No breach |
| R | The earlier checks' recorder and checker: 33 runs, of which 9 were of its large clusters | 391,457 acknowledged writes | No breach outside the exceptions |
| N | The same recorder under new random faults: 51 runs, of which 19 had 20 to 30 nodes, and the others 3 to 7 | 353,207 acknowledged writes; 149 clean stops; 68 power cuts; 88 old or empty disks; 190 sets of cut links; 15 losses of two disks | Bug 197 |
| M | A second load in every run of N, with an exact model of all six operations | 597,167 writes; 86,328 aborts; 381,041 reads; 4,197 copies of accounts compared | No breach |
| P | Short checks, one or more for a promise | About 50, and 13 restarts beside a dead node | Bug 202 |
| B | Reproductions of fixed bugs, mostly of consensus, membership and durability | 58, once each | 56 held, and 2 could not be staged |
| K | Stagings of what is open: bugs 80, 107, 133 and 164 | Once each | All but 164 showed |

N also had pauses, lost packets, reset connections, slow syncs, full disks, drains, retirements, `keep-copy`, a scrub every few seconds, disks put back to a parting, faults during `recover`, and two runs with 75,000 groups.
A power cut there is an ext4 that is shut down without a flush. R and N together watched 40,112 removals and compared 22,332 copies. The checker caught all eight lies that were planted in a record, and a rollback of every disk.

## The verdicts

"Held" means in these runs, and within the promise's exceptions.

| Id | Verdict | Evidence |
|---|---|---|
| B1 | Held | N's power cuts, on 3 to 20 nodes, and C and V. |
| B2 | Held | C, V, R, N and M. |
| B3 | Held | 1,348,868 answers in R and N were in an order that real time allows. Also C, V and M. |
| B4 | Held | C, V, R, N and B. Both weaker exceptions showed in R: with a clone, and after a wrong `cluster destroyed`. |
| B5 | Not checked; **broken** by the project's own figures | The machine was too crowded to measure it. |
| B6 | **Broken** by what is left of [bug 133](../../bugs/133-flood-of-calls.md) | K: 113,861 of 128,000 calls had no answer by their deadline. It held on pipelines, in P and R. |
| B7 | Held | None of 33,163 late writes ran in R and N, leaving aside the runs whose clocks jumped. |
| B8 | Held | C, V, R, N and M. |
| B9 | Held | Service returned in every run, though [some were slow](#alarms). |
| B10 | Held | V, R and B, and N's old and empty disks. |
| B11 | Held | All 744,664 acknowledged writes of R and N were read back from every copy. Also M. |
| B12 | Held | P, V and B. |
| B13 | Not checked | The most was 45,000 nearly empty replicas on a node, and 30 nodes. |
| B14 | Held | P: no election beside five hot groups and 2,000 removals. |
| L1 | Held | M, P and V. |
| L2 | Held | M and P. |
| L3 | Held | R, N and M. |
| L4 | Held | 268,621 resent writes in R and N. Also M. |
| L5 | Held | 76,243 writes were answered again in R and N, and 74,160 in M. |
| L6 | Held | P, after a move and a crash. |
| L7 | Held | 99,803 writes were only refused in R and N. Also M. |
| L8 | Held | R, N and M. |
| L9 | Held | R and N. |
| L10 | Held | M and P. |
| L11 | Held | P. The size of reply batches was not measured. |
| L12 | Held | V, and B for bug 29. |
| L13 | Held | R, N and M. |
| L14 | Held | P, as a node died. |
| L15 | Held | V, and R, where one run had all clocks jump back and forth while 9,540 writes were resent. |
| L16 | **Broken** by what is left of [bug 107](../../bugs/107-jump-returns.md), which its exception admits | K: after a jump of 80 s, writes were refused for the 43 s that were watched once the true time got there. It held in R. |
| L17 | Held | P. |
| L18 | Held | P, with both clients. |
| M1 | Held | P and V. |
| M2 | Held | R, N and V. |
| M3 | Held | 8,843 moves ended in R and N. |
| M4 | Held | P. No repeat was as late as an hour. |
| M5 | Held | P, R and N. |
| M6 | Held | C and V, as far as can be seen from outside. |
| M7 | Held | P, R and M. |
| M8 | Held | P. |
| S1 | **Broken** by [bug 197](../../bugs/197-reports-reach-only-the-leader.md) | In 4 of N's 5 runs with cut links, groups with two connected members stopped while a member was fenced. Two of those runs and a staging were traced to it. |
| S2 | **Broken** by bugs 197 and 202, and by what is left of [bug 80](../../bugs/80-clean-stop-as-a-zone-fails.md) | K: on four nodes with syncs of 600 ms, 16 of 32 groups waited. It held in R, and in N's 75 restarts beside a dead node during moves. |
| S3 | Held | V, R and N. |
| S4 | Held | V, R and N. |
| S5 | Held | P, R and N. |
| S6 | Held, but for [one stop](#seen-once) | P, R and N. |
| S7 | Held | P and R. |
| S8 | Held | P and N. |
| S9 | Held for a killed process | P: within 0.03 s. A silent death was not timed. |
| S10 | Held | No node crashed or exited unasked in C, V, R or N. |
| S11 | Held | P, and the end of N's runs, some with `--memory 256MiB`. Bugs 118 and 165 were not staged. |
| D1 | Held | C, V, R and N. |
| D2 | Held | C, V, R and N. |
| D3 | Held | V, R and B. |
| D4 | Held | P. |
| D5 | Held | R and B. |
| D6 | Held | V, R and B. |
| D7 | Held | P, R and B. |
| D8 | Held | P and B. |
| D9 | Held | P and B. |
| D10 | Held | P and B. N filled a disk 39 times, and lost nothing. |
| D11 | Held | P and V. Another format was not tried. |
| D12 | Held | P and B. In N no sound copy was replaced, but by `keep-copy`. |
| D13 | Held | P, R and B. In N, 15 losses of two disks during moves, with a fault during `recover`, lost no write. |
| O1 | Held | P. An interrupted `init` was not tried. |
| O2 | Held | P, R and N. |
| O3 | Held | R and N. |
| O4 | Held | R and N. |
| O5 | Held | R and N. |
| O6 | Held | P. |
| O7 | Held | B, for bug 35. |
| O8 | Held | P and R. Bug 158 was not staged. |
| O9 | Held | P, for `cluster destroyed`. |
| O10 | Held | P. |
| O11 | Held in part | `chaos` and the verifier were seen to pass, and the verifier to exit with 3. `bench` was not run. |
| K1 | Held | R and V. |
| K2 | Held | R and V. |
| K3 | Held | R. |
| K4 | Held | P and R. |
| K5 | Held | P and R. |
| K6 | Held | R. |
| K7 | Held | P. |
| K8 | Held | B, for bugs 24 and 25. |
| K9 | Held | P. |
| T1 | Held | P. |
| T2 | Held | P. |
| T3 | Held | P. |
| T4 | Held | P, with 2,000 connections of rubbish. |
| T5 | Held | P. |
| T6 | Held in part | P. That nodes store no S3 keys was not looked at. |

## Not exercised

- Latency, full groups at full scale, 60 nodes, true power loss, S3, delay on links, upgrades, and votes, which cannot be seen from outside.
- Most reproductions of the clients, backups, security and the store, and the particular stagings of bugs 77 and later, but for those in K.

## Seen once

- **A stop took over 10 s,** on 20 nodes at a load of about 400. The node logged that it was stopping after 7.4 s, and had not exited 3 s later. Another run took 5 s for that last step.

## Alarms

- **Six runs of N, at loads of 350 to 580, had groups that took no write for 15 to 25 s.** The recorder was starved too, and nodes reported stalled logs on disks in memory. All groups served later, and each scenario passed when it was repeated at a lower load.
- **Moves of 75,000 groups outlasted a wait of 60 s** once. They never stood still, and ended.
- **Three runs left a second lost disk undeclared,** since the script did not name it with `--disk`. They passed once it did.
- **The checker took a new replica for a removed one** that had been there before, and **the model forgot a state** that a slow read then returned. Both were mended.
- **Groups behind a fence while the metadata group had no majority** stopped in N. That is S1's exception (c).
