# The promises, checked a ninth time

The check is of commit 03d86532, by someone who wrote none of the node. Ids are those of [the list](promises.md), and a bug that is called open was open then.
**It does not cover later commits,** among them the fix of [bug 260](../../bugs/260-slow-handshake-ages-requests.md) and the change to the code of bug 251's fix that came with its test.
Every node was a process of its own, with real packets dropped, up to four clusters at a time, on one machine of 32 cores whose load was about 40 to 170. Disks were in memory.

In the records, no acknowledged write was lost, doubled or reordered. 9 promises were broken, 1 was not checked, and the rest held in these runs, some only in part.
The breaches are by the open bugs 80, 107, 133, 164, 211, 253, 254 and 257, and by the slow walks that the fix of bug 197 leaves.

## What was run

| | What | Size |
|---|---|---|
| R | The earlier checks' recorder and checker, under staged faults, on 3 to 5 nodes | 52,900 acknowledged writes |
| N | The same under random faults: 8 runs on 4 to 7 nodes, and 2 on 21 | 36,403 and 12,661 acknowledged writes |
| M | A second load in N, with an exact model | 108,340 writes; 48,907 reads |
| P | Short checks | Not counted |
| F | Stagings of fixed bugs, most of them once: 219, 222, 224, 225, 227, 230 to 232, 234, 236 to 244, 246, 248 to 250, 252, 255, 256 and 258, the fixed part of 253 | None showed |
| K | Stagings of open bugs | 80, 107, 133, 164, 211, 253, 254, 257 and 259 all showed |

Bugs 226, 228, 229, 233, 235, 245, 247 and 251 were not staged. The counts leave out the run with wild clocks and the repeats. The checker caught all 8 lies that were planted in a record.

## The verdicts

"Held" means in these runs, and within the promise's exceptions.

| Id | Verdict | Evidence |
|---|---|---|
| B1 | Held | N: 67 power cuts (ext4 shut down without a flush). |
| B2 | Held | R, N and M. |
| B3 | Held | 188,825 answers in an order that real time allows. M. |
| B4 | Held, within its exception | 3,205 removals watched. See [the alarms](#alarms). |
| B5 | Not checked at its size | `bench storm` at 2% of its size, on disks in memory, gave 9.98 ms. The README has it as broken. |
| B6 | **Broken** by bug 133 | K: 124,560 of 128,000 calls had no answer in time. It held on pipelines (P). |
| B7 | Held | None of 3,552 late writes ran. F: bugs 244 and 249. See [bug 258's review](../../bugs/258-two-small-steps.md#review) for clocks. |
| B8 | Held | R, N and M. |
| B9 | Held in these runs | Bug 221's script was not run, since it starts busy loops. |
| B10 | Held | N's old and empty disks, and a copy from before `init`. |
| B11 | Held in the records; **broken** by bug 254 | All 101,964 acknowledged writes were read back. M. K: a write that ran only on a damaged leader. |
| B12 | Held | P, for a foreign directory. F: bugs 246 and 256. |
| B13 | Held in part | Four nodes of 240,000 nearly empty replicas, in under 800 MiB each. Not 60 nodes, nor the rate. |
| B14 | Held | P: no election beside five hot groups and 2,000 removals. |
| L1 | Held | M and P. |
| L2 | Held | M: 15,807 aborts. P. |
| L3 | Held | R, N and M. |
| L4 | Held | 28,851 resent writes. M. |
| L5 | Held | 10,213 writes were answered again, and 13,913 in M. |
| L6 | Held | P, after a move and a crash. |
| L7 | Held | 6,194 writes were only refused. M. |
| L8 | Held | R, N and M. |
| L9 | Held | R and N. |
| L10 | Held | M and P. |
| L11 | Held | P. The largest batch of replies had 983,172 bytes. |
| L12 | Held | P. F: bug 249. |
| L13 | Held | R, N and M. |
| L14 | Held | P, as a node died. F: bug 240. |
| L15 | Held | R, with wild clocks. |
| L16 | **Broken** by bug 107, as its exception admits | K: refused for the 44 s that were watched. |
| L17 | Held | P. |
| L18 | Held | P, with both clients. F: bug 227. |
| M1 | Held | P, with an unmounted disk. |
| M2 | Held | N. |
| M3 | Held | 717 moves ended. |
| M4 | Held | P. No repeat was an hour late. |
| M5 | Held | P, R and N. |
| M6 | Held | P: a cut-off replica answered nothing, and its group served without it and one more member. |
| M7 | **Broken** in its cleanup, bug 164 | K: a copy stayed shelved. Data, version and ids were carried (P and M). |
| M8 | Held | P. |
| S1 | **Broken** by what is left of bug 197 | At the end of a chain of ten, on 20 nodes, a group took no write from 10 s to 25 s after the cut, in 1 run of 2. The guarantees admit that a long way can take minutes to find. It held under N's random cuts on 21 nodes, and in F for bugs 219 and 234. |
| S2 | **Broken** by bug 80 | K, with syncs of 600 ms. It held in N. |
| S3 | Held in part | `cluster destroyed` ended the waits in N and R. The disk that `status` names was not compared. |
| S4 | Held | N. |
| S5 | Held in P and N; **broken** by bug 257 | K: a group whose retirement waited was not repaired. |
| S6 | Held | P, and N's 19 clean stops. With 240,000 replicas it took 5.7 s. |
| S7 | Held | P. There was [one alarm](#alarms). |
| S8 | Held | P. |
| S9 | Held | 0.02 s after a kill, and 0.52 to 0.63 s after a silent death or a pause. |
| S10 | Held | No crash or unasked exit, also under the least settings and 63 crashes during a start. |
| S11 | Held | P, and at 240,000 replicas. |
| D1 | Held | N and P. |
| D2 | Held | N. |
| D3 | Held | N, P and R. |
| D4 | Held | P. |
| D5 | Held | R, one round. |
| D6 | Held | R, two shapes of partition. |
| D7 | Held | P: refused for a running disk, and a destroyed disk that returned exited. |
| D8 | Held | P, and N's lost and stale files. |
| D9 | Held | P, and N's damaged logs. |
| D10 | Held | P. |
| D11 | Held | P, also for a later format. |
| D12 | Held | P. No sound copy was found to differ in N. Bug 259 showed (K), in the metadata group, which this promise leaves out. |
| D13 | Held | P, and N's two losses of two disks. F: bugs 222, 231, 250 and 252. |
| O1 | Held | P, also after five interrupted `init`s. |
| O2 | Held | P, and 120 outages in the records. |
| O3 | Held | R and N. |
| O4 | Held | P: 29 of 120 replicas. N added nodes under faults. |
| O5 | Held | P: refused on three nodes. On four it exited 0, and stayed out. |
| O6 | **Broken** by bug 211 | K: a drained node took a seat. It held for data groups (P and N). |
| O7 | Held | Bug 35's script. F: bug 225 (five tries) and bug 255. |
| O8 | Held | P. |
| O9 | Held | P, for `cluster destroyed`. |
| O10 | Held | P, also with 320,000 groups. |
| O11 | Held in part | `chaos` and `bench` passed with 0. Codes 1 and 3, and the verifier, were not tried. |
| K1 | **Broken** by bugs 253 and 254 | K. It held in R, and in F for bugs 224 and 237 to 239. |
| K2 | Held | R: 120 groups. |
| K3 | Held | R. |
| K4 | Held | P: damage to each of 27 files was found. |
| K5 | Held | P and R. |
| K6 | Held | R. |
| K7 | Held | P. |
| K8 | Held | Bug 24's script. |
| K9 | Held | P. |
| T1 | Held | P. F: bugs 230, 242 and 248. |
| T2 | Held | P. |
| T3 | Held | P. F: bugs 241 and 243. |
| T4 | Held | P, with 2,000 connections of rubbish. |
| T5 | Held | P. |
| T6 | Held in part | P. S3 keys were not looked for. |

## Alarms

- **B4, with a clone:** the earlier of a node's two processes, cut off from the later one, kept its roles for up to 10 s after removals were acknowledged. The promise excepts that. It exited once the cut ended.
- **S7, once:** the check got no write through to two groups in 10 s. Its caller picks among all addresses, and most were dead, paused or cut off. The record shows that those groups acknowledged 11 and 21 other writes in that time. A second run held.
