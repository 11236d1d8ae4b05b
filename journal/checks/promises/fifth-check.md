# The promises, checked a fifth time

The check is of the fixes that followed [the fourth](fourth-check.md), by someone who wrote none of the node. Ids are those of [the list](promises.md).
Every node was a process of its own, with real packets dropped, on one machine of 32 cores whose load was about 30 to 210. Disks were in memory, except in C.

Fixes came in while it ran, so **no one build had the whole check.** Of about 170 runs, 60 were of commit 17a1aa4, 55 of 29324d1, 16 of 549e52b and 41 of 3446444.
Commit 8d76795, which fixed bug 165, had only five short runs: a minute of `chaos`, the exact model on 5 and on 21 nodes, and the stagings of bugs 118 and 165. They held, and are not counted below.

No acknowledged write was lost, doubled or reordered, and no answer held wrong data, but for copies that had been damaged on purpose.
**One new bug showed:** reading a copy that had a malformed key [crashed its node](../../bugs/166-malformed-key.md). That did not recur on 3446444, which has its fix.
The fourth check's five new bugs are gone. Bugs 80, 133, 158, 164 and 165 showed again, and [two failures](#seen-once) came once and have no known cause.

## What was run

| | What | Size | Result |
|---|---|---|---|
| C | `quillmark chaos --rate 300 --groups 300`, as root: 6 minutes on 5 nodes and 4 on 20 with seed 94117, and 2 on 5 with seed 94118 | 217,883 acknowledged writes; 2,239 removals; 123 faults | Passed |
| V | `unshare --net quillmark-verifier run --cuts --seed 94117 --rate 300`, in four shares | All 48 episodes, and 7 again on 3446444 with seed 94118 | No breach |
| F | The verifier's `record`, on five nodes of 240,000 nearly empty replicas each, under faults | At most 809 MiB a node, against 652 in the fourth check | No breach |
| R | The earlier checks' recorder and checker: 41 runs, of which 15 were of its large clusters | 395,241 acknowledged writes; 11,012 removals; 11,766 copies compared | Bug 80 |
| M | The recorder with an exact model: 7 runs, of which 2 had 21 nodes | 137,061 writes; 14,159 aborts; 45,293 reads; 1,443 removals; 305 kills at calls of the file system | No breach |
| P | Short checks in Python, one or more for a promise | About 50 | All held |
| B | Reproductions of bugs that were fixed before the fourth check, now with some of backups, clients and security | 69, once each | All held |
| N | Stagings of bugs 98, 107, 118, 120, 127, 129, 136 to 146, 148 to 150, 152, 156 and 158 to 162 | Mostly once each | Held, but for the two failures that were seen once |
| K | Stagings of what was open: bugs 80, 133, 158, 164 and 165 | Once each, and 164 twice | All showed, 164 in one of its runs |

Of the scripts, only the expected failures in K were part of the project. The scripts of R, M, P and B are the earlier checks', on new seeds where they take one.

## The verdicts

"Held" means in these runs, and within the promise's exceptions.

| Id | Verdict | Evidence |
|---|---|---|
| B1, B2, B3, B8, B10, D1, D2 | Held | C, V, F, R and M. |
| B4 | Held | C, V, R and B. Its weaker exceptions stand. |
| B5 | Not checked; **broken** by the project's own figures | The machine was too crowded to measure it. |
| B6 | **Broken** by what is left of [bug 133](../../bugs/133-flood-of-calls.md) | K: 99,991 of 128,000 calls had no answer by their deadline. It held in P, R and B, and for the Python client in N. |
| B7, L12 | Held | None of 21,722 late writes ran in R. N for bugs 140 and 161. |
| B9 | Held | Service returned in every run of C, V, R and M. N for bugs 146 and 159. |
| B11, B12, D3, D5 | Held | V, R and B, and N for bugs 136 and 144. See D12 for bad memory. |
| B13 | Its first half held | F. Full groups, 60 nodes and the rate were not checked. |
| B14 | Held with ordinary syncs | P, and N for bug 141. With syncs of 1.1 s, [leaders changed](#seen-once) with no other fault. |
| L1, L2, L10 | Held | M, P and V. |
| L3, L4, L5, L7, L8, L9 | Held | R and M. In R, 144,886 writes were resent, and 87,472 only refused. |
| L6, L11, L14, L17, L18 | Held | P. For L18 also R's run with both real clients. |
| L13, L15 | Held | R, with relays and wrong clocks, and V. |
| L16 | Held within its exception, but for [one run](#seen-once) | N. The return of a long jump, which is what is left of [bug 107](../../bugs/107-jump-returns.md), was not staged. |
| M1 to M8 | Held | C, V, R and P, and N for bug 137. No repeat of a move was as late as an hour. |
| S1 | Held, but for [one run](#seen-once) and bug 158 | C, V and R, and N for bugs 145 and 162. |
| S2 | **Broken** by [bug 80](../../bugs/80-clean-stop-as-a-zone-fails.md) | K: with syncs of 500 ms, 9 of 30 groups waited. Bug 129 is gone, and clean stops on 24 nodes held. |
| S3 to S9 | Held | V, R and P. |
| S10 | **Broken** by bug 166, until its fix | `export`, `backup` and `accounts` each crashed one or two nodes, 10 times of 10. None did without the damage, or with a damaged value. |
| S11 | **Broken** by [bug 165](../../bugs/165-replay-takes-the-memory.md), until its fix | K: 272 MiB at a restart. One run held on 8d76795. Bug 118 is gone. |
| D4, D6, D7, D9, D11 | Held | P, V, R and B. |
| D8 | Held | R and B, and N for bugs 148 and 159. |
| D10 | Held | P, B, two runs with a surrender, and N for bug 160. |
| D12 | Held within [the limits of bug 98's fix](../../bugs/98-laggard-gets-a-damaged-copy.md#what-cannot-be-done) | N: the damaged value still reached the copies in service. Both sound ones were shelved and could be exported, also after a restart of all, and the log raised the alarm. In K, [162 copies stayed shelved](../../bugs/164-witness-passes-the-checksum.md) needlessly. |
| D13 | Held | P, R and B, and one run that lost two disks during moves. |
| O1 to O7, O9, O10 | Held | P, R and V. For O7 only B. |
| O8 | **Broken** by what is left of [bug 158](../../bugs/158-moved-before-joining.md) | K: for a node that was listed by hand, 9 of 12 groups stopped. It held in P, R and N. |
| O11 | Held in part | `chaos`, the verifier and `bench kill` were seen only to pass. |
| K1 to K9 | Held | R, P and B, with a failing S3 too, and N for bugs 138 and 139. For K8 only B. |
| T1 to T6 | Held | P, B, and R with TLS. That nodes store no S3 keys was not looked at. |

## Not exercised

- Latency, full groups at full scale, 60 nodes, true power loss, a real S3 service, and votes, which cannot be seen from outside.
- Bugs 128, 130 to 132, 134, 135, 147, 151, 153 to 155 and 163 were not staged, nor were most of 89 to 126. One run with bad blocks on small disks passed, but did not aim at bug 157's pair of files, or at what is left of bug 44.
- About a third of the first review's reproductions were left out, mostly the store's and security's. So were about 25 kinds of the fourth check's runs, among them copies made file by file, rolling restarts of large clusters, and clones on five nodes outside V.
- No upgrade from an earlier build was tried, no lie was planted in a record, and there was no new attack but on shelved copies.

## Seen once

- **A hot group after a jump.** All clocks were a day ahead for 50 s. In one run of four, the fastest, the group served for 80 s after they were right, and then answered 98% of writes with `BUSY` until the run ended. It may be what is left of bug 107. One run without a jump held.
- **Syncs of 1.1 s.** In one run of five, a write of the Python client had no answer in 15 s, as in [bug 143](../../bugs/143-slow-commits-are-never-acknowledged.md), though it ran once. Three runs that passed had 6 to 9 elections and 1 to 4 handovers, in three groups and the metadata group.

## Alarms

- **A script restarted a node that had retired,** and counted its refusal to start as a breach of O5, which demands that refusal. Without that restart the seed passed.
- **Bug 98's old reproduction still fails,** since it looks for a sound copy only among those in service. Its successor, under D12, led to bug 166.
- **A first staging of bug 149** stopped two members of a group at once, and met S1's exception. With 11 s between them it passed.
