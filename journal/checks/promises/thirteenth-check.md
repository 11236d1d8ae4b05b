# The promises, checked a thirteenth time

The check is by someone who wrote none of the node. Ids are those of [the list](promises.md), and of [the twelfth check](twelfth-check.md#what-is-newly-promised).
It follows a new log, write buffer, filters and ledger, Raft's steady path, hot links, and snapshots from followers.
It ran on a953c309, in part on 4f7f977a, and again on bd2b70c2, after the code was frozen.

Every node was a process of its own, built with the profile `quick`, on a virtual disk. The verifier's cuts dropped real packets. Up to five clusters at a time shared a machine of 32 cores, whose load was about 30 to 150.

**No run showed a wrong answer or a lost write,** and none on real nodes failed. [Five of the simulator's seeds failed](#what-was-found), and four of them still do. Three of those break the promise of service.

## What is newly promised

- **N10** Each write has a time, which rises within its group. A resent write reports the original's, and a read's time says what it saw. (P "Ledger time".)
- **N11** `Transact` and `Statement` are `INVALID`, and no client may send a `step`. (P Op.)
- **N12** A directory of version 0.2 opens whole, though its log has another format. (The changelog.)
- **N13** Before its group is adopted, a copy is sent only once a second has confirmed it, and is shelved if it is removed. (G "A bad disk".) *Except:* if no other can be compared.

D8 is a little weaker. With a power cut, damage to the log's last four commits can pass for a torn write, where it was three.

## What was run

| [The verifier](../../../crates/lab/verifier/README.md), with `--cuts` | a953c309 | 4f7f977a | bd2b70c2 |
|---|---|---|---|
| Seeds | 1300, 1301, 1303, 1304 | 1306 | 1310, 1311, 1313, 1314 |
| Episodes | All 54, and 28 more | 9 | 36 |
| Of those, with groups kept hot | 28 | 9 | 19 |
| Postings that ran | 1,020,944 | 107,649 | 480,348 |
| Removals acknowledged | 1,124 | 63 | 462 |
| Late postings judged | 20,138 | 1,557 | 6,720 |
| Slowest group to serve, when that was promised | 2.3 s | 0.6 s | 1.7 s |
| **Cases broken** | **0** | **0** | **0** |

| `quillmark chaos` | a953c309 | 4f7f977a | bd2b70c2 |
|---|---|---|---|
| Seeds | 1302, 1305 | 1307 | 1312 |
| Seconds | 440 | 300 | 280 |
| Writes acknowledged | 741,903 | 586,397 | 556,741 |
| Removals acknowledged | 2,084 | 1,403 | 1,248 |
| Faults, damage included | 159 | 66 | 70 |
| Of those, power cuts of one node or of all | 20 | 11 | 9 |
| **Findings** | **0** | **0** | **0** |

| The simulator's seeds | From | On a953c309: passed, failed | From | On bd2b70c2: passed, failed |
|---|---|---|---|---|
| Plain | 13,000,000 | 3,800, 0 | 14,000,000 | 1,100, 0 |
| Payments | 413,000,000 | 1,100, 0 | 414,000,000 | 300, 0 |
| Small disks | 613,000,000 | 2,800, 0 | 614,000,000 | 1,100, 0 |
| Damage | 813,000,000 | 18,900, **2** | 814,000,000 | 6,150, 0 |
| Damage before adoption | 913,000,000 | 6,500, **2** | 914,000,000 | 2,300, 0 |
| Disasters | 9,013,000,000 | 2,500, **1** | 9,014,000,000 | 1,000, 0 |

Seeds ran in lots of 50 to 300. A failure ends its lot, whose other seeds are not counted. As a control, the verifier caught all 44 lies that were planted in the record of seed 1303.

**Hot links.** Seeds 1301 and 1311 kept three groups hot, and killed, paused and isolated each node in turn. In 1304, 1306 and 1314 a script also dropped the packets of single connections, for 0.3 to 6 s at a time.
Wherever a node had several to one peer, it could take the busiest, which beside a hot group is the hot link. Seed 1306 offered eight groups 120 requests a second each, near the rate at which a group turns hot, on nodes with two workers and 256 MiB.

**The upgrade.** In seeds 1303 and 1313, five nodes of 79fb89a9 took load and moves for 25 s, were all killed, and started as the new build.
A script did the same on three nodes, and killed the new build too, within 0.3 s of its first start. It then resent 300 writes that the old build had answered, and went on through further kills.

**Queues.** A script put, deleted, read and scanned keys in 16 accounts, through kills and moves, and compared each answer with a model. It put keys back among long runs of deletions, which scans now leap over.
Its 47,969 scans and 273,260 gets were right. Both scripts ran on the first commit and the last.

A second copy can hide a fault of the store from clients. So the nodes' logs were read too, for the scripts and the verifier's runs without damage, and for seed 1300 up to its first damage. No copy failed a proof there.

## The verdicts

"Held" means in these runs, and within the promise's exceptions.

| Id | Verdict | Evidence |
|---|---|---|
| B1, B2, B11, D1, D9 | Held | Every acknowledged write was read back, after kills, failed syncs and 40 emulated power cuts. |
| B3, B8 to B10, L1 to L5, L7, L8, L15 | Held | Both checkers found an order that real time allows. The verifier found all copies equal in the end. |
| B4, M1 to M3 | Held | 6,384 removals. Votes were seen only as roles. |
| B5 | Not checked | The machine was too crowded to judge latency. |
| B6 | Held in part | Bursts and hot groups got `BUSY`, with no effect. Neither checker demands a timely refusal. |
| B7 | Held | No late posting ran. |
| S1, N3 | **Broken in the simulator** | Three seeds, each with a damaged leader and a cut link. They held on real nodes. |
| S2, S4, S6, S10, D2, D3, D5 to D7, N1 | Held | As far as the episodes and faults stage them. |
| N2, N13 | Held in part | Snapshots that did not add up were refused, and all copies ended right. Only the simulator damaged unadopted copies. |
| N4 | Held in part | The verifier's 17 exports were right, as were the 60 exports and 61 restored backups of chaos. Another 6 exports and 5 backups failed amid its faults. Chaos allows that, and they were not traced. |
| N10 | Held for each account | 85,210 writes and 36,485 reads, counting those before the upgrade. Each resend got the original's whole reply. Clocks were right. |
| N11 | Held | 324 requests on each of two commits were all `INVALID`, and wrote nothing. They went to each node, by `Execute` and `Pipeline`, alone and beside a `Put`. |
| N12 | Held | Four clusters, with no key lost, changed or added. |

## What was found

All five failed on a953c309. None gave a wrong answer or lost a write before it ended. No test was changed.

| Seed | What happened | On bd2b70c2 |
|---|---|---|
| 913000206, 913004972 | The leader's copy is damaged, and its group is not adopted, so no proof can tell. One follower disagrees with it. The other could settle that, but its link to the leader is cut, and the leader keeps its place. The group does not serve for the 30 s allowed, though both sound members can reach each other. | **Still fail** |
| 813017462 | Two of three copies are damaged, the leader's among them, and the other of those lags. The link from the sound one to the leader is cut. The group does not serve for the 30 s allowed. It is like [the known fault](../../../docs/known-issues.md). | **Still fails** |
| 813018277 | The sole survivor of a disaster has a bad cache. Its copy stops and resumes for five minutes, and sends no snapshot, so the group is never repaired. | Fixed by eb72c125. The trace has the same faults, and the snapshots follow the first resumption. |
| 9013000527 | One node has retired, and the other three are lost. Two of those start on their destroyed disks, and the simulator demands that they exit. But no node is left to tell them. The test is wrong: its excuse for that case in `haunt` counts retired nodes, and not dead ones. | **Still fails** |

## What was not checked

- B5, B13, B14, S9 and S11: latency, scale, needless elections and memory. No cluster here was offered over about 8,000 requests a second, or held more than a few gigabytes.
- Bad blocks, full disks and zones on real nodes, and a power cut during the migration.
- Directories of 7c70588, TLS, on hot links or any other, and `cluster recover` of a real loss.
- Which member sent each snapshot.
- Any other id that has no verdict above.
