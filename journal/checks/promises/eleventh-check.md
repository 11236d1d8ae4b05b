# The promises, checked an eleventh time

The check is of commit deea6af3, by someone who wrote none of the node. Ids are those of [the list](promises.md), and a bug that is called open was open then.
Every node was a process of its own, with real packets dropped. About a dozen clusters at a time shared 8 cores of a machine of 32, whose load was about 300 to 490. Disks were in memory.

In the records, no acknowledged write was lost, doubled or reordered, and no answer was wrong. **11 promises were seen broken:** ten by the open bugs 107, 133, 164, 211, 253, 257, 263 and 268, and B14 by [a few needless elections](#alarms), which is new.
**B5, B13 and O11 were not checked.** S9 is not settled, and the staging of bug 80 did not show it. The rest held, many only in part.

## What was run

The whole check takes six to nine minutes. It was run twice, and the counts below are the sums. The second run raised [alarms of timing](#alarms) in nine parts, which were then repeated with the same seeds.

| | What | Size |
|---|---|---|
| R | A recorder and a checker, under staged faults and random ones, on 3 to 21 nodes. The random runs had a second load, with an exact model. | 164,897 acknowledged writes, 18,373 of them in the model and 28,709 on 21 nodes |
| P | Short checks. R's counts include those that kept a record. | Not counted |
| F | 25 of the first review's stagings, of bugs 2 to 7, 10 to 14, 16, 18, 22, 24, 29, 35, 41, 54 and 64 | None showed |
| K | Stagings of open bugs | 107, 133, 164, 211, 253, 257, 263, 265 and 268 showed both times. 80 did not. |

The records had 356 kills, 154 cuts, 103 wrong clocks, 98 power cuts, 78 pauses, 49 old disks, 41 empty ones, 32 slow logs, 19 failed mounts, 12 clones and 9 failed syncs. The seeds began at 1100.
Both times the checker caught all 23 planted lies: 21 in a record, and two with real nodes whose disks all went back or did not sync.
In a trial before those runs the last one was missed, probably since nothing had been lost. Its staging now proves that unsynced pages were dropped.

**Not staged:** the storm, the open bugs 221 and 259, mixed releases, S3, and torn blocks. No fixed bug after 76 had a staging of its own.

## The verdicts

"Held" means in these runs, and within the promise's exceptions. Evidence with no letter is from R.

| Id | Verdict | Evidence |
|---|---|---|
| B1 | Held | 98 power cuts (ext4 shut down without a flush). No block was torn. |
| B2, B3, B8 | Held | Answers came in an order that real time allows, and all copies were equal in the end. |
| B4 | Held, within its exceptions | 7,749 removals watched. Votes were seen only as roles. A cloned or wrongly destroyed node showed old roles, and answered nothing. F. |
| B5 | **Not checked** | It needs 32 quiet cores. The README has it as broken. |
| B6 | **Broken** by bug 133 | K: over 119,000 of 128,000 calls had no answer in time. It held on pipelines (P). |
| B7 | Held | No late write ran. Lateness was not judged while clocks jumped at random. F. |
| B9 | Held, but late in one run | Every cluster came back. See [the alarms](#alarms). |
| B10 | Held | 49 old disks and 41 empty ones. F. |
| B11 | Held | All acknowledged writes were read back. |
| B12 | Held in part | P, for a foreign directory only. |
| B13 | **Not checked** | No cluster had over 5,000 groups. |
| B14 | **Broken** on a crowded machine | P: one or two elections beside 2,000 removals, in 3 runs of 12. |
| L1 to L5, L7 to L10 | Held | Both checkers. P: 3,000 requests against a model, across crashes. |
| L6, L11, L14, L18 | Held | P. L18 with both clients. |
| L12 | Held | F. |
| L13, L17 | Held in R and P; **broken** by bug 263 | K: 11 to 29 of 40 writes for sound groups got `BUSY`. |
| L15 | Held | 103 wrong clocks. |
| L16 | **Broken** by bug 107 | K: writes were refused over 60 s after the clocks were right. The client's had been wrong too, which the list excepts. |
| M1, M4, M5, M8 | Held | P. No repeat was an hour late. |
| M2, M3 | Held | Old disks and crashes during moves. F. |
| M6 | Held in part | Only as far as the records show it. It had no staging of its own. |
| M7 | **Broken** in its cleanup, bug 164 | K: a copy stayed shelved. Data, version and ids were carried (R and P). |
| S1, O2 | **Broken** by bug 268 | K: a group with a connected majority acknowledged no write, while `status` counted it as serving. |
| S2 | Held with fast syncs | Bug 80 did not show on five nodes with syncs of 1.3 to 6 s. That does not show it fixed. |
| S3 | Held in part | `cluster destroyed` ended waits. It was not tried without the metadata group. |
| S4, S6, S8 | Held | R and P. |
| S5 | Held in P; **broken** by bug 257 | K: a group stayed short of a copy. |
| S7 | Held, but late in one run | Seven nodes, with most of the metadata group killed, paused or cut off. P. |
| S9 | **Not settled** | P: under 0.1 s when run alone, and up to 4.9 s when its caller was starved. Silent deaths were not timed. |
| S10 | Held | No crash or unasked exit. |
| S11 | Held in part | P: 125 MiB of 1 GiB in a flood. No node was driven to its limit. |
| D1 to D3, D5 to D7 | Held | Power cuts of all nodes, failed mounts, clones and destroyed disks. F. |
| D4, D8 to D10, D12, D13 | Held | P, and for some F. The scrubber found no difference in the random runs. |
| D11 | Held in part | P. Not for another format. |
| O1 | Held in part | P: a second `init` was refused. None was interrupted. |
| O3 to O5 | Held | Nodes were added and retired under faults. |
| O6 | **Broken** by bug 211 | K: a drained node took a seat. |
| O7 | Held | F. |
| O8 to O10 | Held | P. O9 for `cluster destroyed` only. |
| O11 | **Not checked** | `bench`, `chaos` and the verifier were not run. |
| K1 | **Broken** by bug 253 | K: a backup was confirmed with a damaged value. |
| K2, K3, K5, K6 | Held | Exports, backups and restores beside faults. |
| K4, K7, K9 | Held | P. |
| K8 | Held | F. |
| T1, T6 | Held in part | P. Certificates were tried on the client port only, and S3 keys were not looked for. |
| T2 to T5 | Held | P. |

## Alarms

- **B14:** with no fault, a wave of 2,000 removals had one or two elections that were not handovers, in 3 runs of 12. Without the removals there was none in 8 runs.
  By reading, a successor campaigns again if its votes take over 150 ms or so, which a crowded machine can cause. It has not been run on a quiet one.
  That was then staged, and fixed as [bug 276](../../bugs/276-successor-gives-up-too-soon.md).
- **S7, as in the tenth check:** "10 of 11 groups" came again in a trial, and this time the record was kept. The eleventh group took writes throughout. The caller had spent its time on dead and paused nodes, and on an old address. It now calls only those that are left.
- **Timing, in the second run:** six parts missed a limit of B9, one of S7, one of O2, and one of S9. They came in a few spells that several clusters shared, while the recorders were starved too. Every cluster then settled, and lost nothing.
  All but S9 held in the repeat, and in the first run, which lacked the part with rapid faults. That points to the machine, and does not prove it.
- **M8 and O6:** replicas moved twice, when the starved script had kept a node away for longer than `--repair-after`. Those were repairs.
- **B4, in five further runs of rapid faults:** twice a node answered for a group after its removal, and then showed no role. In both records the map had already given that node a new replica, which shows no role after a restart.
  That replica was seen only later, so the answers are not proved to be its own. The checker now allows for this.
  One of those runs also ended with groups unread, in [a documented wait](../../../docs/guarantees.md#the-waits) for a disk that the script had failed to declare destroyed.
  A second reader found the records gone, but by the code only a successor can give such an answer: `Pipeline` never forwards, a turn obeys the map before any input, and a replica from an old disk does not wake until it is vouched for.
  In 640 removals, each followed by new writes and a move back, under kills, pauses, power cuts and old disks, no removed replica answered or sent its copy; hiding a successor's role from the checker until a restart raised the same alarm for 1,364 answers, and the hidden looks showed the successor before every one.
  The allowance is both too wide and too narrow: it excused none of those answers, and missed 405 of 6,713 planted ones that the checker had caught without it, so it should be dropped, and each such alarm traced instead.

## Repeated on 03cc2244

That commit has the last change to the node. Only the wait in `keep-copy` of [bug 275](../../bugs/275-kept-copy-is-leaving.md) came later. A developer ran the same check once, without that allowance, at a load of about 100.

None of 125,202 acknowledged writes was lost, and all 23 planted lies were caught. Of the 65 parts, 53 held, B14's among them. Nine showed the open bugs 107, 133, 164, 211, 253, 257, 263, 265 and 268. Bug 80 and one staging of 164 did not show.

The part with rapid faults raised the alarm of B4 for three replicas, and this time the record was traced. In each case the map had given that node a new replica before the first answer, and the checker had no look at the node's roles while it answered.
Every such answer had a later version than the group had when the removal was acknowledged. So they are taken for the successors' answers.
