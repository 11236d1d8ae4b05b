# The promises, checked a third time

The check is of commit 2895b1e, by someone who wrote none of the node. Ids are those of [the list](promises.md). Every node was a process of its own,
with real packets dropped, on one machine of 32 cores whose load was about 95 to 310. Disks were in memory, except in C.

No acknowledged write was lost, doubled or reordered, and no answer held wrong data. **No new bug showed.** The broken promises are those of open bugs, and the fourth.
Bug 98 can still destroy a group's data, if a leader's memory is bad. Its own reproduction showed that again.

## What was run

| | What | Size | Result |
|---|---|---|---|
| C | `quillmark chaos --seed 640106 --rate 300 --groups 300`, as root: 9 minutes on 5 nodes, and 6 on 20 | 279,276 acknowledged writes; 2,865 removals; 160 faults, of which 31 were power cuts | Passed |
| V | `unshare --net quillmark-verifier run --cuts --seed 640106 --rate 300`, in four shares | All 48 episodes; 260,874 postings; 678 removals | No breach |
| F | The verifier's `record`, on five nodes of 240,000 nearly empty replicas each, under faults | 44,787 postings; at most 816 MiB a node | No breach |
| R | A recorder and checker in Python: 51 runs on 3 to 30 nodes, of which 16 had 20 or more | 527,394 acknowledged writes; 11,545 removals; 16,542 copies compared | Bug 120, and [three alarms](#alarms) |
| P | Short checks in Python, one or more for a promise | About 50 | All held, but for [one](#alarms) |
| B | Reproductions of bugs 24, 34, 35, 44, 47, 54, 68, 75, 80, 98 and 118 | Once each | Those of 98 and 118 showed their bugs |

The scripts of R and P, and most of B, are not part of the project. R now also has the requests and faults of the latest bugs:

- **Relays (88).** 46,641 relayed requests were answered, some while links were cut, replies lost, nodes paused or clocks wrong by up to an hour. Both real clients wrote through others to a leader that they could not reach.
- **Evicted pipelines (75).** 2,400 streams that carried writes had to give way, and none left a request unanswered. No write ran that had been refused.
- **A surrendered copy (47).** Just after it, all nodes were killed, or one was wiped, or rolled back, or two were away. In all 11 runs, counting four on 8c9927f, the three copies ended whole and equal.
- **Bad blocks (44)** under moves, and **partial cuts (82, 84)** that outlast `--repair-after`.

Two later fixes had shorter passes of C, V and R, each with R on 20 nodes or more too: eight runs aimed at clocks on 52786b5 (bug 124),
and seven aimed at old and empty disks and partial cuts on d444807 (bug 125). All held. The rest of the check was not repeated on those commits.

## The verdicts

"Held" means in these runs, and within the promise's exceptions.

| Id | Verdict | Evidence |
|---|---|---|
| B1, B2, B3, B8, B10, D1, D2, D3 | Held | C, V, F and R. |
| B4 | Held only within its weaker exceptions | No removed replica answered or served its copy. After `cluster destroyed` on a paused node, its replicas showed a role for up to 3.1 s. |
| B5 | **Broken,** by the project's own figures | Not measured here. |
| B6, L17 | Held | P and R. With two clusters on one core, 388 hot requests went unanswered, which is B6's first exception. |
| B7, L12, L15, L16 | Held | None of 22,048 late writes ran in R. V has gRPC timeouts. Bug 107, which is L16's exception, was not staged. |
| B9, D10 | **Broken** by [bug 120](../../bugs/120-entries-of-a-surrendered-copy.md) | In 2 of the 5 runs that wiped a node just after a surrender, one of them on 8c9927f, the full disk stayed full. Otherwise service always returned. |
| B11, D12 | **Broken** by [bug 98](../../bugs/98-laggard-gets-a-damaged-copy.md) | B. Without bad memory nothing was lost, and in P an altered copy was replaced. |
| B12, D4, D7, D9, D11, D13 | Held | P, V and R. |
| B13 | Its first half held | F. Full groups and 60 nodes were not checked. |
| B14 | Held, unless starved of cores | See [the alarms](#alarms). |
| L1, L2, L6, L10, L11, L14, L18 | Held | P and V. For L18 also the runs with relays. |
| L3, L4, L5, L7, L8, L9, L13 | Held | R: 183,671 writes were resent, and 124,729 only refused. |
| M1, M2, M3, M4, M5, M6, M7, M8 | Held | C, V, R and P. |
| S1, S3, S4, S5, S6, S7, S8, S9, S10 | Held | C, V, R and P. Writes resumed within 0.05 s of a kill. |
| S2 | Held here, but **broken** by [bug 80](../../bugs/80-clean-stop-as-a-zone-fails.md) | It held in V, R and B. What is left of that bug needs slower syncs, and was not staged. |
| S11 | **Broken** by [bug 118](../../bugs/118-every-share-at-once.md) | B: 258 MiB with `--memory 256MiB`. |
| D5, D6 | Held | V and R: failed mounts under moves, and clones on 5 and 21 nodes. |
| D8 | Held | R, P and B. What is left of [bug 44](../../bugs/44-bad-block-costs-too-much.md) concerns space, and was not staged. |
| O1, O2, O3, O4, O5, O6, O7, O8, O9, O10 | Held | P, R and V. For O7 only B. |
| O11 | Held in part | `chaos`, the verifier and `bench kill` were seen only to pass. Their other exit codes were not checked. |
| K1, K2, K3, K4, K5, K6, K7, K8, K9 | Held | R and P, with a failing S3 too. For K8 only B. |
| T1, T2, T3, T4, T5, T6 | Held | P and R. |

**Not reached:** latency, full groups at full scale, true power loss, a real S3 service, and votes, which cannot be seen from outside. Bugs 89 to 117 and 122 to 125 were not staged one by one.

## Alarms

- **Two runs of R stopped for good, by the script's mistake.** It had wiped one node a second time, and `cluster destroyed` then wants `--disk`, as it and `status` both said.
  Those two records could not be read back in full, and are not counted. With the disk named, both seeds passed.
- **One run of R saw the roles** that are noted under B4.
- **One storm of P had elections,** at a load of 270. Two more at about 100 had none. Two that shared a single core had 29 and 444, so it is put down to a lack of cores, which is likely and not proved.
- **The Python client gave up on three writes after 4 s,** in trials on 8c9927f, while it could not reach a leader. For two, a member could not either, and the third was not traced. The client draws its relay at random, so it may ask that member again and again.
  That is S1's exception (g), and the answers were truthful. It did not recur in 3,437 such writes on 2895b1e.
