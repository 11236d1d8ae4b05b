# The promises, checked after the first fixes

The check is of commit 5b2c0d6, by someone who wrote none of the node. Ids are those of [the list](promises.md), and bugs are in [their own](../../bugs/README.md).
Every node was a process of its own, with real packets dropped, on one machine of 32 cores whose load was 50 to 210. Disks were in memory, except in C and in B.
"Held" means in the runs named, and within the promise's exceptions unless a row says otherwise.

No acknowledged write was lost, doubled or reordered, and no answer was wrong. One new bug showed, [bug 80](#bug-80). The other broken promises are those of bugs 47, 54, 68 and 75, and the fourth.

## What was run

| | What | Size | Result |
|---|---|---|---|
| V1 | `unshare --net quillmark-verifier run --cuts --seed 770588 --rate 300 --hot-groups 1 --hot-rate 400` | All 38 episodes; 291,162 acknowledged postings; 473 removals | No breach |
| V2 | The same with `--seed 770590 --rate 300 --groups-per-move 8`, and 15 episodes of overlapping faults | 87,892 postings; 544 removals | No breach |
| C | `quillmark chaos --duration 4m --rate 300 --groups 300` as root, with `--nodes 5 --seed 380102` and `--nodes 20 --seed 380103` | 166,931 acknowledged writes; 2,034 removals; 69 faults, of which 14 were power cuts | Both passed |
| R | A recorder and checker in Python that knows only the API and the command lines, on 3 to 7 nodes | 20 runs; 367,222 acknowledged writes; 5,951 removals | See below |
| L | The same on large clusters: 16 runs on 20 to 30 nodes, and one on 18 | 184,886 acknowledged writes; 9,462 removals | See below |
| P | Short checks in Python, one or more for a promise | Nine sets | All held |
| B | Reproductions of the known bugs, as first written, once each | 26 | 23 held. Those of bugs 54, 68 and 75 showed their bugs |

The scripts of R, L, P and B are not part of the project. In R and L each write returns a value that the one before it stored, of up to 60 KB, so that 46,963 stored replies were large.
A tenth of the requests had only a gRPC timeout. Removed replicas were asked for roles, for answers and through `Archive.ReadGroups`, and in the end each copy was compared with its leader's answer.

- **R and L both had** overlapping kills, pauses and cuts; old and empty disks; clones; two failed mounts with moves running; `destroyed` and `recover`, with the destroyed disks returning; condemned copies and `keep-copy`;
  backups and restores under faults; writes with relative deadlines sent to paused nodes; wrong clocks; TLS; and growing and retiring.
- **R also had** three nodes, overload, large replies that were resent through crashes, a disk declared destroyed while it was paused, and a restart of all during a partition.
  One record began on 7c70588 and went on after every node was killed and started as this build, with writes resent across that.
- **L also had** a lost zone, cut and flapping links between zones, blackouts, the death of one leader of the metadata group after another, its revival, and new addresses.

Shorter passes were made on b8e6fa3, 63020b6 and 73c525c before, and after it on 150a1d8 (ten runs; 137,583 acknowledged writes) and dc8fb16 (seven runs; 112,127). None found a lost write or a wrong answer.

### Bug 80

On 150a1d8, a zone of 8 nodes out of 24 lost its power, with the leader of the metadata group, and a node elsewhere was at once stopped with SIGTERM. It reached its limit of 7 s and exited with 0.
Once restarted, 10 of its groups waited for a dead node, and took no write for 57 s, until the zone returned. `status` named the disk. That was one round of 28, counting 14 on 73c525c. The others took 3.4 to 6.8 s to stop.
With 200 ms added to each sync it showed within a few rounds, and did so on 7c70588 too, so the fixes did not cause it.

### Alarms that were not bugs

- **Two answers seemed to come from removed replicas.** In each record a move had just been asked for in that group, and the node was killed within a second, before a look had found its new replica.
  A restarted replica shows no role while it waits, which the checker took for absence. The new replica was seen afterwards in both. In one, the old replica's disk had been wiped long before.
- **A retired node seemed to exit with 1.** It had exited with 0, and the script then started it again. It was rightly refused.

### What a starved machine did

In the first passes the load was 200 to 380, and several clusters shared one allowance of CPU. Eight runs then missed their 40 to 120 s for `cluster wait`. In one of them, 9 groups' copies could not be read back in time.
Two exports gave up, with "it has no copy of group 0 to serve" and the like. One storm had elections, and three runs of `recover` stopped in their staging, as a copy was not shown.
With an allowance for each cluster none of this recurred, on the same seeds. So it is put down to slowness, though that is not proved for the exports.

In one such pair of runs, side by side, 7c70588 settled in 5 to 7 s each time, and 63020b6 once needed over 40. The comparison that [now precedes a move](../../bugs/16-two-moves.md) is a likely reason, and was not measured.

## Can the checkers fail?

Yes. With every disk put back by a few seconds, the verifier reported 1,847 breaches of durability, 11,602 of linearizability and 11 of removals.
R reported 926 and 4,231 of the first two, and L 533, 1,820 and 100. `quillmark-verifier doctor` caught 33 of 33 lies in V2's record, and R caught 8 of 8.

The verifier [now demands](../changed-tests.md#the-verifier) that moves end and acknowledge their removals, and takes no command that hangs for one that refused.
It still reads only leaders, and `run` has no clones, wrong clocks, relative deadlines or TLS. R and L have those, but cannot see a vote.

## The verdicts

Counts are of R and L together, unless a row says otherwise.

| Id | Verdict | Evidence |
|---|---|---|
| B1 | Held | No loss in 1,098,093 acknowledged writes, in V1, V2, C, R and L. Only C cut the power, by emulation. |
| B2 | Held | The same. 13,608 copies were equal to their leaders' answers. |
| B3 | Held | 947,248 answers, with clones too. V1, V2, C. B: bugs 2, 3 and 24. |
| B4 | Held only within its two weaker exceptions | 15,413 removals; 110,974 requests and 48,905 reads of copies, of which none got data from a removed replica. But 26 such replicas **still showed a role,** some for over 11 s, while cut off, after a clone or `cluster destroyed` had spoken for them. |
| B5 | **Broken,** by the project's own figures | Not measured here. |
| B6 | **Broken** | Bug 75: a reader's idle connections leave others with "unavailable". Otherwise held: in P all 72,000 hot requests were answered, 61,218 with `BUSY`. |
| B7 | **Broken** | Bug 54: with clocks behind, 20 writes and 23 reads ran late in R. With right clocks none of about 24,000 late writes ran, with 5 ms of grace. |
| B8 | Held | V1, V2, C, R, L. |
| B9 | Held | Service returned after every fault, in 373 demands, and 6,062 cases in V1 and V2. See [a starved machine](#what-a-starved-machine-did). |
| B10 | Held | Old and empty disks in V1, V2, C, R and L. B: bugs 3, 5 and 18. Votes were not seen. |
| B11 | Held | As B1. B: bugs 1 to 4, 11, 14 and 16. |
| B12 | Held | P: a stranger's directory is refused unchanged. B: bug 4. |
| B13 | Not checked | It needs many machines. |
| B14 | Held, at a small scale | P: no election, with 5 saturated groups and 2,000 removals at 400 ms each, among 3,000 replicas a node. |
| L1, L2, L10 | Held | P: 6,000 requests against a model, with 1,790 aborts. V1, V2: 61,112 aborts. |
| L3 | Held | 947,248 versions, across large replies, revivals and the upgrade. |
| L4 | Held | 197,999 resent writes. V1, V2: 156,711. |
| L5 | Held | 47,382 writes were answered more than once, each time with the same bytes. |
| L6 | Held | P: three cases, after a move and a crash. |
| L7 | Held | 136,182 writes that were only refused. V1, V2: 120,684. |
| L8 | Held | No read ended so. |
| L9 | Held | No tag was answered twice, and none was left on an open stream. |
| L11 | Held, with right clocks | P: 12 requests beyond the limits; the largest batch of large replies had 983,172 bytes. A clock 120 s behind made 9,421 sound attempts `INVALID` (bug 54). |
| L12 | Held | None of 3,250 writes ran whose gRPC timeout had passed 250 ms before their node could see them. B: bug 29. P: with no deadline, calls ended after 5.0 s. |
| L13 | Held | `Execute` went to any node. B: bug 37. |
| L14 | Held | P: 40 accounts in pages, as a node died. |
| L15 | Held | One run each of R and L, with clocks from -120 to +3,600 s. |
| L16 | Held | The same: all groups served within 1.1 s of the clocks being right. |
| L17 | Held, for small requests | P: 4,670 of 4,670 quiet writes, on the flood's own stream. On 63020b6, with some of them storing or returning tens of KB, 29 of 3,060 got `BUSY`, and on 7c70588 none. Groups that got such a request only once a second or less were all served. Laggards were not judged. |
| L18 | Held | P: over 28,000 Python writes and 2,000 by the command line, under faults. B: bug 26. |
| M1 | Held | P: no removal was acknowledged on an empty disk, and all were on the old one's return. |
| M2 | Held | B: bug 18. Old disks under moves, in V1, V2, R and L. |
| M3 | Held | 3,091 moves ended, 14 as `ABORTED` besides, and none was left open. Nor was any in V1, V2 or C. |
| M4, M5 | Held | P: a repeat after a move back and a crash of all. |
| M6 | Held | P: 24 groups that were reported as voted out served without that node and one more, and those two answered none of 32 requests. |
| M7 | Held | P: an id survives a move, and cleanup ends. All copies were equal. |
| M8 | Held | P: the map is unchanged after four short deaths. |
| S1 | **Broken** | Bug 54: in L, one wrong clock stopped 7 or 8 groups of 160. Otherwise held, with cuts between zones too. Exception (a) was seen in R, and (e) in P. |
| S2 | **Broken** | [Bug 80](#bug-80), on 150a1d8; that scenario was not run on 5b2c0d6. Held in V1, R and the rest of L. B: bug 52. |
| S3 | Held | `status` named the awaited disk in bug 80, and its return ended the wait. `cluster destroyed` ended it in V1 and V2. B: bug 11. |
| S4, S5 | Held | V1, V2, L, P. |
| S6 | Held | P, V1, C and L: every SIGTERM ended with 0 in time. Single retrying clients were not followed. |
| S7 | Held | P: 11 of 11 groups served with three of the metadata group's five away. L likewise. |
| S8 | Held | P: a node whose syncs take 100 ms leads nothing. |
| S9 | Held | P: 0.01 to 0.02 s after a kill. No silent death was timed. |
| S10 | Held | No panic and no exit without cause, in any run. |
| S11 | **Broken** | Bug 68: up to 1,339 MiB with `--memory 512MiB`. |
| D1 | Held | V1, V2, R, L, and six power cuts of all nodes in C. |
| D2, D3, D4 | Held | V1, V2, C, R, L, P. |
| D5 | Held | Three rounds each of R and L, with moves. B: bug 11. |
| D6 | Held | Five shapes of partition each in R and L. B: bug 3, both ways. |
| D7 | Held | V1, V2, P, and each return of a destroyed disk in R and L. |
| D8 | Held, in part | P: flipped bits gave no wrong answer, but were not met while serving. B: bug 43. What is left of bug 44 was not staged. |
| D9 | Held | P: exit code 74. C failed syncs too. |
| D10 | Held, in part | P: `BUSY` naming the node after 300 MB, with reads and deletes going on. B: bugs 1 and 47. A large group on a full node that lags, which bug 47 leaves open, was not staged. R's run on small disks did not fill them. |
| D11 | Held | P: two kinds of wrong directory. |
| D12 | Held | P: an altered copy was found and replaced. 154 sound copies were condemned under faults, and `keep-copy` ran 14 times, with no loss. B: bugs 14 and 16. |
| D13 | Held | 106 groups were revived in eight rounds under load, with every write. They had taken only reads for 5 s before the loss. |
| O1 | Held | P: a second `init`, and one that was killed and repeated. |
| O2 | **Broken** | Bug 54: `status` succeeded for 70 s while a group answered nobody. Bug 47: it says "healthy" while a full disk stops every `Put`. Otherwise it held through 1,376 outages of a group. B: bug 38. |
| O3 | Held | Every group served after each `cluster wait`. |
| O4, O5 | Held | R, L and C, around kills, pauses, cuts and an old disk. What is left of bug 34 was not staged. |
| O6, O8, O9, O10 | Held | P. L changed four addresses beside a dead node. |
| O7 | Held, in one case | B: bug 35. |
| O11 | Held, for the verifier | It exited with 0, 1 and 3 when it should. `chaos` was seen only to pass, and `bench` was not run. |
| K1, K5 | Held | Four backups in R and the last of three in L, made during faults, were restored to other shapes; 400 groups compared. L's had TLS, and went from 20 nodes to 21. |
| K2 | Held | 2,660 groups in exports under faults. V1, V2: six exports. |
| K3 | **Broken** | Bug 75: a reader's idle connections fail a backup. Held under a kill, a cut, a pause and a rollback. |
| K4, K7, K9 | Held | P: damage to each of 27 files was found, and those restores wrote nothing. B: bugs 19 and 25. |
| K6 | Held | R and L: a kill, a pause, a crash of all, and a command that was killed. |
| K8 | Held | B: bug 24, which was its exception. |
| T1, T2, T3, T5, T6 | Held | P, on the client port. B: bugs 66, 67 and 74. That nodes store no S3 keys was not checked. |
| T4 | Held | P: 2,000 connections of rubbish, to both ports. |

**Not reached:** latency, full scale, true power loss, S3, a backup during `recover`, and a `recover` that has to lose writes.
