# The promises, checked a twelfth time

The check is by someone who wrote none of the node. Ids are those of [the list](promises.md). It ran on 8bb4092f, and again on d98a024d, which has the last change to the replicas.
292d4881 then changed how a backup's folders are made, and had a short run.

Every node was a process of its own, built with the profile `quick`, and cuts dropped real packets. Up to four clusters at a time shared 5 cores of a machine of 32, whose load was about 30 to 90. Disks were in memory.

**No promise was seen broken on real nodes.** The simulator showed [one fault](#what-was-found), which is fixed. This check is narrower than the eleventh: see [what was not checked](#what-was-not-checked).

## What is newly promised

G is docs/guarantees.md, and O docs/operations.md.

- **N1** One damaged copy gives no wrong answer to a read or a write, and costs no data, even with a member away. (G "A bad disk".) *Except:* two copies with the same damage, a sole voter, or a request that is damaged before it enters the log.
- **N2** No damaged copy is passed on, and none is deleted before its replacement is proved. (Same.) *Except:* for lack of room; data of 0.2 until it is adopted.
- **N3** A copy that fails its proof is replaced with no operator, and its group goes on. (O "The scrubber".) Damage that nothing reads waits for the scrubber.
- **N4** A backup or an export that exits 0 holds only what two copies agreed on, and one damaged copy fails neither. (G 2.)
- **N5** A group with no sound copy is reported, and serves what two copies agree on. (G "A bad disk".)
- **N6** A damaged map is replaced, and so is a damaged entry. (Same.)
- **N7** Zones take effect whenever they change, whatever their case and spaces, and `status` says which groups would not survive the loss of one. (O "Zones".)
- **N8** Repair fills no disk beyond 80%, and `status` names the nodes. (O "A filling disk".)
- **N9** Replicas leave a filling disk, and then its largest accounts alone are refused. (Same.)

## What was run

[The verifier](../../../crates/lab/verifier/README.md) gained the steps `damage` and `prove`, and six episodes with them. `damage` hits every copy that one node has of the groups in use, and of the metadata group, and then reads what was hit.
On both commits it ran all of its 54 episodes with `--cuts`, and then more with damage: beside an old disk, a destroyed disk and hot groups, with no spool, and with the scrubber off or passing every 20 s.

| | 8bb4092f | d98a024d | 292d4881 |
|---|---|---|---|
| Seeds | 1200, 1201, 1203 | 1210 to 1212 | 1220 |
| Episodes | 68 | 67 | 4 |
| Postings that ran | 596,021 | 586,737 | 17,193 |
| Removals acknowledged | 1,445 | 1,574 | 44 |
| Attempts refused as `BUSY` | 123,055 | 104,878 | 2,979 |
| Late postings judged | 15,570 | 18,941 | 250 |
| Exports judged | 18 | 18 | 1 |
| Copies damaged, in eight ways | 717 | 727 | Not counted |
| Kills, pauses, cuts | 107, 21, 22 | 107, 20, 21 | 13, 0, 0 |
| Disks put back, and empty ones | 15, 17 | 15, 17 | 1, 1 |
| Slowest group to serve, when that was promised | 4.1 s | 2.6 s | 0.2 s |
| **Cases broken** | **0** | **0** | **0** |

No run was repeated after a failure, since none failed. Two controls on 8bb4092f show that the checker can see: it caught all 44 lies that were planted in a record with damage,
and with the same bit flipped on *every* copy (seed 1202), which N1 excepts, it reported 146 wrong reads and 28 wrong entries.

A script of its own checked zones and room on the first two commits, with counters that the Python client raised and read back. Its 94,786 writes had no error, and no count was wrong.

## The verdicts

"Held" means in these runs, and within the promise's exceptions.

| Id | Verdict | Evidence |
|---|---|---|
| B1 | Held in part | Only against kills, and old or empty disks. No power was cut, so a missing sync would not show. |
| B2, B3, B8 to B11, L1 to L5, L7, L8, L15 | Held | Every acknowledged posting was read back, in an order that real time allows. All copies were equal in the end. |
| B4, M1 to M3 | Held, within their exceptions | 3,063 removals. Votes were seen only as roles. |
| B6 | Held in part | Bursts of 1,500 postings to one account got `BUSY`. No node was flooded, and the checker does not demand a timely refusal. |
| B7 | Held | No late posting ran. |
| S1, S2, S4, S6, S10, D1 to D3, D5 to D7, O2, O3, K2 | Held | As far as the verifier's episodes stage them. D1 only by kills. |
| N1 | Held | Also with a member dead, paused or cut off, and through a crash of all nodes. |
| N2 | Held in part | Snapshots that did not add up were refused, 7 in the first run, and all copies ended right. The order of proof and deletion cannot be seen from outside. |
| N3 | Held | With the scrubber at 20 s, all 20 copies that failed a proof were being replaced before `prove` asked for one, and it found no more. With the scrubber off and a member away, every group served and was exported before any `prove`. Elsewhere `prove` stood in for the scrubber. |
| N4 | Held for exports | Two backups beside damage exited 0, and were not restored. |
| N7 | Held | Six nodes were given three zones by a rolling restart, two of them spelt in two ways. Every group then served through the death of each zone in turn. After a repair into two zones, `status` named the exposed groups. |
| N8 | Held | Four disks of 512 MiB, and one node dead. Repair stopped with 28 and 30 of 60 groups short of a copy, and no disk passed 315 MiB. `status` named the nodes, and no write was refused. A first staging had too little data: all groups were repaired, and use peaked at 331 MiB. |

## What was found

On 9a0d4e41, 16 of the first 1,823 or more seeds with damage failed the simulator's check that "an answer could wait for ever". A leader that lacked only its own draft waited for two answers, with no timer behind them.
It came with drafts in the apply pool, and 4de1e1b3 fixed it. It did not show on real nodes.

Two changed tests had become looser, and are [mended](../changed-tests.md#a-reading-of-the-edits-that-had-none).

## What was not checked

- B5, B13, B14, S9 and S11: latency, scale, needless elections and memory.
- Power cuts, failed syncs, bad blocks, full disks and N9.
- N5, beyond the control. N6, data of 0.2, its adoption, and the upgrade.
- Restores, listings, TLS, adding, draining and retiring nodes, `cluster recover` of a real loss, and the stagings of earlier bugs.
- Any other id that has no verdict above.

Some injected damage has no lasting effect, as when a write replaces the key or the copy moves away. In one run, 297 injections led to 123 failed proofs.
Wrong caches and filters go to a group's last key, which this load never changes again, so they were tried less hard than the other kinds.
