# The promises, checked a tenth time

The check is of commit 257d122a, by someone who wrote none of the node. Ids are those of [the list](promises.md), and a bug that is called open was open then. It was run once.
Every node was a process of its own, with real packets dropped, many clusters at a time, on one machine of 32 cores whose load was about 115 to 340. Disks were in memory.

In the records, no acknowledged write was lost, doubled or reordered. **12 promises are broken, 2 are [not settled](#alarms),** and 76 held in these runs, some only in part.
Nine of the breaches were seen here, by the open bugs 133, 164, 211, 253, 257, 263 and 268. The other three, by bugs 80 and 107 and the latency, were not staged, and are taken from [the known issues](../../../docs/known-issues.md). No new bug was shown.

## What was run

| | What | Size |
|---|---|---|
| R | A recorder and a checker with an exact model, under staged faults, and in 9 runs of random ones. Clusters had 3 to 21 nodes. | 145,258 acknowledged writes, 11,022 of them on 20 or 21 nodes |
| P | Short checks. R's counts include those that kept a record. | Not counted |
| F | 14 stagings of earlier bugs, and those of bug 254 and of the fixed parts of 253 and 257, once each | None showed |
| K | Stagings of open bugs, once each | 133, 211, 253, 257, 263, 265 and 268 showed, and 164 in one of its two scripts |

The records had 234 kills, 162 cuts, 112 power cuts, 89 pauses, 31 empty disks, 30 old disks, 22 slow logs, 18 wrong clocks, 14 failed syncs, 12 floods, 9 failed mounts and some clones. The seed was 92492.
The checker caught all 21 planted lies: 19 in a record, and two with real nodes whose disks all went back or did not sync.

**Not staged:** the storm, the open bugs 80, 107, 221 and 259, and clusters of mixed releases. Most fixed bugs had no staging of their own, among them 260 to 262, 264, 266 and 267.
Bug 265 breaks what the manual says of `keep-copy --reinstate`, which is not on the list.

The same recorder and checker had been run on commit 8e6a2685. None of 127,486 acknowledged writes was lost there. B6, B11, M7, S5, O6 and K1 were broken, by bugs 133, 164, 211, 253, 254 and 257. B5 was not checked, and B14 had the same alarm as here.

## The verdicts

"Held" means in these runs, and within the promise's exceptions. Evidence with no letter is from R.

| Id | Verdict | Evidence |
|---|---|---|
| B1 | Held | 112 power cuts (ext4 shut down without a flush). No block was torn. F. |
| B2 | Held | The kills, pauses and cuts above. |
| B3 | Held | 274,924 answers in an order that real time allows. 3,888 copies compared. |
| B4 | Held | 4,992 removals watched. Votes were seen only as roles. F. |
| B5 | **Broken**, as the README says; not checked | It needs 32 quiet cores. See [the last timing](../cost-of-the-fixes.md). |
| B6 | **Broken** by bug 133 | K: all 128,000 calls had no answer in time. It held on pipelines (P). |
| B7 | Held | None of 9,059 late writes ran. Lateness around a wrong clock was not judged in R. F. |
| B8 | Held | R and P. |
| B9 | Held in these runs | 125 waits until the cluster was whole, and 33 with no requests. Bug 221 was not staged, since its script starts busy loops. |
| B10 | Held | 30 old disks and 31 empty ones. F. |
| B11 | Held | All 145,258 acknowledged writes were read back. F: bug 254 no longer shows. |
| B12 | Held in part | P, for a foreign directory only. |
| B13 | Held in part | P: three nodes of 240,000 nearly empty replicas. Not 60 nodes, full groups or the rate. |
| B14 | **Not settled** | P: there were elections beside five hot groups and 2,000 removals, at a load of 340. See [the alarms](#alarms). |
| L1 | Held | 134,915 writes replayed in the model, and 12,956 aborted. |
| L2 | Held | 26,287 aborts. |
| L3 | Held | 248,637 versions. |
| L4 | Held | 67,054 resent writes. |
| L5 | Held | 13,386 writes were answered again. |
| L6 | Held | P, after a move and a crash. |
| L7 | Held | 37,658 writes were only refused. |
| L8 | Held | 191,919 reads. |
| L9 | Held | 441,586 replies on pipelines. |
| L10 | Held | 92,609 answers against the model. P. |
| L11 | Held | P: 12 requests beyond the limits. |
| L12 | Held | 116 late writes without a deadline. F. |
| L13 | Held in the records; **broken** by bug 263 | 49,064 answers at any node. K: a node did not forward writes that their leader would have served. |
| L14 | Held | P, as a node died. |
| L15 | Held | 18 wrong clocks, at most two at a time. |
| L16 | **Broken** by bug 107, which was not staged | It held in 8 cases with at most two wrong clocks. |
| L17 | **Broken** by bug 263 | K: 10 of 40 writes for sound groups got `BUSY`, on a connection that kept calling stopped ones. It held on pipelines (P). |
| L18 | Held | P, with both clients. |
| M1 | Held | P, with an unmounted disk and with a cut-off node. |
| M2 | Held | 30 old disks. F. |
| M3 | Held | 1,536 moves ended. |
| M4 | Held | P. No repeat was an hour late. |
| M5 | Held | P. |
| M6 | Held | P: a cut-off replica answered nothing, and its group served without it and one more member. |
| M7 | **Broken** in its cleanup, bug 164 | K: a copy stayed shelved. Data, version and ids were carried (R and P). |
| M8 | Held | P. |
| S1 | **Broken** by [bug 268](../../bugs/268-two-copies-disagree.md), which came with the fix of bug 254 | K: with a follower damaged and the third member away, 20 of 20 writes ran but ended as unknown. It held in 6 staged cases, and in F. Bug 262's chains were not staged. |
| S2 | **Broken** by bug 80, which was not staged | It held in 4 cases with fast syncs. |
| S3 | Held | `cluster destroyed` ended 14 waits. P: `status` named the disk. |
| S4 | Held | R's old and empty disks. |
| S5 | Held in P; **broken** by bug 257 | K: a group whose retirement waited on a full disk was not repaired. With room it was (F). |
| S6 | Held | 18 clean stops. P: a rolling restart. |
| S7 | **Not settled** | P: 10 of 11 groups took a write in time. See [the alarms](#alarms). |
| S8 | Held | P. |
| S9 | Held in part | P: 0.25 to 0.40 s after three kills. Silent deaths were not timed. |
| S10 | Held | No crash or unasked exit in 138 processes. |
| S11 | Held | P: 882 MiB of 2 GiB with 240,000 replicas, and 136 MiB of 1 GiB in a flood. |
| D1 | Held | 7 power cuts of every node. F. |
| D2 | Held | R's old and empty disks, and 9 failed mounts. |
| D3 | Held | R's empty disks and failed mounts. |
| D4 | Held | P. |
| D5 | Held | One staged run. |
| D6 | Held | R's clones. F. |
| D7 | Held | R, P and F. |
| D8 | Held | P: bits flipped in two tables. F. |
| D9 | Held | 14 failed syncs. P. |
| D10 | Held | P. |
| D11 | Held in part | P, for another node's directory, a foreign one and one without its log. Not for another format. |
| D12 | Held | P and F. Bug 259 was not staged. It is in the metadata group, which this promise leaves out. |
| D13 | Held | P and F. |
| O1 | Held in part | P: a second `init` was refused. None was interrupted. |
| O2 | Held in the records; **broken** by bug 268 | 4,620 outages, P and F. K: `status` exited 0, with "0 of 6 groups cannot serve", while one acknowledged no write. |
| O3 | Held | 135 checks of service after `cluster wait`, and 3,580 comparisons of a group's logs. |
| O4 | Held | 3 nodes were added under faults. |
| O5 | Held | 5 retirements under faults. |
| O6 | **Broken** by bug 211 | K: a drained node took a seat. It kept its replicas and led nothing (P). |
| O7 | Held | F. |
| O8 | Held | P. |
| O9 | Held | P, for `cluster destroyed`. |
| O10 | Held | P, with 40 groups. |
| O11 | Held in part | P: `chaos` exited 0 on sound nodes, and 3 with syncs that did nothing. Code 1 was not seen. `bench` and the verifier were not tried. |
| K1 | **Broken** by bug 253 | K: a backup was confirmed with a damaged value that a client had overwritten. It held in F, for bug 254 and for a busy group. |
| K2 | Held | 1,176 groups. No export was made of a damaged copy. Like a read, an export rests on one. |
| K3 | Held | 4 backups beside a fault. |
| K4 | Held | P: damage to each of 27 files was found. |
| K5 | Held | 240 groups. P. |
| K6 | Held | 4 restores beside a fault. |
| K7 | Held | P. |
| K8 | Held | F. |
| K9 | Held | P. |
| T1 | Held in part | P. Certificates were tried on the client port only. |
| T2 | Held | P. |
| T3 | Held | P. |
| T4 | Held | P, with 2,000 connections of rubbish. |
| T5 | Held | P. |
| T6 | Held in part | P. S3 keys were not looked for. |

## Alarms

- **B14:** the check demands that there be no election, and there was at least one. The machine had ten times as much work as cores, and a starved node looks dead. That may explain it, but was not shown.
  8e6a2685 failed likewise at a load of 217. The promise held in [the ninth check](ninth-check.md), at a lower load. It needs a run on a quiet machine.
- **S7:** with one node of five cut off and two paused, the check got no write through to one group for 10 s, and had one only after 29 s. Its caller picks among all addresses, and four of six were dead, paused or cut off.
  That raised the same alarm in the ninth check. This time the record was not kept, so a real stall cannot be ruled out.
  The fault was then staged five times on a new cluster, at a load of over 200, with writes sent only to the two nodes that were left. All 13 groups on those nodes took a write in about 0.5 s or less each time, and again 4 s later.
  That cluster lacked the first one's earlier restarts and moves. So the caller is the likely cause, but not a proved one.
