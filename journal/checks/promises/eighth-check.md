# The promises, checked an eighth time

The check is of commit 401f03b1, by someone who wrote none of the node. Ids are those of [the list](promises.md), and a bug that is called open was open then.
Every node was a process of its own, with real packets dropped, one cluster at a time, on one machine of 32 cores whose load was about 70 to 250. Disks were in memory.

No acknowledged write was lost, doubled or reordered. 11 promises were broken, 1 was not checked, and the rest held in these runs, some only in part.
**One breach was in neither list of open bugs, *the late write*:** a write with no deadline ran 7 s after it had reached a paused node, once newer bytes came on its connection (L12, and so B7). It is [bug 249](../../bugs/249-late-behind-newer-bytes.md), and has since been fixed.
The guarantees admitted that in a clause, as did [bug 186](../../bugs/186-late-after-a-pause.md). The project's clients always set a deadline.
The other breaches are by the open bugs 80, 107, 133, 164, 197, 211, 219, 222, 224 and 225.

**On the same build, other testers found bugs that this check missed:**

1. **[Bug 240](../../bugs/240-own-reader-joins-a-stranger.md).** A node listed another cluster's accounts (L14).
2. **[Bug 241](../../bugs/241-link-to-a-missing-list.md).** A revoked certificate got back in when the list was a link whose target was missing (T3).
3. **Bugs [237](../../bugs/237-sound-copies-count-as-behind.md), [238](../../bugs/238-backup-holds-a-refused-debit.md) and [239](../../bugs/239-aborted-write-prevents-comparison.md), in backups (K1).** Each needs one damaged copy, and all nodes were up. Once a guarded write had met the damage on the leader, the sound copies could not be exported, and no backup compared them.
   Once one had met it on a follower, every second backup held a debit that was refused. And any aborted write let a follower's damaged copy into the next backup, uncompared.

## What was run

| | What | Size |
|---|---|---|
| R | The earlier checks' recorder and checker, under staged faults: 11 runs on 4 or 5 nodes | 79,106 acknowledged writes |
| N | The same under random faults: 9 runs on 4 to 7 nodes, and 4 on 21 | 46,634 and 27,715 acknowledged writes |
| M | A second load in N, with an exact model | 145,878 writes; 70,536 reads |
| P | Short checks | Not counted |
| K | Stagings of the open bugs, but for bug 221 | All showed |

The checker caught all eight lies that were planted in a record.

## The verdicts

"Held" means in these runs, and within the promise's exceptions.

| Id | Verdict | Evidence |
|---|---|---|
| B1 | Held | N: 83 power cuts (ext4 shut down without a flush), on 4 and 5 nodes. |
| B2 | Held | R, N and M. |
| B3 | Held | 285,857 answers in an order that real time allows. M. |
| B4 | Held | 6,899 removals watched. There was [one alarm](#alarms). |
| B5 | Not checked at its size | `bench storm` at 2% of its size, on disks in memory, gave 6.9 ms. The README has it as broken. |
| B6 | **Broken** by bug 133 | K: 109,668 of 128,000 calls had no answer in time. It held on pipelines (P). |
| B7 | **Broken** by the late write | Only for writes without a deadline. None of 4,379 late writes with one ran, leaving aside the run with wild clocks. |
| B8 | Held | R, N and M. |
| B9 | Held, but for one run that was ended first | See [below](#not-settled). Bug 221's script was not run, since it starts busy loops. |
| B10 | Held | N's old and empty disks, copies made while a node ran, and a copy from before `init`. |
| B11 | Held | All 153,455 acknowledged writes were read back. M. |
| B12 | Held | P, for a foreign directory. |
| B13 | Held in part | Four nodes of 240,000 nearly empty replicas, in under 800 MiB each. Not 60 nodes, nor the rate. |
| B14 | Held | P: no election beside five hot groups and 2,000 removals. |
| L1 | Held | M and P. |
| L2 | Held | M: 21,265 aborts. P. |
| L3 | Held | R, N and M. |
| L4 | Held | 43,524 resent writes. M. |
| L5 | Held | 15,369 writes were answered again, and 18,872 in M. |
| L6 | Held | P, after a move and a crash. |
| L7 | Held | 17,647 writes were only refused. M. |
| L8 | Held | R, N and M. |
| L9 | Held | R and N. |
| L10 | Held | M and P. |
| L11 | Held | P. The largest batch of replies had 983,172 bytes. |
| L12 | **Broken** by the late write | 4 of 4, and 0 of 4 without the newer bytes. |
| L13 | Held | R, N and M. |
| L14 | Held here; **broken** by bug 240 | P, as a node died. That find was not repeated. |
| L15 | Held | R, with wild clocks. |
| L16 | **Broken** by bug 107, as its exception admits | K: refused for the 44 s that were watched. |
| L17 | Held | P. |
| L18 | Held | P, with both clients. |
| M1 | Held | P, with an unmounted disk. |
| M2 | Held | N. |
| M3 | Held | 1,558 moves ended. |
| M4 | Held | P. No repeat was an hour late. |
| M5 | Held | P, R and N. |
| M6 | Held | P: a cut-off replica answered nothing, and its group served without it and one more member. |
| M7 | **Broken** in its cleanup, bug 164 | K: a copy stayed shelved. Data, version and ids were carried (P and M). |
| M8 | Held | P. Bug 225 is under O7. |
| S1 | **Broken** by bugs 197 and 219 | K: a chain of ten on 20 real nodes (once, with no control); hasty calls beside a drained member. It held under N's random cuts on 21 nodes. |
| S2 | **Broken** by bug 80 | K, with syncs of 600 ms. It held in N. With 240,000 replicas it took 17 s, at a load of about 200. |
| S3 | Held in part | `cluster destroyed` ended the waits in N and R. The disk that `status` names was not compared. |
| S4 | Held | N. |
| S5 | Held | P and N. |
| S6 | Held | P, and N's 25 clean stops. With 240,000 replicas it took 8.3 s. |
| S7 | Held | P. |
| S8 | Held | P. |
| S9 | Held | 0.03 s after a kill, and 0.54 to 0.67 s after a silent death or a pause. |
| S10 | Held | No crash or unasked exit, also under the least settings and 67 crashes during a start. |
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
| D12 | Held | P. No sound copy was found to differ in N, with a scrub as often as every 300 ms. |
| D13 | **Broken** by bug 222 | K. It held in P, and in N's two losses of two disks. |
| O1 | Held | P, also after five interrupted `init`s. |
| O2 | Held | P, and 198 outages in the records. |
| O3 | Held | R and N. |
| O4 | Held | P: 29 of 120 replicas. N added nodes under faults. |
| O5 | Held | P: refused on three nodes. On four it exited 0, and stayed out. |
| O6 | **Broken** by bug 211 | K: drained node 4 took a seat. It held for data groups (P and N). |
| O7 | **Broken** by bug 225 | K: a refused move undid an acknowledged one, in 1 try of 6. Bug 35's script held. |
| O8 | Held | P. |
| O9 | Held | P, for `cluster destroyed`. |
| O10 | Held | P, also with 320,000 groups in 24 spans. |
| O11 | Held in part | `chaos` and `bench` passed with 0. Codes 1 and 3, and the verifier, were not tried. |
| K1 | **Broken** by bug 224 | K: a backup was confirmed with 4 wrong values. It held in R. Other testers broke it too, by bugs 237 to 239. |
| K2 | Held | R: 300 groups. |
| K3 | Held | R. |
| K4 | Held | P: damage to each of 27 files was found. |
| K5 | Held | P and R. |
| K6 | Held | R. |
| K7 | Held | P. |
| K8 | Held | Bug 24's script. |
| K9 | Held | P. |
| T1 | Held | P. |
| T2 | Held | P. |
| T3 | Held here; **broken** by bug 241 | P. That find was not repeated. |
| T4 | Held | P, with 2,000 connections of rubbish. |
| T5 | Held | P. |
| T6 | Held in part | P. S3 keys were not looked for. |

## Not settled

With 240,000 replicas on each of four nodes, at a load of about 200, a restart beside a dead node took 17 s to serve. The node that then returned had not caught up in 90 s: 81,000 replicas were left, and the count was falling.
No group was unavailable while it caught up, and no answer was wrong. It was seen once, and not tried again.

## Alarms

- **B4, once:** a node answered for a group 5 s after its removal. The record shows that a later move had put a new replica there, and the recorder does not look at the roles of a node that is stopping. The checker now asks for a look within a second after such an answer.
- **The first two runs of one script of short checks failed.** For L3 and L11 those were errors of the script. L12 led to the late write.
