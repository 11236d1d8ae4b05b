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
| K9 | Amid repeated power cuts, one group answered nobody for 19.2 s while every `status` in some 10 s of it succeeded (cluster migrated from format 8; a cut of three nodes 9 s after another). | Open. Not reproduced. By argument only: a power cut during a catch-up left a dead transfer in the way for 15 s (bug 506), which fits its 19 s, and since bug 317 `status` counts a leader that gets no further. |
| K10 | After `cluster recover` a revived group can commit its leg at a later time than the other legs. | Fixed at cluster version 10, as bug 295 (`a_revived_home_commits_at_the_first_time_though_a_late_prepare_has_brought_a_new_vote`). Five runs of disaster.py had no payment with two times. At version 9 it stands, and `audit` lists it. |
| K11 | The same damage on two copies gives wrong reads and writes until one is proved, and hides an account from listings. | Cannot be fixed. Two copies with the same damage are beyond three copies. |
| K12 | Data from 0.2 before adoption: two copies that inherited the same damage answer together and can be adopted if the third is given up on, and three such confirm a backup. | Cannot be fixed for equal damage or a last copy, by argument: 0.2 stored no sums, so a sound and a damaged value are the same bytes to whoever has no differing copy. The metadata group's unconfirmed snapshot is no bug, by reading (copies/confirmation.rs): it goes only when no copy can be compared, and its records have their own checksums. Nothing was run. |
| K13 | Behind a proxy, a write with no request id can run twice though the caller never retries (about 1% behind HAProxy 2.6). | Cannot be fixed, as bug 495 (expected failure repeating_proxy.py, run). By argument: a repeated write without an id is the same bytes as two that were meant, and refusing them wherever a proxy may be would refuse every plain caller of 0.3.0. Early headers with a ping would narrow it at a round trip each, and were not built. Its sibling, bug 435, is fixed: behind real HAProxy with retry-on, 25 wrong answers before and 0 after. |
| K14 | On short disks a write ran that the oracle took to be beyond its allowance. | Fixed. It was bug 280 (a write forgoes its history on a short disk), confirmed by a print on b7620627; the oracle was right. one_full_disk_costs_no_history_and_a_delete_there_leaves_its_change. |
| K15 | A restore forgets request ids, so with `--no-wait` or an interrupted wait a resent write runs twice. | Fixed, as bug 519 (nor_does_it_if_the_restore_did_not_wait_and_new_writes_run_all_the_same; seen failing on real nodes), but for a node whose map is from before the whole restore. The simulator has no fault for it. Its two other parts were only read, and are no bugs: a paused restore that finds the cluster empty does what it was told and overwrites nothing, and `payment/KEY` is the only record of a key. |
| K16 | An `export` that fails inside a group may already have printed wrong values (exit 1). | No bug. An export prints nothing of a group before that is proved, so only damage between two readings of a group over 64 MiB can show, and it then says so and exits 1. A sum other than 0 is a right answer in a ledger that takes deposits by `add`. An incremental backup checks that the files it refers to exist, and reading them would make it a full one. |
| K17 | A node acts on a damaged map until it is found (misrouting, overlooked members). | Open. Only read; no fix was tried, and it has no expected failure. Irrevocable steps prove their part of the map first. Proving for each request would add 2.7 microseconds to a quiet write, and still leave the moment between proof and use. |
| K18 | A plain gRPC caller in Node that passes a string writes to another account, since it is read as base64. | No bug. By reading, not rerun: Node's own protobuf library decodes the string as base64 before anything is sent, so the node gets a valid name that it cannot tell from one that was meant. The TypeScript client takes strings as UTF-8. |
| K19 | When a zone of 333 nodes returns, groups on the metadata group's members stall for 9 to 30 s, and so does every payment with a leg there (4,000 to 17,000 missed deadlines). | Fixed in a simulation, as bug 505 (`a_silent_metadata_leader_is_not_sought_by_every_node_at_once`). With queues, 999 coordinators lifted no fence in 13 s before, and all within 3 s after (one run each). Not rerun on real nodes; the leader is still busy for those 3 s, and the slow `status` was not looked at. |
| K20 | Two groups took no write for a minute after a node was stopped within 2 s of another's death, amid moves, on a crowded machine. | Open. Not rerun. By argument it looks like a wait of K26 or K27 (a stop within 2 s of a death); none of the leads explains a whole minute. |
| K21 | Transactions that read many busy balances mostly fail: 416 of 664 reads of 14 accounts ended `NotRun` or `Busy`, against 19 of 3,488 single reads. | Fixed, by earlier work (presumably bugs 313 and 314), and not explained by 442, since reads leave no intents. With 16 busy balances and syncs of 30 ms, 0.3.0 answered 0 of 99 tries and the new build 5 of 5 (one run each, no faults); the test is `every_kind_of_request_to_a_hot_account_succeeds_at_any_pace`. |
| K22 | Under overload, 4 of 600 groups each took no write for 15 s after `cluster wait` had succeeded, with nothing in the logs. | Open. Not rerun. Bugs 316, 321, 377 and 506 could each cause it, and none is shown to. |
| K23 | On starved cores or a saturated disk, moves stay unfinished for over a minute, and once groups were stuck until a restart. | Open. Not rerun. Bugs 374, 375, 378 and 506 each held moves up; none is shown to be these runs' cause. |
| K24 | A node or zone that fails while another is still catching up stops the lagging groups for seconds: 7 quiet and 3,245 hot writes missed 2 s on a quiet host, and 63,000 to 222,000 on a crowded one. | Open. Not rerun. Bug 506 removes one part (11 s became 5 s); a group must still catch its laggard up before it serves. |
| K25 | A returning node's log wrote nothing for 2 to 7 s while it caught up, and it was put out as limping. | Open. Not run: it needs the full load on a quiet machine. |
| K26 | Bug 80: with syncs over 200 ms (a metadata member) or 1 s (any node), a node stopped cleanly just after another failed waits for that one after its restart, and so may every edit of the map. | Open. No new attempt. With three metadata members bug 80's two indistinguishable histories rule a fix out; with five, or with syncs over a second, one is not ruled out. |
| K27 | A connected majority does not serve during the five "waits", such as a restart while another member is away (always on three nodes), until that disk returns or an operator acts. | Cannot be fixed while one old disk must lose nothing: the model's controls `OneAnswer`, `NoLogFloor` and `TrustOldCopy` drop the waits and fail. The wait beside a cut link is gone (371). `trust-disks` could drop a departed disk's floor, but that floor may be the only sign of a lost write, so it stays. |
| K28 | A group also stops when one voter's disk is full (`Put` and `Add`, and a `Transact` of deletes, with no fix recorded, though the manual says that deletes go on), or with a member away while the other two disagree or one has stalled. | Fixed, as bugs 411 and 466, for its Transact of deletes (`full_disks_take_large_deleting_transactions_from_all_leaders_at_once`, on real nodes). The rest is no bug, by argument only: docs/guarantees.md lists these waits. A full voter refuses new data so that it stays a copy, two copies that disagree cannot tell which is right, and the keys of an undecided transaction have no true value yet. |
| K29 | A damaged leader, a laggard and a cut link left a group unserved for as long as the cut lasted. | Fixed. 800205366 was traced and fixed by 86f3da89 (journal 77), with a_damaged_leader_makes_way_though_its_copy_stops_and_resumes_again_and_again; 813017462's case is a_damaged_leader_makes_way_though_the_laggard_that_it_reaches_is_damaged_too. Both pass; the old seeds were not replayed. |
| K30 | An unadopted group with one disk destroyed and one member behind since the upgrade waits for `cluster mend --accept`, group by group, even if its copy is sound. | The wait is no bug, by argument: nothing tells a sound last copy without sums from a damaged one (a_damaged_copy_that_no_other_can_be_compared_with_is_not_passed_on passes), and `status` names the group. Open: for copies that disagree on their first write, `status` gives no reason, since Condition::NoQuorum covers both. Only read; no fix was tried, and it has no expected failure. |
| K31 | Very many small legs with one ledger time in one account (about fifty nodes voting the same nanosecond, likelier after a clock was ahead) could make a history page that no restore can load. | Fixed for restores, as bug 485 (`very_many_small_legs_of_one_time_are_restored_in_pieces`; on real nodes, with a page made by the test, `a_page_of_history_that_exceeds_a_request_is_backed_up_and_restored`). Open for a statement of over 1 MiB of changes with one time, which by argument takes some 500 nodes (expected failure `a_statement_gives_over_a_mebibyte_of_changes_of_one_time`). |
| K32 | A follower with a slow disk, or a flood of small writes, outruns compaction until the node refuses work. | Open. Nothing was changed. By reading it is back-pressure (BUSY, no loss). The 8 GiB test was run once in memory at a load of over 100: the first 6 GiB took 713 s with no refusal, and the run was cut off at 900 s, early in the first overwrite. So it settles nothing. |
| K33 | A node exits 74 with no `BUSY` first when inodes run out (**real**, journal/checks/suspects.md), or when another program takes all free space at once (journal/bugs/102-compaction-has-no-floor.md). | Open, but for the inodes (bugs 410 and 478). A program that takes nearly all free space at once still stops a node: seen again before these fixes, with 10 MiB left under a commit of 6 MB. No fix was tried. By argument only: an exit on a damaged entry in memory, or a planner's panic, is the intended fail-stop, and a restart reads the disk; of two processes with one id only the later is heard, so they cost that node's availability and no answer. |
| K34 | Once a Python process's event loop lags by a second, its clients take every node for silent and their redialing keeps it lagging: 0% of 5,000 clients were served in two runs on a crowded machine. | Fixed on asyncio's own loop, as bug 498 (a_loop_that_has_lagged_gets_many_answers_in_a_turn). The cause was that gRPC hands a loop one event a turn, and not the dialing. On real nodes, 500 clients served none after a lag before, and all within 10 s after (single runs). 5,000 were not run, nor uvloop, on which the fix does nothing. |
| K35 | Not settled, all on crowded machines before 0.3: with 75,000 groups service returned only after minutes; with 640,000, large moves timed out; a restart beside a dead node took 17 s to serve; a full node did not surrender its copy in 55 s; large snapshots crawl. | Open. Not run: it needs a quiet machine. |
| K36 | Forwarded calls for a sound group get `BUSY` if many stopped groups on the very same nodes fill their share. | Open, for the slow way to the metadata leader. No fix was tried, and bug 505 makes a search begin later from 50 nodes on (about 20 s among 1,000). |
| K37 | Whoever holds a node's certificate, or reaches a peer port without TLS, can create money by a forged step or stop a node. | No bug under default settings. Without TLS a node listens only on loopback unless it is given --insecure (listening_beyond_loopback_needs_tls, run). Bearing a node that lies, or local users of a plain loopback port, would be features. That part is argument. |
| K38 | With the Helm chart every pod can read the whole Secret, including the admin's key and all nodes' keys. | Fixed, as bug 441. |
| K39 | There is no authorisation by account: any client may read, export and follow everything, and write anywhere unless read-only. | Fixed for Prometheus, as bug 441. Rights by account and encryption at rest are features. |
| K40 | Revocation is by hand on each node, and applications trust a revoked node until they get the list and restart. | No fault under default settings, by reading. Spreading revocations, reloading the list in applications, a replicated audit log and telling apart callers with one certificate on one host are features. Counting refusals beyond 100 is the fix of bug 70. Nodes get a backup's keys because they write its parts, and store none. Found beside it: bugs 496 and 497 (fixed), and 500 (open). |
| K41 | The brief's 10 ms p99 for quiet writes is missed: in 2 of 6 storms (11.1 and 20.0 ms, unexplained), in the worst second of most runs, with full groups (12 to 14), TLS (26.9), a feed consumer (12.7), beside 20,000 payments a second (15 to 24), and on six machines (15.5, with 99.3% served). | Open. On 8e59f5f6 it is missed in 2 storms of 6 (waves of 48.6 ms on 32 cores and 12.3 on 16, over limits of 3.0 and 2.8), as often as by 0.3.0 in turns with it, and in all 3 runs beside payments (14.9 to 27.1, over limits of 2.9 to 4.2). The wave on 16 cores has less margin than it had. The other cases were not run again. Three traced storms on 68da49f6 missed in no window, so the windows of 20 ms and more are not explained. See [the runs and the trace](../investigations/cost-of-the-fixes.md). |
| K42 | Promise 4 gained the exception that payments from many quiet payers are not slowed for quiet writes (a463db58), after `payments` had missed its targets. | Fixed for missed writes, as bug 359. Quiet p99 beside such a flood is still about 55 ms. |
| K43 | Bug 133: a flood of `Execute` above about 60,000 a second for each core gets late or no answers in place of `BUSY`. | Open. Cannot be fixed by choosing who is refused: three rules were tried, and even refusing all 128,000 calls unread takes 1.22 to 1.30 s of the core, where 1.1 s is allowed (journal/bugs/133). |
| K44 | Under overload 6% of payments had no answer a second after their deadline. 0b64316c addresses that with unit tests only; the overload was never rerun, and "a node with no cores left cannot even refuse in time" stays. | Open. Tried: BUSY at the deadline once the home has retracted its vote. In seed 9400001368 such a payment then ran after a revival, so that was taken out. By argument, a payment whose home has voted is not certain until its abort is committed; one whose Prepare is still queued at its home could get EXPIRED, which was not built. The overload was not rerun. |
| K45 | A request can run after its deadline or its cancellation: with only a gRPC timeout, behind a proxy that answers PINGs, by a second with one wrong clock, and without bound if half the clocks are wrong. | Cannot be fixed (by argument; nothing was built). A gRPC timeout is a length, so a call that a PING-answering proxy delayed looks exactly like a fresh one; if half the clocks are wrong, a node sees just what it would if the other half were. The second with one wrong clock is the chosen tolerance: it could be narrowed, but not below a link's delay. guarantees.md 5 promises no more. |
| K46 | A removal is not final for a second process of the same node, or after a wrong `cluster destroyed`: the replica shows its old role, though no member listens. | Cannot be fixed (by argument). A second process on a copied disk, or a disk wrongly declared destroyed, cannot learn of the removal until it hears a peer, and no member listens to it meanwhile. The older alarms were not looked at again. |
| K47 | Throughput aims are missed: twelve nodes with one down served 348,000 to 357,000 of 400,000 writes a second; payments have a p99 of 52 to 77 ms for 25 and peak at 43,300 for 65,000; one account takes 179,000 for 250,000; a write costs about 264 µs for 120. | An aim of throughput, and no promise. |
| K48 | A rolling restart takes over 10 s a node (40 s and missed writes when starved), repair has not reached 280 MB/s, and a full node reads the disk for a minute after a start. | An aim of throughput, and no promise. |
| K49 | Bug 211: a drained or full node takes a seat in the metadata group if no other can. | Open. No new attempt: on four nodes with one dead, the fence needs three seats and the drained node is the third (bug 211's table), so a cure needs fences that do not rest on the metadata group. For Z6, change.md now links to both exceptions, which is no fix; the expected failure stays. |
| K50 | After most clocks jump ahead for over a minute and return, a write under the caller's own id is refused as `EXPIRED` for as long as the jump lasted. | Cannot be fixed. journal/bugs/107 proves that a group of bounded size cannot tell a new write under a caller's own id from a resend whose outcome it forgot during the jump, so it must refuse or risk running one twice. The refusal has no effect and offers a fresh id (`they_do_so_even_if_the_clocks_showed_it_for_over_a_minute`). |
| K51 | Limping misses two sick neighbours, a flapping zone, a node alone in its zone and a bad client link. | Open. Not looked at with the stalls. Nor were K26, K49 or bug 451 tried again. |
| K52 | Moves off a zone that is down put two replicas in one zone, and the rebalancer never parts them, so `safe-to-stop --wait --zone` goes on refusing. | Fixed in its last part too, as bug 487 (`an_account_that_is_hot_only_by_its_legs_is_named_with_those_of_all_nodes`). A unit test only; it was not run without the fix, nor tried on real nodes. |
| K53 | Six exports and five backups failed amid faults in `chaos`, and were not traced. | No bug in what was traced. The original failures' logs were not at hand. In one new run of chaos (8 minutes, 10 kinds of fault, among them kills of all nodes) 2 of 24 exports and 2 of 24 backups failed, each with "cannot reach": all five ports refused or reset the connection. The partial backup of 0.2's command was only read: that released command writes its plan before it reads a group, and `restore` rightly passes over no partial backup. |
| K54 | `--memory` does not count the second map that a node holds while it fetches a whole one. | Open. Bug 412 was read again and no fix was built; its expected failure stays. The cost of a sparse purge is speed work. |
| K55 | known-issues/README.md says that each open bug has an expected failure, but the seeds of K1 and K14 have none. | Fixed. Its seeds need no expected failure now (K14 is fixed, K1 cannot be repeated). The storm table in docs/performance.md was measured again on 8e59f5f6, and the page names that commit. Later fixes were not timed. |
| K56 | The final build ran no seeds beyond the tests' own (168,300 ran on earlier builds, for an aim of 300,000), though pacing and the manager of transactions changed afterwards. | Open in part. The fixes have been timed against 0.3.0, and new seeds ran on several builds with them. 300,000 seeds have not run on one build. |
| K57 | The planted bugs `receipt-without-replies` and `withhold-receipt`, caught earlier, were missed on 14228ce9, and the store's nine were not run there. journal/checks/simulator-for-0.3.md; journal/data/planted-bugs.csv.. | Open in part. The two that were missed are now caught, by staged/receipts.rs. [All 146 were planted](planted-bugs.md) on 8e59f5f6: the store's nine and 132 of the simulator's 137 were caught, one of them probably by a side effect. Five were missed, and each now has a staged test that catches it. |
| K58 | The last check of the promises left out latency, scale, memory, overload, TLS, bad blocks, full disks, `recover` of a real loss, old data (N31), `OtherCluster` (N32) and a cursor after a restore. | Open in part. The sixteenth to eighteenth checks give each promise's state. None of them ran at full scale or timed the 10 ms. |
| K59 | Never run: a full 470 GiB node; real power cuts, torn blocks or a missing directory sync outside the log; the image and the chart; coverage-guided fuzzing; a feed an hour behind; long storms and the storm on 60 machines with 0.3; Go's client with the versions in its go.mod. docs/limits.md; docs/performance.md; clients/go/README.md.. | Open. None of these was run. They need hardware, a container engine or a module proxy that was not at hand, but for the fuzzing and the feed an hour behind, which were not tried. |
| K60 | The rolling upgrade was tested only against the same build with `--inject-next-version`, and no code keeps a new format behind the gate. | Fixed for the upgrade, which is now tested against the real 0.3.0. The rest was not looked at. |
| K61 | The simulator has no store, sockets, threads, backup format or real routing of steps. | Open in part. Seeds from 9,400 million combine payments with a disaster, and judge every leg. The simulator still has no store, sockets, threads or backup format. |
| K62 | Rules found by reading that have no test: the three races of a feed's bulk read beside a group's writes; a leader orders a follower's snapshot only after a commit in its own term; a leader's crash between adoption and proof; a map of 0.2 that differs from the metadata group's. journal/123-catching-up.md; journal/77-followers-send.md; journal/81-unadopted-copies.md.. | Open, but for the feed. `a_bulk_read_finds_a_value_whenever_that_is_replaced_and_fills_no_cache` holds the ledger to its three rules. It was seen to fail with the order of lookups reversed; the rules on gaps and numbers were not taken out, and the store's own `scan_aside` has no test. A test of a follower's snapshot passed without its rule (probably since `is_nearby` already excluded that follower), and one of a map with no sum did not start its nodes; neither was kept. A leader's crash between adoption and proof was not attempted. |
| K63 | Tests that stay looser than they were: a sole voter may commit decisions and expiries; deposits' replies go unchecked in seeds with payments; `feeds_its_consumers` demands less since seed 220003119; `put` on full disks passes over unknown outcomes under load; no real node shows a voter overtaking queued moves. | Open. No test was tightened, for lack of time. By reading only: a sole voter's decisions and expiries, and `feeds_its_consumers` for shares with no common node, follow the product's rules and must stay; so must `put`'s unknown outcomes on an overloaded machine. The unchecked deposits in seeds with payments (`has_only_probes`) are not needed, and want an oracle that passes over steps. A voter overtaking moves still has only its unit test. The other changed oracles were not read. |
| K64 | Tests that failed on crowded machines and got no fix in the product: `a_node_that_is_starved_of_cpu_gives_way_and_is_named` (now run alone), `readiness_waits_for_a_copy_that_is_under_way`, `a_node_that_missed_more_than_is_kept_catches_up_from_a_snapshot`. journal/checks/changed-tests.md; journal/checks/suspects.md.. | Open in part, and nothing was changed for it. `readiness_waits_for_a_copy_that_is_under_way` and `a_node_that_missed_more_than_is_kept_catches_up_from_a_snapshot` each passed 4 of 4 runs: two at a load of up to 440 on 32 cores, in 236 s, and two in about 20 s. Copies still crawl on a starved machine. `a_node_that_is_starved_of_cpu_gives_way_and_is_named` passed 4 of 4 at a load of 75, and failed 6 of 6 at 320 to 410. That fits the rule that a node is named only if it stands out, but this is argument, and was not traced. |

## Leads on transactions and recovery

- "Transactions with two Adds in each of many busy accounts often expire": fixed by 442. 7 of 20 settlements expired before and 0 of 69 after (one run each). In starved.py, one with a deadline of 55 s still gives way to payments with 5 s for about 50 s, and then runs: the earlier deadline wins, by design.
- "The metadata group of six nodes had no copy left": no bug. Repeated once: with four nodes up the group shrinks to 1, 2 and 3, so the replicas on 4 and 5 were dropped and all three copies are lost. `recover` goes on from the newest map, and all 38 groups with a copy left served what that copy held.
- "1 to 4 legs that recover printed as held were absent": one cause is fixed, as bug 444 (3 of 3 on real nodes before, 0 of 3 after). The cases first seen were acknowledged about a second later, so they look like another: the held attempt truly aborted, and the resend was only on the lost disks (as in seed 9402001194). That is K2's lost write.
- "recover prints no undecided transactions if the survivor was killed": fixed, as bug 445.
- "cluster drain reports success at once": fixed, as bug 443 (7 of 8 drains ended early before, 0 of 8 after).
- "get and statement, when held by an undecided transaction": fixed, as bug 486.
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
- Fixed, as bugs 520 and 497: an admin's write to the reserved account of restores blocked backups, and the audit log dropped lines on a stalled disk.
- Fixed, as bugs 523 and 521: a backup of nodes of 0.3.0 did not record `history expire`, and an S3 request was signed before its turn.
- Open, seen once each: with every disk down to 10 MiB, reads failed too. A move off a disk that was set aside reported nothing for 126 s.

## Further leads

- "A retired node's certificate can read the map": open, bug 500, with an expected failure that was run. No fix was built: a node that was retired in its absence must fetch the map to give its word.
- "A new Python client in the child": fixed, as bug 499. On real nodes it also made the parent's writes fail.
- "Python's follow through one forwarded port" and "Client(timeout=math.inf)": fixed, as bug 501. Both were shown on real nodes.
- "The audit log's queue drops lines": fixed, as bug 497. They go to standard error. Shown with a FIFO in place of the file, and not on a node's stalled disk.
- "Go with the gRPC of its go.mod": not run. The Go module proxy cannot be reached from this machine.
- "Find 1 in Java, and behind other proxies": not run.
- "The chart listens on 0.0.0.0", "On tmpfs with size=0", "Change.destroyed with is_checked", "A reply backlog of 16 MiB", "Not tried: the probe port": not worked on. By reading, the first still stands.
- "Seed 9400000063 once did not settle": not reproduced. It passes on 5017c46e, whose schedule differs from that build's, so no cause is known.
- "with every disk down to 10 MiB reads failed too": Open. Not reproduced as such in two runs before the fixes. With a small transaction in flight all reads worked at 8 MiB. With a commit of 6 MB a node exited with 74, which is K33. The keys of an intent that cannot fit stay BUSY (bug 466, Cost).
- "large deferred deletes settle in one entry": Fixed, as bug 475 (`large_values_leave_the_backlog_only_in_entries_that_were_counted_for_them`). On real nodes it had stopped all three of a group.
- "a file system with f_files>0 and f_favail=0": Fixed, as bug 478 (`inodes_count_only_where_some_have_been_free`). Ceph's client once reported that, by its own pull request. No such file system was run.
- "history_expiries_total read 0": No bug. Only leaders count, and on full disks one node often leads all groups: real nodes showed 0, 133 and 0. The help text now says so.
- "One failed read while a table is opened": Fixed, as bugs 476 and 477 (`a_file_that_once_failed_to_open_has_no_other_reported_as_damaged`, `a_file_of_heads_that_once_could_not_be_read_is_tried_again`). On real files, not on real nodes.
- "With a tiny spool, tiny files and a restart every few seconds": Open. Only read, and not reproduced. A copy leaves the list only when its whole batch is purged, so each restart begins that again. The space lost at each restart was not traced.
- "Work is charged by the size of requests and replies": Open, as bug 479, shown on real nodes. Two fixes were built, measured and undone, since neither helped.
- "A transfer to a peer that goes silent holds its channel": fixed, as bug 506 (real nodes: 11.1 and 11.2 s before, 4.7 and 4.9 s after, measured with a first wait of 2 s; it is now 3 s).
- "A main link that stalls at a proxy": fixed, as bug 506 (`main_links_that_stall_at_a_proxy_are_dialed_afresh`, real nodes, seen to fail before).
- "Pace::hold_to has no upper bound", "Large replies held by groups without a majority", "A repeat of a move that was called off", "A stopped hot group's index of request ids": fixed earlier, as bugs 316, 321, 355 and 377 (by their journals; not rerun).
- "cluster drain waits for deposed leaders": fixed, as bug 507 (`a_drain_does_not_wait_for_leaders_that_two_cut_links_have_deposed`, real nodes, seen to fail before).
- "`safe-to-stop` ignores a full disk on a voter that stays": Fixed, as bug 528, for a disk that takes no entries (no_stop_is_safe_that_leaves_a_group_to_a_disk_that_takes_nothing). A merely full disk still counts on purpose: it takes deletes and elections (by reading).
- "/metrics shows the previous scrape's counts": Fixed, as bug 529 (a_scrape_that_cannot_wait_for_a_survey_gets_no_old_counts_and_the_next_gets_new_ones, on a gateway with a fake node). Counts can still pass 10 s of age if one survey takes over 5 s.
- "`status` shows a node with a stalled store as `waiting`": Fixed, as bug 531 (a_node_whose_store_has_stalled_hands_its_groups_over_and_health_says_so).
- "any snapshot's chunk to a node counts as progress": No bug in the rule for giving way, by reading only. Snapshots to one node queue for a few channels, so another's chunk is progress towards this one's turn, and a count for each group would depose every leader in the queue. A snapshot that always fails is noticed only once the others to that node have ended.
- "a backup of nodes that all run 0.3.0 does not record history expire": Fixed, as bug 523, and run against 0.3.0's own program.
- "--resume of a 0.3.0 backup on a restored cluster": Fixed, as bug 524, and run against 0.3.0's own program.
- "A plain add to quillmark/unfinished-restore": Fixed, as bug 520.
- "An S3 request is signed before it waits": Fixed, as bug 521. Shown only with a scripted bucket.
- "after an interruption past its check a restore compares only key counts": Fixed, as bug 522.
- "--accept-unproved with a damaged record of history": Fixed with bug 517. Tested in the ledger alone, since no fault damages a page on a real node.
- "a rollback to 0.3.0 after recover may put a 100-year history keep into backups": No bug, by reading. That is the setting under which those nodes run, and nothing is lost.
- "A backup that is killed between making its folder and writing its plan": No bug, by reading. It has copied nothing, and --resume says so.
- "a restored accepted copy may be taken for 0.2 data", "a node killed mid-restore may store a false beginning", "With one node paused, accounts had listed 29,000", "Backups less than two minutes apart on a full disk": Open, and not reproduced. The first two look possible by reading (beginning/mod.rs uses the heads of its start if the first map that it sees is not restoring), and would refuse a feed, not answer wrongly. The last two were not examined.
- "two newly started halves": Fixed, as bugs 470 and 471, for `status` and the refusal (simulator and real nodes). They still refuse writes, since nothing says which half is right.
- "three differing clocks at a start": Fixed, as bug 469 (simulator and real nodes).
- "Schedule::through stays in the future": Fixed, as bug 473 (simulator only).
- "a minute of writes with the earlier date": Cannot be fixed without stopping writes during every jump. That is argument only, in entry 149.
- "Seed 904000153, on 03f540b5": open, and not fixed. A group's only current copy was damaged before its adoption, so it waited for `mend --accept` (K30). Its leader gave way again and again, which kept that node from leading the sound groups that prefer it. Those served under other leaders.
- "Below cluster version 10 a home aborts with no check": open, by a reading of the fix of 417. Bug 444 can then occur until `cluster upgrade`, as it does in 0.3.0.
- "the_same_holds_with_tls fails on a connect timeout": Fixed, as bug 509 (handshakes_get_an_even_share_of_a_crowded_core). On four cores beside 40 busy loops, 3 of 3 runs failed before, and 3 of 3 passed after.
- "A leader behind slow links takes no write": Fixed, as bug 548 (a_leader_whose_leases_end_before_they_reach_it_takes_writes; rerun on real nodes at 2.2 s). At 6 s groups hardly serve, with or without leases, and at 2.2 s status can call serving groups unavailable: both open.
- "settle_with_room proposes without leases": No bug, by reading only. Its entry dates no change, and cannot lower the group's time.
- "seed 174000300 dates a write 28 s early": Fixed, as bug 546, by reading its trace; the seed passes with the strict oracle, though its course has changed.
- "behind an HTTP/2 proxy, clients never take a fresh id": Open, as bug 502. Options were only argued, none built. Shown on real nodes by a restore; the case with clocks was not rerun.
- "Go and TypeScript silently drop an authority": Fixed, as bugs 503 (no_authority_in_a_file_is_passed_over, seen failing for Go) and 504 (an_authority_that_is_commented_out_is_not_trusted, seen failing).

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
