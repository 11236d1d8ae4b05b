# The admitted faults of 0.3.0

A review gathered 64 faults and gaps from the documents, journal and tests of b7620627. The table gives the first sentence of each, and what has become of it.

| | What was admitted | Verdict |
|---|---|---|
| K1 | After a disaster and `cluster recover`, a node held a copy that is no state of its group's committed log: there seem to have been two histories. | Open. The seed passes on 14228ce9 and 7 neighbours. Its scenario with other draws fails there in 6 lots of 9 with a wrong copy, each time by bug 392, and in 0 of 19 with that fix alone: most likely 392 and no fork, but the trace is lost (journal/148-four-seeds.md). |
| K2 | `cluster recover` after the loss of two disks can drop acknowledged writes, cost a payment a leg, or run a transaction that was refused. | Fixed in part, as bug 444 (`a_home_that_is_revived_from_its_deposed_leader_makes_the_leg_that_a_successor_committed`). Writes, legs and refusals that only the two lost disks held cannot be restored or audited. Open: intents that are only in a log are not listed (bug 445, expected failure `it_lists_them_though_the_survivor_has_crashed`), and a sound group undoes its leg if the revived home has lost the whole payment, though a third group made its own (295's Cost; seen once on real nodes, no fix tried). |
| K3 | Machines whose disks were declared destroyed can act as a second cluster until they reach another node. | Cannot be fixed (by argument). Machines that were declared destroyed and reach no other node see just what a majority sees in a partition, and a clone or an old copy cannot be told from the true survivor. It takes an operator's false word. |
| K4 | `cluster trust-disks` while a running disk was restored, cloned or lost synced writes can lose acknowledged writes and let a removed replica speak. | Cannot be fixed (by argument). `trust-disks` is the operator's word for the one thing that no disk can tell; the model's control `TrustOldCopy` shows the loss when that word is false. The copy taken during a parting needs the same false word, and is still not modelled. |
| K5 | Two faulty disks in one group lose writes: snapshots of all disks put back, an interim directory discarded after failed mounts, or `cluster destroyed` beside a rolled-back disk. | Cannot be fixed. Two faulty disks in one group are beyond three copies. |
| K6 | A returning node without room deletes its own copy before it takes the new one. | Fixed where another node can take the group (bug 404, cluster version 10; `no_copy_is_surrendered_while_another_node_can_take_its_group`). Where none can, it cannot be fixed: the disk holds the old copy or the new, keeping the old is bug 47, and it lacks acknowledged writes anyway. |
| K7 | One node that is short of room expires half or all of the plain history of every group that it holds, before `history keep`, and a large delete there may leave no change at all. | Fixed, as bug 280. |
| K8 | `changes --cursor-file` into a pipe loses lines that the reader took and then lost, and into a socket it saves the cursor without waiting at all. | Fixed, as bug 304. |
| K9 | Amid repeated power cuts, one group answered nobody for 19.2 s while every `status` in some 10 s of it succeeded (cluster migrated from format 8; a cut of three nodes 9 s after another). | Not settled yet. |
| K10 | After `cluster recover` a revived group can commit its leg at a later time than the other legs. | Fixed at cluster version 10, as bug 295 (`a_revived_home_commits_at_the_first_time_though_a_late_prepare_has_brought_a_new_vote`). Five runs of disaster.py had no payment with two times. At version 9 it stands, and `audit` lists it. |
| K11 | The same damage on two copies gives wrong reads and writes until one is proved, and hides an account from listings. | Cannot be fixed. Two copies with the same damage are beyond three copies. |
| K12 | Data from 0.2 before adoption: two copies that inherited the same damage answer together and can be adopted if the third is given up on, and three such confirm a backup. | Open in part. 0.2 stored no sums, so only another copy can expose damage: equal damage, or a last copy, has no witness. A head that is damaged before its first receipt is outvoted (new: a_head_that_is_damaged_before_it_has_a_receipt_is_outvoted). The metadata group's unconfirmed snapshot was not examined, and stays open. |
| K13 | Behind a proxy, a write with no request id can run twice though the caller never retries (about 1% behind HAProxy 2.6). | Not settled yet. |
| K14 | On short disks a write ran that the oracle took to be beyond its allowance. | Fixed. It was bug 280 (a write forgoes its history on a short disk), confirmed by a print on b7620627; the oracle was right. one_full_disk_costs_no_history_and_a_delete_there_leaves_its_change. |
| K15 | A restore forgets request ids, so with `--no-wait` or an interrupted wait a resent write runs twice. | Not settled yet. |
| K16 | An `export` that fails inside a group may already have printed wrong values (exit 1). | No bug. An export prints nothing of a group before that is proved, so only damage between two readings of a group over 64 MiB can show, and it then says so and exits 1. A sum other than 0 is a right answer in a ledger that takes deposits by `add`. An incremental backup checks that the files it refers to exist, and reading them would make it a full one. |
| K17 | A node acts on a damaged map until it is found (misrouting, overlooked members). | Open. Only read; no fix was tried. The 1 in 65,536 decides only whether a head that its 64-bit receipt has already shown bad is also misplaced. |
| K18 | A plain gRPC caller in Node that passes a string writes to another account, since it is read as base64. | Not settled yet. |
| K19 | When a zone of 333 nodes returns, groups on the metadata group's members stall for 9 to 30 s, and so does every payment with a leg there (4,000 to 17,000 missed deadlines). | Not settled yet. |
| K20 | Two groups took no write for a minute after a node was stopped within 2 s of another's death, amid moves, on a crowded machine. | Not settled yet. |
| K21 | Transactions that read many busy balances mostly fail: 416 of 664 reads of 14 accounts ended `NotRun` or `Busy`, against 19 of 3,488 single reads. | Fixed, by earlier work (presumably bugs 313 and 314), and not explained by 442, since reads leave no intents. With 16 busy balances and syncs of 30 ms, 0.3.0 answered 0 of 99 tries and the new build 5 of 5 (one run each, no faults); the test is `every_kind_of_request_to_a_hot_account_succeeds_at_any_pace`. |
| K22 | Under overload, 4 of 600 groups each took no write for 15 s after `cluster wait` had succeeded, with nothing in the logs. | Not settled yet. |
| K23 | On starved cores or a saturated disk, moves stay unfinished for over a minute, and once groups were stuck until a restart. | Not settled yet. |
| K24 | A node or zone that fails while another is still catching up stops the lagging groups for seconds: 7 quiet and 3,245 hot writes missed 2 s on a quiet host, and 63,000 to 222,000 on a crowded one. | Not settled yet. |
| K25 | A returning node's log wrote nothing for 2 to 7 s while it caught up, and it was put out as limping. | Not settled yet. |
| K26 | Bug 80: with syncs over 200 ms (a metadata member) or 1 s (any node), a node stopped cleanly just after another failed waits for that one after its restart, and so may every edit of the map. | Open. No new attempt. With three metadata members bug 80's two indistinguishable histories rule a fix out; with five, or with syncs over a second, one is not ruled out. |
| K27 | A connected majority does not serve during the five "waits", such as a restart while another member is away (always on three nodes), until that disk returns or an operator acts. | Cannot be fixed while one old disk must lose nothing: the model's controls `OneAnswer`, `NoLogFloor` and `TrustOldCopy` drop the waits and fail. The wait beside a cut link is gone (371). `trust-disks` could drop a departed disk's floor, but that floor may be the only sign of a lost write, so it stays. |
| K28 | A group also stops when one voter's disk is full (`Put` and `Add`, and a `Transact` of deletes, with no fix recorded, though the manual says that deletes go on), or with a member away while the other two disagree or one has stalled. | Open. A fix for its `Transact` of deletes was undone (bug 411). Its other parts were not looked at. |
| K29 | A damaged leader, a laggard and a cut link left a group unserved for as long as the cut lasted. | Fixed. 800205366 was traced and fixed by 86f3da89 (journal 77), with a_damaged_leader_makes_way_though_its_copy_stops_and_resumes_again_and_again; 813017462's case is a_damaged_leader_makes_way_though_the_laggard_that_it_reaches_is_damaged_too. Both pass; the old seeds were not replayed. |
| K30 | An unadopted group with one disk destroyed and one member behind since the upgrade waits for `cluster mend --accept`, group by group, even if its copy is sound. | Not settled yet. |
| K31 | Very many small legs with one ledger time in one account (about fifty nodes voting the same nanosecond, likelier after a clock was ahead) could make a history page that no restore can load. | Open. Shown in the ledger alone, with 1,000 legs given one time by hand (expected failure `so_can_very_many_small_ones`); on real nodes it takes fifty or more that vote one nanosecond. No fix was built: a budget for small legs costs every payment a lock, votes spread by attempt change every payment's time, and both wait for version 10. |
| K32 | A follower with a slow disk, or a flood of small writes, outruns compaction until the node refuses work. | Open. Not attempted. By reading it is back-pressure (BUSY, no loss), which only faster compaction would remove; the 8 GiB test was not run. |
| K33 | A node exits 74 with no `BUSY` first when inodes run out (**real**, journal/checks/suspects.md), or when another program takes all free space at once (journal/bugs/102-compaction-has-no-floor.md). | Fixed. Only the inodes (bug 410): `a_disk_with_few_inodes_takes_deletes_but_no_new_data`. Another program that takes the last inodes or bytes at once still stops a node; the other parts were not looked at. |
| K34 | Once a Python process's event loop lags by a second, its clients take every node for silent and their redialing keeps it lagging: 0% of 5,000 clients were served in two runs on a crowded machine. | Not settled yet. |
| K35 | Not settled, all on crowded machines before 0.3: with 75,000 groups service returned only after minutes; with 640,000, large moves timed out; a restart beside a dead node took 17 s to serve; a full node did not surrender its copy in 55 s; large snapshots crawl. | Not settled yet. |
| K36 | Forwarded calls for a sound group get `BUSY` if many stopped groups on the very same nodes fill their share. | Open. Read, not changed. BUSY for a sound group needs the search room and its holders' share full; the gateway cannot tell such a group from stopped ones on the same nodes without an attempt, and the refusal is retryable. The slow way to the metadata leader is the random walk of coordinator/metadata/detours.rs; a breadth-first search like gateway/node_calls' could replace it, and was not tried. No test. |
| K37 | Whoever holds a node's certificate, or reaches a peer port without TLS, can create money by a forged step or stop a node. | Not settled yet. |
| K38 | With the Helm chart every pod can read the whole Secret, including the admin's key and all nodes' keys. | Fixed, as bug 441. |
| K39 | There is no authorisation by account: any client may read, export and follow everything, and write anywhere unless read-only. | Fixed for Prometheus, as bug 441. Rights by account and encryption at rest are features. |
| K40 | Revocation is by hand on each node, and applications trust a revoked node until they get the list and restart. | Not settled yet. |
| K41 | The brief's 10 ms p99 for quiet writes is missed: in 2 of 6 storms (11.1 and 20.0 ms, unexplained), in the worst second of most runs, with full groups (12 to 14), TLS (26.9), a feed consumer (12.7), beside 20,000 payments a second (15 to 24), and on six machines (15.5, with 99.3% served). | Open. See [the latest storms](../investigations/cost-of-the-fixes.md), whose misses are not traced. |
| K42 | Promise 4 gained the exception that payments from many quiet payers are not slowed for quiet writes (a463db58), after `payments` had missed its targets. | Fixed for missed writes, as bug 359. Quiet p99 beside such a flood is still about 55 ms. |
| K43 | Bug 133: a flood of `Execute` above about 60,000 a second for each core gets late or no answers in place of `BUSY`. | Open. Cannot be fixed by choosing who is refused: three rules were tried, and even refusing all 128,000 calls unread takes 1.22 to 1.30 s of the core, where 1.1 s is allowed (journal/bugs/133). |
| K44 | Under overload 6% of payments had no answer a second after their deadline. 0b64316c addresses that with unit tests only; the overload was never rerun, and "a node with no cores left cannot even refuse in time" stays. | Open. Nothing changed. Rerun with another load (24,000 payments a second, three nodes of one core each, one run): all 240,000 answered, the latest 0.76 s past its deadline, but 9% as OUTCOME_UNKNOWN and not BUSY. Verifier seeds 1403 and 1404 were not rerun. |
| K45 | A request can run after its deadline or its cancellation: with only a gRPC timeout, behind a proxy that answers PINGs, by a second with one wrong clock, and without bound if half the clocks are wrong. | Cannot be fixed (by argument; nothing was built). A gRPC timeout is a length, so a call that a PING-answering proxy delayed looks exactly like a fresh one; if half the clocks are wrong, a node sees just what it would if the other half were. The second with one wrong clock is the chosen tolerance: it could be narrowed, but not below a link's delay. guarantees.md 5 promises no more. |
| K46 | A removal is not final for a second process of the same node, or after a wrong `cluster destroyed`: the replica shows its old role, though no member listens. | Cannot be fixed (by argument). A second process on a copied disk, or a disk wrongly declared destroyed, cannot learn of the removal until it hears a peer, and no member listens to it meanwhile. The older alarms were not looked at again. |
| K47 | Throughput aims are missed: twelve nodes with one down served 348,000 to 357,000 of 400,000 writes a second; payments have a p99 of 52 to 77 ms for 25 and peak at 43,300 for 65,000; one account takes 179,000 for 250,000; a write costs about 264 µs for 120. | An aim of throughput, and no promise. |
| K48 | A rolling restart takes over 10 s a node (40 s and missed writes when starved), repair has not reached 280 MB/s, and a full node reads the disk for a minute after a start. | An aim of throughput, and no promise. |
| K49 | Bug 211: a drained or full node takes a seat in the metadata group if no other can. | Open. No new attempt: on four nodes with one dead, the fence needs three seats and the drained node is the third (bug 211's table), so a cure needs fences that do not rest on the metadata group. For Z6, change.md now links to both exceptions, which is no fix; the expected failure stays. |
| K50 | After most clocks jump ahead for over a minute and return, a write under the caller's own id is refused as `EXPIRED` for as long as the jump lasted. | Cannot be fixed. journal/bugs/107 proves that a group of bounded size cannot tell a new write under a caller's own id from a resend whose outcome it forgot during the jump, so it must refuse or risk running one twice. The refusal has no effect and offers a fresh id (`they_do_so_even_if_the_clocks_showed_it_for_over_a_minute`). |
| K51 | Limping misses two sick neighbours, a flapping zone, a node alone in its zone and a bad client link. | Not settled yet. |
| K52 | Moves off a zone that is down put two replicas in one zone, and the rebalancer never parts them, so `safe-to-stop --wait --zone` goes on refusing. | Fixed, for zones (bug 405; `zones_are_parted_after_a_move_off_one_that_was_down_whatever_was_moved_before`, `zones_that_differ_a_little_need_none_either_unless_one_looks_split`). Its third part, an account that is hot only by its legs, is open and was not tried. |
| K53 | Six exports and five backups failed amid faults in `chaos`, and were not traced. | Not settled yet. |
| K54 | `--memory` does not count the second map that a node holds while it fetches a whole one. | Open. The second map is bug 412, with two fixes costed and none built: expected failure `they_do_so_while_a_whole_map_is_fetched_that_differs_everywhere`. The cost of a sparse purge is speed work, and was not attempted. |
| K55 | known-issues/README.md says that each open bug has an expected failure, but the seeds of K1 and K14 have none. | Open. Its seeds need no expected failure now (K14 is fixed, K1 cannot be repeated). The storm table in docs/performance.md was not touched. |
| K56 | The final build ran no seeds beyond the tests' own (168,300 ran on earlier builds, for an aim of 300,000), though pacing and the manager of transactions changed afterwards. | Not settled yet. |
| K57 | The planted bugs `receipt-without-replies` and `withhold-receipt`, caught earlier, were missed on 14228ce9, and the store's nine were not run there. journal/checks/simulator-for-0.3.md; journal/data/planted-bugs.csv.. | Open. Both missed planted bugs are now caught, by staged/receipts.rs (each seen to fail with its patch). The store's nine, and the whole of scripts/planted-bugs, were not run. |
| K58 | The last check of the promises left out latency, scale, memory, overload, TLS, bad blocks, full disks, `recover` of a real loss, old data (N31), `OtherCluster` (N32) and a cursor after a restore. | Not settled yet. |
| K59 | Never run: a full 470 GiB node; real power cuts, torn blocks or a missing directory sync outside the log; the image and the chart; coverage-guided fuzzing; a feed an hour behind; long storms and the storm on 60 machines with 0.3; Go's client with the versions in its go.mod. docs/limits.md; docs/performance.md; clients/go/README.md.. | Not settled yet. |
| K60 | The rolling upgrade was tested only against the same build with `--inject-next-version`, and no code keeps a new format behind the gate. | Fixed for the upgrade, which is now tested against the real 0.3.0. The rest was not looked at. |
| K61 | The simulator has no store, sockets, threads, backup format or real routing of steps. | Not settled yet. |
| K62 | Rules found by reading that have no test: the three races of a feed's bulk read beside a group's writes; a leader orders a follower's snapshot only after a commit in its own term; a leader's crash between adoption and proof; a map of 0.2 that differs from the metadata group's. journal/123-catching-up.md; journal/77-followers-send.md; journal/81-unadopted-copies.md.. | Not settled yet. |
| K63 | Tests that stay looser than they were: a sole voter may commit decisions and expiries; deposits' replies go unchecked in seeds with payments; `feeds_its_consumers` demands less since seed 220003119; `put` on full disks passes over unknown outcomes under load; no real node shows a voter overtaking queued moves. | Not settled yet. |
| K64 | Tests that failed on crowded machines and got no fix in the product: `a_node_that_is_starved_of_cpu_gives_way_and_is_named` (now run alone), `readiness_waits_for_a_copy_that_is_under_way`, `a_node_that_missed_more_than_is_kept_catches_up_from_a_snapshot`. journal/checks/changed-tests.md; journal/checks/suspects.md.. | Not settled yet. |

## Leads on transactions and recovery

- "Transactions with two Adds in each of many busy accounts often expire": fixed by 442. 7 of 20 settlements expired before and 0 of 69 after (one run each). In starved.py, one with a deadline of 55 s still gives way to payments with 5 s for about 50 s, and then runs: the earlier deadline wins, by design.
- "The metadata group of six nodes had no copy left": no bug. Repeated once: with four nodes up the group shrinks to 1, 2 and 3, so the replicas on 4 and 5 were dropped and all three copies are lost. `recover` goes on from the newest map, and all 38 groups with a copy left served what that copy held.
- "1 to 4 legs that recover printed as held were absent": one cause is fixed, as bug 444 (3 of 3 on real nodes before, 0 of 3 after). The cases first seen were acknowledged about a second later, so they look like another: the held attempt truly aborted, and the resend was only on the lost disks (as in seed 9402001194). That is K2's lost write.
- "recover prints no undecided transactions if the survivor was killed": open, bug 445. Only the list is short; all 8 such intents ended rightly.
- "cluster drain reports success at once": fixed, as bug 443 (7 of 8 drains ended early before, 0 of 8 after).
- "get and statement, when held by an undecided transaction": open, no fix tried. It still stands: `statement` says that no leader answered, and `get` that the deadline passed, where the manual says BUSY. No value is wrong. By reading, the Rust client reports its last refusal and forgets an earlier BUSY (`found_busy`).
- "A stalled group is read for only one page": not rerun. Bug 330 has since changed that code; whether it covers over 256 accounts is unchecked. It would be a delay, and no loss.
- "While ledger time is ahead, hours of changes": not rerun. By its journal, bug 331 now bounds a stride by its count of changes.
- "A backlog of unsettled changes": fixed, as bug 318 (by its journal and test's name; not rerun).
- "After a cold start, a node with a wrong clock": fixed, as bug 279 (the same).
- "A time from Now is not stored": fixed, as bug 287 (the same).
- "A payment across groups that waits at its home's gate": fixed, as bug 284; its three tests pass.
- "An intent whose home has lost all three disks": fixed, as bugs 303 and 383; their black-box tests pass.
- "cluster retire under a paused rebalancer": fixed, as bug 363; "With one link cut, cluster retire": as 327; "mend --accept voids no cursor": as 302; "can take back history keep": as 299 (all by their journals; not rerun).
- "One run with large values got 12,089 INVALID refusals": no loss shown. None of them ran, and the messages were not kept, so it was not pursued.

## Other leads

- `delta` in a line of `changes` is an exact JSON number, which JavaScript rounds beyond 2^53. That is no bug, and `value` is a string.
- Open: an admin's own write to the reserved account of restores blocks backups. The audit log drops lines once 128,000 wait for a stalled disk.
- Open, by reading: a backup of nodes that all run 0.3.0 does not record `history expire`. An S3 request is signed before it waits for its turn.
- Open, seen once each: with every disk down to 10 MiB, reads failed too. A move off a disk that was set aside reported nothing for 126 s.

## Contradictions

Of [the thirteen](promises/promises-of-0.3.0.md), Z1 to Z5, Z7 and Z9 to Z13 are settled in the manual. Z1, Z3, Z4 and Z7 now name exceptions that only other pages had.
Z6 is bug 211, whose exception the manual now names. Z8 is K9.

## Promises that 0.3.0 had weakened

| | Verdict |
|---|---|
| W1 | The 10 ms is a promise again, without the exception for many payers. Its misses are known issues. |
| W2, W4, W6 | Open, as K9, K22 and K24. The manual lists them as problems, and the promises stand. |
| W3 | Fixed in a simulation, as bug 505. |
| W5 | K1. |
| W7 | The manual says three commits again. |
| W8 | It stands, since removed bytes may lag. Bug 357 made the metrics true. |
| W9 | It stands. Hot groups give way so that the 10 ms holds. |
| W10, W11, W12 | They stand by design, and the manual names each. |
| W13 | The manual has all three sentences again, and names tests for each promise. |
