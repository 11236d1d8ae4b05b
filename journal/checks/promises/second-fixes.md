# The promises, checked a second time

The check is of commit 3046625, and for clocks of 406350f, by someone who wrote none of the node. Ids are those of [the list](promises.md).
Every node was a process of its own, with real packets dropped, on one machine of 32 cores whose load was 120 to 420. Disks were in memory, except in C.
It is shorter than [the last](first-fixes.md), and went first where that had not reached.

No acknowledged write was lost, doubled or reordered, and no answer held wrong data. Two new bugs showed:
[94](../../bugs/94-removed-replica-shows-a-role.md), a role that a removed replica shows for a moment, and [112](../../bugs/112-starts-with-a-wrong-clock.md), which the fix of bug 54 left.

## What was run

| | What | Size | Result |
|---|---|---|---|
| C | `quillmark chaos --seed 610627 --duration 30m --rate 300 --groups 300`, as root | 524,692 acknowledged writes; 4,661 removals; 316 faults, of which 60 were power cuts | Passed |
| V | `unshare --net quillmark-verifier run --cuts --seed 6101 --rate 300` | All 48 episodes; 293,634 postings; 704 removals | Only the two with wrong clocks failed, by bug 54. They pass on 406350f. |
| F | The verifier's `record`, on five nodes of 240,000 nearly empty replicas each | 71,588 postings to 300 groups, through a kill, a pause, an old disk, a cut, a stop, and a crash of all | No breach of safety or service. See [below](#alarms-that-were-not-bugs) for `status`. |
| R | A recorder and checker in Python: 12 runs on 3 to 7 nodes, and 10 on 18 to 30 | 287,067 acknowledged writes; 7,474 removals; 8,806 copies compared | Held, but for one slow `cluster wait` |
| P | Short checks in Python, one or more for a promise | 51 | All held |

Bug 94 showed in one of five runs of the short tests of `chaos`, and in none of these. The scripts of F, R and P are not part of the project.

## The verdicts

| Id | Verdict | Evidence |
|---|---|---|
| B1 to B3, B8 to B11, D1 to D3 | Held | C, V, F and R. Every copy agreed with its leader in the end. |
| B4, M2 | **Broken,** in roles only | Bug 94. The roles of B4's two exceptions were seen too. No removed replica answered a request or served its copy. |
| B13 | Its first half held | F, in at most 728 MiB a node before the last crash. `cluster wait` took 25 to 107 s after a fault. Full groups and 60 nodes were not tried. |
| B7, S1, O2 | **Broken** on 3046625 | Bug 54. On 406350f they held with clocks from -3,600 to +3,600 s, with two wrong at once, and through restarts. |
| L11, L13 | **Broken** on 406350f | Bug 112. |
| L17 | Held | See [the flood](#large-writes-in-a-flood). |
| D6, T1 | Held | R: clones across five shapes of partition, on 21 nodes with TLS. V: five more. |
| K1, K3, K5, K6 | Held | R: backups of 21 nodes with TLS, as a node or a zone lost its power, restored to 20 nodes as one or all of those crashed. Three backups that ran through `recover` were whole. |
| K3, K4, K6, K7, T6, on S3 | Held | R: up to half of the requests failed, by errors, resets, lost replies, short bodies and flipped bits. A backup or a restore then either succeeded and was right, or failed and said so. No node's files held the key. |
| D13, K4 | Held | R: a `recover` that had to lose writes left just the third copy. The next backup was right, though versions had been used again. |
| B5, B6, K3, S2, S11, D10 | **Broken,** as before | The fourth promise, and bugs 75, 80, 68 and 47, which were open at that commit. They were not staged again. |
| The rest | Held | C, V, R and P, as far as each reaches. Not checked this time: M6, O7, and `bench` in O11. |

**Not reached:** latency, full groups at full scale, true power loss, a real S3 service, and votes, which cannot be seen from outside.

## Large writes in a flood

The last check saw a few quiet writes get `BUSY` in a flood, and none on 7c70588. That recurs, with `--hot-bandwidth 1`. The two builds took turns, three times each:

| Groups | 7c70588 | 3046625 |
|---|---|---|
| With small writes only | All 3,047 done | All 2,886 done |
| With writes that store or return 40 kB, at random times | 112 of 5,879 waited, and `EXPIRED` after 3 s | 105 of 5,244 got `BUSY` |

A group that spends over 40 kB at once is hot for up to half a second, in both builds. As many went unserved before, and [the fix of bug 39](../../bugs/39-debt-of-large-reads.md) now refuses them at once.
So it is that fix's recorded cost, and no new bug. With the same writes evenly spaced, two a second to each group, all were done.

## Can the new checks fail?

Yes. On 7c70588 the verifier found 100 writes that ran after their gRPC timeout, and three reads of a removed replica's copy. On 3046625 it found bug 54. Its `doctor` plants eleven more lies, and all 44 are caught.
When `chaos` was changed to declare no disk destroyed at its end, it reported the move that stayed unacknowledged.

## Alarms that were not bugs

- **`status` failed twice in F,** just after `cluster wait`, naming 2 and 3 groups of 400,000 while as many were moving. It took 2 to 3 s, so its nodes probably described different moments of a handover. It promises only not to succeed wrongly, but this has since been mended as [bug 113](../../bugs/113-moves-pass-for-an-outage.md).
- **One `cluster wait` of R took 55 s,** where 40 were allowed, and one in a first try of F over 300 s. Four clusters then shared under three cores. With a share for each, neither recurred on the same seeds.
- **Three mistakes in the scripts** were corrected. One restored the latest backup though that had failed, one left out `--disk`, and one overlooked that the kernel still delivers what a killed process has sent.
