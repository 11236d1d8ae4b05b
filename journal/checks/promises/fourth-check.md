# The promises, checked a fourth time

The check is of commit 0b2396f, by someone who wrote none of the node. Ids are those of [the list](promises.md). Every node was a process of its own,
with real packets dropped, on one machine of 32 cores whose load was about 160 to 670. Disks were in memory, except in C.

Under kills, pauses, cuts, restarts and old or empty disks, no acknowledged write was lost, doubled or reordered, and no answer held wrong data.
**Five new bugs showed, and the first destroys data.** Five open bugs showed again, three of which had tests only in the simulator.

| Bug | What happens | Repeated |
|---|---|---|
| [144](../../bugs/144-late-mount.md) | A failed mount succeeds while its node runs on the empty directory. That process then deletes tables of the real disk. With three such nodes, 28 of 700 accounts were lost for good. | 4 of 4 with writes aimed at those nodes, and 10 of 15 before |
| [141](../../bugs/141-many-commands-stall-heartbeats.md) | Each `Move` costs every node's control thread more with each that is remembered. After some 10,000 in an hour, removals cause elections, and later thousands a wave. The crowded machine made that begin sooner. | 2 of 2 |
| [145](../../bugs/145-stalled-log.md) | While standard error is not read, one node's death hangs the poller of every other. | 3 of 3 |
| [146](../../bugs/146-slow-lookups.md) | With host names, no link opens while a lookup takes over 1.5 s, as when the first name server is down. A restarted node stays out. | 3 of 3 |
| [140](../../bugs/140-late-behind-unread-replies.md) | A write without a deadline that waits in a `Pipeline` behind unread replies gets a fresh 5 s. It ran after 15. | 4 of 4 |

Each held with its trigger left out. Bugs are called open here if they were at that commit. [The fifth check](fifth-check.md) is of their fixes.

## What was run

| | What | Size | Result |
|---|---|---|---|
| C | `quillmark chaos --rate 300 --groups 300`, as root: 10 minutes on 5 nodes with seed 80301, and 6 on 20 with seed 80302 | 276,436 acknowledged writes; 2,249 removals; 139 faults, of which 30 were power cuts | Passed |
| V | `unshare --net quillmark-verifier run --cuts --seed 80302 --rate 300`, in four shares | All 48 episodes; 267,742 postings; 687 removals | No breach |
| F | The verifier's `record`, on five nodes of 240,000 nearly empty replicas each, under faults | 90,085 postings; at most 652 MiB a node | No breach |
| R | The earlier checks' recorder and checker in Python: 69 runs, of which 22 were of its large clusters | 655,520 acknowledged writes; 17,599 removals; 32,082 copies compared | Bugs 80 and 129, and [two alarms](#alarms) |
| M | A new recorder, which checks every operation and every copy against an exact model: 14 runs, of which 2 had 21 nodes | 293,681 writes; 29,206 aborts; 102,621 reads; 1,893 removals | No breach, and [one alarm](#alarms) |
| P | Short checks in Python, one or more for a promise | About 50 | All held |
| B | 50 reproductions of fixed bugs, among them all those of consensus, durability, membership and large clusters | Once each | All held |
| K | Stagings of open bugs 80, 98, 107, 118, 120, 127 and 129 | One to ten runs each | All but 120 and 127 showed |

The scripts of R, M, P and B are not part of the project. R's checker caught all eight lies that were planted in a record. None was planted in M's.
R again had relays, evicted pipelines, surrendered copies, bad blocks, partial cuts, clones and wrong clocks. These were new, and all held:

- **Crashes at calls of the file system.** 590 kills just before or after a rename, link, unlink, truncation or sync, or within a write, during start-up too. No directory was set aside.
- **Random `EIO` and `ENOSPC`** on one node, and **copies made file by file** from a running node, of which most were rightly set aside.
- **Every disk in turn** rolled back or wiped, as soon as `/readyz` allowed it. **Idle groups** that had to catch up while links were reset.
- **Another `--memory` and `--workers`** at each start, and disks of 900 MB.

## The verdicts

"Held" means in these runs, and within the promise's exceptions. † marks what a separate search showed on the same build, and this check did not repeat.

| Id | Verdict | Evidence |
|---|---|---|
| B1, B3, B8, B10, D1, D2 | Held | C, V, F, R and M. |
| B2 | Held | The same. With bug 145, service did not survive a crash, but the writes did. |
| B4 | Held only within its weaker exceptions | No removed replica answered or served its copy. The original of a clone showed a role for 9.8 s. |
| B5 | Not checked; **broken** by the project's own figures | The machine was too crowded to measure it. |
| B6 | Held at the nodes | P, R and B. † The Python client reports overload as unknown outcomes, and not as `Busy` ([bug 142](../../bugs/142-python-collapses-behind-a-window.md)). |
| B7, L12 | **Broken** by bug 140 | Explicit deadlines held: none of 22,817 late writes ran in R. V has gRPC timeouts. |
| B9 | Held, for the faults that it names | Service returned in every run. Not so after a restart with slow lookups, until those ended (bug 146). Bug 120 did not show in four runs, and is still open. |
| B11 | **Broken** by bug 144, and by [bug 98](../../bugs/98-laggard-gets-a-damaged-copy.md) | K. Nothing was lost otherwise. † `keep-copy` on a lagging node condemns the only current copies ([bug 136](../../bugs/136-laggard-is-kept.md)). |
| B12, D3, D5 | **Broken** by bug 144 | They held in P, V, R and B, where a process is stopped before its disk returns. |
| B13 | Its first half held | F. Full groups, 60 nodes and the rate were not checked. |
| B14 | **Broken** by bug 141 | One wave of 2,000 removals beside five hot groups had no election, in P. |
| L1, L2, L10 | Held | M, P and V. |
| L3, L4, L5, L7, L8, L9 | Held | R and M. In R, 224,425 writes were resent, and 113,854 only refused. |
| L6, L11, L14, L17, L18 | Held | P. For L18 also R's runs with both real clients. |
| L13 | Held here; **broken** † | R, with relays. † A forwarded write with an id ends as unknown if its commit takes over 750 ms ([bug 143](../../bugs/143-slow-commits-are-never-acknowledged.md)). |
| L15 | Held | R and V. |
| L16 | Held only within its exception, which is [bug 107](../../bugs/107-jump-returns.md) | K: when the true time reached that of a jump, 20 of 20 sound writes were refused, in both runs. |
| M1, M2, M4, M5, M6, M7, M8 | Held | C, V, R and P. No repeat of a move was as late as an hour. |
| M3 | Held here; **broken** † | C, V and R. † Moves never end after one node takes another's old address ([bug 137](../../bugs/137-comparisons-go-to-an-old-address.md)). |
| S1 | **Broken** by bug 145 | It held in C, V and R. |
| S2 | **Broken** by bugs [80](../../bugs/80-clean-stop-as-a-zone-fails.md) and [129](../../bugs/129-waits-despite-its-mark.md) | K, twice each, and neither in its control. With syncs of 500 ms, 9 of 30 groups waited. On four nodes, of which one had been given up on, all 30 did. |
| S3, S4, S5, S7, S8, S9 | Held | V, R and P. Writes resumed within 0.09 s of a kill. |
| S6 | Held | P, R and M. See [the alarms](#alarms), and bug 146. |
| S10 | **Broken** by bug 145 | No node crashed or exited unasked, but for injected errors and one after the late mount of bug 144. |
| S11 | **Broken** by [bug 118](../../bugs/118-every-share-at-once.md) | K: 260 MiB with `--memory 256MiB`. |
| D4, D6, D7, D9, D11 | Held | P, V, R and B. Clones ran on 5 and 21 nodes. |
| D8 | Held here; **broken** † | R and B. † A flipped bit in a table's footer makes every later copy on that node unreadable ([bug 148](../../bugs/148-bad-footer.md)). What is left of [bug 44](../../bugs/44-bad-block-costs-too-much.md) was not staged. |
| D10 | Held here; [bug 120](../../bugs/120-entries-of-a-surrendered-copy.md) is open | P, B, and seven runs with a surrender. |
| D12 | **Broken** by bug 98 | K. In P an altered copy was replaced. |
| D13 | Held here; [bug 127](../../bugs/127-recover-does-not-end.md) is open | P, R and B, and ten runs that lost two disks during moves. |
| O1, O2, O4, O5, O6, O7, O9, O10 | Held | P, R and V. For O7 only B. |
| O3 | Held here; [bug 128](../../bugs/128-caught-up-too-soon.md) was not staged | R, with every disk lost in turn. † `cluster wait` passes in the case of bug 148. |
| O8 | Held here; **broken** † | P and R, with addresses that no other node took. † Bug 137. |
| O11 | Held in part | `chaos`, the verifier and `bench kill` were seen only to pass. Their other exit codes were not checked. |
| K1, K2, K3, K4, K5, K6, K7, K8, K9 | Held | R and P, with a failing S3 too. For K8 only B. † An abandoned restored cluster can take a series from the real one ([bug 138](../../bugs/138-abandoned-heir.md)). |
| T1, T2, T3, T4, T5, T6 | Held | P, once each, and R with TLS. That nodes store no S3 keys was not looked at anew. |

**Not reached:** latency, full groups at full scale, 60 nodes, true power loss, a real S3 service, and votes, which cannot be seen from outside.
Backups, security and the clients had only the earlier checks' scripts, and no new attack. Most reproductions of the store's, backups', clients' and security's fixed bugs were not run, and bugs 89 to 117 and 122 to 126 were not staged one by one.

## Alarms

- **One run of R saw the role** that is noted under B4. The clone had confirmed that removal while the original was paused and cut off.
- **In one run of R four moves never ended,** by the script's mistake: it had wiped their source, and not declared that disk destroyed. Without moves from such disks, the seed passed.
- **In one run of M a node ended by SIGTERM itself, and not with 0.** The script had sent that in the instant in which it started the process. With a second between the two, the seed passed.
