# Tests that were changed after they failed

**Status:** a running record, oldest first.

Such a change can hide a bug, so each was read again by someone who had not made it. Was the test
really wrong, and is its replacement as strict? None hid a breach of safety. Five were looser than
they had to be, and were tightened.

| Change | Was it wrong? | As strict? |
|---|---|---|
| The benchmark's audit compares a balance only between equal versions. e01cc3a | Yes. A posting in doubt may commit between the two reads. A stand-in that does so now fails the old audit and passes the new. The 16 accounts that first failed were not examined again. | Yes. A posting that commits only in part is still caught, which is now tested too. |
| Clients are kept off the proxies. f2fa4a9, 0ca32e8 | Yes. A client with the isolated node's map was cut off from every healthy node. | Yes for these tests, which forward nothing. Forwarded requests cross their cuts, and only `quillmark chaos` stops those too. |
| `Removals::follow_group` excuses a removal that a repair has undone. 5666d3b | Yes. A repair can come before the report. | **No.** A map from before the move looked the same, and struck a good removal off the record. The mover now fetches the map of the node that reported it. If that fails, the gap remains. |
| `--tls` is followed by its directory. ac4cba6 | Yes. The harness put its own flags between them. | Yes. |
| A paused node must have stopped; a node's replicas are counted, not assumed; large fills are not paced. e533815 | The first two were. Pacing only made the fills slow: they pass with it too. | Yes. Catching up now also asserts whether it took a snapshot. |
| The removed replica is one that arrived as a snapshot. e533815 | In part. Only such a replica is sure to have data that awaits cleanup. | **No.** It dropped the initial replica, which a restart derives from the map. Both are tested now. |
| A node that was given up on returns empty, and is not refused. e533815 | Yes. Only a retired node is refused, and that is still tested. | **No.** Nothing asked its old self for data. It is now sent reads while it returns. |
| A dead node with no replica need not be given up on. a1ebda0 | Yes. There is nothing to repair. | Yes, but it marks a real limit: a move of a dead node's last replicas is acknowledged only once the node returns or is retired. |
| The simulator's operator also releases nodes that wait for a retired one. a1ebda0 | Yes. That wait is the documented one. | **No.** It released every waiting node, which would hide a wait that was stuck. Now each waiting group must have a member that is gone. Seeds 0 to 9,999 pass. |
| The simulator allows a late refusal, and does not demand it. 7d9ca41 | Yes. The API leaves that open. | Yes. The ledger says which requests it refuses, but the oracle bounds that by itself, and the planted second run is still caught. |
| A benchmark lets retiring nodes exit. 21a168b | Yes. | **No.** It excused their crashes too. Death by a signal now fails the run. |

## With the log's lanes, and answers before the leader's own sync

A second reader judged these at 4f2e3a8. None hid a breach of safety. Four were looser than they had to be, and
10f646c tightened them, which that reader also read.

| Change | Was it wrong? | As strict? |
|---|---|---|
| `the_leader_answers_only_after_its_own_sync` became `a_write_is_answered_once_any_two_have_synced_it_and_no_sooner`. b585af9 | Yes. The promise is a majority, not the leader. | Yes. It refuses an answer on one sync, the leader's or a follower's. |
| `a_leader_that_crashed_with_an_entry_unsynced_must_be_elected_again` also expects the write's answer. b585af9 | Yes. Both followers have synced that write, and the read must still see it. | **No.** The fixture's restart keeps what was applied, so the leader now comes back with the entry. It now also comes back without it. |
| `damage.rs` uses one lane, and `lanes.rs` is new. 2ed5dee | Yes. It looks for every commit in one file. | For one lane. A crash while a gap is closed is now tested too. Torn commits in several lanes, and gaps in a log that has been cut, got tests later. |
| The log may take 2 MiB a lane, not 4 MiB in all. 2ed5dee | No. | **No.** That is 6 MiB in all. The old bound is back. |
| `Tail::absorb` no longer asserts that there is no gap. b585af9 | Yes. A leader that applied more than it logged leaves one. | In effect: a replica whose data ends before the gap refuses to load. A test now trips that assertion. |

## The benchmarks' thresholds

No bar was ever lowered. Two scenarios asked less than they were meant to, and now ask more:
`slow-disk` forbids flapping from the start and judges all quiet groups once relieved, and
`grow-shrink` judges every second.

Two gaps remain. `storm` excuses every leader transfer, since it cannot tell which were for moves. In
`cut-off` the clients can still reach the isolated node, and so are told to go elsewhere.

## Two long runs of chaos

`quillmark chaos --seed 3685101254 --duration 30m`, on an 8-core virtual machine, with the node of af761bf.

**The first failed at 646 s.** A restarting node found its port taken, and the 406 groups that it shared with a wiped node had no
majority. The launcher chose ports below 32768, to stay clear of outgoing connections, and on that machine those began at 16384. It now asks the
kernel (6f1a420). A second reader found the test as strict as before.

**The second reported 90 answers and 1,314 roles from removed replicas,** and nothing else, in 533 faults and 10,184 removals. Thirteen groups
moved off node 11 just as node 14 retired. Three that had also been on node 14 were then led by node 11 again, with its peers' consent, and
their histories were linearizable. By every sign the retirement had given it *new* replicas before any client saw a map without the old
ones. But the record held no ids, so **that is not proved.**

| The change | A second reader's verdict |
|---|---|
| Excuse a node that the map wants just after the report (276014b, taken back in 1d1768e) | **Looser:** a false acknowledgement would pass. And it still had the race. |
| `Removed` and `ReplicaStatus` carry the replica's id. A greater id excuses a role, and the old one is reported at once (cbdcebc) | Approved at first. A third reader showed it **looser**: it believed the node's ids, and two planted bugs that lied about them passed. |
| Ids are kept and asked for throughout the run, and a repeated move reports a bound (a45c8d7) | Stricter: a planted late return of an old replica now fails. The two lies still passed. |
| A new id counts only if the map bears it out, and none from before the move does (60136b3, 667fe12) | As strict as before there were ids, by a fourth reader, once a stale map no longer counted. |

One gap remains, on the strict side: a new replica may come and go without being asked for its id, which would raise the alarm again.

The same seed then passed the full 30 minutes at 2ec88a2, pinned to 8 cores of a larger machine, with 528 faults and 9,563 removals. No role was seen
under an old id. Three returns were seen under a new one before any map had excused them, which is the race that I had suspected.
It passed again after each later change to the node: at 667fe12 with 551 faults and 10,580 removals, and at a6a254e with 548 and 10,191.

## With the log's receipts

| Change | Was it wrong? | As strict? |
|---|---|---|
| Three tests of torn writes also put the lane's [receipt](../superseded/forgotten-writes.md) back. 33d4468 | Yes, now. They tore a write whose sync had returned, which is damage. | Yes, by a second reader. The tests of damage delete the receipt, so the older checks are still tried alone. |
| `crash_often` looks for the first log file in its lane. 667fe12 | Yes. Since there were lanes, it could not fail. | Stricter. |
| It then failed once, and now goes on until that file is gone. f1cdbc6 | Yes, by a second reader. A cut is made in the background, and a crash may come first. | Its first ten rounds are the same. The cut may now take 200 rounds, which is looser than 667fe12, and was accepted. |

## With floors

The simulator gained a fault that forgets one sync, and no longer spares a rollback that nobody witnessed, or its only witness.

| Change | Was it wrong? | As strict? |
|---|---|---|
| A second vote is forgiven if the first was a candidate's for itself, was lost unseen, and had no seconder. a082a40, ecd7b21, d5429b5 | Yes, under the new fault. No disk knows of that vote, so nothing could remember it. | Not at first. One reader found that it forgave votes that the disk still held, and the next that it forgave witnessed rollbacks. Both are mended. |
| The operator also revives a dead node if another has given up its disk before any map said so. a082a40 | Yes. Seed 51328 lost three of the metadata group's five members, which the old rule meant to prevent. | Yes, by a second reader. |
| 3,000 seeds instead of 2,000, a third of them forgetting. ecd7b21 | At first the new seeds displaced a third of the wipes. | The same shares as before, on top. But a node is now rebuilt after being given up on 25 times, not 42, and after finding a replaced disk 3 times, not 13. |
| `scripts/planted-bugs` tries 30,000 seeds. d5429b5 | A forgotten vote matters in about one seed of 10,000. | It is the search for a planted bug that is longer. |

a082a40 also deleted a saved failing case of a property test, by accident. A reader noticed, and it is back (7b51ca1).

## A chaos run that was right

The same seed failed on d5429b5 after 744 s: a replica had a role, under its old id, 18 ms after its removal was acknowledged. The test was not changed.
A retiring node becomes *retired* in the very edit that removes its last replica, and `Move` did not wait for retired nodes, since they may be dead. This one was
alive and had not heard yet. The bug was old, and three runs of 30 minutes had missed it. `Move` now waits for such a node's word, or for 10 s of silence (e72b3c7).

That fix failed the same seed after 1,741 s, with a move that was never acknowledged. The 10 s began anew with each call, and the test's mover retries after 3 s, as a real
caller might. They now run from when a node first sees the other leave (86441c2). There the seed passed, with 533 faults and 10,142 removals.

## A missing part is no longer damage

A directory whose `log/`, lane or `state/` was missing or another store's used to count as damaged, and so was set aside and later deleted. That is
also what a failed or mixed-up mount looks like, so the store now refuses it and changes nothing.

| Test | Old | New |
|---|---|---|
| `a_log_and_a_state_store_that_do_not_belong_together_are_reported` | A stranger's part, an old part and no part are each `Damaged`, twice. | An old part is `Damaged`, and the other two are `Incomplete`, twice. |
| `a_lane_that_is_missing_or_out_of_place_is_reported` | Both are `Damaged`, twice. | Both are `Incomplete`, twice. |

The cases are the same, and none may open. `a_part_that_is_not_mounted_or_is_another_stores_is_not_damage` adds that no byte changes.

## Forged entries hold well-formed requests

`no_messages_cause_a_panic` forged entries of up to four random bytes, and demanded that a replica apply them without a
panic. That demanded the bug: an entry that cannot be decoded must stop the node. Its forged requests are now empty or
well-formed batches. Its forged memberships, its other messages and its 10,000 cases are as they were.
`a_committed_entry_that_cannot_be_decoded_stops_the_node` covers what it gave up.

## The simulator tells copies of a request apart by their tags

Each copy of a request used to end with a `Get` of its own number, by which the oracle found it in the log. Such copies
are different writes under one id, which the ledger now refuses. The number is now in the request's tag, which the node
clears at its client port instead of in the replica. The oracle's checks are unchanged.

## A move id outlives its hour

`a_late_copy_cannot_undo_a_later_move` demanded that an id be forgotten one second after its hour, whatever else had happened.
The API promises only the hour, and that rule let a clock's jump forget every id. The test still demands the hour and the
forgetting, the latter after 1,100 later commands. It now also demands that the id survive a jump.

## One more kind of fault in the simulator

`AllClocksJump` joins the list from which seeds draw their faults, so every seed's draws differ from before. No limit changed.

## With `quillmark init`, and removals on a disk's own word

| Test | Old | New | Why |
|---|---|---|---|
| The coordinator's tests, and the simulator | Nodes bootstrapped the cluster by themselves. | The operator gives `init`: in the simulator until a map exists, and in the two tests that wipe the bootstrapping node, again after the wipe. | Nothing else bootstraps one. |
| `files_that_disagree_bootstrap_nothing` | Both nodes named the other. | The bootstrapping node names the other. | `quillmark init` now reports the difference, which `init_waits_for_every_node_and_founds_once` checks. |
| `an_added_node_takes_its_share_and_a_retired_one_gives_it_up`, and a retirement in `chaos` | The retired node was killed. | It must exit by itself, in the first with 0. | Stricter, and killing it could cost its word. |
| The mover in `chaos` | Every removal had to be acknowledged, even from a disk that the test had wiped, rolled back, or had the cluster set aside. | From such a node, a removal must be acknowledged or reported as voted out. | The old demand was the bug: an empty disk spoke for the old one. **Looser** until the test declares the disk destroyed and demands the acknowledgement again. |
| The simulator's faults | No node changed its address. | A node may restart on a new one, and packets reach it only there. | An addition, but each seed now draws other faults. No node moves while another has yet to join: in seed 2724 every address in such a node's file went away, which only an operator can mend. A node that moves gets a file that lists every node, as the documents ask: in seed 14768 all the live nodes moved while the metadata group was down, with files that left one of them out. |

## Chaos proves its faults

`the_promises_hold_under_faults` has the same command line, but `quillmark chaos` changed under it. A run now goes on until each fault that it names has taken place,
which also changes what a seed draws. A node has 10 s to exit after SIGTERM, not 30. Nodes run with `--repair-after=15s`, and an episode that lasts over 10 s allows for
repairs from then on, as a wipe always did. An account that the search could not decide, or a node that stops on a full disk, now exits with 3 instead of 1. Neither passes.

## When a copy came to count until its group has removed it

All of these changed in f482c1e, with [the rule](../04-recovery-rule.md) that they contradicted.

| Old test | New test | Why |
|---|---|---|
| `each_node_can_be_wiped_across_a_restart_of_the_whole_cluster` | `a_disk_wiped_across_a_restart_of_the_whole_cluster_is_awaited_until_declared_destroyed` | It asked for something unsafe. The new one demands the wait, and then the same outcome. |
| `a_restarted_node_waits_for_a_missing_witness_until_released`, `a_floor_outlasts_its_holder_until_released`, `a_release_keeps_the_floors_of_a_node_that_is_present` | The same three, with `destroyed` | `release` is gone. The first also demands that the disk never returns. |
| `a_rollback_with_one_witness_is_caught_when_that_witness_returns`, `a_second_restart_does_not_hide_a_rollback`, `a_disk_that_lost_a_witnessed_sync_is_caught_and_never_admitted` | `an_old_copy_stays_silent_through_any_restarts_until_the_missing_member_returns`, `an_earlier_boot_is_shut_out_before_a_later_one_is_answered` | An old disk is now repaired, not discarded. |
| `a_replaced_disk_that_returns_is_never_vouched_for` | `a_replaced_disk_that_returns_never_speaks_for_its_old_replicas` | The disk may now take new replicas. |
| `a_node_down_too_long_is_lost_and_returns_as_a_new_disk`, `a_lost_node_returns_only_with_a_new_disk_and_a_retired_one_never` | The same, returning as itself | Discarding the disk was the bug. |
| Three tests that a needed node is not given up on, one of forgiveness, and the refusals to give up in `nothing_may_cost_a_group_its_majority` and `a_moving_directory_keeps_a_majority_of_its_old_voters` | `giving_up_on_any_number_of_nodes_takes_no_replica_from_them`, `an_empty_disk_cannot_lower_the_floor_that_the_one_before_it_set`; the refusals are demanded of a drain | Giving up takes nothing away, so it needs no veto. |
| `a_disk_that_the_map_does_not_name_vouches_but_is_not_admitted`, `a_vouch_does_not_wait_for_a_map_that_was_lost_with_its_disk` | `an_empty_disk_is_not_taken_for_the_one_before_it` | An empty disk vouching for the old one was the bug. |
| `the_cluster_recovers_and_no_sound_disk_is_condemned` | `the_cluster_recovers_and_no_node_is_stopped` | It ends by declaring the wiped disks that are awaited destroyed. The seeds and draws are the same. |
| `a_learner_sets_no_floor_with_its_entries` | `a_learner_sets_a_floor_only_with_its_committed_entries` | The model showed that the old rule loses a write. |
| `a_commit_index_beyond_the_log_is_ignored` | The same name | The follower still ignores it, and must now also say that it is behind. |
| `a_node_far_behind_catches_up_and_stored_deltas_stay_few` | The same name | The dead node now causes one or two more edits. |
| `the_rules_hold_under_any_commands` | The same name | "No void replica revives" became "no replica changes disks, no destroyed disk revives, and the metadata group lists no fenced disk". It has three more commands, and its cluster also finishes moves that other moves start. |
| The simulator's `release`, and its checks that a rolled-back disk is silent and that no sound disk is discarded | See [the simulator](../15-simulator.md) | They rested on witnesses. |

Since a copy counts until its group removes it, `chaos` types `quillmark cluster destroyed`, which it never did. It does so only if a disk is gone for good, another node
restarted before it was replaced or up to 5 s before the loss, and some node still waits 5 s after all faults were mended.

Its new fault `two-failed-mounts` failed in three runs of three, and the test was not changed. Both short-lived disks had become voters of the metadata group, and the two replicas
that were to replace them waited for their answers for ever. A node now reads the map's version before it joins, so those replicas are known to have no past. The same seeds pass.

## The benchmark's checks, with many accounts in a group

| Test | Old | New | Why |
|---|---|---|---|
| The stand-in of `crates/lab/bench/tests/answers.rs` | A group's version was its one account's balance. | It is the sum of the group's balances. The faults and assertions are the same. | A group now has many accounts. |
| The benchmark's check of a scan | The page was exactly the next old entries, and `more` was exact. | The page is in order, each value is right, and it skips no old entry. A needless `more` passes. | New entries now fall among the old ones. |
| The benchmark's verdict, also in `kill`, `pause`, `cut-off`, `slow-disk` and the overloads | Any bar failed the run. | Only answers and `promises` do. Those scenarios' other thresholds keep their limits, as `aims`. | The main command failed although every promise held. |

## The state store's tests, when it was rebuilt

These assumed details of the old store.

| Test | Old | New | Why |
|---|---|---|---|
| `a_damaged_block_of_data` | Damaged the newest file | Damages the largest | A flush now writes a file for each table, and the newest is too short for the offset. |
| `a_restart_keeps_only_the_staged_copy_that_the_log_names` | Expected an install to survive closing the store, with no flush | Flushes first | An install need not be durable on return, and the log then repeats it. The test had passed on a flush that nothing promised. |
| `a_snapshot_is_of_one_moment` | Waited until a destroyed copy was gone, and then read its snapshot | Waits until a later removal is done, reads the snapshot, and then checks that the copy goes | A copy is now kept while a snapshot reads it. |
| `a_checkpoint_cut_short_is_not_replayed_into` | Forged a record with RocksDB's default options | Forges it with a version, and with the store's number of levels | The format changed. |
| The fixture's `flush` | Staged a copy, which flushed everything | Asks for a flush | Staging no longer flushes other writes. |
| `only_large_writes_are_refused_while_the_disk_is_far_behind`, and its unit test | | Removed | That refusal is gone. |

## The simulator, when it came to combine all faults

Every seed now leads elsewhere, since the faults are drawn differently.

| Old | New | Why |
|---|---|---|
| A seed had wipes and rollbacks, or forgotten syncs, or a short repair time. | Any seed may have all of them, with failed mounts and long absences. | Their combination lost a write. |
| Faults raged once, for 3 to 25 s. | There are 1 to 4 storms of 2 to 12 s, and service is demanded after each. | Fences and marks need time, and progress was demanded only at the end. |
| The operator revived a dead node, and released whichever node said that it waited. | It acts only where the history of faults allows a wait, and a dead machine returns only empty. | The old operator hid stuck groups. |
| A rolled-back replica had to be silent if a member held a later witness. | Every restarted replica has to be silent until the others have answered, and its votes are checked too. | Witnesses are gone. The new check needs no rollback in order to fail. |
| A node could give up its disk only after an accident, or after being given up on. | No copy may go before its group has committed its removal, and no disk unless it was declared destroyed. | Giving up no longer discards anything. |
| Each goal of recovery had 120 s. | It has 120 s and the repair time, which is at most 60 s. | A dead node is now waited out in seeds with a long repair time too. |
| Every seed had to recover in full. | About 1 in 100 end early, with two disks of a group at fault. | No earlier seed could reach that state, in which no service is promised. |
| A move had to be acknowledged if the disk that it left was mounted. | Unless that is an earlier disk of a retired node. | Such a node refuses to run. No earlier seed brought one back. |
| A stopping node waited 6 s at most. | It waits 7 s. | That is what the real node does. |
| The counts `faults: rollback` and `faults: wipe` had to be reached. | So must 13 counts of disks, absences, lulls and rescues, those two among them under new names. | |
| Only seeds could catch a planted bug. | A staged test may too. | Several orders are too rare for chance. |

## When laggards came to be served from disk

Every seed now leads elsewhere, since the spool draws on the dice.

| Old | New | Why |
|---|---|---|
| A node that missed 200 MiB had to need a snapshot. | It must need none, and must need one if the spool is bounded at 48 MiB. Both spools must be empty afterwards. | 48 MiB was the bound in memory, and passing it is no longer meant to cost a snapshot. |
| The replica's tests had no spool. | Their nodes answer that it lacks the entries. No test was edited. | They go on testing snapshots. |
| `chaos` left the nodes' limits alone. | It bounds the spool at 512 KiB. | So one run meets both the spool's files and its overflow. |

## An independent reviewer's verdicts on the changes since 8d0de33

These cover the sections from "A missing part is no longer damage" to "When laggards came to be served from disk", and some changes that they left out.
None hid a breach of safety. Five were looser than they had to be and were tightened, and four gaps remain. Of the simulator, which was largely
rewritten, the reviewer read the operator's rescues, the excuses for waiting and the demanded counts, but not the new oracle.

| Change | Was it wrong? | As strict? |
|---|---|---|
| `chaos` accepts "voted out" from a node with a lost disk. | Yes, for a disk that is gone. | **No.** It also excused rollbacks and long absences, after which the same disk returns and must give its word. **Tightened** to wipes and failed mounts, and a 90 s run of the other two passes. **A gap remains:** after `cluster destroyed` it does not demand the acknowledgement. |
| `chaos` types `cluster destroyed`, proves its faults, and allows for repairs after 10 s. | Yes. That wait is documented. | Yes, and the 10 s for SIGTERM is stricter. A repair excuses a role only with a greater id that the map bears out. |
| The simulator's demanded counts were renamed. | The old names were gone. | **No.** Nothing demanded a forgotten sync any longer, or that a node be given up on. **Tightened:** both are demanded again. |
| Some seeds end early, with two disks of a group at fault. | Yes. No service is promised then. | **No.** Nothing bounded how many, so a bug could have excused them all. **Tightened** to 60 of 3,000. |
| The simulator's operator, and its excuses for waiting. | Yes. It took a node's word that it was waiting. | Stricter. The four excuses match the documented waits. |
| `Relocate` does nothing while a node has yet to join. | Yes, for the two seeds. | The fault is new, so nothing was lost. **A gap remains:** it also spares moves that leave the joiner a right address. Since it could have been skipped every time, its count is now demanded. |
| The model's walks with two successive moves were dropped. 360d42b | Only their control was, which failed in one run of two. | **No.** The check of the rule went with it. **Restored,** without the control. It holds over 23.8 million states. |
| `a_snapshot_is_of_one_moment` | Yes. A copy that is being read is now kept. | **No.** It lost its check that an abandoned copy is purged. **Restored** as `a_copy_that_is_abandoned_halfway_is_purged`. |
| The store's other tests, with `Incomplete` for a missing part, and without witnesses | Yes. | Yes. The cases are the same, and none may open. |
| The benchmark's check of a scan | Yes. It cannot know which new entries are in flight. | Nearly. It cannot catch a needless `more`, or a skipped new entry. The [verifier](../../crates/lab/verifier/README.md) catches both, at its final scan of each account. |
| The benchmark's thresholds became `promises` and `aims`. | Yes. The exit code is for the promises. | The limits are the same. **A gap remains:** that the hot groups were saturated and served is only an aim, so `storm` could exit with 0 by starving them. |
| `storm` aims at twice the machine's limit and 1.25 times the calm, not at 5 ms and 1.5 times. | No. The targets changed. | The ratio is stricter, and so are 12,000 writes a second and 10 s. **A gap remains:** twice a limit of 2.6 to 2.8 ms is 5.2 to 5.6 ms, a little looser than 5. |
| `soak` keeps 2 and 6,000 entries, not 8 and 100,000. | Yes. It counts by account, and a group now has 16. | Yes. That is up to 32 and 96,000 in a group. |
| `a_node_that_was_given_up_on_returns_and_stands_in_for_another` waits for the repair to begin. 8ae028b | Yes. It asserts that groups are moving, which could not yet be so. | Yes. That assertion stays. It no longer tries the instant between giving up and the first move. |
| The coordinator's and the planner's tests of the new recovery rule | Yes. They demanded that an old disk be discarded, or that an empty one vouch. | Yes. Only disks that are awaited by name are declared destroyed. "No two replicas on one disk" implies the old rule for one node. |
| Forged entries, tags, move ids, `init`, and catching up from the spool | Yes. | Yes. Each old case is still tried, or has a test of its own. |
| The refusal of large writes while the disk is behind lost its tests. | Yes. The refusal is gone. | There is nothing left to test. |

## A second reviewer's verdicts on the rest

None of these hid a breach of safety. The verifier's two changes were both looser. One is taken back, and the other is made good in part.

| Change | Was it wrong? | As strict? |
|---|---|---|
| The verifier waited for a node to listen before it gave `cluster wait`. | No. The command was at fault, and 5a274eb mended it. | **No.** It also added up to 60 s to the time allowed. **Taken back.** |
| `two-long-deaths` no longer demands service while one of the two nodes is still away. | Yes. That is the first documented wait. | **No.** Nothing showed that the wait can be ended without that node. The new `two-deaths-one-for-good` declares it destroyed, and demands service. **A gap remains:** groups that are not on both nodes owe service meanwhile, and only the simulator demands that. |
| The simulator lets the operator help a restarted learner whose own log has made it a voter. 63daaf1 | Yes. That is the first wait too. | It excuses one more case, and only while a member is really away. It excuses a move that does not end, and never a group that does not serve. |
| The simulator expects no acknowledgement from an earlier disk of a retired node. | Yes. That node refuses to run on it. | Yes. The case is new, and the excuse needs the map to name another disk. **A gap remains,** as in `chaos`: nothing declares that disk destroyed and then demands the acknowledgement. |
| A lull begins to demand service after 1 s. 0c4fd9a | Yes. A node that is still starting is no part of a majority. | Nearly. Service is due 31 s after the storm, not 30. |
| `a_damaged_block_of_data`, `a_checkpoint_cut_short_is_not_replayed_into`, and the fixture's `flush`. b3c8724 | Yes. They assumed the old files. | Yes. Only their preparation changed, and no assertion. |
| `a_restart_keeps_only_the_staged_copy_that_the_log_names` flushes after the install. b3c8724 | Yes. Nothing promised that flush. | Yes. An install that a crash undoes leaves a named copy that is not installed, which is the test's first half. |
| `a_copy_goes_on_after_a_restart_unless_it_was_given_up` stages 70 of 80 MiB, not only the first piece. 196e175 | Yes. A piece is now written in the background. | Yes. It fails unless some piece survived, and compares the whole copy. |
| `a_full_disk_refuses_new_data_until_some_is_deleted` gives its nodes `--memory=1GiB`. cd455ad | No. It came to share its setup with a new test. | The disk and the assertions are the same. A disk that small is no longer tried with the default memory. |

The reviewer also found that the verifier's load deleted the entries that filled its groups, so that they shrank during a long run. It now
spares them, and reports how many accounts ended full.

## When damaged copies came to be replaced in place

The behaviour that these demanded was changed on purpose. [A second reader](#a-second-reading-of-the-last-three-entries) has judged them.

| Change | Why | What is demanded now |
|---|---|---|
| `a_damaged_block_of_data` became `every_read_of_a_bad_block_is_reported_until_the_copy_is_replaced`. | A bad block no longer stops the node. | Each kind of read reports it, and the neighbouring copies stay whole. The replica's and the black-box tests demand that no answer comes from such a copy. |
| The two black-box tests of the scrubber run on three nodes, not four, and wait for a new copy, not for a move. | Repair is no longer a move. | The same, and also that all three digests end equal, and that the node outlives cleanup and a restart. |
| The test of a busy leader asks for its digest only once the scrubber has condemned it. | It failed 2 runs of 5. A copy keeps one order for a digest, and the test's own, every 10 ms, displaced the scrubber's. | The same, within the same time. |
| The replica's two tests of a condemned leader were rewritten. | The verdict is now an input to the replica. | The same two rules, and that a condemned leader answers no read. |
| The simulator does not compare a copy that it has itself made unreadable. | That fault is new, and only in new seeds. | Every earlier seed runs as before. |

## When the poller came

These changes, from 58cf34f to 8373664, were not recorded at the time. Someone who had not made them read them later. None hid a breach of safety.
Three were looser than they had to be, and were tightened.

| Change | Was it wrong? | As strict? |
|---|---|---|
| `a_linger_holds_messages_back_until_a_frame_is_full` became `what_is_queued_shares_one_frame_at_the_next_flush`. 58cf34f, cc1f148 | Yes. The linger is gone. | **No.** It queued while the link was still being dialed, when messages share a frame anyway. **Tightened:** the link is up first, and each message has time to leave. |
| The test of order with TLS lost its linger. 58cf34f | Yes. | **No.** Nothing tested order among messages that are held back. **Tightened:** half of the senders flush only now and then, with TLS and without. |
| `a_message_sent_alone_is_never_stranded` tries one setting, not three. 58cf34f | Yes. | **No.** It looks for a rare race, with a third of the tries. **Tightened** to 900 again. That the poller flushes what is only queued is left to the black-box tests. |
| Each test node has a boot of its own. a8d68d1 | Yes. Shared connections tell processes apart by it. | Stricter. A receiver that reported its own boot would have passed before. |
| The client's test of large requests lost its linger. f531cef | Yes. | Yes. All 40 are queued before the link's task runs, on one thread, and the scripted node still checks each batch's size. |
| The simulator runs small tasks on workers, and passes requests and replies in batches. 957f8c6, 3bc9021 | It follows the node. | Yes. The new path has the same two checks as the appliers', and finds its data missing from memory 30% of the time. |
| A staged test asks whether a removed replica may speak a second later, not at once. 042ac75 | No, but a planted bug should be caught by the oracle. | Yes. A replica that is vouched for stays so, and the oracle hears all that it sends meanwhile. |
| Three staged tests, the ambushes and the excuses for waiting. 98b6727, 6eb2e94, 3e54e66 | The staged tests passed without their cures. | Stricter. They gained assertions, and one excuse was narrowed. |
| The scheduler's and the admission's tests. df2ebf8, f942c65 | They follow the code. | Yes. The second gained a stall, and kept its bound. |

## An oversized batch

`an_oversized_batch_ends_the_stream_only_after_earlier_requests_are_answered` now sends 4 MiB, not 1 MiB, under a new name. Up to that size the stream
goes on and each request is refused, which has a test of its own.

## When the simulator learnt to clone nodes

[A second reader](#a-second-reading-of-the-last-three-entries) has judged these.

| Change | Why | What is demanded now |
|---|---|---|
| A disk is not struck unless another node's disk has a map just then. Before, it was enough that one had ever had it. | In seed 165701 the only two copies of a new cluster's first map were both rolled back. No disk knew of the cluster, nothing had been served, and only `quillmark init` may found one. | The same of every cluster that some disk still knows of. |
| The operator may also declare destroyed a disk that only the running nodes' map still lists. | In seed 235695 the only node with the latest map was rolled back. The others rightly waited for a lost disk, which the operator did not think of. | The same. `awaits_absent_member` already excused that wait, and it must now be ended. |
| `a_stale_word_that_it_was_voted_out_does_not_silence_a_recalled_keeper_of_the_metadata_group` waits until the metadata group is owed service. | It failed if a snapshot was on its way at one instant, which a new fault changed by shifting the seeds. | That every group serves within the same 10 s of the same moment. |
| After a rollback, the oracle counts the entries on the restored copy as synced. | A copy from another branch of a disk's history held entries that the oracle had overwritten (seeds 21731 and 210795). | The same: they were synced. |
| Each of two twins is judged by its own votes and syncs. While a node has a twin it is not relocated, probed or held to the other's removals, and a superseded twin's health report is not judged. | These cases are new. The last two are limits that the guarantees and [the journal](../42-ordered-boots.md) state, or that end with the next heartbeat. | One leader in each term, one committed log, equal copies and linearizable answers, across both twins. |
| `a_node_with_an_emptied_or_old_disk_is_rebuilt` waits until the emptied disk is replaced before it kills a second node. | It failed in 11 of 45 runs on a virtual machine. The new disk voted in all data groups before the metadata group had a copy on it, and a restart just then is the first wait. | The same, and also that those moves end. |
| `chaos` pauses the rebalancer during `two-failed-mounts`, as it already held back its own moves. | On a throttled disk the two nodes were down past the repair time. The rebalancer then put 36 groups on both short-lived disks, which were destroyed. No group survives that. | The same. Repairs still run, and the rebalancer is resumed with the episode's end. |
| A newcomer counts as a possible voter once any leader has proposed that, even a deposed one at an index that is already committed. | In seed 57215 such an entry made two restarted members wait for an absent newcomer. That is the first wait. | The same, but for that one case, and only while the newcomer is really away. |

## A second reading of the last three entries

Someone who had made none of these changes read every change to a test, the simulator, the model and `chaos` since 0fd3c41. None hid a breach of safety.
Two were looser than they had to be, and were tightened. Three had not been recorded, and are marked so.

| Change | Was it wrong? | As strict? |
|---|---|---|
| A twin is not probed, or held to removals. 3bd2405, a02aee0 | In part. One process's word cannot bind another. | **No.** It excused every removal on that node, even those that the running process had enforced itself, and went on doing so after the twin was gone. **Tightened:** a twin is probed, and must be silent, for every removal that it has enforced. |
| The bounds on the stack of runs went from over 20 free levels and under 16 runs to 12 and 20. c2cbdb4, not recorded | The policy changed on purpose. It is no fault test. | **No.** The least headroom fell from 29 to 18, for a fifth less rewriting, and at 12 flushes stop. The policy for the other tables was not tried at all. **Tightened:** that one, and the former, are held to the old bounds. The new one keeps its own. |
| Each twin is judged by its own votes and syncs, is not relocated, and its health is not judged once it is superseded. 3bd2405, a02aee0 | These cases are new. | Yes. Leaders, the committed log, the copies and the answers are still judged across both. |
| The entries on a restored copy count as synced. a02aee0, 47de09c | Yes. They were. | Yes. The first form erased other syncs from the record, which raised false alarms and hid nothing. |
| No disk is struck unless another has a map, and the operator knows the running nodes' map. 3bd2405, a02aee0 | Yes. | Yes. The first spares only a cluster that no disk would know of, and the second names only disks that were already excused. |
| A deposed leader's proposal makes a newcomer a possible voter. 47de09c | Yes. A member cannot tell that the entry is dead. | It excuses one more case of the first wait, and no check of safety was touched. |
| The seeds that damage copies have no clones. bd836a1, not recorded | Yes. They already had no rollbacks. | Yes. But those seeds have no long absence either, so a bad copy whose group must wait for another member is never simulated. |
| The oracle does not compare an unreadable copy. 19b67bb | The fault is new. | Yes. Its answers, and its replacement, are still compared. |
| The model's search with a lagging newcomer begins with another leader. 707730b, not recorded | Yes. Its control could not fail. | Stricter, though it is another search and not a wider one. The former was run once more, and holds. |
| The staged test of a recalled member of the metadata group. 1b4b9df | Yes. | Yes. The deadline is the same, and service must now also come to be owed. |
| `a_node_with_an_emptied_or_old_disk_is_rebuilt` waits for the moves. 4313edf | Yes. It rolled back a second disk while the metadata group still listed the first. | Yes. The count that it waits for includes that group. |
| `chaos` pauses the rebalancer in `two-failed-mounts`. 22216e5 | Yes. It destroyed two disks of one group. | Yes. An operator can make the same mistake, though, by putting two old disks back at once after empty ones have been given replicas. |
| `a_damaged_block_of_data`, and the scrubber's tests. f4b86c7, 9b1368a | The behaviour changed on purpose. | Stricter. The last shows a real limit: an admin who asks for a digest displaces the scrubber's order for that copy. |
| An oversized batch. ea575d8 | The behaviour changed on purpose. | Yes. Both sizes are tested, and earlier requests must still be answered first. |

## The verifier's two failed mounts

The episode `two-failed-mounts` now holds back the verifier's moves and pauses the rebalancer. On 4530426 one of those moves gave
both short-lived disks a vote in two groups, and the episode then deleted both, which no group survives. The record of each node's replicas shows that. Repairs still run, and the same is demanded.
A second reader agreed that it had demanded more than is promised. It no longer covers moves that are asked for during that fault.

## A tear that spared the commit

`a_gap_is_closed_in_a_log_that_has_been_cut` failed in 3 runs of 120. Its `tear` puts random sectors back as they were, and called the commit torn if any byte had changed. In a recycled file
that included the zeros that pad the commit's last page. The commit was then whole, the log rightly kept it, and the test expected it to be lost. The three failures were exactly the three runs
in which only padding had changed. `tear` now looks only at bytes other than zero, so in that case the test demands that the commit is kept. Its seed, rounds and limits are unchanged.

A second reader found it as strict: either way, the test demands the exact entries that must be kept, and it still counts its tears. If a sector held only a commit's last bytes, and those
were zeros, it would raise a false alarm. It can hide nothing.

## A disk that was wrongly declared destroyed

In the verifier's new episode `destroyed-wakes`, a paused node is declared destroyed and then resumed. Four removals that were acknowledged on that word
still showed roles when it woke, and it then exited. Only the operator's word was wrong, so roles are now excused on that node, from the command until its exit, for removals that were acknowledged meanwhile.
It still may not answer. A second reader found the excuse no wider than that: it covers one node, between the command and that node's exit.

## Answers that wait

A leader's first acknowledgement now [waits for its second](../23-answering-on-workers.md#mail-that-wakes-nobody), or else for the group's timer. The simulator
gained one assertion, that a replica which asks for this has a timer. It draws no random number, so every seed runs as before.
The scheduler's model check runs each of its cases as before, and again with a reserved worker.

## What a deleted twin had synced

An unrelated change to redirects made the simulator's seed 2931 report a commit that was not durable on a majority. One twin of a cloned node had synced entry 124 and acknowledged it to a leader that was paused.
That twin was deleted, and the node was cloned again, which erased the oracle's record of it. The leader then woke, and counted the acknowledgement.
The check asks what a replica has synced, whatever became of its disk afterwards, so it now keeps the records of all deleted twins, where it had kept only the last. It still counts nothing that was not synced.
With that the seed runs as before up to that commit, and then to its end: the surviving twin stays silent until it has heard from that leader, and the entry is kept.

A second reader replayed the seed under both oracles. The traces are the same up to that commit. The twin acknowledged entry 124 at 16.6 s, and later showed it in its log, and the leader counted that at 25.2 s.
So the node did what is promised. The check is a little wider than it was: a deleted twin's sync would now excuse its survivor for acknowledging that same entry too early. Such a bug would not be confined to
twins, and the five planted bugs that bear on syncs and boots are all still caught, `acknowledge-before-sync` by 299 seeds of 300.

## The files that were moved after c40fc44

**No fault test and no check of the simulator was loosened between c40fc44 and 4b64aae,** apart from that slight widening. A reader who had written none of it cancelled every line that had only moved
in the simulator, `chaos`, the verifier and the model, and read what was left. That was imports, new names, and the one assertion [above](#answers-that-wait). The model's openings moved from a model to its check,
and its controls still get them. No test was removed or newly ignored, two were renamed, and no planted bug was changed.

Two unit tests follow a policy that changed on purpose, and neither is a fault test. The trickle that must count as quiet is half as fast, and the reclaimer's pauses are tried at two shares.

The verifier's nodes now have four workers, where they had two, because with two none is reserved. Half of its reads are now scans, and its short test ends with an export. All that it demanded before, it still does.

## Protocol 5

| Change | Was it wrong? | As strict? |
|---|---|---|
| `a_link_of_protocol_4_is_still_understood` became `a_link_of_protocol_5_is_still_understood`, and `notes_of_the_first_format_are_still_understood` became `notes_of_protocol_5_are_still_understood`. | No longer true. The fixes change what peers must say and do, so nodes of the two protocols refuse each other. Notes are never stored. | Yes. The same frames and notes are read under the new version, and the old link's sample must now be refused unread. |

A second reader agreed. The sample of protocol 4 is kept, the refused ranges still lie on both sides of the version, and no assertion was dropped.

## Web pages

| Change | Was it wrong? | As strict? |
|---|---|---|
| The gateway's tests ask for pages as `localhost`, where they said `node`. | No longer true. A plain loopback port refuses other names ([bug 69](../bugs/69-calls-from-web-pages.md)). | Yes. No assertion changed, and the refusal has a test of its own. |

A second reader agreed. Only the one header changed.

## Provisional disks and operators' commands

| Change | Why the old one was wrong | As strict? |
|---|---|---|
| `two-failed-mounts`, in `chaos` and in the verifier, no longer holds back moves or pauses the rebalancer. | Those were taken out because [bug 11](../bugs/11-provisional-disks.md) made it fail. | Stricter. |
| `chaos` declares a wiped disk destroyed, as the manual now says, but only once the cluster has been seen whole without that. | Every node would in time be provisional, and its moves would all be refused. | Yes. The rebuild must still need no operator. |
| `chaos` and the verifier name the disks that they declare destroyed. | The command [no longer guesses](../bugs/13-destroyed-hits-a-sound-disk.md) a node's second lost disk. | Yes. They name only disks that they have discarded. |
| Two tests of the coordinator expect `--disk` in the command that `status` offers. | Without it the advice could hit a replacement. | Stricter. |
| `cluster_add_lists_the_node_and_keeps_the_comments` passes `--id`, and expects a refusal without it. | It had no cluster, and expected an id from the file alone, which is [bug 34](../bugs/34-add-reuses-an-id.md). | Yes. The choice of an id, and its repeat, are now tested on a running cluster. |
| `reads_and_writes` and `up_serves_until_a_signal_and_keeps_its_data` expect code 5, not 1, of a `get` that reaches no node. | Code 1 also meant a missing key, which is [bug 30](../bugs/30-exit-codes.md). | Yes. The words are the same. |
| `the_rules_hold_under_any_commands` also makes disks full, and empties them before it demands that all work ends. | It could not reach the code for [bug 50](../bugs/50-repair-to-a-full-disk.md). | Stricter. Its saved cases now decode to other events. |
| The tests of `up` choose ports that are apart, and look at them without listening. | One found its port taken. Another test can have drawn it, or have started a process that inherited the listener. | Yes. Only the choice of ports changed. |

A second reader found each of these really wrong, and none looser. `chaos` declares a wiped disk destroyed only after a wait that needs no operator, and always before that node can retire.
It could have named the sound disk of a node that was starting, which the command now refuses. With `--disk` everywhere, nothing tried the plain command on a node's second loss, which had stopped working. A test now does.
Two changes had not been recorded. The verifier waits for a starting node before it names disks, which only spares a sound one. And `a_disk_has_not_replaced_another_while_groups_that_wait_for_repair_still_list_that`
moved from the coordinator to `placement`, where it tries the rule but no longer the coordinator's one call of it.

That reader changed one line of `a_replacement_is_never_taken_for_the_disk_before_it`, which demanded a refusal even when the node runs on a third disk ([bug 13](../bugs/13-destroyed-hits-a-sound-disk.md#review)).
It still demands each refusal while the node is down, and one more. A third reader found that change **not as strict**: the old line was right, since groups still needed that disk. **Tightened:** the line is back, the command is mended,
and it may choose only a disk that holds no replicas.

## The map without pages

| Change | Was it wrong? | As strict? |
|---|---|---|
| `a_client_with_the_default_limit_gets_a_whole_map_however_many_groups_have_moved` became `a_request_without_pages_gets_the_exact_map_or_an_error_that_names_them`. | Yes. It demanded [bug 33](../bugs/33-approximate-map.md): a map that shows groups on nodes which never had them. | Yes. On the same 524,288 spans it demands the exact map with and without pages, and beyond 64 MiB an error that names them. |
| That test now demands the error from 4 MiB on, of a client with the default limit. Its second reader made this change. | The first change was right, but **not as strict**: it dropped the only client with the default limit, which then got an error that named no pages. | Stricter. It demands the exact map at 4 MiB, and the error at one byte more. The 524,288 spans must still be exact in pages. |

A third reader agreed with the second change. Both sides of the limit are tried by a client with the default limit, and the whole reply is compared.

## Clients

| Change | Was it wrong? | As strict? |
|---|---|---|
| The case that showed [bug 28](../bugs/28-two-conventions.md) counts legs under `transfer/`, where it counted `sent/` and `received/`. | Yes. The example no longer writes those. | Its second reader found the same total demanded, but that it could pass with no transfer cut in two. **Tightened:** such a run does not count, and a wrong total always fails. |
| The Rust cases that showed bugs [26](../bugs/26-another-cluster.md) and [57](../bugs/57-old-address.md) were rewritten as `addresses.rs`, for both clients. | One was. It demanded that a client pass to a restored cluster, which it now refuses on purpose. | Yes. A second reader ran the other two as first written, and they pass. The third passes, with its real restore, if it expects `OtherCluster` within 2 s. |
| `obey.py` has 30 s to connect, apart from the timeout of its calls, and never gives up on a handshake. | No. A new test starts it beside a paused node. | Yes. Its calls have the same timeouts, and no test concerned its connecting. |

Another reader agreed about `obey.py`. The 30 s also apply when it refreshes its map, which can only make a paused node cost it more.

## Backups

| Test | Why it changed | Why it is as strict |
|---|---|---|
| `nodes_back_up_straight_to_s3_and_log_no_secret` | It demanded that two backups leave exactly two lines with their location in the audit log. Since bug 74 the order to write there is audited too. | It demands exactly the same two lines, and exactly two more. Its check for secrets is unchanged, and now covers those. Second reader: agreed on both counts. |
| `paused_restore`, which stages four tests of `restore_faults.rs` | It had to pause the command within about 3 s, which a slow machine could miss. | The command now stops itself when its write has a deadline and is about to be sent. No test's assertions changed, and all four fail at 7c70588. Second reader: agreed. The woken command must both let its old write lapse and check its claim before the next. |
| `the_first_format_can_still_be_restored`, `the_example_finishes_transfers_that_have_only_one_leg` | Since bug 20 a restore leaves a file beside its backup. | They restore a copy of the same sample. No assertion changed. Second reader: agreed. |

## Clones

| Change | Was it wrong? | As strict? |
|---|---|---|
| The samples of protocol 5 end each frame with a stamp, and each note with a roll. The tests' stand-ins for a node send and decode those. | No longer true, since [bug 3](../bugs/03-clone-forms-a-majority.md). | Yes. No assertion changed. |
| `a_member_that_restarts_does_not_go_back_to_the_original_of_a_clone` cuts the third node off from both others. | That node's roll now reminded the member of the clone, so the test no longer caught the planted bug `forget-boots`. | Stricter. |
| The simulator judges health while a superseded twin runs, leaving out only that twin's own report. No twin may serve a request that came after its replica's removal. Each process must itself have synced what it acknowledges. | They had been excused. | Stricter. |

A second reader agreed with all three. A note of the sample must still encode to its own bytes, and each change to the oracles only adds a check or ends an excuse.
With the extra cut, the planted bug `forget-boots` fails that test at its own assertion. The case without the cut has its own test, `a_member_that_never_met_the_clone_shuts_the_original_out_all_the_same`.

## Reviving groups

| Change | Why the old one was wrong | As strict? |
|---|---|---|
| `the_metadata_group_is_revived_too_and_the_survivor_may_restart_at_any_point` gives `recover` again after the second restart. | It demanded that a restarted sole voter answer unasked, which is [bug 5](../bugs/05-old-copy-of-the-survivor.md). | Stricter. The read must first be refused, and the node must say what it needs. The rest is unchanged. Second reader: agreed on both counts. |
| `the_best_log_goes_on_in_a_new_term_unless_it_still_has_a_majority` became `the_best_log_goes_on_unless_it_still_has_a_majority`, in the crate `revival`. | The function that it tested has moved there, and now goes by memberships. | It has the same three cases. A replica refuses any order that is not for a new term, so every test of `recover` checks that part. Second reader: **not as strict.** The old one demanded a term beyond that of every survivor, and a replica checks only its own. **Restored** as `a_group_goes_on_in_a_term_that_no_survivor_has_reached`. |
| The simulator excuses a fifth wait: a restarted replica of a data group that lists two destroyed disks. | Such a replica must not speak without a current map and every member's answer, or it is bug 5. Seed 2927 met it before the excuse was added. | It demands less service in exactly that case, which is the fix's cost. No check of safety has changed. Second reader: agreed. |
| The simulator's oracle ignores a sole voter's term until that is durable, and follows no process that runs on a destroyed disk after a disaster. | Neither could happen before the seeds with disasters. | Yes. No other seed has either. Second reader: agreed. The oracle excuses a committed entry only if no replica that the map lists on a surviving disk holds it durably. It does not count a replica that the map has removed, which may never serve again. |
| The tests of notes add the sender's disk, and the coordinator's harness fills in two new fields of a log's summary. | The formats in memory and of protocol 5 have grown. | Yes. No assertion changed. Second reader: agreed. |
| `a_condemned_copy_that_is_its_groups_last_serves_again_once_it_is_reinstated` expects `recover` to fail. | It demanded success for a group that could not serve, which is [bug 8](../bugs/08-groups-left-out.md#review). | Stricter. The command must also name the way out. The rest is unchanged. Second reader: agreed. |

## Fences

| Change | Was it wrong? | As strict? |
|---|---|---|
| The simulator's oracle lets a restarted replica speak without the answer of a disk whose standing fence is older than that replica. | No longer true: that is a new clause of the rule ([bug 53](../bugs/53-new-peer-of-a-dead-node.md)), which the model checks. | Yes. It goes by the true map at the start of the boot, and votes and logs are still held to what was committed. |
| The simulator excuses a fence during a partial cut unless the metadata group's running members are a majority and all reach each other, and another member of the group reaches them all. | It excused every one, and so hid [bug 41](../bugs/41-fence-stops-a-majority.md). | Stricter. |

A second reader agreed with both, and corrected the second's description, which had claimed more. The new clause is no wider than the rule: with a node planted to ignore the fence's age, the oracle failed seed 4.

## The verifier

| Change | Was it wrong? | As strict? |
|---|---|---|
| Every move must be refused or acknowledge each of its removals, and with over three nodes some removal must be acknowledged. Moves that are open when the load ends are followed to their end. | Yes. A record with no removal in it passed. | Stricter. Three more lies are planted for it. |
| A command under `must-not` has to exit with 1, and one under `may` with 0, 1 or 4. `must-not status` is given `--timeout 2s` and 30 s to exit, where it was ended after 2 s. | Yes. A command that hung or crashed passed for one that refused. | Stricter. `must-not cluster wait` is as it was, since it says no by waiting. Three more lies are planted for it. |

A second reader agreed with both. No check was dropped, and the longer wait for a refusal only replaces a pass that was given for hanging.

## The store, full disks and stored replies

Someone who had written none of these fixes read their changes to existing tests. Those to the ledger's and the replica's tests, the simulator and two planted bugs only follow new signatures.

| Change | Was it wrong? | As strict? |
|---|---|---|
| `a_full_node_that_has_missed_more_than_it_can_hold_is_emptied_by_deletes` went from all groups to one. b628c84, not recorded | Nothing shows that it was. | **No.** Snapshots no longer competed for room. **Tightened:** its first form runs beside it. |
| The writes of `small_writes_with_large_replies_stop_no_node` have deadlines of 10 s, where they had 20. 5d5acb8, not recorded | No. | Nearly. No assertion changed, but outcomes stay for half as long. The reproduction, with 30 s, held. |
| `chaos` remembers every node that it has told to fail a sync, where it kept only the last. | Yes. With two such faults in one episode, it reported the first node's exit as unexpected. Seed 1 met that, with few kinds of fault. | Yes. It excuses only nodes that were told to fail. Second reader: agreed. Each node leaves the set when it is mended, so no excuse outlasts its episode. |

## Condemned copies

Read by someone who had not made them. The fixes of bugs 14 to 18, 38 and 62 changed no assertion of an older test: they only shared helpers, and filled in a new field.

| Change | Was it wrong? | As strict? |
|---|---|---|
| The reproduction of a dispute that hid a copy now reads each copy by `export --node`, not by draining. | It tested a procedure that the manual no longer gives. | Stricter: each node must give its own, distinct value. It fails on 7c70588, and holds now. |
| The reproduction of a resumed transfer of a condemned copy was given longer to read its digests. | No. It allows 10 s for a reading that takes 7.5 s at best. As it stands, on a crowded machine, it once could not be staged and once held. | Yes. Only the staging's limits differ. Both forms fail on 7c70588, and hold now. |

## Small disks beside a stalling one

| Change | Was it wrong? | As strict? |
|---|---|---|
| The black-box tests of full disks keep the other nodes' large disks in memory too, except the test of 8 GiB. | Yes. Their `put` accepts no unknown outcome, but two of three nodes shared the build's disk. When that stalls, leaders lose their majority, and the outcome is rightly unknown. Three tests failed now and then on a crowded machine. Freezing that disk for 1.5 s failed all three, with the same words, at 7c70588 as well. | Yes. No assertion, limit or load changed, and an unknown outcome still fails. The three pass with the build's disk frozen for 6 s at a time. |

A second reader agrees, from the diff alone: the small disk is still a mount of its own, of the same size, and `put` is unchanged. Only the test of 8 GiB can still meet such a stall.

## The coordinator's stand-in for logs

| Change | Was it wrong? | As strict? |
|---|---|---|
| During a move, the stand-in reports a joint consensus. It used to report every listed replica as a voter of one set. `the_cluster_recovers_and_no_node_is_stopped` failed on seed 30 once the fix of bug 83 had shifted its draws. | Yes. It gave the metadata group ten voters, six of them disks of one node, which no log can hold. Nothing counted those voters until the fix of bug 5, which rightly saw no majority in them. | Yes. The members and the newest voter are as before, and so are the seeds, faults, limits and assertions. |
| A forked child is tried 30 times in `no_call_hangs_after_it_is_closed_or_forked`, and lives for 30 ms. | No. It had found [a real crash](../bugs/56-python-hangs.md), but only by chance. | Stricter. |

A second reader agrees with both.

- The old stand-in fails again when it is put back, with ten voters of which six are on node 1. A log has at most five on a side, each on its own node. The new one gives the same members and newest voter, which is all that an answer to another disk uses. It is still only a sketch: its outgoing side is the three oldest replicas, even where the metadata group had five.
- The forked child keeps every assertion. With gRPC's handlers turned on again, the script failed in four runs of five. Without them it passed in five of five.

## Bugs 84 and 85

| Change | Why | As strict? |
|---|---|---|
| The two expected failures in `sim/tests/open_bugs.rs`, which ran seeds 23296 and 90668, are staged tests of the same names that must pass. | Both bugs are fixed, and any change to what nodes send shifts a seed. | Each fails without its fix. No oracle was changed. Second reader: stricter, since each demands service where the old one expected a failure. |

A second reader agrees. The old tests demanded only that a bug showed, and the new ones that it does not, in 8 or 16 seeds each. Each of the three fails when its own clause is taken out.

## Bug 114

| Change | Why | As strict? |
|---|---|---|
| Its staged test is no longer expected to fail, and shares its first steps with another. | The bug is fixed. | The steps and limits are the same. It now also demands that the newcomer has taken the absent voter's place, and has no copy. Second reader: agreed, line by line. |
| Its test with real processes shares its steps with that of [bug 125](../bugs/125-empty-voter-in-a-data-group.md). | They stage the same faults. | The steps were moved to a function, unchanged. |

## Clocks

| Change | Was it wrong? | As strict? |
|---|---|---|
| The oracle holds a proposal's deadline against the time that its leader goes by, where it took that machine's wall clock. | No, but since [bug 54](../bugs/54-wrong-clock.md) a leader whose clock is ahead rightly proposes what that clock calls late. | The same for a right clock, and stricter for one that is behind. It trusts the node's reckoning, which the tests in `staged/clocks.rs` hold against the true time. Second reader: **not as strict.** In a random seed, a node that had wrongly set itself back would have passed. **Tightened:** `oracle/clocks.rs` demands that a node goes by its own clock until clocks have differed, and then by a time within what they have shown. |
| The six heartbeats in `notes-5.hex` end with a reading of the clocks. | No. Protocol 5 had not been released. | Yes. Second reader: agreed. Each has since gained a byte for [bug 115](../bugs/115-wrong-clock-is-believed-at-a-start.md). |

A third reader found the tightened oracle **still looser than the first, and left it so.** Until clocks differ it is as strict. From then on, to the seed's end, any time between the
extremes passes, even once the clocks are right again. So it would not notice a node that follows the wrong clock, as in [bug 124](../bugs/124-few-wrong-clocks-outvote.md). Only the staged tests and those of
`liveness` hold a node to the true time. The first form cannot come back, since it demands bug 54. It has since been [tightened again](#the-simulator-tightened-again).

## Copies, clones, clocks and timeouts

None of these follows a failure, and no episode has lost a demand or changed its steps. The verifier's [new episodes](../../crates/lab/verifier/src/local/later-episodes.txt) follow the shuffled ones, so a seed draws what it drew before.

| Change | As strict? |
|---|---|
| In every run the verifier ends by reading each copy of each group, and meanwhile asks removed replicas for theirs, about ten times a second. | Stricter. Those probes are a little more load. On 7c70588 they catch [bug 18](../bugs/18-removed-replica-is-read.md). |
| A clone is held to its node's removals. While both processes run, a removal does not take the other's role. | New. The excuse is [the documented one](../../docs/guarantees.md#two-processes-for-one-node), and covers no data. |
| Late writes are excused for 10 s after a clock is set back. | New, and only in episodes that set a clock. |
| `chaos` ends by declaring destroyed each lost disk that left a removal unacknowledged, and then demands the acknowledgement. It passes over moves that are more than 50 minutes old, whose ids the cluster may forget. | Stricter. |
| If the mover of `chaos` cannot fetch the map of the node that reported a removal, it asks for the move again. | Stricter. An older map can no longer pass for a repair that undid the removal. |

A second reader agrees, with one remark: the verifier's excuses are all new, and each needs an event that only the later episodes record, so every older episode is judged as before.
In `chaos` a removal is still recorded at its first report, so asking again cannot move that moment. Three ways to a false alarm were looked for:

- A probe that a new replica serves is recorded only with a look at the roles that follows at once, and a replica that serves has a role.
- The copies are read where one map placed them, and a move after that would fail the run. But `cluster wait` has just seen 3 s without one, and in the short test nothing gives the rebalancer work.
- The verifier demands that `status` succeeds just as moves begin again. That could fail falsely, by [bug 113](../bugs/113-moves-pass-for-an-outage.md), and did before this change too.

So, of the tests of real processes that had been narrowed:

| Test | What it had ceased to demand | Now |
|---|---|---|
| `chaos`, removals | An acknowledgement after `cluster destroyed`; a removal whose reporter gave no map | Restored, as above. |
| `two-failed-mounts`, in both | Safety while moves and the rebalancer run | Restored in dff1573. |
| `two-long-deaths` | Service while one of the two is away | Restored by `two-deaths-spare-the-rest`, for every group that is not on both nodes. Moves are held back there, so that those groups are known. The others cannot serve: a restarted replica may have forgotten what only the absent one knows. |
| `destroyed-wakes` | That a removed replica shows no role before its node exits | Impossible. The acknowledgement rests on the operator's word, and a process that is cut off cannot learn of that. It could only drop its roles on a timer, and no timer is sure to run first. Its answers are judged, and now its copies too. |

## The client port's limits

| Change | Was it wrong? | As strict? |
|---|---|---|
| The three expected failures of bugs [68](../bugs/68-reader-exhausts-memory.md) and [75](../bugs/75-reader-takes-every-place.md) gave way to `greed.rs`, in the tests of the gateway and of the command. | No. Both bugs are fixed, and the scripts pass. | The tests of real nodes allow `--memory` itself, where one script allowed a quarter more. Unfinished requests are tried only against the gateway, by its own count. |
| The client that speaks frame by frame moved from `cancelled.rs` to `wire.rs`. | No. | Yes. No assertion changed. |

A second reader agrees with both. The scripts still hold.

One change was not recorded at the time (537476e). `unfinished_requests_on_many_connections_do_not_shut_out_another_caller` goes on once the greedy caller holds an eighth of the share, where it waited for a quarter.
Its second reader found the same frames sent and the same assertions. The staging is **a little weaker,** since the other caller may now be served before the share is under pressure.
A third reader **restored** the quarter. In 21 runs, most of them pinned to one or two cores, the greedy caller always came to hold over half.

## Two tests that assumed a prompt machine

| Change | Was it wrong? | As strict? |
|---|---|---|
| `a_transfer_that_broke_off_does_not_go_on_with_a_copy_that_has_been_replaced` reads its two copies side by side by `ExamineCopy`, where it read one after the other by `GetDigest`. | Yes. `GetDigest` goes at the scrubber's pace, which is 16 MB/s or less by design, on threads of low priority. Two copies of 96 MiB took 13 s at best, and on a crowded machine over the 55 s that are meant to catch a hang. They now take about 2 s. | Yes. It is the same checksum at one index, and may no longer be empty. The data, the faults and the limit are unchanged. |
| `nodes_back_up_straight_to_s3_and_log_no_secret` accepts a backup's announcement in any node's audit log. | Yes. The command goes on to the next node after 2 s, so node 1 need not have it. | Yes. Each backup must add an announcement, at most one to a node, and node 1 must still record each order exactly once. The secret is now looked for on all three nodes. |

A second reader found the first as strict in what it compares. The faster reading does leave more of the limit, but that limit was never about the reading.
The second is stricter about secrets, and **a little looser** about announcements: one backup may now be announced on several nodes, or not on node 1. The command may rightly do both, so that was left.

## Destroyed disks with nobody left to tell them

| Change | Why | As strict? |
|---|---|---|
| The simulator no longer demands that destroyed disks stop if every other node has retired. | In seed 9000011475 the one survivor had retired, and the three destroyed disks were started in the places of all three nodes that remained. [Disks that reach only each other cannot know](../bugs/04-destroyed-disk-returns.md). | Wherever any other node exists, running or not. No seed draws differently. |

A second reader agrees, from the code alone. The wait is as long as before, the excuse is judged only at its end, and one node that is neither retired nor running on a destroyed disk voids it.
The oracles still watch those disks while they run, and the seed goes on once they are stopped. It only takes a failure away, so it cannot fail falsely.

## A second word from the operator

The coordinator's `the_cluster_recovers_and_no_node_is_stopped` failed at seed 31 once [bug 80](../bugs/80-clean-stop-as-a-zone-fails.md)'s notes had shifted its random draws.
Every map was at version 1, and every node awaited the first of nine wiped disks, which the test declared destroyed. Only then did the map come to list the second,
which the nodes named as awaited, since the stand-in for logs calls every listed replica a voter. The test's operator never looked again.
It now looks a second time, but only for disks that no node's map knew at the first. Its seeds, faults and limits are the same, and it gives the cluster 4 s more before it demands rest.

**Second reading: less strict, and undone.** A second word would also excuse a cluster that awaited a disk for no good reason. The test is again as it was, with one word and the old times.
What was wrong is the stand-in for replicas. It completed a move to a disk that had never run on a map that knew it, and so made that disk a settled voter. A real leader promotes no absent replica (`next_step`).
The old test failed for 4 seeds of 1,000 before that fix too. The stand-in now neither completes such a move nor calls such a replica a voter, and all 1,000 pass.

A third reader found it as strict, from the code. The test's file is byte for byte that of 7c70588. A real leader promotes only a replica that is present, which a disk is not before it has run on a map that knows it.
Every move must still end, and one now takes more to complete. The stand-in still lists such a replica as wanted: only its `newest_voter` leaves it out.

`a_node_that_few_can_reach_is_not_given_up_on_and_refilled_for_ever` is no longer expected to fail, and also demands a full recovery. Second reading: it is stricter.

## Readiness just after `cluster wait`

`a_restarted_node_that_waits_for_an_absent_one_is_no_help` demanded all three probes at once, and failed once for [bug 113](../bugs/113-moves-pass-for-an-outage.md). It still demands `/livez` and `/healthz` at once,
but now waits for `/readyz`. Leaderships return just then, and a leader that has just been elected does not yet know its followers to have caught up.

**Second reading: looser by itself, but no promise goes untested.** The old line was wrong: `/readyz` takes one look, and promises only not to succeed too soon. That line also caught a `cluster wait` that returned too soon, and the new one does not.
`a_partial_outage_is_counted_exactly` still demands that no group is short of a copy at once after that command, and after the same kind of wait. On real nodes `/readyz` succeeded at once in 14 rounds of 14, so the handover is a likely cause, and not a proved one.

## Bad blocks, once a damaged file could be rewritten

| Change | Why |
|---|---|
| `what_a_damaged_file_holds_of_destroyed_copies_is_freed` and `a_bad_block_does_not_cost_a_copy_whose_neighbours_share_its_file` are no longer expected to fail. The second also scans backwards, and through a snapshot. | [Bug 44](../bugs/44-bad-block-costs-too-much.md). Stricter. |
| `cleanup_leaves_a_file_with_a_bad_block_alone` is now `cleanup_of_a_copy_with_a_bad_block_spares_its_neighbours`. | The file is no longer left alone. Only the name has changed. |

A second reader checked both, and found them as strict or stricter. So is an assertion that bug 86 added to `the_disks_of_version_0_2_can_still_be_read_and_written`: that the identity then has format 6.

That reader made these changes.

| Change | Was it wrong? | As strict? |
|---|---|---|
| `a_full_node_that_lags_is_emptied_by_deletes_that_leave_a_large_group` waits for a surrender or for the room, and no longer for a surrender alone. | Yes. In 1 run of 14 of its staging, the node was emptied without one. | The disk must be emptied as before, and the copies must be equal. |
| `catch_up` in `recovery.rs` waits for each quarter of the comparison that precedes a snapshot, and then for node 1 to lead. | It asserted a speed. Since [bug 98](../bugs/98-laggard-gets-a-damaged-copy.md), 200 MiB are first read on two nodes, past the page cache. A crowded machine did that at 17 MB/s or less, and three runs side by side all timed out. With their data in memory, three took 25 s in all. | It gives a snapshot more time, in at most five waits. Its load and its checks are the same. Without a snapshot, node 1 must lead within the first wait. |
| The body of `the_disks_of_version_0_2_can_still_be_read_and_written` is shared with the test of format 6. | No. | The same. |

Another reader judged them from their diffs. The third is the same, and the other two are **a little looser:**

- The first demands the same outcome, but in about one run of 14 it now passes without a surrender. A broken surrender still fails the other runs, and the store's own tests.
- The second allows a snapshot up to five times as long, and only while the comparison is seen to advance. It would no longer notice a catch-up that had become slow. Its checks of the data are unchanged.

That change to `catch_up` has been **undone,** and the test is as it was at 7c70588. Beside the rest of its suite on 32 cores, its waits took 11 s at most, of the 55 that are allowed.

A third reader agrees, and **left both looser than they were.**

- The first is the only test of real nodes that looked for a surrender, and now none demands one. The old demand was for more than is promised. A staging that always forces one [came later](#surrender-and-format-7).
- The second is a longer limit, given to a fault test after it had failed. The test was not wrong: the fix of bug 98 made a snapshot slower, and the test noticed. The single wait was not put back,
  since it fails on a crowded machine for as long as that comparison is made. So nothing now holds the whole of such a catch-up to 55 s.

## Cuts between clients and nodes

`partitions.rs` cuts client ports again, for [bug 88](../bugs/88-leader-out-of-reach.md). The older partition tests are unchanged, since they need a client that still reaches the deposed leader.
So is the benchmark's `cut-off`. Its clients may take their map from the node that is then isolated, and so be on the minority's side, where nobody can serve them.

| Change | Was it wrong? | As strict? |
|---|---|---|
| The Rust client's scripted nodes answer `Execute`, which they used to refuse. The script sees it as a request to another node. | No. The client did not use that call. | Yes. No earlier script or assertion changed. |
| `obey.py` can be given other addresses for some nodes, and `s3_server.py` has a third access key, which meets faults. | No. | Yes. Only the new tests use them. |

A second reader found both as strict: no earlier script is asked to relay unless its leader stays out of reach, and `obey.py` changes no address unless it is given one.
A third agrees about the scripted nodes. A relayed request reaches the script under another id, so it cannot pass for a direct one.

## Checksums that change, and first moves that are compared

| Change | Was it wrong? | As strict? |
|---|---|---|
| Tests in `scrub`, `spread` and `custody` no longer compare a checksum with an earlier one. They demand that all copies are alike at one index, and that the sound copy, by its id, is among them. | Yes. An idle group forgets its outcomes after their deadline, by an entry that changes every copy's checksum. That was seen on real nodes. The scrubber compares at one index, and over 1,100 comparisons across sweeps and restarts raised no alarm. | Yes. Nothing alters the kept copy. Those in `disputes` still compare, and write without ids, so nothing is forgotten. |
| `Spread::stage` damages the leader and the new copy after the first move, and so needs no second try. | A first move [no longer spreads damage](../bugs/98-laggard-gets-a-damaged-copy.md). | Yes. They reach the same state. |
| `a_transfer_that_broke_off_does_not_go_on_with_a_copy_that_has_been_replaced` alters the two followers after the break, and not the leader before it. | For the same reason. | Yes. The copy that was on its way still differs from the one that replaces it. |

A second reader's verdicts:

- The first was **not as strict.** A copy keeps its id if it is changed in place, which only the earlier checksum would show. **Restored,** beside the check of the id, in the three tests that write without ids, and so have nothing to forget.
  The two older tests of the metadata group **stay looser** in that way, since the cluster may edit its map at any time. The one in `custody` compares two copies at one index, which is stricter.
- The second is as strict: two copies have the same damage, and one of them came from the other by a move. That a move passes no damage on has its own test.
- The third is as strict. A transfer goes on from the reader that it began with, so a wrong resumption would still leave node 4 unlike node 2. As before, the test passes with a remark if the transfer ends before it is broken off.

## Where the simulator had been narrowed

A second reader read the first two rows against their diff, and found them stricter on the whole. Seeds with disasters do draw the same faults, and the new excuse concerns only service.
It is wider than it need be: it ends the whole seed, whichever group missed the goal, and does not ask whether a disk was really lost. The bound of 15 seeds limits that. The other rows change no test.

Another agrees with those two, from the code alone.

- The excuse for a bad copy relaxes only service, and comes from the simulator's own record of what that copy was given. It has one weakness: once one group qualifies, the seed's remaining goals are skipped for all.
  The bound of 15 limits that, and cannot fail by chance while the seeds are fixed. If a change redraws them, a mean of 5 exceeds it less than once in 10,000 times.
- The demand for an acknowledgement is stricter, here and in `chaos`. It comes after the demand on disks that are there, so it cannot hide a removal that those owe.

That excuse, and the three rows that say **Left**, have since been [tightened](#the-simulator-tightened-again).

| What it no longer covered | What became of that |
|---|---|
| Lost, old, unmounted or cloned disks, or long absences, beside a bad copy | **Restored,** which found [bug 97](../bugs/97-condemned-leader-stalls.md). There is one new excuse: no other voter that counts has an entry that the bad copy was given before its replica heard of the damage. At the end of a seed it applies only once the goal's time is up, and only if no member's disk is left to bring back. At most 15 of 500 seeds may end so. Seeds with disasters draw the same faults as before. |
| That a removal from a lost disk is acknowledged after `cluster destroyed` | **Restored.** Every seed now destroys each disk that a caller of `Move` still waits for, a retired node's too, and demands that no call stays open. |
| A twin that serves what the other removed, a superseded twin's health, and a twin's early acknowledgement | These had been restored already, and are listed above. |
| Loss of every copy of the first map | **Impossible.** No disk then knows of the cluster, so the nodes cannot tell their state from that before `init`, in which they must not found one. |
| Waits for a newcomer that only a deposed leader proposed, and of a learner that only its own log made a voter | **Left,** by reasoning alone. The restarted replica sees the same log as if that entry had been committed, and then the absent member may hold a write that it has forgotten. |
| Service in seeds with two disks of a group at fault | **Left.** The guarantees promise none, and those seeds are still checked for safety. |
| A new address while a node has yet to join | **Left.** If every address in that node's file has gone, it can reach nobody. The cases in which one is still right remain untried. |

## Staging that failed on a crowded machine

A second reader found all four as strict, from their diffs. `Spread::stage` repeats only a staging in which the damage did not spread, and fails if it never does.
Without request ids those digests no longer cover outcomes, as the third row says.

| Change | Was it wrong? | As strict? |
|---|---|---|
| `interrupted_restore` stops the command just before it sends the middle key of the filling, and kills it there. It no longer slows the cluster to 1 MB/s. | Yes. It raced an `export` against the restore, which could end first. | It still demands that some of the filling is in, and not all. The kill now always falls between two of that group's writes. |
| The three tests in which a move spreads a damaged copy share `Spread::stage`. It checks that the damage has spread, and otherwise starts again with a new cluster, three times at most. | Yes. In one run the damaged copy was outvoted and repaired, as it should be if the first move compares the copies. The test then waited in vain for the second move to be held up. | Nothing after the staging is repeated or changed. The scrubber's test now names its move's target, and pauses the rebalancer. |
| Tests that compare a digest with an earlier one write their fillings without request ids. | Yes. A digest covers outcomes, which a group [forgets](../bugs/40-outcomes-stay.md) 56 s after those writes. A sound, idle group's digest had changed after 62 s, and without ids it had not. | The same comparisons. Outcomes are still in the digests of the scrubber's other tests. |
| `fsync_fault.c` can print each `fdatasync` too. | No. | Yes. Only a new test asks for it. |

A third reader agrees about `fsync_fault.c` and the fillings. `interrupted_restore` demands the same, but kills at one fixed point, where it used to kill at any.
The retry in `Spread::stage` **was a rerun until it passed,** of the staging though not of the checks. It is gone, since
[every first move now compares the copies](#checksums-that-change-and-first-moves-that-are-compared), and the staging runs once.

## Pauses that overlap, and three seeds that were pinned

| Change | Was it wrong? | As strict? |
|---|---|---|
| In the simulator, a second pause of a node no longer shortens the first. | Yes. It froze some of a node's steps while the rest ran, which [no pause does](../bugs/128-caught-up-too-soon.md). | Pauses are as long or longer. A leader that alone gets no turn is now staged on purpose. |
| The expected failures of bugs 127 to 129, each one seed, are staged tests of the same names that must pass. | The bugs are fixed. | Each fails without its fix. No oracle was changed. |

## The simulator, tightened again

Each only adds a demand or a fault. The last two change what seeds draw.

| What was loose | Now | What is left, and why |
|---|---|---|
| Once clocks had differed, any time between the extremes passed, to the seed's end. | A node that does not go by its own clock must stay between what that clock has shown and what **two** machines have reached. In a calm, with all clocks alike, one that hears a neighbour must be back on its own within 5 s. After such a calm the past is forgotten. | Two clocks that are wrong alike may outvote a right one, which a node that hears only those cannot tell from the truth. The oracle does not ask whom it hears, so [bug 124](../bugs/124-few-wrong-clocks-outvote.md) is still held only by the tests of `liveness`. |
| An excused bad copy ended its whole seed, and no disk need have been lost. | Another disk of that very group must have been at fault. Every other group must then settle, serve, have three copies and converge (`recover_the_rest`). Removed replicas are probed. | If the stranded group is the metadata group, the others need only serve, since no move can end. Silence, an empty budget and the acknowledgement of removals are not demanded, since the stranded group can hold up each. |
| A seed with two disks of a group at fault was checked for safety alone. | Every group that is owed service must take a write, and removed replicas are probed. | The stranded group itself. One machine runs on one disk at a time, and declaring the other destroyed could lose a write. |
| A restarted replica could wait for any newcomer that any leader had ever tried to make a voter. | Only if that was committed, or was in a log from which a restarted replica was answered. | That wait itself. `a_voter_that_only_the_restarted_log_names_is_awaited` stages a case in which such a newcomer alone holds an acknowledged write. Where every old voter has answered, the wait may be needless, but to end it takes a new clause in [the rule](../04-recovery-rule.md). |
| No node changed its address while another had yet to join. | Any member may. The operator corrects the newcomer's file only if an address in it has changed, and no running member is left at any. | [The newcomer itself does not move](suspects.md). |
| No copy was surrendered. | Seeds from 700,000,000 surrender copies, and have no excuse for entries that are left in one. Two other disks must hold all that such a copy was given. The tests run 300. | Room is not simulated, and the rule is a copy of the node's. |

Four bugs were planted by hand. A node that follows the earliest clock was caught by seed 3, and one that never returns to its own by seed 273.
A surrender beside one sound copy was caught by seed 700000201, and one that does not wait for an entry to be committed without it by 700000173.

**Second reading,** of b933e7b and 7efa31f, from their diffs. Each is as strict as before, or stricter. The bugs that were planted by hand were not planted again.

- The times that a node may go by lie within the old range, and are still none until clocks have differed. Forgetting the past only narrows them.
- The excuse for a bad copy keeps all its old conditions, and gains two. It counts a disk that was *ever* at fault in that group, even if the group had got over it, so it could be tighter still.
- `recover_the_rest` runs only where a seed used to end. Dividing the checks by group dropped none of them.
- A restarted replica is excused for fewer newcomers than before.
- `correct_useless_files` is new help from the operator, but only for a node that has yet to join and whose file names a member that has moved. It also acts if the file's other members are merely down.
- The check of a surrender is waived while any disk of the group is at fault, even the one that surrenders. The simulator's rule matches the node's, but for doubted copies, which it does not have.

## Two unit tests

| Change | Was it wrong? | As strict? |
|---|---|---|
| The reader in `a_connection_moves_with_its_socket_and_loses_nothing` yields after each byte. | Yes. A task moves between polls, and one poll could read all three bytes. Pinned to one core it failed 6 of 1,200 runs, and now none of 1,200. | Stricter. The second byte must be read on the new thread too. |
| `a_value_that_cannot_be_decoded_is_fatal` gave way to `a_damaged_record_is_not_adopted_and_its_copy_is_replaced`. | It demanded the panic that is [bug 95](../bugs/95-damaged-metadata.md). | The record must still not be adopted. |

A second reader agrees with both.

- The first is stricter, and cannot fail by chance. The seat moves before the first byte is written, and the second is written only once the first was heard, so a poll that began after the move must read it.
  No assertion was dropped. It no longer reads twice in one poll, which it did only by chance.
- The second is as strict. The old test gave noise to the readers of a delta and of the whole map. The new one spoils each of the first 24 bytes of both, and of the version. With the first byte spoilt a value is of no known format, as the noise was.
  It also demands the right map afterwards, and that the damage was noticed.

## Five tests that had been left looser

Each is now as strict as at 7c70588, or as its first form. No change to the node was needed.

| Test | What it demands now |
|---|---|
| `a_copy_of_the_metadata_group_that_differs_is_replaced`, `a_dispute_in_the_metadata_group_is_settled_like_any_other` | The checksum from before the damage, beside the ids. Only an edit of the map may change it, and the versions of the edits before and after show whether there was one. If so, the round is held to everything else, and another follows. No failure is passed over, and the tests cannot pass without that comparison. |
| `nodes_back_up_straight_to_s3_and_log_no_secret` | Node 1 must have each announcement, unless the next node's audit log shows that the command had waited its 2 s. Node 3 may have one only after 4 s. To demand more would forbid the command to pass over a node that hangs, as it did at 7c70588 too. |
| `interrupted_restore` | As at 7c70588, the cluster takes 1 MB/s, and the command is killed wherever it is once an export shows some of the filling. In six runs that was after 5 to 10 keys. It stops by itself near the filling's end, so a slow export cannot miss it. |
| `a_restarted_node_that_waits_for_an_absent_one_is_no_help` | Both things that its old last line caught. At once after `cluster wait`, no node may await another or have a replica that is recovering. Once the leaderships are back and `cluster wait` has returned again, all three probes must succeed at once. |

The health test's old line asked for more than can be given: that `/readyz` succeeds while leaderships return, which they do about when that command ends. With syncs of 200 ms, `/readyz` went from yes back to no just then
in 10 rounds of 10, after its three looks, and rightly, since groups were between leaders. The window is narrow. The old line itself passed all of 24 runs on a crowded machine.

**Second reading.** Each was compared with its first form, and passed five runs on a crowded machine.

- The two tests of the metadata group are stricter. They cannot end without the old comparison of checksums, and they check the ids too.
- `interrupted_restore` is as strict. Its backstop only rules out the run that would have failed as "over too soon".
- The test of S3 is as strict whenever node 1 answers within 2 s, and looks for the secret on all three nodes. After that it lets the next node take the announcement, which the earlier form did not. That is the command's intended behaviour.
- The health test is as strict about `cluster wait` returning too soon, which it now checks on every node. It no longer demands `/readyz` while leaderships return, for the reason above, and demands it at once afterwards.

## Second readings that were missing

| Change | Verdict |
|---|---|
| The quarter that was restored in `greed.rs`. e4c8dbb | As strict. That line is again as it was before 537476e, and nothing else in the file has changed. |
| `catch_up`, restored. 3b404cb | As strict. `recovery.rs` is byte for byte that of 7c70588. So the remark above, that nothing holds such a catch-up to 55 s, is no longer true. |
| The checksums that were restored in `scrub.rs` and `spread.rs`. e4c8dbb | Stricter than at first. All four comparisons are with a checksum from before the repair, and the ids are checked too. Their groups are written without request ids, so they cannot fail by chance. |
| The steps that the tests of bugs 114 and 125 share. d6d42f6 | The same. Only the start of the cluster has moved out of them. |
| A second pause no longer shortens the first, and bugs 127 to 129 are staged. a20a4f2 | As strict, from the diff. No draw and no oracle's demand has changed, and nothing else ends a pause early. The three old tests demanded only that a bug showed. |

## The limits of memory, and short jumps of the clocks

A second reader's verdicts follow the table.

| Change | Was it wrong? | As strict? |
|---|---|---|
| `writes_go_on_when_the_true_time_reaches_what_all_clocks_once_showed` is no longer expected to fail. | No. [Bug 107](../bugs/107-jump-returns.md) is fixed for such a jump. | Stricter. It has more seeds, a jump of 50 s too, and a write for each second of the jump. One of 90 s is the new expected failure. |
| `the_shares_leave_some_memory_over` and `the_shares_leave_room_for_a_map_in_which_every_group_has_moved` gave way to `all_shares_at_once_fit_whatever_memory_is_accepted`. | They left out the client port's shares, and so missed [bug 118](../bugs/118-every-share-at-once.md). | It sums every share, with the map and the program, at 2,048 sizes. |
| The script `every_share_at_once.py` gave way to `the_smallest_node_stays_within_memory_beside_writers_and_replies_that_are_not_read`. | No. That bug is fixed. | It has the same writers and limit, but 400 deaf connections in place of 900, and only pipelines on them. It fails before the fix, and the script passed three times after it. |

- The test of the jump is stricter, as it says.
- The merged test of the shares was **less strict**. It dropped the demand that entries, requests and the store leave a fifth, which the new shares broke from 24 GiB on. That test is back, with two more sizes, and the shares were mended. The test of the map is covered by the merged one.
- The test that replaced the script was **less strict**. It now has the script's 900 connections from another host, at its pace, with its `Execute` and `ReadGroups` on every fourth, and its 150 keys for each writer. It fails on the build before the fix, and passed six times after it.

A third reader compared those two mendings with what they replaced, from the diff. Both only add load or demands, but that the test no longer waits for each pipeline to open. The group fixture's new step of the clocks is 0 in every older test.

## Surrender, and format 7

A second reader agrees with all four, from the diff. The second now waits longer than 12 s, which was only there to end an expected failure.

| Change | Was it wrong? | As strict? |
|---|---|---|
| `a_full_node_that_lags_is_emptied_by_deletes_that_leave_a_large_group` demands a surrender. The group grows to 272 MiB before the deletes, where it grew by 96. | Yes. It passed without one if a merge made room for all that the node had missed. | Stricter. That is now more than the disk. The other checks are the same. |
| `a_full_disk_gets_back_the_room_of_entries_that_a_snapshot_has_replaced` is no longer expected to fail. It waits for the checkpoint by the size of all files, and for the room as long as other tests wait. It also runs with a restart. | It waited for the one large file that was [bug 120](../bugs/120-entries-of-a-surrendered-copy.md). | The same room must come back, with no further write. |
| Two tests of upgrades expect format 7, and one of them starts from both 5 and 6. | No. | Yes. |
| `a_copy_is_surrendered_only_beside_two_that_are_sound_and_as_far` also gives the end of the log, for [bug 131](../bugs/131-surrender-beside-an-unsynced-leader.md). | No. | The same cases. |
## Protocol 6

For [bug 98](../bugs/98-laggard-gets-a-damaged-copy.md).

**Second reading.** Both are as strict. The transport's tests refuse one more version and accept only the new one. The old script could be met only by leaving the third member without its snapshot.
The new test fails when no caveat is entered, and demands more: the right value itself, and an alarm.

| Change | Was it wrong? | As strict? |
|---|---|---|
| The transport's tests speak protocol 6, and refuse the ranges on both sides of it. `link-5` must now be refused, like `link-4`. `link-6` differs from it only in its hello. | No. | Yes. |
| `laggard_after_an_urgent_snapshot.py` gave way to `a_second_snapshot_keeps_the_last_independent_copy_and_shows_that_it_differs`. | Yes. It demanded that the three current copies reach one index and still differ. The third can reach that index only by taking the others' copy. | The staging is the same, with a flipped bit for an added key. It demands that the right value can still be exported, and that a dispute is raised, before and after a restart. |

## A window that lapsed in a stall

| Change | Was it wrong? | As strict? |
|---|---|---|
| In `calls_that_queue_behind_a_window_are_done_or_busy`, the client's window never lapses. | Yes. After a stall of over a second the client rightly sent all that it held, and the test's server, unlike a node, refused none of it. | Its load, times and demands are the same. It still fails without [bug 142's fix](../bugs/142-python-collapses-behind-a-window.md), and passed 10 runs of 10 with a pause of 1.3 s. |

**Second reading.** The test was wrong, and is as strict. With a pause of 1.3 s the old form failed 5 runs of 5, and the new one none. Both forms fail with the client from before the fix, and with one that sends a held copy in its last second.
Both pass with one whose patience runs while a copy is held, so neither tests that part of the fix by itself. The test no longer shows that a window lasts from one reply to the next.

## With bugs 148 to 155

The simulator's nodes now tell `recover` which copies are condemned, as real ones do. No oracle, limit or seed was changed.

A second reader found it as strict. It sets the field that `node/admin/revival.rs` sets, from the same facts, and the field only breaks a tie between equal logs and decides what the command reports.

Later `damage_to_the_end_of_a_file_is_reported_or_spares_later_copies` was marked as expected to fail, with its body unchanged, since the part of [the fix](../bugs/148-bad-footer.md#review) that made it pass lost data.
**Second reading: less strict, and rightly so.** It now demands only that the open bug shows, as it did in 10 runs of 10. It stops at a bad magic number, so the six other offsets go untested.
It fails as it reads an older copy that has no key in the file, and so does not get to the later one. `a_bad_footer_costs_neither_the_log_nor_other_copies_and_goes_with_its_own` demands what the first fix broke.

## Full disks on a crowded machine

**This change was undone** at its second reading. No assertion had changed, but the nodes' timing had.
Each of their threads had nine times the weight of those of the tests beside them, which would only move the starving there, and without the right to raise priority nothing changed.
Without it, all 16 tests of small disks passed at a load of 60 to 100 on 32 cores, in one run. At about 250 they may fail, as its author's entry tells.

| Change | Was it wrong? | As strict? |
|---|---|---|
| The black-box tests that mount a small disk ran their nodes at a niceness of -10, where they may. | Yes, on a crowded machine. Their `put` accepts no unknown outcome, but a leader rightly gives one once it or its followers have stalled for about half a second. In all six failures that were first seen, the disk had not yet been full. Two of these tests were run at a load of about 250 on 32 cores and a niceness of 6. They got an unknown outcome in 3 of 8 runs, and in 2 of 8 with 0b2396f. Each build also once waited in vain for room. In a later such wait the threads that merge had run for 4 s, and waited 78 s for a core. | Yes. No assertion, limit or load changed, and an unknown outcome still fails. With it, six of these tests passed three times each, at loads of 70 to 240. |

## Reads that are given straight to an applier

Since [bug 161](../bugs/161-late-reads.md) an applier takes a clock. `every_request_behind_one_that_finds_the_copy_unreadable_is_refused_too` and `the_results_of_many_reads_are_not_all_held_at_once`
had reads without a deadline, which no replica hands over. They now have one that has not passed. Their assertions are the same.

**Second reading.** Both are as strict: an expired read would fail the second, and the first one's reads still run, and meet the damage.

## A reinstated copy

A second reader agrees, from the diff: no assertion or limit changed, and the same two disks are destroyed.

| Change | Was it wrong? | As strict? |
|---|---|---|
| `a_condemned_copy_that_is_its_groups_last_serves_again_once_it_is_reinstated` waits until the doubted node leads, and kills that node last. | Yes. If the undoubted node led, or was elected between the two kills, it repaired the condemned copy, and nothing was left to reinstate. That cause is from reading: the one failure was not reproduced. | Only the staging changed. |

## A witness that passes the checksum

| Change | Was it wrong? | As strict? |
|---|---|---|
| `known-issues/plain/witness_passes_the_checksum.py` pauses all three nodes in turn, twelve times for 1 to 3 s. It paused two of them, four times for 4 s. | No. The old staging stopped showing [bug 164](../bugs/164-witness-passes-the-checksum.md) once two of its causes were mended, and the new one shows what is left. | Yes, as an expected failure. Its assertion, limits and load are the same, and it was `intermittent` before too. |

**Second reading.** Agreed. With the fixes the old staging held in five runs of five, and the new one showed the bug in one of two.
But the old staging is now run nowhere, so only two tests of the store guard the mended causes. Neither would notice if `scrub/caveats.rs` went back to an ordinary order.

## Clocks that jump, and stale addresses

| Change | Was it wrong? | As strict? |
|---|---|---|
| `nor_does_it_if_the_deadlines_outlast_the_jump` is no longer expected to fail. | No. That part of [bug 107](../bugs/107-jump-returns.md) is fixed. | Yes. Its body is the same. |
| `jump_and_return` in the simulator takes a fault, which is none for the tests that it had. | No. | Yes. |
| `known-issues/plain/moved_before_joining.py` gave way to `so_is_one_that_was_listed_by_hand`. | No. [Bug 158](../bugs/158-moved-before-joining.md) is fixed. | Yes. It also demands the right client address, and tries an old address that hangs up. |
| The transport's tests expect a hello of protocols 6 to 7, and take 8 for one that is too new. | No. Protocol 7 is new. | Yes. |

**Second reading.** Agreed, for all four. `so_is_one_that_was_listed_by_hand` restarts two nodes in turn, where the script stopped all three at once, but it demands of each that it find node 4, which is no weaker.
But that fix weakened tests that it did not touch: [two quick restarts](../bugs/158-moved-before-joining.md#review) took a node's links off the launcher's proxies, so that later cuts could miss. That is mended.

## With the salvage of damaged files

| Change | Was it wrong? | As strict? |
|---|---|---|
| `damage_to_the_end_of_a_file_is_reported_or_spares_later_copies` and `a_file_whose_first_block_is_bad_is_freed_of_that_copy` are no longer expected to fail. The second also reads the other copy. | No. Bugs [148](../bugs/148-bad-footer.md) and [44](../bugs/44-bad-block-costs-too-much.md) are fixed. | Stricter. |
| `a_file_whose_first_block_is_bad_goes_once_no_wanted_copy_is_within_its_range` became `a_file_whose_first_block_is_bad_goes_once_the_copies_in_that_block_have`. | It demanded that the file stay until sound copies in its range had been replaced, which was the bug. | It demands that the file stay while a wanted copy has keys in the bad block, and that all others keep every value. The disk need not be short of room. |
| `a_new_copy_that_cannot_be_scanned_does_not_pass_for_sound` damages the new copy's own file. | It relied on two files with equal counts of entries, which a detour now tells apart. | Its assertions are the same. |
| `known-issues/plain/restart_after_wide_writes.py` is removed. | No. [Bug 165](../bugs/165-replay-takes-the-memory.md) is fixed. | `a_start_keeps_only_the_unflushed_of_one_large_write_to_each_of_many_groups` takes its place. |

**Second reading.** Agreed, for all four. The second lets the file go while sound copies lie in its range, but compares all their values before and after. The last now counts a store's allocations, and not a real node's memory, which [the review](../bugs/165-replay-takes-the-memory.md#review) read.

| Change | Was it wrong? | As strict? |
|---|---|---|
| `a_damaged_file_is_rewritten_with_the_copies_that_are_arriving` damages the arriving copy's file, and not the largest. | Yes. It passed when salvage was made to drop such copies. | Stricter. Its assertions are the same, and it now fails then. |

**Second reading.** Agreed. The damage and the assertions are the same, and the file is now one that came with the arriving copy. With the records of such copies left out of `flushed_copies`, it failed.

## Advice after failed mounts

For bugs [177](../bugs/177-drained-node-gets-replicas.md) and [178](../bugs/178-advice-goes-round.md).

| Change | Was it wrong? | As strict? |
|---|---|---|
| `status_warns_of_a_second_interim_disk_and_names_the_way_out_if_both_are_removed` expects one node to be named. | Yes. It demanded the advice to change both, which was the bug. | Yes. Its faults and its last write are the same. |
| `a_restarted_node_waits_for_a_missing_disk_until_that_is_declared_destroyed` looks for the command among the node's notices. | No. The command has moved there from the reasons for waiting. | Yes. |
| `a_floor_outlasts_its_holder_until_that_is_declared_destroyed` expects the disk's name and a warning, in place of the command. | Yes. That command would give up the write that is awaited. | Yes. It now checks which disk is named. |
| `the_rules_hold_under_any_commands` also demands that no drained node gains a group. | No. | Stricter. |

**Second reading.** Agreed, for all four. The first still changes both nodes, so it does not show that the one which is named is enough. The tests of bugs [199](../bugs/199-manual-destroys-interim-disks.md) and [203](../bugs/203-advice-goes-round-with-a-node-down.md) follow the advice. The last fails without the fix of bug 177.
One change was not listed: `a_node_that_returns_as_its_repair_begins_keeps_its_replicas_and_nothing_is_copied` lost its case of a failed mount when [the rule was narrowed](../bugs/176-repair-outlasts-the-absence.md#test). `a_repair_goes_on_if_the_group_lists_an_absent_disk` demands the opposite there, on purpose.

## Landmarks, and malformed records

For bugs [164](../bugs/164-witness-passes-the-checksum.md) and [167](../bugs/167-malformed-record.md).

| Change | Was it wrong? | As strict? |
|---|---|---|
| `firm_appointments_of_many_groups_are_all_kept_and_displace_no_others` gave way to `the_landmarks_of_many_groups_are_all_read_and_displace_no_appointment`. | No. Landmarks have taken the place of firm appointments. | Yes. It has as many groups, and each has both kinds of order at once. |
| The first staging of bug 164 is back, as `long_pauses_of_two_nodes_in_turn_leave_nothing_shelved`. | No. It ran nowhere. | Its pauses, spool and values are the same, and it also checks every answer and forbids a dispute. It has 60 groups for 150, and waits 55 s for 30. |
| `formats.rs` and `an_earlier_store_gets_the_new_format_once_it_has_been_accepted` expect a directory to be marked as format 8. | No. That format is new. | Yes. |
| `a_malformed_summary_stops_no_node` is no longer expected to fail. | No. Bug 167 is fixed. | Yes. It also demands that the copy is marked. |
| Three tests demanded a panic at an entry or a summary that cannot be decoded. They are now `an_entry_that_cannot_be_decoded_is_no_batch`, `a_summary_of_another_version_makes_its_copy_unreadable` and `a_committed_entry_that_cannot_be_decoded_is_not_passed_over`. | Yes. That panic was bug 167. | Yes, in that nothing may be passed over. Their inputs are the same, with one more. |
| The ledger's fixture stores nothing once its copy is marked, as the applier does not. The simulator's oracle still panics at an entry that it cannot decode. | No. | Yes. But a stale index of outcomes now marks a copy, where it panicked. |

**Second reading,** of the changes for bug 167, and of the expected format. The last one was looser: the simulator repaired such a copy, and [seldom noticed](../bugs/167-malformed-record.md#review). `MemoryData` now panics there again,
unless a test allows malformed records, as those that damage one do. The others are as strict. The first two rows were not read.

**Another reading,** of those two rows and of `allow_malformed`. The test of landmarks is as strict: it gives all 300 groups both kinds of order, and demands the exact deliveries.
The staging of bug 164 is as its row says, and so lighter than the first, with fewer groups and a longer wait. But that ran nowhere, and the harsher one with 150 groups is still an expected failure.
`allow_malformed` only tightens: each of its five callers damages a record or an entry, and no assertion changed. The shared fixture of `damage.rs` calls it, but one test there still demands that an undamaged copy is not marked.
The wrappers `Uncompacted` and `Awaiting` do not pass the check on, so their tests would mark a copy and not panic.

## With partings

| Change | Was it wrong? | As strict? |
|---|---|---|
| The simulator's oracle of restarts (`oracle/restarts.rs`) lets a replica do without the answer of a disk that its node has [parted from](../bugs/80-clean-stop-as-a-zone-fails.md#partings), unless it has spoken in a boot in between. | No. The rule has a new clause. | Yes for every other restart. It judges a parting by what was really sent, and not by the witness's word. A parting is also held to the order of writes that a mark is. |

**Second reading.** Agreed. The oracle excuses only the disks that the stored parting names, and still forbids the replica to help elect a log that lacks a committed entry. No earlier search of the model has changed its bounds.
The reader widened `parting, fences and twins`, and added to the searches with partings and twins that [news of a commit brings its leader's boots](recovery-model.md#partings). That affects only searches with a move, of which there had been none.

## On a crowded core

| Change | Was it wrong? | As strict? |
|---|---|---|
| In `nodes_that_point_at_each_other_cause_no_storm`, the fourth scripted node now names no leader, as the third does. | Yes. Its script panicked if it was asked, as it rightly is once the group's nodes have been slow for 0.5 s. That happened once, on a core shared with twelve busy loops. | Yes. Its limits and assertions are the same. |

**Second reading.** Agreed. Nodes 1 to 3 answer as before, and the limit is the same. The script also panicked at any node that was asked to relay, which it numbers from 11.
Those now name no leader too, and their copies count towards the limit.

## With bug 202

| Change | Was it wrong? | As strict? |
|---|---|---|
| `the_rules_hold_under_any_commands` lets a drained node gain a replica of the metadata group, if that group then wants three and lists a suspect disk. | No, but it demanded what caused [the bug](../bugs/202-no-seat-no-fence.md). | No: it is looser in that one case. `a_drained_node_takes_no_seat_if_it_is_down_or_another_can` bounds it. |
| The simulator's `is_owed_marks` counts drained nodes among the three that a fence needs. | Yes. It excused a wait that the guarantees do not. | Stricter. |

**Second reading.** The second is stricter. The first was not wrong: it held promise O6, and its replacement is looser. It would even pass a drained node that took a seat which an active one could have, so only the other test guards that.
The breach is now [bug 211](../bugs/211-drained-node-takes-a-seat.md), and `a_drained_node_is_given_no_new_replica` demands the old rule as an expected failure. When that passes, the allowance must go.
## With bug 208

| Change | Was it wrong? | As strict? |
|---|---|---|
| The two tests in `sim/staged/needs.rs` withhold the notes that the fenced node sends on detours. | Their staging was. It took a node that is cut off from the metadata group's leader to be unable to ask, and [now it can](../bugs/208-requests-reach-only-the-leader.md). One failed with "it was let in for nothing". | Yes. Only the need of its groups can let it in, as before. Seeds, limits and assertions are the same. |
| `two_members_serve_though_they_reach_the_metadata_group_only_through_another_node` is no longer expected to fail. | No. | Stricter: four times the seeds, and 20 s of steady writes. |

**Second reading.** Agreed. The filter drops only notes of the new kind, and only from the fenced node, so both tests in `needs.rs` stage what they did before.

## With bug 223

| Change | Was it wrong? | As strict? |
|---|---|---|
| `a_move_is_begun_and_ended_by_a_node_that_is_cut_off_from_the_metadata_leader` gives its command at the leader, and is now `a_move_is_ended_by_…`. | Yes. It demanded the detour that caused [the bug](../bugs/223-refused-command-runs-later.md). The tester who found that asked for this change. | For the end of the move. A new test demands the opposite of its beginning. |

**Second reading,** of the diff alone. Agreed. The seeds, the cut and the wait for the move's end are the same. The test no longer demands that a cut-off node can begin a move, which is the fix's recorded cost.
The new test shows that such a command is not accepted within 4 s. It stages no refusal, so it holds the fix's means, and not the rule that a refused command never runs.

## With bug 219

| Change | Was it wrong? | As strict? |
|---|---|---|
| The expected failure `hasty_calls_beside_a_drained_member.py` is removed. | No. The bug is fixed, and the script then held. | `such_a_leader_hands_over_to_a_drained_node_for_hasty_calls_outside_the_group` stages the same with proxies. It waits for the handover, and demands no answer within 200 ms. |

**Second reading.** The staging is the same, and only hasty calls can bring the handover. But it is less strict in one respect: the script demanded that a hasty call be served, and the test's last call has a long deadline.
On real nodes, a hasty call [was served](../bugs/219-hasty-calls-beside-a-drained-member.md#review). The test now demands that too.

**Second reading** of that addition. Agreed. A refusal is an error of that call, so only a read that is served within 200 ms ends the wait. Nothing was taken out, and both tests passed on a loaded machine.

## With bug 224

| Change | Was it wrong? | As strict? |
|---|---|---|
| The three tests in `backup_damage.rs` first back up the empty cluster. | No, but a first backup [now compares two copies](../bugs/224-backup-of-a-disputed-group.md), so they would no longer have staged a reading that rests on one. | Yes. The same faults meet the same readings. |
| `a_third_copy_decides_though_the_sound_nodes_are_restarted_in_turn` and `a_restarted_node_does_not_confirm_its_own_damaged_reading` expect the backup that is made with node 3 down to report a dispute. The first restores it with `--accept-disputed`. | Yes. They demanded the silence that was the bug. | Yes. Every restored value must still be right. |
| `known-issues/plain/backup_of_a_disputed_group.py` is removed. | No. | `backup_disputes.rs` stages the same, and demands more. |

**Second reading.** Agreed. Every comparison of restored values is kept, and the two changed expectations demand a report where there was none.

## With the last part of bug 164

| Change | Was it wrong? | As strict? |
|---|---|---|
| The first write of the expected failure `witness_reaches_no_checksum.py` also sets the balance that later ones change. | No. Its old form passed, and had a counterpart in `black_box/shelf.rs`. | Stricter. It shows what is left. |

That went with [an attempt that was undone](../bugs/164-witness-passes-the-checksum.md#an-attempt-that-was-undone), and so:

| Change | Was it wrong? | As strict? |
|---|---|---|
| `witness_reaches_no_checksum.py` is back as it was in 401f03b1. | No. | It is the same. |
| `a_witness_that_reaches_no_checksum_goes_if_the_present_copy_has_all_its_values` is removed. | Yes. It demanded the deletion. | That script stages the same, as an expected failure. |
| `a_witness_that_reaches_no_checksum_stays_if_it_has_the_only_right_value` waits for the warning that the copy is kept. It waited for the comparison key by key. | No, but that comparison is gone. | Yes. The warning comes later, and the right value must still be there. |

**Second reading,** of the diffs. Agreed. The script is the same as in 401f03b1. The removed test demanded the opposite of the promise that was put back, and was in no release.
The warning is logged only after the node has several times decided to keep the copy, so the test that remains gives a wrong deletion more time to show. Its limit is five times as long, but only for that warning, which takes a minute by design.

## With the rest of bug 197

| Change | Was it wrong? | As strict? |
|---|---|---|
| `two_members_serve_at_the_end_of_a_chain_of_ten_nodes` is no longer expected to fail. | No. | Its staging, seeds and limits are the same. |

**Second reading.** Agreed. The new test of longer chains had its limit raised from 60 s to 15 minutes, after it failed and before it was committed.
It still fails without the fix, but it would not notice a search that had become several times slower. The wait that made it fail [is real](../bugs/197-reports-reach-only-the-leader.md#review).

## With bugs 222 and 225

Two expected failures have ended. `a_command_that_was_refused_is_not_carried_out_by_a_late_copy` has only lost its `should_panic`.
`known-issues/plain/revived_map_is_damaged.py` passed with [its bug's fix](../bugs/222-revived-map-is-damaged.md), and gave way to a test with the same staging, which also rebuilds the cluster.

**Second reading,** of the diffs. Agreed. The new test repeats `recover` until it revives, where the script waited for a line in the log. It then demands the whole ledger at once, where the script read one key.

## With bugs 237 to 239

The stand-ins for a node in `backup/tests/unchanged.rs` and `black_box/own_reader.rs` follow the new methods of `Source`. No test there changed.

**Second reading.** Agreed.

## With bug 253

| Change | Was it wrong? | As strict? |
|---|---|---|
| The three tests in `backup_damage.rs`, and two in `backup_disputes.rs`, make their first backup with `--uncompared`. They used to back up the empty cluster before it. | No, but an incremental backup [now compares two copies](../bugs/253-backup-rests-on-one-copy.md) too, so they would no longer have staged a reading that rests on one. | Yes. The flag gives the same reading, the later backups are ordinary ones, and no expectation changed. |
| `one_damaged_copy_is_believed_only_while_nothing_could_have_contradicted_it` runs its histories again with every backup comparing, and has one more assertion. | No. | Stricter. The first run has the same seeds and draws. |

**Second reading.** Agreed. `--uncompared` takes the path that an incremental backup took, and every expectation is kept.

With the second fix, `known-issues/plain/backup_of_a_busy_group.py` passes, and has gone. `a_backup_of_a_group_that_never_rests_does_not_rest_on_one_copy` has its case, and is stricter: the backup may not fail instead.
The fix's second reader checked that. A new script stages what is left.

**Review.** Agreed. With the program from before the second fix, the script and that test both restore 101.

The reviewer changed one limit. `a_large_busy_group_is_compared_though_the_timeout_is_short` has 96 MB read four times and then restored, all at a governed pace. The harness took any command that ran for 55 s to hang.
That backup took from 20 s to about 55 s on a crowded machine. With eight runs of these tests on two cores, it was cut off in five runs of eight, and in a later trial the restore was in one of four.
So the limit had become a threshold on speed. It is now six times as long for `back_up_within` and `assert_each_restores_100` in `backup_busy.rs`, which other tests of that file share.
The workload, the `--timeout` and the assertions are the same, and the test still restores 101 without the fix.

**Second reading,** of the code alone. It is as strict about wrong values, and less strict about time: a command may now take 330 s. For the large group that is right. The old limit cut off sound work, and a hang still fails.
But the change is wider than its reason. The restores of three small tests have the longer limit too, and so do the backups of `sound_busy_groups_are_all_compared_while_a_node_is_paused_or_down`.
That test would no longer notice a backup that a paused node held up for between 55 s and 330 s. This was left as it is.

## With bug 246

A retirement now [waits for its node's shelved copies](../bugs/246-retirement-drops-the-shelf.md). So `quillmark chaos` runs `cluster discard-shelved` on that node, as an operator would, once half the time for a retirement has passed. The limit is the same.

**Second reading,** with [that step staged](../bugs/246-retirement-drops-the-shelf.md#review). Agreed, but it is less strict in one respect: it no longer demands that every retirement end unaided, which is the fix's recorded cost.
So it would not notice a retirement that waited for a shelved copy which should have gone by itself. It never checked that those go, and `black_box/caveats.rs` does. Only the timeline, and not the report, says that it stepped in.
The command deletes nothing but shelved copies, so it can hide no lost write, wrong answer or other stuck move. It is given once and its failure is ignored, which can only make a run fail.

Another tester looked for a small way to close that gap, and changed nothing. If the node has no shelved copy, the command does nothing, so the retirement must still end unaided within the old limit.
Failing such a run at once would only halve the limit. If it has one, `chaos` cannot tell in time whether that should have gone: the node's warning that it keeps a copy takes a minute, and the step comes after about 30 s. So the gap stays.

With [bug 256](../bugs/256-retirement-misses-the-shelf.md), `repair_beside_a_laggard` takes the number of nodes. Its earlier test still has three.

With [bug 250](../bugs/250-damaged-map-is-passed-on.md), the expected failure `damaged_map_is_passed_on.py` became `the_last_copy_of_the_metadata_group_passes_no_damaged_version_to_its_new_members`. Both demand that the map take an edit after `recover`. The new one may run `recover` several times, and also compares the ledger.

**Second reading.** It is as strict about the bug: without the fix no number of `recover`s helps, and it fails. It is looser in one way, since it would pass if only a later `recover` helped. That is needed, as one finds nothing to do until the node has met the damage.
It is stricter in that every group must get three copies again. Like the script, it misses the bug if the damage comes late.

The reader changed its timing. The first edit, which is meant to fail, took 30 s of the wait's 55 s. It now comes before the wait, and each edit is given 10 s. The wait's limit and the assertions are the same. It passed in five runs of five with the fix, and failed in three of three without.

**Second reading** of that change. Agreed: an edit that is cut off counts as failed, and the wait's limit is the same. No assertion of the script was dropped. It never compared the copies: the script of bug 259 did, and so does that bug's test.
But the test was less strict than the script in its staging. Without the fix it passed in seven runs of twelve, while the script failed in four of four.
It took two new versions of the map for the two admissions, but the version that it began from could still rise by one before either. In three more misses, of a trial build that printed the roles, one new node had no copy and the other was a learner.
So this reader had it wait until both new disks hold replicas in the map. It then failed in eight runs of eight without the fix, and passed in six of six with it.
With bug 259 fixed, it now demands three equal copies too, and passed in six more runs of six.

**Second reading** of those two. Both only make it stricter: the wait ends when every node has a listed disk that is not destroyed, under the same limit, and the comparison is added. It passed in three runs of three.

With [bug 259](../bugs/259-aborted-edit-reaches-a-learner.md), the expected failure `aborted_edit_reaches_a_learner.py` became `an_edit_that_aborts_on_the_metadata_groups_damaged_voter_leaves_no_trace_on_a_learner`. Both damage the record and try an edit four times, and then demand three equal copies.
The new one runs `recover` until that finds the damage, where the script read the log. It shares its first steps with the test of bug 252, which is otherwise as it was. The coordinator's harness now carries the ledger's summary from one request to the next.

**Second reading.** As strict: it demands that each round's `recover` revives something, and that `cluster wait` ends, which the script did not. Like the script, it can miss the bug by timing, but the coordinator's test cannot. It passed in three runs of three.

With [bug 257](../bugs/257-retirement-holds-up-a-repair.md), the expected failure `retirement_holds_up_a_repair.py` became `a_group_is_repaired_while_its_retirement_waits_for_a_shelved_copy`. The script counted copies for 30 s.
The new one has the usual limit of a wait, but demands three voters, and that the shelved copy stay until it is discarded.

**Second reading.** Its limit is longer, but the bug is a wait without end, so it is as strict. It and its twin on four nodes passed in three runs of three.

`the_rules_hold_under_any_commands` could fail by chance. In one long run it did so after 9,186 cases, and an ordinary run has 256. It lets a drained node take a seat in the metadata group for a suspect disk, which is [bug 211](../bugs/211-drained-node-takes-a-seat.md).
But it looked for that disk only after a whole batch of commands. In the case that was traced, one command seated a node, and the next gave up on it, so that it left no trace.
A batch of several commands now has that exception too if it suspects or gives up on a node, or begins with a suspect member. That is looser. Single commands, the rebalancer's steps and data groups are judged as before, and `a_drained_node_takes_no_seat_if_it_is_down_or_another_can` still bounds it.

**Second reading.** The test was wrong, but that exception was wider than bug 211. Any `Suspect` or `GiveUp` in a batch earned it, even one that was refused or named an unrelated node.
So the reader replaced it. The test now plans each prefix of a batch. It excuses only a node that was seated by a command which left three wanted members, and a suspect disk that is listed or was dropped unpublished.
For a single command or a step of the rebalancer, that is the first rule. `the_rules_hold_if_a_suspect_disk_comes_and_goes_within_a_batch` stages the rare case.
The test passed 16,000 cases, and 60,000 of a trial build with fewer nodes and more drains. That build failed after 42 cases once the planner was made to seat drained nodes with no suspect disk.

**Second reading** of that replacement, of the code alone. Agreed. For a single command it equals the first rule, since another assertion forbids a listed disk that is fenced.
In a batch it excuses single nodes, and only for a disk that really was suspect or fenced. It counts the three wanted members after that command, and not after the batch, which is right. The random cases and the other assertions are the same.

With [bug 262](../bugs/262-long-ways-take-minutes.md), `two_members_serve_at_the_end_of_longer_chains_and_of_those_with_dead_ends` is stricter. It allowed 15 minutes for one write. It now allows 15 s, and then demands 20 s of writes with no fence. Its seeds and cuts are the same.
The cuts of `two_members_serve_at_the_end_of_a_chain_of_ten_nodes` moved into a function, unchanged.

With the same fix, `neither_a_mark_nor_a_parting_overtakes_the_writes_of_hot_groups` failed in seed 7 with "wrote neither", though the mark was written 6 s in. The test looked for it only among the writes that wait, and so missed one that found the log idle.
It now sees those too, but does not count such a seed as one with a queue. Its seeds, load and limits are the same, and so is the log's own check.

**Second reading** of bug 262's three changes, of the code alone. The chain of ten has the same cuts. The test of longer chains is stricter, but it [failed in a full run of CI](../bugs/262-long-ways-take-minutes.md#review), where the other two passed.
Its 15 s are for the first write only. That write can be taken before the chain hears of its fence, and the fence must then be gone a second later.
The test of marks was wrong: it looks every 10 ms, and a mark that finds the log idle waits for less. It now ends its load at the first mark that it sees, so a seed may miss a later one that queues.
Such a seed does not count, and half of the seeds must still have a queue, so it demands as much as before.

## With bug 265

The expected failure `reinstated_copy_lags.py` ended at the first copy that served, and so missed the bug in 2 runs of 3. It now goes on, for up to six attempts. That is stricter.

**Second reading,** of the code alone. Agreed. The staging, the 45 s and the failure are the same, and it passes only if some attempt was staged and every such attempt served.
Six attempts must fit in the 420 s that `scripts/known-issues` allows. That was not timed, and very slow ones would not.

## With bug 254

A write is now answered only once [a second copy has had the same outcome](../bugs/254-backup-lacks-a-damaged-leaders-write.md).

| Change | Was it wrong? | As strict? |
|---|---|---|
| The expected failure `backup_lacks_a_damaged_leaders_write.py` became `a_debit_that_ran_only_on_a_damaged_leader_is_never_acknowledged`. | No. | Stricter. It demands an unknown outcome, for a resend too, and four backups that succeed. |
| `sound_copies_are_read_though_a_guard_has_met_damage_on_the_leader` expects an unknown outcome of its guarded write, and no longer a success. | Yes. That success was the bug. | Yes. It now checks in the leader's copy that the write ran there. The rest is the same. |
| `forgotten_by_its_leader`, in the replica's `forgetting.rs`, gives node 2 an earlier build. | No, but it withholds the news of the commit from node 2, so its write would never be answered. | Yes. The messages, the state that they stage and the assertions are the same. |
| `a_learner_that_alone_holds_the_last_write_is_not_passed_over` keeps the end of joint consensus from the holder. | No, but during the added round trip the two nodes that are then destroyed could commit that entry, which no survivor had. | Yes. The assertions and seeds are the same, and it still catches `pass-over-learner`. |
| The transport's tests spell the hello as 6 to 8, and take 9 to 10 for a range that is too new. | No. | Yes. |
| `no_messages_cause_a_panic` also forges the two new messages. The simulator fails if two copies ever report different outcomes. | No. | Stricter. |

**Second reading.** A developer who did not write them compared this list with the diff. Each is as strict, and none needed mending.

- The list leaves out only what changes no assertion: the replica's fixture carries the new messages, and `scrubbing.rs` names the task's new field.
- `forgotten_by_its_leader` now stages an upgrade, which is the only time that its state can arise. It still asserts that the write was acknowledged.
- The script passed whenever the backup failed. Its successor does not.
- With `pass-over-learner` planted, the test of the learner still fails, with "lost entry 5".
- In the simulator every node speaks protocol 8, so only the replica's tests cover a voter that cannot corroborate.

## Tables that were not yet ingested

`the_ledger_can_be_read_though_the_last_copy_of_the_metadata_group_has_a_bad_block` could time out in its staging, before any damage was done. The test was wrong.
It killed the node as soon as a table with the map's version appeared. But a flush's file gets its final name some syncs before the manifest lists it. The restart rightly deleted the file and replayed the log, and the test began again.
With slow syncs it lost that race every time. On a loaded machine, such files were seen to go at seven restarts in a row, and 2 runs of 20 failed.

It now waits until the file has been ingested, which its loss of its first name shows. Its limits, its damage and its assertions are the same. It then passed in 30 runs of 30.
The same race was in `footers.rs`, `read_errors.rs`, `stuck_file.rs` and `data_that_was_set_aside_is_kept_while_it_has_the_last_sound_copy`. They now wait in the same way.

**Second reading,** of the code alone. All five are as strict. Each new condition implies the old one, and no limit, damage or assertion has changed.
The sign is sound: the store ingests with `move_files`, and RocksDB removes the first name only after the ingestion has succeeded. A merge's output has one name before it is listed, but the value is then in a listed input.
A tester read these changes, and found each as strict as before. The replica's `group` tests passed. The simulator's and the transport's were not run.

## A chain that begins with all three members

Once the fix of bug 254 had shifted the simulator's timing, `two_members_serve_at_the_end_of_longer_chains_and_of_those_with_dead_ends` failed in seed 2, with "node 21 is fenced". The test was wrong.
It takes the chain's first node to be needed by the group. In that seed the chain begins 21, 16, 11, which are all three members. Nodes 16 and 11 are a connected majority, and no other group can need node 21, so it may be fenced.
A trace of 120 s showed that it stayed fenced, and that the group took every write.

In such a seed the test now demands that the second node is not fenced, since the group does need that one. The seeds, the cuts, the limits and the demand for writes are the same.

**Second reading,** of the code and that seed's neighbours. Nothing was run. The test was wrong, and the system right. Node 21's only link is to 16, and their only common neighbour is 11.
So every group that 21 could help has 16 and 11, which reach each other. [S1](promises/promises.md) demands that it serve, which it did, and the guarantees spare a node only while a group may need it. `is_needed` would spare 21 if 11 were down or fenced, or if 16 missed it.

The replacement is as strict about what is promised. Node 16 is cut off from four of its six neighbours, and its fence would stop the group. Chains that begin otherwise are judged as before.
Two limits remain. In such a seed the majority is one link nearer to the way out. And the condition does not ask whether the first two nodes share a group with another third, which would need the first. In seed 2 they do not.

## A jam that did not hold

`a_voter_gets_its_snapshot_before_the_moves_that_were_ordered_earlier` failed in a full run on a crowded machine, and in 1 of about 50 runs alone, with "it waited for the moves". That run took 12 s in all, where waiting for the moves takes over a minute.
So the moves cannot have jammed. The logs of those two runs were not kept. In another, the first ten comparisons took under 0.2 s each, where a jammed one takes over 5 s. They came just after node 2's pause, and seem to have passed it over for the third copy, which is allowed.
The test took moves that had ended quickly for moves that the voter had waited for.

If nearly all the moves came first, it now looks whether most of them were jammed. If so it fails, as before. If not, it stages the jam again, and fails after four such stagings. What it takes to pass is the same.
It passed in four runs. It was not run again without the fix of bug 221.

**Second reading,** of the code alone. The test was wrong: if node 2 cannot be described just after its pause, a move rightly compares with node 3 at once. That fits the run of 12 s, though the cause is inferred.
Without the fix the test would still fail, with one message or the other. It is looser only in that a staging in which few comparisons waited is tried again, so a fault that shows only at times could slip through there.

## Scripted nodes whose thread stalls

These failed in up to 1 run of 10 when each thread was stalled at random for up to 0.4 or 1.5 s, as on a crowded host. Each time the system was right.

| Change | Was it wrong? | As strict? |
|---|---|---|
| Six of the gateway's tests, which redirect a call once and then await it at the next node, now redirect it again if it comes back. Most share `forward`. | Yes. After a stall of 250 ms the probe of the leader times out, and the call rightly asks its own node again. Nobody answered it there. | Yes. A call that comes back without having tried the hint fails the test. The assertions are the same. |
| In `a_write_with_an_id_is_answered_by_a_leader_that_takes_a_second_over_each_copy`, the two nodes answer side by side, and no longer in turn. | Yes, for the same reason. | Yes. Each copy is still answered a second after it came, which is later than the first patience. |
| `nodes_that_point_at_each_other_cause_no_storm` accepts an unknown outcome if its thread was seen to stall for over 25 ms. | Yes. A write whose last copy is unanswered 50 ms past the deadline is rightly in doubt. | Yes, in any run without such a stall. The bound on copies holds in all. |
| `a_silent_node_is_passed_over_until_it_answers_again` does not compare the list of nodes if its thread was seen to stall for 100 ms. | Yes. Once the leader has been out of reach for 0.5 s, others are rightly asked to relay. | Yes, in any run without such a stall. Its other assertions hold in all. |
| `no_refusal_is_reported_while_an_earlier_copy_may_have_run` stages a case again if no node saw the write. A client with a timeout of 1 s connects again if that time ran out. | Yes. Neither is then the case that it is about. | Yes. Every write that a node saw is judged as before. |

`a_store_is_full_before_its_tables_use_up_the_descriptors` failed under such stalls too, and was right: [bug 272](../bugs/272-replaced-tables-stay-open.md). It now also waits for cleanup to end, and runs a second time beside a reader. That is stricter.

**Second reading,** of the gateway's seven. The old ones were wrong: a probe is given up after 250 ms by the clock, and the call then asks its own node.
The six were looser as first replaced, since they excused a gateway that complained of a node without waiting for its probe. A call may now come back only once 250 ms have passed, which no stall can make untrue.
With a gateway changed to give up each first probe at once, all six fail. With one whose patience does not double, the seventh fails. The seven passed 40 runs of 40, and 150 of 150 with stalls of up to 1.5 s.

**Second reading,** of the client's three. The old ones were wrong, for the reasons in the table. Two were looser as first replaced: on a crowded host, the list of nodes and the outcome might never have been checked.
A run that a stall excuses is now staged again, and one of 20 must meet the old assertion. Connecting is also tried at most 20 times, so that a client which cannot connect fails the test and does not hang it.
The three passed 24 runs of 24, and 200 of 200 with stalls of up to 0.4 or 1.5 s.
What stays looser, in these and the gateway's six, is that a fault which shows only at times is excused in a run that also stalls.

**Second reading,** of the store's test. It keeps all that it asserted, and is stricter.

## An expected failure that a slow disk could keep from being staged

`witness_reaches_no_checksum.py` is not marked `intermittent`, so a staging that fails also fails the whole run. With every sync held for up to 2.5 s once in 20 s, that happened in 9 runs of 30. The script was wrong.
It sent each write once, though one that meets a stalled log rightly has an unknown outcome. Its client could also turn to the node that it had paused, and wait there. And it needed node 1 to lead throughout.

It now repeats each step until that holds, writes by way of node 1, and condemns node 2's copy directly, as `black_box/shelf.rs` does. The writes, the limits and the failure that it must show are the same, except that the writes need no ids.
It then showed the bug in 48 runs of 48 with those stalls, and in 30 of 30 without.

**Second reading.** The old script was wrong, for those reasons. The new one demands the same failure. Its repair begins with an order and not with damage, which the bug does not need.
Both could still miss the bug by chance, and so fail the whole run. A node that is out of touch answers with an empty digest, which was read as nothing shelved. With node 3 paused for 2 s during the last wait, the script said that the promise holds in 3 runs of 3.
It now asks again until the node describes its copy, which is stricter. It then showed the bug in 3 runs of 3 with that pause, and in 21 of 21 without, up to ten at once.

## A jam that began too soon

`no_comparison_begins_for_a_receiver_that_is_away` failed once in a whole run. The test was wrong. Its log shows that the first three comparisons took under 20 ms, and that node 4 was killed at once, before any other order had queued. So none could be dropped.
Just after its pause node 2 is out of touch and withholds its copies, so a move rightly compares with node 3. That would also explain [the jam that did not hold](#a-jam-that-did-not-hold).

The staging of both tests in `lanes.rs` now waits until node 2 describes its copies. The jam then held in 24 stagings of 24. This test also stages again if the first comparisons have not waited, which it decides before it kills node 4.
No limit or assertion has changed. They were not run again without the fix of bug 221.

**Second reading.** The test was wrong: a node withholds its copies for a second after a pause, and an order that has not queued cannot be dropped.
It is as strict. A staging is given up only before node 4 is killed, so no failure of the assertion is ever tried again. By the code, a node that compared each order before dropping it would still fail.
It can fail by chance only if four stagings in a row do not hold, or if a wait runs out. Both tests passed, in one run.

## Copies that were read one after another

`keep_copy_changes_nothing_until_the_other_nodes_have_room_for_a_second_copy` spent 32 of the 55 s that it may wait on six paced readings of 160 MiB, one at a time. It had not failed.
`digests`, which many tests use, now asks all the nodes at once. What it demands of their answers is the same.

**Second reading,** of the code alone. The old helper was slow, not wrong. The new one is as strict: each node is asked for the same index as before, the answers keep their order, and any error still fails the test.
Each node still gets one request at a time, so it adds no way to fail by chance.

## A failover while a disk is being filled

`a_disk_of_512_mib_takes_128_and_has_it_overwritten_twice` failed in a whole run, at a load of about 400, with an unknown outcome. The test was wrong. Its `put` has no id, and accepted no unknown outcome at all.
But a leader that is kept off its core for half a second is deposed, and rightly says that of its writes in flight. With each node held still for 0.8 s about once in 10 s, the test failed with the same words in three runs of three.

`put`, which all the tests of full disks use, now sends such a write again, at most twice. It still fails if node 3's disk is full, if the answer came only at the deadline, or on any other error. It then passed in three runs of three with those pauses.
It is as strict about full disks, and about writes that hang. It is looser in that a needless failover, while the disk still has room, no longer fails these tests.

**Second reading.** The old test was wrong: a write with no id may have an unknown outcome whenever its leader is deposed. The new one is **not as strict**, and is looser in three ways:

- A needless failover passes.
- So does any other prompt unknown outcome, twice for each write. `put` does not check that a leader changed.
- The disk is looked at only after the answer. An unknown outcome that a full disk caused passes if there is room again by then, as there may be while data is overwritten.

No simple way was found to close these. A node does not report that it was starved, and the kernel's count of a thread's waits leaves out stops, and time that the host takes from a virtual machine. To demand one run with no unknown outcome would fail on a crowded host, as before.
The new `put` fails only on answers on which the old one did. It can still fail by chance, if a leader is starved while the disk is full.

A resent write upsets no count. It has the same key and value, and is counted once. If it lands and its resend is refused, one value goes uncounted, which is 64 KiB against margins of many MiB.
With one acknowledged write in ten sent again, seven of the tests that use `put` passed. The disk of 320 MiB was full after 56 and 58 rounds, where the test demands 35.

## A move that must be seen to stand still

`a_second_move_does_not_remove_the_last_sound_copy_and_goes_on_once_that_is_kept` now also demands that `keep-copy` takes at least 10 s, for [bug 275](../bugs/275-kept-copy-is-leaving.md). Nothing else in it has changed.

## Lone legs that cannot be told from deleted entries

`a_repeated_transfer_makes_the_credit_that_a_restore_has_lost` demanded a payment in a state that [a deleted entry leaves too](../55-deleted-entries.md), so it demanded the fault.
`a_repeated_transfer_makes_a_credit_that_a_restore_has_lost_only_if_it_is_marked` replaces it. It demands no payment in that state, and then the old test's result once the payee has its mark.

Three tests of `finish_transfers.py` now pass it `--none-deleted`, and demand what they did before: `the_example_finishes_transfers_that_have_only_one_leg`,
`the_script_mends_the_examples_transfers_whichever_leg_a_restore_has_lost` and `the_scripts_commands_fail_as_a_whole_if_any_leg_is_not_made`.

**Second reading,** of the transfers' tests. The old test of a lost credit was wrong, since a deleted entry leaves the same keys. The new one stages that state unchanged, and demands more: no payment, and then exactly one.
The three that pass `--none-deleted` keep their stagings and assertions. The default mode, which they no longer run, has `nothing_is_paid_again_whichever_entries_have_been_deleted` and `a_credit_that_is_due_is_paid_once_though_its_entry_goes_before_the_payers_note`. All are as strict.
Since marks became random, the test of a lost credit gives the payee the mark that its payer has recorded, in place of `1`.

## A restored cluster joins a series only by order

Five tests restore a cluster and then back it up to the same series. They now pass [`--take-over`](../52-backup-locations.md) to `restore`, and demand what they did before:
`a_new_cluster_joins_a_series_only_once_it_has_been_restored`, `a_cluster_that_was_replaced_does_not_hide_the_backups_of_its_heir`, `a_restore_that_cannot_record_its_cluster_succeeds_and_names_the_file_to_make`,
`a_cluster_that_was_restored_and_abandoned_does_not_take_the_series_back` and `a_confirmed_backup_is_not_hidden_by_that_of_a_drill_which_ran_beside_it`.

## Backups that are proved

[Backups now prove one copy](../51-proved-backups.md) in place of comparing several. Each test keeps its damage and its faults of nodes. Where it demanded a dispute or a warning, it now demands exit code 0 and the right value.
Three things hold for all of them:

- `--uncompared` is gone. It served to put one unchecked reading into a series. Those tests begin with an ordinary backup, and `the_backup_after_one_of_the_first_format_copies_everything_and_has_a_later_version` shows that no unchecked reading is built on.
- A group whose sums are unchanged is no longer read. Where the old test had a damaged copy read for comparison, the new one makes a `--full` backup, so that copies are still read.
- A backup that meets damage now starts a repair. So a later backup of the same test may meet none.

| Old test | Successor | What differs |
|---|---|---|
| `a_damaged_copy_that_is_asked_to_confirm_a_backup_does_not_take_its_place` | `a_damaged_copy_in_any_place_of_its_group_reaches_no_backup` | A `--full` one follows, and all four are restored. |
| `a_third_copy_decides_though_the_sound_nodes_are_restarted_in_turn` | `a_backup_is_right_though_the_sound_nodes_are_restarted_in_turn` | It must succeed, and restore with no flag. It waits for elections with `accounts`, since `export` would start repairs. |
| `a_restarted_node_does_not_confirm_its_own_damaged_reading` | `damage_that_has_outlived_a_restart_reaches_no_backup_while_a_sound_node_is_away` | All three backups must succeed and be right. |
| `nothing_takes_a_disputed_group_for_sound_until_a_third_copy_has_decided` | `one_sound_copy_beside_a_damaged_one_is_enough_for_every_kind_of_backup` | All five must succeed and be right. |
| The same, for what the commands say of a doubtful backup | `nothing_takes_a_group_for_sound_while_all_its_copies_are_damaged`, `an_unadopted_group_is_not_confirmed_while_only_two_copies_that_differ_are_there`, `a_disputed_backup_of_the_first_format_is_restored_only_by_order` | These are the cases that are left. |
| `a_backup_that_refers_to_no_other_does_not_rest_on_one_copy` | The same name | A second group is damaged before the second backup. |
| `an_incremental_backup_of_a_changed_group_does_not_rest_on_one_copy` | The same name | Only its file. |
| `a_debit_that_ran_only_on_a_damaged_leader_is_never_acknowledged` | `a_debit_that_only_a_damaged_leader_would_allow_is_aborted_and_in_no_backup` | The first answer may be an abort or unknown. The repeat must be an abort, where it had to be unknown. |
| `such_a_debit_has_its_group_scrubbed_and_its_client_is_told_the_majoritys_outcome` | The same name | Only its file. |
| `sound_copies_are_read_though_a_guard_has_met_damage_on_the_leader` | The same name | The guarded write must be aborted, and must not be in the leader's copy. It had to be there. |
| `a_debit_that_ran_only_on_a_damaged_follower_is_in_no_backup` | `a_debit_that_only_a_damaged_follower_would_allow_is_in_no_backup` | Only its name. |
| `an_aborted_write_does_not_keep_copies_from_being_compared` | `an_aborted_write_between_two_backups_lets_no_damage_in` | Both backups are restored. |
| `a_large_busy_group_is_compared_though_the_timeout_is_short` | `a_large_busy_group_is_proved_though_the_timeout_is_short` | Only its name. |
| `a_busy_group_is_disputed_while_only_a_damaged_copy_and_a_sound_one_are_there` | `a_busy_group_is_backed_up_right_while_only_a_damaged_copy_and_a_sound_one_are_there` | It must succeed and restore 100. |
| `sound_busy_groups_are_all_compared_while_a_node_is_paused_or_down` | `sound_busy_groups_are_all_proved_while_a_node_is_paused_or_down` | It looked for a warning. Exit code 0 now says that there is none. |
| `a_reading_is_made_again_if_its_node_dies_before_the_comparison` | `a_backup_is_right_though_the_damaged_node_dies_after_it_was_read` | Only its name. |
| `a_backup_says_so_if_no_other_copy_could_be_compared` | `a_proved_copy_needs_no_other_to_be_compared_with`, and for the warning, `a_backup_of_the_first_format_that_rests_on_one_copy_still_says_so` | It must restore 100. |
| `backup_of_overwritten_damage.py`, an expected failure | `damage_that_is_overwritten_after_it_was_read_reaches_no_backup` | The command is stopped after its reading, so nothing depends on timing. |
| `what_a_damaged_copy_sent_is_not_kept_once_a_repair_or_a_restart_has_mended_it`, `what_was_read_from_damaged_memory_is_not_kept_once_that_damage_has_gone` | `nothing_takes_a_group_for_sound_while_all_its_copies_are_damaged` | They ran one server over a made-up copy. This undoes real damage between two backups. |
| `another_copy_with_the_same_contents_is_not_sent_and_is_read_only_once`, `neither_of_two_copies_that_have_agreed_is_read_again` | `a_group_whose_sums_are_as_before_is_not_read_again` | No copy may be read at all. |
| The five unit tests of `evidence.rs`, its generated histories, and those of `progress.rs` and `digests/answers.rs` | None | They tested the rules for suspects, witnesses and lining copies up, which are deleted. |

The other tests of `backup_busy.rs`, and all of `backup_faults.rs` and `listing.rs`, are as they were. The helper `garble_balance` now waits for the three copies with `export --node`, so that its tests can be run against 79fb89a9.

## Drafts and receipts in place of corroboration

The replica's tests, before and after. The verdicts are a second reading, by someone who did not write the change.

| Before | Now | Verdict |
|---|---|---|
| `an_outcome_that_only_a_damaged_leader_had_is_never_told_even_to_a_resent_write` | `a_damaged_leader_hands_over_and_a_resent_write_gets_the_right_outcome` | Stricter. The same three faults, and the resend must now be right. |
| `a_damaged_follower_does_not_keep_the_majoritys_outcome_from_the_client` | `a_damaged_follower_stores_nothing_wrong_and_does_not_keep_the_outcome_from_the_client` | Stricter. |
| `with_a_member_away_the_other_corroborates_or_the_outcome_is_unknown` | `with_a_member_away_the_other_is_second_copy_enough`, and the damaged leader in the next row | As strict. |
| `a_group_whose_only_two_copies_disagree_counts_as_stopped_until_that_may_have_ended` | `two_copies_that_differ_go_on_once_the_one_that_fails_its_proof_is_replaced` and `two_copies_that_differ_go_on_once_the_third_returns` | The debit that runs on both copies with another sum was no longer staged. **Mended.** One demand is gone by design: a write to another key is no longer acknowledged before the bad copy is replaced. |
| `lost_reports_are_asked_for_again_however_many_writes_follow` | `lost_receipts_are_asked_for_again_however_many_writes_follow` | As strict. |
| `a_write_that_nobody_corroborates_ends_at_its_deadline` | `a_write_without_a_second_receipt_is_not_stored_and_ends_at_its_deadline` | Stricter. |
| `a_write_that_its_only_other_holder_has_forgotten_is_answered_when_it_is_resent` | `a_write_is_answered_though_its_only_other_holder_restarts` | Stricter: the first attempt is answered. |
| `a_leader_transfer_waits_for_corroboration_but_not_for_long` | `a_leader_transfer_waits_for_a_second_receipt_but_not_for_long` | As strict. |
| `large_replies_are_held_only_as_far_as_there_is_memory_for_them` | The same, with the writes in one turn | As strict. |
| `a_member_of_an_earlier_build_is_never_asked_and_its_group_serves` | Deleted | No earlier build can link. |
| `every_request_behind_one_that_finds_the_copy_unreadable_is_refused_too` | `every_read_behind_one_that_finds_the_copy_unreadable_is_refused_too` | As strict, and through a whole group. |
| `a_read_whose_deadline_passes_behind_other_reads_is_not_run` | The same, through a whole group | As strict. |
| `the_results_of_many_reads_are_not_all_held_at_once` | A test that expected `BUSY` for 468 reads of 500 | **Looser, and it hid a fault:** the old one demanded that all be answered, 2 MiB at a time at most. The replica is mended, and the old name and demands are back. `results_that_wait_for_a_second_copy_are_held_only_as_far_as_there_is_memory_for_them` keeps the limit on memory, with five rounds at once. |
| `a_worker_leaves_an_entry_to_the_appliers_if_a_snapshot_may_follow_it` | Deleted | It served comparisons at an agreed index, which proofs replace. |
| `pace.rs`, which injected a charge | Real reads, at a thousandth of the rate | As strict. The debts last as long. |
| `an_answer_from_before_parking_confirms_no_later_read` | The checksums pass, so only the confirmation is stale | As strict. Withholding those too would have made it pass for the wrong reason. |
| Three more in `traps.rs` | They compare messages without their receipts | As strict. |
| `forgetting.rs` | It needs no outdated member | As strict. Every write is now acknowledged before a follower knows it to be committed. |
| `reinstatement.rs` | A restart lifts the mark of a failed read, as on a real node | As strict. |
| `wire.rs` | The new messages and receipts are forged too. The noise begins as an older entry does. | As strict. Other noise is now dropped on arrival, which `a_follower_drops_an_entry_that_was_damaged_on_its_way` demands. |
| The ledger's `an_entry_that_cannot_be_decoded_is_no_batch` | Entries of the new format | **Looser:** the checksum caught three of five cases, and the decoder of the second format went untested. **Mended:** it runs both. |
| The simulator's check that a removed replica serves nothing | Made when a turn was taken, and only for replies | **Looser:** it had been made when the replies left, and for entries applied in a turn. **Mended.** Refusals that the ledger makes are still not counted. |
| The simulator's routine messages | Also the metadata group's reads and their checksums | As strict. They go with the confirmations that were routine already. |
| `acknowledge-before-sync`, `keep-stale-index` and `read-without-quorum` | Moved to the new code | They plant the same bugs, and each is caught. But a second copy's check now hides most stale reads: 1,500 seeds missed the third, and only a staged test of the simulator caught it. `a_deposed_leader_tells_nothing_though_a_follower_that_lags_finds_the_same` now stages the stale read itself. |

## Copies that are proved

[Caveats, disputes and `keep-copy` are gone](../49-copies.md). Where a test demanded a dispute or a shelved copy, it now demands the right value with no operator.
`disputes.rs` became `last_sound_copy.rs`, `caveats.rs` `laggards.rs`, `shelf.rs` `retirements.rs`, `kept_copy.rs` `busy_repair.rs`, and `keep_copy_room.rs` `second_copy.rs`.

- `await_all_alike` still compares a hash of all records, and the heads. It now also demands that each copy is in service and passes its proof. Its reading starts no repair. It waits for the copies to stand at one index with all their entries stored, where it ordered a reading there. Without the second half, `a_laggard_gets_no_copy_that_differs_from_the_third_members` failed once, at a load of 200, on the hash that it had taken beforehand. That reading came before the last acknowledged writes were stored in 6 runs of 16.
- A test that kept a leader from sending snapshots by a doubt now injects `withhold_snapshots`.
- `footers.rs`, `read_errors.rs` and `lost_metadata.rs` added a key to a bystander only for the flush that this brings. That would now be damage on every copy, so they inject a fault that finds nothing to act on.
- `chaos` no longer discards shelved copies to end a retirement.

| Old file | Old test | Successor | What differs |
|---|---|---|---|
| `scrub.rs` | `a_damaged_copy_and_its_offspring_do_not_outvote_the_sound_one` | The same name | It demanded a dispute, and `keep-copy`. Both copies must now be replaced with no operator. |
| `scrub.rs` | `a_dispute_in_the_metadata_group_is_settled_like_any_other` | `two_copies_of_the_metadata_group_with_the_same_damage_are_replaced_from_the_third` | A proof of each takes the place of `keep-copy`. |
| `scrub.rs` | `a_reading_ends_when_its_caller_leaves` | The same name | It reads at a backup's pace, which is ten times faster, so the caller more often leaves too late to show anything. |
| `disputes.rs` | `a_second_move_does_not_remove_the_last_sound_copy_and_goes_on_once_that_is_kept` | `a_second_move_removes_the_last_sound_copy_only_once_that_has_been_passed_on` | The move must end by itself, with the sound copy's hash. |
| `disputes.rs` | `keep_copy_succeeds_though_the_move_that_it_releases_removes_the_kept_copy_first` | `a_second_move_removes_the_last_sound_copy_only_once_that_has_been_passed_on` | The same staging. There is no command to pause. |
| `disputes.rs` | `keep_copy_returns_only_when_every_copy_equals_the_one_that_was_named` | `two_copies_with_the_same_damage_are_replaced_from_the_third` | A proof of each takes the place of the command. |
| `disputes.rs` | `keep_copy_refuses_a_copy_that_cannot_be_read` | `a_copy_that_cannot_be_read_is_not_accepted` | The command is `mend --accept`. |
| `disputes.rs` | `verdicts_on_all_three_copies_at_once_leave_one` | `orders_to_replace_all_three_copies_at_once_lose_nothing` | Only its name. All three may now stop, and must resume. |
| `disputes.rs` | `a_copy_that_a_move_compares_is_waited_for_while_it_advances` | `a_move_reads_its_group_once` | It staged no fault, and tested the appointments. |
| `disputes.rs` | `a_condemned_copy_that_is_its_groups_last_serves_again_once_it_is_reinstated` | `a_stopped_copy_that_is_its_groups_last_serves_again_by_itself` | No `--reinstate`, and no restart. `recover` is repeated until the copy has resumed. |
| `disputes.rs` | `a_copy_that_lags_is_not_kept_in_place_of_those_that_hold_the_writes` | The same name | The sound member must refuse to give way, and the group must then heal from it with no operator. |
| `disputes.rs` | `a_malformed_key_fails_the_reading_of_its_copy_and_stops_no_node` | The same name | The export's words are now "fails its proof". |
| `disputes.rs` | `a_crash_just_after_a_verdict_was_given_forgets_nothing_that_it_rested_on` | `a_crash_just_after_damage_was_found_forgets_nothing` | It looked for the record of agreed copies. The copy must now be replaced after the crash, with the scrubber off. |
| `caveats.rs` | `a_second_snapshot_keeps_the_last_independent_copy_and_shows_that_it_differs` | `two_laggards_in_turn_end_with_the_right_value_though_their_leader_lacked_it` | A snapshot must be refused, and all three copies must be right, also after a restart. |
| `caveats.rs` | `the_second_snapshot_may_be_urgent_too` | The same name | All three must be right. |
| `caveats.rs` | `a_witness_that_caught_up_from_the_log_and_was_away_again_still_shows_that_it_differs` | `a_member_that_caught_up_from_the_log_and_was_away_again_keeps_the_right_value` | The same. |
| `caveats.rs` | `long_pauses_of_two_nodes_in_turn_leave_nothing_shelved` | The same name | Nothing may be shelved even for a while, and no snapshot refused. |
| `caveats.rs` | `absences_in_turn_leave_nothing_behind_in_a_sound_group` | The same name | No copy may be found damaged. |
| `caveats.rs` | `a_witness_that_needs_another_snapshot_before_the_others_have_heard_it_still_clears_them` | `a_member_that_needs_one_snapshot_after_another_raises_no_alarm` | The same. |
| `caveats.rs` | `a_witness_that_led_is_compared_though_it_had_applied_more_than_the_snapshot_held` | `a_member_that_led_raises_no_alarm_though_it_had_applied_more_than_the_snapshot_held` | The same. |
| `caveats.rs` | `a_copy_that_takes_the_place_of_its_source_ends_with_no_caveat` | `a_copy_that_takes_the_place_of_its_source_raises_no_alarm` | The same. |
| `caveats.rs` | `the_copy_that_an_unchecked_snapshot_replaced_outlives_the_third_disk` | `the_right_value_outlives_the_third_disk` | The value must be in all three live copies, and not in a shelved one. |
| `caveats.rs` | `a_move_off_a_full_disk_keeps_a_last_witness_that_differs`, `a_move_off_a_full_disk_goes_on_once_the_last_witness_is_found_equal` | `a_move_off_a_full_disk_loses_no_right_value` | Both stagings. The move must end in each. |
| `caveats.rs` | `a_last_witness_is_awaited_though_its_node_restarts_while_it_is_being_retired` | `nor_does_the_retirement_of_a_full_node_that_is_down` | The node stays down, so the value cannot come from it. `a_node_that_restarts_during_its_retirement_is_retired` has the restart. |
| `caveats.rs` | `a_last_witness_is_awaited_though_the_leader_reaches_no_client_port` | `nor_does_a_move_whose_leader_reaches_no_client_port` | The newcomer must get its vote behind the firewall, and be right. |
| `shelf.rs` | `a_witness_that_reaches_no_checksum_stays_if_it_has_the_only_right_value` | `a_repair_beside_a_laggard_loses_no_right_value` | The order to replace the sound copy is refused until the leader's is sound, and is repeated. |
| `shelf.rs` | `a_witness_that_is_moved_away_as_soon_as_it_is_shelved_still_clears_the_others` | `a_member_that_is_moved_away_as_soon_as_it_has_its_snapshot_raises_no_alarm` | No copy may be found damaged. |
| `shelf.rs` | `a_node_that_keeps_a_shelved_copy_is_not_retired`, `a_retirement_waits_for_a_copy_that_is_shelved_after_it_began` | `a_node_is_retired_whether_it_gets_its_snapshot_before_the_order_or_after` | Both stagings. The node must leave with no operator. The refusal is held by `a_copy_that_is_replaced_before_its_group_is_adopted_is_shelved_until_it_is_discarded`. |
| `shelf.rs` | `a_retirement_goes_on_waiting_while_the_node_with_the_shelved_copy_restarts` | `a_node_that_restarts_during_its_retirement_is_retired` | The same. |
| `shelf.rs` | `a_group_is_repaired_while_its_retirement_waits_for_a_shelved_copy` | `a_group_is_repaired_during_a_retirement` | Withheld snapshots hold the retirement up, where the shelf did. |
| `shelf.rs` | `it_is_repaired_even_if_only_the_target_of_that_retirement_is_left` | The same name | The same. |
| `spread.rs` | `a_laggard_gets_no_copy_that_differs_from_the_third_members`, `a_lost_copy_is_not_replaced_by_one_that_differs_from_the_third_members` | The same name | No dispute and no `keep-copy`. The sound copy must stay, and all must come to have its hash. |
| `spread.rs` | `a_move_ends_though_a_firewall_has_forgotten_the_connections_between_nodes` | `a_move_and_a_repair_end_though_a_firewall_has_forgotten_the_connections_between_nodes` | A move uses no such connection now, so a repair is added, which does. |
| `kept_copy.rs` | `a_crash_just_after_the_verdicts_on_a_busy_group_leaves_every_write_with_the_kept_copy` | `a_crash_just_after_two_copies_of_a_busy_group_have_stopped_loses_no_write` | It no longer demands that the third copy had synced as far, since the others resume if it has not. Every acknowledged write must still be served. |
| `keep_copy_room.rs` | `keep_copy_changes_nothing_until_the_other_nodes_have_room_for_a_second_copy` | `two_damaged_copies_with_no_room_for_a_second_are_mended_in_place` | The two copies are now really damaged. The group must take writes, and heal with no more room. |
| `custody.rs` | `a_transfer_that_broke_off_does_not_go_on_with_a_copy_that_has_been_replaced` | The same name | It damaged both followers, so that the leader's new copy differed from its old one. No damaged copy can be passed on now, so the leader's is damaged. No transfer may be resumed. |
| `lanes.rs` | `a_voter_gets_its_snapshot_before_the_moves_that_were_ordered_earlier` | `a_voter_gets_its_snapshot_and_no_move_waits_for_a_copy_that_lags` | The same stalled laggard. The moves must all get through, so there is no queue to overtake. The tests in `outbox.rs` hold that order. |
| `lanes.rs` | `no_comparison_begins_for_a_receiver_that_is_away` | `those_moves_go_on_after_their_receiver_has_been_away` | It read the log for comparisons. Every copy must now arrive after the restart. |
| `footers.rs` | `files_that_none_of_the_three_nodes_could_open_for_a_while_lose_nothing` | The same name | It waits for a failed proof, where it waited for a dispute. |
| `stuck_file.rs` | `a_file_whose_first_block_is_bad_leaves_a_disk_that_is_short_of_room` | The same name | A proof takes the place of the order to condemn. |
| `lost_metadata.rs` | `a_learners_sound_copy_of_the_metadata_group_is_written_over_with_the_damaged_one` | `the_metadata_groups_damaged_voter_and_its_sound_learner_end_alike` | The voter may now borrow the record before `recover` has anything to do. So two edits must be taken instead. |
| `lost_metadata.rs` | `an_edit_that_aborts_on_the_metadata_groups_damaged_voter_leaves_no_trace_on_a_learner` | The same name | The same. It failed in that way before it was changed. |
| `lost_metadata.rs` | `a_condemned_last_copy_of_the_metadata_group_calls_for_no_old_backup` | The same name | No `--reinstate`, and no restart. |
| `addresses.rs` | `a_command_for_one_node_is_not_answered_by_another_that_has_its_address` | The same name | The command is `mend --accept`. |
| `addresses.rs` | `keep_copy_follows_two_nodes_that_swap_addresses_while_it_runs` | `mend_follows_two_nodes_that_swap_addresses_while_it_runs` | The same, for a node that moves. |
| `exit_codes.rs` | `keep_copy_does_not_pass_for_a_refusal_once_it_has_condemned_a_copy` | `mend_does_not_pass_for_a_refusal_once_its_node_has_begun` | The same. |
| `known-issues` | `witness_reaches_no_checksum.py` | `a_repair_while_the_third_member_is_away_leaves_no_copy_shelved` | Only its language. |
| `known-issues` | `witness_passes_the_checksum.py` | `short_pauses_of_all_nodes_in_turn_leave_nothing_shelved` | It has 60 groups, and had 150. |
| `known-issues` | `full_retirement_holds_up_a_repair.py` | `the_retirement_of_a_full_node_holds_up_no_repair` | Only its language. |
| `known-issues` | `reinstated_copy_lags.py` | `two_copies_that_stopped_at_different_entries_serve_every_write_once_the_third_is_lost` | The first copy's node is killed, so that it is sure to miss writes. |
| `known-issues` | `two_copies_disagree.py` | `a_group_whose_only_two_copies_disagree_goes_on_acknowledging_writes` | Every write must be acknowledged, and the leader is damaged too in a second round. |
| `known-issues` | `kept_copy_is_leaving.py` | `a_group_serves_though_all_its_copies_gave_way_to_one_that_was_leaving` | The orders name no kept copy. |
| `known-issues` | `damaged_leader_outlives_the_kept_copy.py` | `a_damaged_leader_replaces_no_sound_copy_that_was_told_to_give_way_during_a_move` | The same. |
| `known-issues` | `moves_wait_for_laggards.py` | `a_voter_gets_its_snapshot_and_no_move_waits_for_a_copy_that_lags` | It holds the cause, and not the starved cores. `quillmark chaos --seed 3301 --faults two-failed-mounts --groups 6000` is the rest. |
| The coordinator's `damage.rs` | The two tests of a learner of an earlier release, one an expected failure | `a_learner_of_the_metadata_group_whose_copy_differs_gets_another` | No such release can link. |
| The store's tests | `a_verdict_outlives_a_restart_but_not_its_copy`, `a_suspended_copy_gets_no_further_and_is_condemned_only_if_it_was_not_resumed_meanwhile` | `a_mark_outlives_a_restart_but_not_its_copy`, `a_stopped_copy_gets_no_further_until_its_mark_is_lifted_and_its_applier_has_resumed` | Marks have taken the place of verdicts and suspensions. |
| The node's `scrub/` | The unit tests of surrender, of set-aside data and of long readings | The same names, or nearly, in `copies/spare.rs` and `node/copies/report.rs` | They demand proofs too. |
| The same, and the store | Those of verdicts, caveats, landmarks, readings and appointments, and the sample `readings-1` | `copies/adoption.rs` has the rule for independent copies. | The rest tested what is deleted. A stored reading is skipped, and `disks-8` still holds one. |

The other tests of `scrub.rs`, `spread.rs`, `custody.rs`, `malformed.rs`, `surrender.rs`, `read_errors.rs`, `footers.rs`, `lost_metadata.rs`, `full_disk.rs` and `full_disk_snapshots.rs` changed only in those helpers. `own_reader.rs`, `resumption.rs`, `revival.rs` and `interim_disks.rs` were not changed for this.

### Second reading of the backups' and the copies' tests

Someone who wrote none of it compared each test above with its form in 79fb89a9, and the ten removed scripts of `known-issues` with their successors. Those that are not named here stage the same faults, and are at least as strict.

| Test | Verdict |
|---|---|
| `a_laggard_gets_no_copy_that_differs_from_the_third_members`, `a_lost_copy_is_not_replaced_by_one_that_differs_from_the_third_members` | They now run on groups with sums, so nothing staged them for the data that they were written for. **That hid [a fault](../49-copies.md#wrong-guesses).** `neither_a_laggard_nor_a_newcomer_gets_an_unadopted_copy_that_differs_from_the_third` stages both on the disks of format 8. |
| `a_damaged_leader_replaces_no_sound_copy_that_was_told_to_give_way_during_a_move` | **Looser:** its script raced eight groups on slow disks, each at another step of its move, and this ran one on fast disks. **Mended,** with the same delays. |
| The verifier's episode `needless-verdicts` | **No longer staged:** it still gave `keep-copy`, which is now a mistake of usage. **Mended:** it gives a needless `mend --accept`, and then tells every node to replace its copy. |
| `a_reading_ends_when_its_caller_leaves` | **Looser,** as its row says. **Mended:** the group is larger, and a caller must leave in the first half. |
| `short_pauses_of_all_nodes_in_turn_leave_nothing_shelved` | **Looser,** with 60 groups. **Mended:** it has 150 again. |
| Both tests of `surrender.rs`, `stuck_file.rs`, and `a_transfer_that_broke_off_does_not_go_on_with_a_copy_that_has_been_replaced` | **Looser:** they had compared the copies once, and now waited until they were alike, which a later repair could bring about. **Mended,** with `assert_all_alike`. |
| `a_copy_that_lags_is_not_kept_in_place_of_those_that_hold_the_writes` | The command's own refusal was left to a unit test. **Mended:** `a_copy_that_lags_is_not_accepted_in_place_of_those_that_hold_the_writes`. |
| `a_move_and_a_repair_end_though_a_firewall_has_forgotten_the_connections_between_nodes` | It ordered the repair, and did not wait for its end. **Mended.** |
| `a_voter_gets_its_snapshot_and_no_move_waits_for_a_copy_that_lags` | **Looser, and left so.** No real node shows any more that a voter overtakes queued moves, since nothing but their size holds moves up. `voters_overtake_moves_in_all_lanes_but_one_and_get_no_more_lanes` holds the order. |
| `a_retirement_waits_for_a_copy_that_is_shelved_after_it_began`, `a_retirement_goes_on_waiting_while_the_node_with_the_shelved_copy_restarts` | As strict for groups with sums, which shelve nothing. **For the others that promise is gone,** and so is its test: see [what is left](../49-copies.md#what-is-left). |
| `a_copy_that_cannot_be_read_is_not_accepted` | It is refused for the sound copies beside it. That an unreadable one is refused by itself is left to `no_copy_is_accepted_that_could_never_serve`. |
| `damage_that_has_outlived_a_restart_reaches_no_backup_while_a_sound_node_is_away` | As strict. Its first backup repairs the groups that node 1 leads, but in the others the damage outlives the restart. |
| The five tests with `--take-over` | As strict. `a_cluster_that_was_restored_for_a_drill_does_not_take_over_the_series` has the default. |
| `the_longest_durations_and_largest_sizes_crash_nothing` | As strict. Both `500000000000y` and `19998y` come to a hundred years. The first is now refused, which `what_is_unclear_is_refused` holds. |
| `every_built_in_threshold_names_a_figure_and_every_summary_is_short` | It allows 32 lines where it allowed 20, and now bounds the end in bytes. It stages no fault. |
| `a_map_that_names_an_unknown_protocol_is_refused`, and the samples of protocols 4 to 8 | Those protocols are gone. `a_build_that_cannot_run_the_clusters_version_is_refused_and_harms_nothing` and `a_peer_with_no_version_in_common_is_told_this_nodes_versions_and_is_not_heard` hold the refusals. |

## A move to a replica that was called back

`disks_rightly_awaited` in the simulator says when its operator may bring back or destroy an absent disk. It assumed that a silent replica which had been a voter
before never holds up a move. The replica's rule is narrower (`may_vote` in `reconfigure.rs`): such a one gets its vote early only in the place of an absent voter, since otherwise the group would lose a copy that answers.
Seed 600000186, with two failed mounts beside filling disks, left such a move waiting for an unmounted disk, as the recovery rule demands, and no operator acted. Every group served.
The operator now acts in that case too, and the move must then end. No demand on service, time or seeds changed.

## One protocol, and one cluster version

| Before | Now | Why |
|---|---|---|
| The transport's tests that links of protocols 6, 7 and 8 are understood, and `notes_of_protocol_5_and_later_are_still_understood` | `the_wire_sample_of_a_link_is_current`, `the_wire_sample_of_every_note_is_current` | Those protocols are gone. |
| `a_link_of_protocol_4_or_5_is_refused_before_any_of_it_is_read`, and the versions in `a_wrong_hello_is_not_answered` | `a_peer_with_no_version_in_common_is_told_this_nodes_versions_and_is_not_heard` | The peer gets a hello before the connection is closed, so that it can say why. |
| `a_map_that_names_an_unknown_protocol_is_refused` | `an_old_build_starts_neither_on_a_disk_of_an_upgraded_cluster_nor_on_an_empty_one` | Such a map must decode, or the node would call it damaged. The coordinator refuses it. |
| The simulator's check that no two maps share a version | The same, but not for a node whose map a test has damaged | Those tests demand the right map everywhere at the end, and again after a restart with the check in force. In all other runs, replacing a map now fails the seed. |
| The first draft of `crashes_throughout_the_migration_let_no_damaged_copy_win` | The same name. It writes to every group before it compares copies. | It failed twice. By hand, unwritten groups of 0.2 differed in their heads' bytes and in nothing else. Its kills and limits are as they were. |

## Reads beside a stranded group, in the simulator's seeds with damage

In those seeds every other read is a scan, and so was the read that each sound group had to answer beside one that has no sound copy. Seeds 800000485 and 800131929 failed on that:
the stranded group's entries had filled the node's 8 KiB for entries, and the scan was refused `BUSY` for two minutes while writes went on. A node in that state takes only small requests, and a scan was never one.

That read was changed to two gets, which its second reader found looser than needed, and **the change is undone.** The node was at fault: it counted the time of a seek as memory. A scan is now as small as its bytes, which `a_node_whose_memory_for_entries_is_exhausted_still_answers_scans` stages.

`a_peer_with_no_version_in_common_is_told_this_nodes_versions_and_is_not_heard` had sent only a hello. It now sends messages and notes behind it, as the test that it replaced did.

## A write beside a large account on a nearly full disk

`two_damaged_copies_with_no_room_for_a_second_are_mended_in_place` failed once in a full run, after both copies had been mended: its write was never taken. It wrote to the one account that fills those disks,
and a disk that is nearly full now refuses its largest account, as the node's log said. The test had been written before that rule. Its two writes now go to a small account of the same group, which must be served. Sizes, damage and limits are as they were.

## A reading of the edits that had none

Someone who wrote none of them read these edits: the four sections above, the mends that the two earlier second readers made themselves, and those that came with drafts in the apply pool. Only the first row was also tried by running.

| Edit | Verdict |
|---|---|
| Gets in place of scans beside a stranded group | **Looser than needed, and undone.** With scans, 26 seeds stranded a group, one of them had a node with no memory left, and none failed for it. A later change of timing can make a seed fail so again. The strict excuse would then cover only a node that holds over one and a half times its memory for entries. |
| `a_peer_with_no_version_in_common_is_told_this_nodes_versions_and_is_not_heard` | **Looser, and mended.** It now also shows that the same frames are heard behind a good hello. |
| The other tests of protocols, and the excuse for a damaged map | As strict. The excuse covers only a node that a test has damaged. |
| `crashes_throughout_the_migration_let_no_damaged_copy_win` | It demands the sample's contents, and equal copies. Its writes change no key of the sample, but they would hide heads that differ in groups which are never written. |
| `disks_rightly_awaited` | It excuses more than it did, and rightly: it now mirrors `may_vote`. The operator acts only on an absent disk, and the move must still end. |
| `two_damaged_copies_with_no_room_for_a_second_are_mended_in_place` | The old test was wrong, since it demanded a write that is now refused by a documented rule. The new one demands the same of the group. That the large account takes writes there is no longer promised. |
| The mends of `agreement.rs`, `reads.rs`, the ledger's decoder and the simulator's check of removed replicas | As strict as before they were loosened, or stricter. |
| The mends of `wrong_values.rs`, `scrub.rs`, `laggards.rs`, `spread.rs`, `surrender.rs`, `stuck_file.rs`, `custody.rs`, `mend.rs` and `needless-verdicts` | The same. The test of a damaged leader during a move lost its `cluster wait`, but still awaits each move and three right copies. |
| `a_prefetch_succeeds_only_if_nothing_would_wait_and_changes_nothing` | As strict for reads. The cases of writes went with their code: only reads are prefetched now. |
| The replica's fixture | It adds a receipt to an acknowledgement as the wiring does, and no assertion changed. It never sends the late receipt, which is left to the simulator and to real nodes. |
| The ceilings of a calm posting | **Raised,** for [a change of design](../47-drafts-and-receipts.md): pieces of mail from 10 to 13, and from 11 to 14 on real nodes, and turns in the apply pool from 0 to 6. Those of allocations were lowered. They stage no fault. |

## When followers began to send snapshots

| Test | Change |
|---|---|
| `a_copy_goes_on_after_its_receiver_was_cut_off_and_restarted` | It took the leader for the sender, which a leader that is leaving no longer is. Its followers now withhold snapshots, so that the leader sends, and the faults and demands are as they were. `a_copy_that_a_follower_sends_goes_on_too` demands the same of a follower. |

## When the ledger began to work on borrowed bytes

| Test | Change |
|---|---|
| `the_version_stays_down_while_one_node_is_old_and_then_rises_everywhere` | It was wrong. Its first recovery ends by pausing the rebalancer, and its second demanded that the rebalancer had finished. So it failed whenever the second storm left that any work. It now resumes the rebalancer in between. That is stricter, since the second recovery's last edit of the map was skipped while it was paused. |
| The simulator's oracle of deposits | Replies now have a ledger time, which it does not model. It compares all the rest, as before. |
| The ledger's own tests | They draft signed entries, where they applied unsigned ones. Those that damage a summary still use the unsigned format, so that the decoder must find each fault by itself. |
| `a_write_beyond_its_allowance_has_no_effect_until_it_is_given_more` | It leaves out the summary's signature, which every entry changes. |
| `a_prefetch_succeeds_only_if_nothing_would_wait_and_changes_nothing` | Reads are no longer rehearsed. `a_read_in_memory_succeeds_only_if_nothing_would_wait` has the same four cases. A read has no way left to return changes. |

## The direct log

[The log's format changed](../71-direct-log.md), and the store's tests that tamper with its files followed. Their seeds, rounds and least counts are as they were.

| Test | Edit |
|---|---|
| Those of lanes, now in `gaps.rs` | They put back a lost commit's bytes and the receipt, where they put back its lane. Files are 16 KiB and not 8, since commits take whole pages. A crash while blanking has no counterpart: in its place the lost entry comes again and fills the gap exactly. |
| A lane that is missing or out of place | Deleted, as there is one. `a_log_and_a_state_store_that_do_not_belong_together_are_reported` still has a missing log, and a stranger's. |
| Those in `damage.rs` | They find a commit by its contents, since the last file may be a spare. They damage every byte of it but not the zeros after it, which nothing reads. The torn write is made after a restart, so that no file moves meanwhile. |
| `a_damaged_last_entry_is_reported_if_it_was_applied` | It deletes the receipt again, since a start now writes one. |
| `a_checkpoint_cut_short_is_not_replayed_into` | It failed. It winds back a checkpoint that was complete, and that had now freed a file at once, where the engine waited for another commit. Its log is now one file. |
| `a_failed_read_of_the_log_at_start_up` | It fails reads of 128 KiB, which is the new size. |
| The two of earlier stores, now in `migration.rs` | They open a real earlier log, where they gave a new one an old number. |
| How many spares a lane keeps, and the tests of a commit's encoding | Replaced by `a_ring_keeps_no_more_spares_than_it_may`, and by those in `commit.rs` and `records.rs`. |

## Unadopted copies, and the map's stated sum

[Entry 81](../81-unadopted-copies.md) has the reasons.

| Test | Change |
|---|---|
| `a_damaged_copy_of_an_unadopted_group_is_outvoted` | Its sample's second and third copies were made from the first, so it demanded that offspring confirm a backup. It now runs on three independent copies, with the same steps. |
| `an_unadopted_group_is_not_confirmed_while_only_two_copies_that_differ_are_there` | For the same reason it runs on a sample whose first two copies are independent. When the third returns, which is offspring, the backup must now still fail, and succeed once a copy is accepted. |
| `the_last_right_copy_stays_on_the_shelf_or_keeps_its_group_from_being_adopted` | It no longer waits for a healthy cluster before it settles the dispute, since a disputed group is now short of a copy. |
| `a_wrong_map_goes_neither_to_the_disk_nor_to_a_node_that_returns` | It demanded that the map be still wrong after 3 s, and now demands that it be right. |
| `the_version_stays_down_while_one_node_is_old_and_then_rises_everywhere` | Its first recovery pauses the rebalancer, and its second demands that the rebalancer finish. Seed 13 failed on that after a change of timing. It now resumes it in between. |
| The simulator's demand for service | **One new excuse,** only in seeds that begin with data of version 0.2: the group is not adopted, no two sound copies at hand can be compared, and a voter is away or damaged. |
| The oracle of votes | A replica may tell of the very vote that it synced in an earlier boot, if it was free to vote then. |
| The oracle of copies | A replica that the map has dropped may equal the history that a revival displaced. |

## The second reading of the edits since followers began to send snapshots

Someone who wrote none of them read the four sections above, and compared each test that had been changed or deleted with what it had been. The verdicts are model-labelled, and rest on reading. No planted mistake was run for them.

**Where strictness had been lost, and is back.** These edits are the reader's own, and nobody else has read them.

| Test | What was lost | Now |
|---|---|---|
| `a_thousand_seeds_with_damage_before_adoption_give_no_wrong_answer`, which no section listed | Its 500 seeds once denied no more than 30 snapshots, and the demand was lowered to one. | It is more than 30 again. That count varies widely with timing, so the next 500 seeds run too, and no more may be excused than before. |
| The simulator's operator, which no section listed | It settled a dispute in any seed with data of version 0.2, so a false dispute would have passed. | It does so only in the seeds that damage unadopted copies. |
| `a_wrong_map_goes_neither_to_the_disk_nor_to_a_node_that_returns` | The old demand was outdated. But the map was now right before the edits came, so none met a wrong one. | It is damaged again just before them. |
| `a_key_that_is_overwritten_again_and_again_takes_little_memory`, deleted and not listed | It was outdated: [the buffer now keeps old values until its flush](../69-whole-drafts.md). Nothing took its place. | A test demands that those values call for a flush, that only the last is written, and that all are freed. The old bound of 4 KiB is gone with the design. |

**Where less is demanded, since less is promised.**

| Test | Verdict |
|---|---|
| The excuse `awaits_confirmation`, and the operator who declares a lost disk destroyed when a snapshot waits for it | The first is as narrow as the rule, and judges soundness by the oracle. Both apply only before adoption. |
| `is_last_and_damaged` | The simulator withholds a snapshot that a node would send. No earlier seed damaged such a copy, so nothing is lost, but that case is not tested. |
| The two of `backup_unproved.rs` | The old ones were wrong to let offspring confirm a copy. The first still has a third copy decide with no operator, and the second has one more refusal. |

**As strict, or more.**

| Test | Verdict |
|---|---|
| The oracle of votes | The old one was wrong. It passes only the same term and candidate, stored while voting was allowed, and the candidate's log is still checked. |
| The oracle of copies | The old one was wrong. The copy must equal the displaced history exactly, and be out of the map. |
| The oracle of deposits | In all earlier seeds it leaves out only the new field. For those with payments, see below. |
| `the_version_stays_down_while_one_node_is_old_and_then_rises_everywhere` | It was wrong. It had been mended twice, and the mend that waits for the rebalancer is kept. |
| `only_the_second_acknowledgement_of_a_write_is_awaited`, now `the_first_acknowledgement_of_a_write_waits_for_the_second`, and a row of the mailbox's test | Outdated: the third acknowledgement is now read at once. That no reply comes before the second is demanded as before. |
| The ceiling of bytes allocated | It was raised from 23,000 to 25,000 when drafts moved into the turn, and is now 13,000. No ceiling ends higher than it was. |
| `a_calm_posting_stays_under_its_ceilings`, on real nodes | Three counts are now rightly 0 in a calm round, so each must only have counted at some time. A dead counter still fails it. |
| `resumption.rs`, and `the_last_right_copy_stays_on_the_shelf_or_keeps_its_group_from_being_adopted` | The same faults and demands. The second awaits health once the dispute is settled. |
| `gaps.rs`, `damage.rs`, `fatal.rs`, and the two of earlier stores | The same seeds, rounds and least counts. The crash while a start mends the log has moved to the log's simulated disk, which can die in any call. |
| `a_checkpoint_cut_short_is_not_replayed_into` | It had come to stage what no crash can leave: a file freed by a checkpoint that never finished. Its demand is unchanged. |
| The ledger's own tests, and the read in memory | The same cases. |
| `a_copy_is_compared_with_any_other_at_hand_before_it_is_sent` | It went with its rule. The three in `confirmation.rs` test the stricter one. |
| The buffer as an ordered map, the cache of balances, and a message that is too large | Each has a successor that demands as much. The cache is filled to 90% and not 50%. |
| The poller's beat | It follows its formula, and stages no fault. |

## Payments

| Test | Change |
|---|---|
| The simulator's client for steps | It followed refusals about every 40 ms, for up to 12 s. In seed 400004356 of 1cb3d308, 12,000 calls became 850,000 requests, which passed the limit on events. Its pause now doubles from 4 ms to a second. No check has changed. |

The same reader read this, and two more.

| Test | Verdict |
|---|---|
| That client | It is the simulator's own, and no node runs it, so the test was wrong. The limit on events and all timeouts are as they were, and a slower client makes those no easier. It still guesses a leader every 100 to 400 ms. A node's client for steps must back off too, which no test demands yet. |
| The oracle of deposits, in the seeds with payments | **Weaker than elsewhere,** though no earlier seed lost anything. Nothing checks a deposit's reply there, nor that a refused one did not run. The books check both for plain requests to their own accounts, and every copy is still compared with the committed log. |
| `a_post_that_changes_nothing_does_not_store_what_a_bad_cache_gave_it` | Its fault is staged anew, and its nodes now care for their copies. Its demands are unchanged. |

## When heartbeats stopped keeping step

Heartbeats now come every 93 or 109 ms, which gave every staged test other random draws. Four had passed by luck. [A second reader](#a-second-reading-of-those-changes) has checked them.

| Test | Change |
|---|---|
| `after_faults_and_moves_hot_groups_come_to_rest` | Its recovery ends by pausing the rebalancer, so nothing could be spread in the 40 s that it then allows, and its last minute could show no handover. It now resumes the rebalancer first. Its seeds and limits are unchanged. |
| The simulator's client for steps, in `a_merchant_without_a_majority_does_not_hold_the_payers_money` | While a node was absent, it sent 15% of its steps to a random node, even for a group that its own node leads. One went to a paused node, which cost more than the test's 600 ms. A node's real client goes by the map. Outside storms, such a step now stays on its node. The test itself is unchanged. |
| `a_deposed_leader_closes_nothing` | It kept messages from the old leader, but not snapshots, so that learnt of its successor, and the staging failed. Those and spooled entries are now withheld too. Its demands are unchanged. |
| `a_consumer_that_keeps_up_costs_no_read_and_no_entry_and_lags_under_a_second` | Its subtraction overflowed if the watermark had already passed the payment. That now counts as no lag. |

## Payments in `chaos` and the verifier

[A second reader](#a-second-reading-of-those-changes) has checked them.

| Test | Change |
|---|---|
| The count of each group's versions, in both | A payment raises the version, and its reply does not say to what. Each that the statements show now counts as one more write to each group that it changed. The count must still be exact. |
| The replay of an account, in `chaos` | Any version that went unreported excused an abort's value, and payments would have left many. Now only the account's own unanswered writes do, while their deadlines allow. So `a_write_that_shows_before_it_was_sent_is_caught` expects a third kind of violation. |
| Every run of either | It has the same load as before, and payments besides. A default run of `chaos` has one more fault, so a seed deals another order. The tests name their faults, and keep theirs. |
| The 13 tests of `transfer.py` and `finish_transfers.py` | They went with those examples. `transfers.rs` now tests the clients' `transfer`, through repeats, races, timeouts and a restart. |

## Changed when backups became cuts

[A second reader](#a-second-reading-of-those-changes) has checked them.

| Test | Change | Why |
|---|---|---|
| The two of an interrupted restore | The restore is stopped at a long value near the end of the filling, and not at the key beside it. | History names that key, and is sent first, so the restore stopped before it had written any key. |
| `a_group_whose_sums_are_as_before_is_not_read_again` | An aborted write comes between the backups, and not a put and a delete. | Those now leave history, which a backup must copy. |
| `a_restore_says_so_if_an_epoch_that_was_written_by_hand_keeps_it_out` | The epoch comes with an aborted write. | A delete leaves history, for which the restore is refused sooner. A new test covers that. |
| `blocks_that_have_their_checksums_must_also_add_up_to_their_groups_sum` | What stands for an interrupted backup of version 0.2 also has no time in its plan. | That is how such a backup is now told. |
| `a_restores_write_makes_no_change_but_counts_in_later_values` | Replaced by `a_restores_bookmark_makes_no_change_but_an_epoch_spares_no_other_write`. | A restore has an operation of its own, and an epoch was a way round history. |
| The simulator's rule that a sole voter commits no write | **Weaker:** steps that begin nothing are exempt. | A cut needs an entry, and its intents must end, also in a group that can never get another copy. No client's write passes. |

## Trusted disks

A reader who had not written [`cluster trust-disks`](../83-trusted-disks.md) compared its code, its model and the simulator's oracle of restarts. No way was found to lose an acknowledged write, with a true word or with none.

| What | Verdict |
|---|---|
| The model and the code | They agree. Both excuse a disk only in the boot that got the word, and never a possible witness of a parting. The code is the stricter in four ways: the disk must be absent, one other member must answer, a parting limits trust for the whole boot that deletes it, and it is deleted only on a current map. |
| Deleting a parting, with no word given | Safe. Its witnesses have met a later boot by then, so it counted for nothing. The deletion takes the same queue as a new parting, and none follows one. |
| The oracle, with no word given | As strict as it was. Only the simulator's own true word sets the excuse, which ends with its boot. |
| The oracle, for a trusted boot | **It was weaker than the rule,** and excused every disk. It now excuses only those that the node did not hear when it got the word. The 500 seeds with trust pass, and both planted bugs are still caught. No staged test notices if running disks are excused too. |
| Not modelled | A copy of a disk that holds a parting which the disk itself then lost, unsynced, in a power cut. After a trusted boot without the witness, that copy could be put back and be vouched for. It must have been taken during that one sync. |

## Restarts, floods and fresh ids

Their author changed these. [A second reader](#a-second-reading-of-those-changes) has checked them.

| Test | Change |
|---|---|
| `haunt`, in the simulator's disasters | It was wrong. It demanded that destroyed disks exit though every other node was retired or dead, as in seed 9013000527. Its excuse now counts dead nodes as it did retired ones. |
| The oracle of which writes are refused as forgotten | It ran the entries in the format of version 0.2, which issues no ids. It runs them in the present one. A refusal must still be of a deadline that may be forgotten, and a second run still fails. |
| `they_do_so_even_if_the_clocks_showed_it_for_over_a_minute` | It is no longer expected to fail. Its staging and demands are the same, but its client now takes a fresh id, as the real ones do. In every other test of jumps a write must still be taken under its own. |
| `stream_fills_the_brief_search.py` is removed | [Its bug](../bugs/263-waiting-calls-stop-forwarding.md) is fixed, and it passed. Two tests of the gateway fill both rooms, and demand that a sound group is served. |
| `flood_beyond_refusing.py` is removed | **Its successor is less strict about time.** It demanded 128,000 answers from one core within a second, and [still missed that](../bugs/133-flood-of-calls.md#refusing-calls-unread) on a crowded machine. The new test demands an answer to every call, no closed connection, and that a light caller is served. |
| `the_metadata_group_goes_first_and_the_rest_are_paced` | It follows the new pace of reviews, and stages no fault. |
| The benchmark's `await-rebuild` | It ended once the map wanted the replicas elsewhere. It now waits until they are there. |

## Places on the client port

[A second reader](#a-second-reading-of-those-changes) has checked them.

- `idle_connections_leave_a_node_the_descriptors_that_it_needs` demanded that the last of 256 silent connections be closed. A full port now turns out the oldest, so that an operator gets in. The test demands that 128 be closed, and counted as refused, where it demanded one.
- The stand-in nodes of the Python tests `busy`, `fresh_id`, `queue_behind_a_window`, `slow_link` and `close_a_named_link` now send a pipeline's headers at once, as a node does, since [the client waits for them](../107-many-clients.md). Their loads and assertions are the same.

## History in every node

Their author changed these. [A second reader](#a-second-reading-of-those-changes) has checked them.

| Test | Change |
|---|---|
| The oracle of proposals | It demanded that an attempt be proposed once, unless its reply was too large. A write that moves a large value to history is proposed again too. That is allowed only with a larger allowance, and a second effect still fails. |
| The oracle's replay after a recovery | It was wrong. It took a write for "refused, and then committed" that had been committed with too small an allowance, and refused afterwards, as in seed 9000000020. It now excuses only a commit that it had seen before, and that again has no effect. |
| `check_cut` | It was wrong. Between `cluster destroyed` and `recover`, it demanded a time past writes that had been lost with two disks, as in seed 200000426. It now excuses a write only if one of its groups has two destroyed replicas. |
| The oracle of statements | It allows for changes that an operator has expired, and now also checks `after`. |
| `stored_bytes`, in the replica's tests of room | It leaves history out. |
| `a_write_that_keeps_no_history…` is removed | Its switch is gone. |
| `feeds_its_consumers`, in the simulator | It was wrong. It demanded that a watermark pass the ledger time of a node that holds no group and has no peer, as in seed 200000258. Only `Now` can show that time, and it spreads it. The check now spreads such a node's time first, and no other's. Its limits are the same. |
| `a_deposed_leader_closes_nothing` is replaced | It never passed: its paused leader steps down as it wakes, so it staged nothing. `a_closing_needs_a_follower_in_the_leaders_term_and_each_others_boots` hands a stream just the reports that it was meant to stage. |

## A second reading of those changes

A reader who had written none of them compared the tests and oracles with those of 1c16a7db, and read the assertions that single commits since had removed. The planted bugs were not run again.

| Test | Verdict |
|---|---|
| `flood_beyond_refusing.py` | **Restored, and its bug is open again.** It failed three times of three on a crowded machine, with 98,000 to 124,000 calls unanswered. |
| `a_deposed_leader_closes_nothing` | **Restored.** One author mended it while another deleted it, and the merge kept the deletion. The mended test passes. Its replacement runs no replica, so both stay. |
| `stored_bytes` | **Tightened.** It left history out of every test. The limits on room, the comparison of two copies and the test of expired outcomes count it again. The two tests that demand an empty group still leave it out. |
| `on_a_short_disk_a_large_value_is_freed_at_once…` | **Unrecorded, and tightened.** It had stopped checking the neighbouring account after each expiry. |
| The forged votes in `wire.rs` | **Unrecorded, and tightened.** Their new field of time was always 0. |
| The rule that a sole voter commits no write | **Still weaker than it was,** as the product's rule is. It asked the product which steps are exempt, and now lists them itself. Decisions and expiries are among them. |
| `check_cut` | **Weaker,** as the product's rule is, and only once two disks of a group are declared destroyed. It also excuses a write that the survivor holds. |
| The simulator's client for steps | **Easier outside storms.** A real node tries a hint or the likeliest leader, and never a random node, so the old client was wrong. |
| `a_hot_account_that_is_offered_far_more…` | Unrecorded. Its author changed its load and bounds after first committing it, and it now runs 2 s where it ran 4. It is new, so no earlier demand was lost. |
| `a_member_whose_disk_goes_back_is_told_of_the_clone_again` | Unrecorded. It mounts the old copy without asking the simulator's limit on faults. Its demands are the same. |
| `stream_fills_the_brief_search.py` | Rightly removed. It passed again, once. |
| The oracles of proposals, of replays, of statements and of forgotten writes | Each excuses only what the product now does by design. A second effect, or an effect after a refusal, still fails. |
| The rest | As strict, or stricter. The deleted tests went with what they tested. `hot_links.rs` is whole in `side_links.rs`. |

That reader then ran the whole suite, with 18 clusters at once where it allows itself 8, on a machine with ten to twenty times as much work as cores. Six tests failed.

| Test | Cause | Fix |
|---|---|---|
| `a_node_of_8_gib…serves_5_000_clients_at_once` | Clients that began together each opened a second connection 30 s later, to check the map, and filled the port. More threads for the test did not help. | The Rust client waits a random 15 to 30 s. The test is unchanged. It then passed in 13 s, which is too soon to show that this helps. |
| `a_client_may_follow_but_not_expire…` | A new, sound cluster found no time for a cut. By reading, its first connections took longer than the probe's 250 ms. | A node asks again for up to a second. The test is unchanged. |
| `it_is_repaired_even_if_only_the_target_of_that_retirement_is_left` | In two runs of seven the move ended with no recall. The test let snapshots go as soon as the disk was declared destroyed. The map could not record that until then, so the move raced the recall. | **The test is changed,** and no second reader has checked that. It lets the metadata group finish its own move first, and demands the recall before it lets snapshots go. Its other demands are the same. It passed 20 runs of 20. |
| `a_node_that_is_starved_of_cpu_gives_way_and_is_named` | Probably the crowding, since a node is named only if it is far later than all others. It failed again in one of two runs, at five times as much work as cores. | None |
| `readiness_waits_for_a_copy_that_is_under_way` | Writing its data alone took a minute. It passed twice with less crowding. | None |
| `the_promises_hold_through_a_rolling_restart_with_a_node_dead` | **Not established.** Two groups took no write for a minute after a node was stopped within 2 s of another's death, amid moves. No answer was wrong. It passed once with less crowding. | None |

| `it_is_repaired_even_if_only_the_target_of_that_retirement_is_left` | In two runs of seven the move ended with no recall. The test let snapshots go as soon as the disk was declared destroyed, and the rebalancer runs only every 300 ms. | **The test is changed,** and no second reader has checked that. It demands the recall before it lets them go. Its other demands are the same. |

## Proofs in chaos, and damaged cuts

- **Chaos gave each proof 2 s,** which a hot group outgrows in a long run. A proof may now last until the end of the wait that asks for it. Someone who did not write that change read it: the wait keeps its limit, and each verdict is the same.
- **The payment seeds damaged only about ten readings of cuts,** which is the least that their test demands. They now damage more, and the demand is unchanged. A second reader found that as strict.
- **The retirement tests' two new waits** were read by someone who did not write them. They only add demands.
- **`a_node_that_is_starved_of_cpu_gives_way_and_is_named` runs beside no other cluster.** It failed at load averages of 160 and more, where by the rule no node stands out. Its fault, limits and demands are the same.

## The last reading for version 0.3

A reader who had written none of it compared every Rust test's body with that of 79fb89a9, by a script, and read the differences. Forty tests had gone or been renamed
without being named above, and 77 more had changed. Six that were added later had gone too. Fixtures were read only where such a test led to them. The verdicts are model-labelled.

**Restored.** Each passes, with no change to the node.

| Test | What had been lost | Now |
|---|---|---|
| `a_commit_decodes_only_in_its_own_place`, `a_commit_is_found_among_wreckage` | They went with the old log, though the migration still reads it. | Both are back, for that reader. The new log has `a_whole_commit_counts_only_in_its_own_place` and `a_later_commit_is_found_beyond_wreckage`. |
| `no_names_make_two_transfers_one_or_strand_any` | It went with the two-step example. | It gives the same names to the client's `transfer`. No credit can be left owed any more. |
| `a_strangers_files_in_a_store_are_never_moved_or_deleted` | A stranger's `.raftlog`, the kind of file that the migration deletes | Back |
| `a_retirement_goes_on_waiting_while_the_node_with_the_shelved_copy_restarts` | The promise came back for unadopted groups, and its test did not. | Back, on disks of format 8 |
| `long_pauses_of_two_nodes_in_turn_leave_nothing_shelved` | 60 groups for 150 | 150 |
| The tests of `backup_busy.rs` | All had the 330 s that one large group needs. | The others have 55 s. |
| `a_full_disk_refuses_new_data_until_some_is_deleted` | The default memory | It runs with both sizes. |
| `put`, in the tests of full disks | It passed over two unknown outcomes on any machine. | It passes over none, unless the load average exceeds the cores. |
| The fixture `Uncompacted` | It ignored a malformed record. | It panics. |

**Read, and left.**

| Tests | Verdict |
|---|---|
| `a_node_that_is_starved_of_cpu_gives_way_and_is_named`, alone | As strict. It had demanded a name where the rule gives none. Its fault, waits and assertions are the same, and the load of other tests was never part of its staging. |
| Those of torn and missing commits in lanes, of spares, of the buffer as an ordered map, and of the samples of marks and of a snapshot's opening | Renamed. The samples of stored marks are unchanged. |
| Those of evidence, progress, digests, verdicts, caveats, landmarks, appointments and readings; of `keep-copy`'s warnings; of protocols 6 to 8 and earlier learners; of the two-step example; of hot jobs that bypass the poller | They went with their code. |
| The 77 others | All but the strangers' files follow a signature or a format, add a demand, or have a verdict above under another name. `all_shares_at_once_fit_whatever_memory_is_accepted` counts only as many spans as the planner allows, and has a larger cluster. |

**Still looser than it once was.**

| Test | Why it stays so |
|---|---|
| `the_rules_hold_under_any_commands` lets a drained node take a seat. | That bug is open, and its expected failure holds the old rule. |
| A sole voter's exempt steps, `check_cut` after two destroyed disks, the two tests of room that leave history out, and the ceilings of mail | The product's rule has changed. |
| The scripted nodes of the gateway and the client, and `put`, after a stall or under overload | The old demand is wrong just then. |
| No real node shows a voter overtaking queued moves. | Nothing holds moves up reliably any more. A unit test has the order. |
| The oracle of deposits in seeds with payments; the Python client's window across replies; memory at a start, counted in the store and not in a node | Not attempted. |

### Payments that all aborted

The load of `transaction_faults.rs` chose its fee's sign by the number of payments made. So once the account of fees was empty at an odd count, every later payment was rightly aborted, for ever.
The longer test of an upgrade met that in two runs of two. The second printed the state: 28,357 payments, and a balance of 0.

The sign now changes with each attempt. The accounts, amounts, floors, faults and waits are the same. Each abort's reason is now checked too, and each statement must hold just the acknowledged payments, at their times.
A second reader compared it with the old load, and found it stricter.

### The bound on a group's intents

`a_group_takes_only_so_many_intents_and_bytes_and_takes_more_once_one_ends` put all its intents in one account, which [no longer takes so many large ones](../124-ties.md). Each now has an account of its own, with a name of the same length.
Its counts and demands are the same. It injects no fault, and has had no second reader.

The same reader read the change that has the oracle of trust look at what a node hears when the word arrives, and not when it is sent. The old oracle was wrong, since the rule goes by the arrival.
The new one is as strict: a disk that is heard then is not excused, and neither is any disk by a stale word.

## The simulator's oracles for 0.3

Someone who did not write the first three changes read them, ran nothing, and accepted them.

| Oracle | Change or verdict |
|---|---|
| `check_cut` | **Stricter.** It excused any write to a group with two destroyed disks. It now excuses one only if that group reached its time by an entry that no survivor holds. |
| `feeds_its_consumers` | **It demands less** where two shares have no node in common, as in seed 220003119. Only `Now` carries ledger time between those. Elsewhere it is the same. |
| A last unadopted copy | The simulator no longer withholds a damaged one, which hid a real fault. An operator now accepts a sound one, as the product demands. |
| A sole voter may commit decisions and expiries | Unchanged. By reading, it hides no broken promise. Such a voter gives no vote and takes no client's write. A decision is undone only if that last disk goes back in time too. A transaction can then lose a leg, as by `recover` itself. |

### Gaps behind four syncs

Three tests in the store's `gaps.rs` hold four commits in flight. They took that number from the default, and waited in vain once [the default became three](../109-margin-on-16-cores.md).
They now ask for four. Their seeds, faults and demands are the same.

## Cursor files and times in other units

| Test | Change |
|---|---|
| `the_cursor_passes_no_line_that_a_pipes_reader_has_not_taken` | [A pipe is now refused](../bugs/304-cursor-passes-a-pipe.md). Its successor demands that, of a socket too, and then as before that the next run gives every line, and the third none. |
| `the_command_goes_on_from_its_cursor_file_after_a_kill` | Its runs write to files in place of pipes. It demands the same. |
| `a_client_may_follow_but_not_expire_and_bad_requests_are_told_apart` | It demanded that swapped bounds give an empty feed, which is [a bug](../bugs/307-year-taken-for-nanoseconds.md). It now demands a refusal. |
| The limits of a statement, and two steps of the conformance test | Their times were 5 to 9 ns, and are now real ones. |
| `assert_old_build_refuses` | The message that it looks for names both versions that the build runs. |
### Readings without a cut

A group that has any history is [no longer read without a cut](../bugs/300-old-backup-hides-history.md), unless the caller only inspects it.
`a_group_that_has_had_a_payment_is_copied_only_at_a_cut` demanded that such a reading succeeds after a plain write. As `a_group_that_has_any_history_is_copied_only_at_a_cut` it demands a refusal there, and all else as before.
The raw readings in `custody.rs`, `greed.rs` and `backup_unproved.rs` now set `inspects`, so that they still get the copy. Their demands are the same.

### The versions in a hello

`a_peer_that_also_speaks_other_versions_is_answered` and `a_peer_with_no_version_in_common_is_told_this_nodes_versions_and_is_not_heard` assumed that the build speaks only version 9. They now set their node to that, and demand the same bytes. `accept_link` now spells out versions 9 to 10.

### A cancelled write in the manager

`nothing_is_begun_for_a_caller_that_has_cancelled` looked for a deadline of 1, by which the manager used to tell the replica. It now looks at [the caller that goes with the request](../bugs/284-cancelled-payment-is-started.md). Three staged tests show that the replica obeys that.

### An audit of legs at different times

`an_audit_finds_just_the_payments_that_lack_a_leg_however_little_room_it_has` gave every second leg a later time, and demanded that the audit [overlooks that](../bugs/295-recover-drops-a-surviving-leg.md).
Its legs now share their times, but for one payment, which must be listed too. The three that lack a leg, and the capacities, are the same.
## Full disks without early expiry

[Want of room no longer expires anything](../135-expiry-needs-a-majority.md). The tests that counted on a delete or an overwrite to free a disk now begin with `history keep 1s`, as an operator would.
Their sizes, faults, timeouts and demands are the same. They have had no second reader.

| File | Tests |
|---|---|
| `full_disk.rs` | Those that use `fill_and_overwrite` or `fill_and_delete`, and the two whose names end in `is_emptied_by_deletes` |
| `space.rs` | `the_largest_account_is_refused_first_and_until_some_of_it_is_deleted` |
| `surrender.rs` | Both |
### A ledger time that is ahead

`writes_after_a_restore_have_later_times_whatever_the_new_clocks_show` and `a_payment_that_a_recovery_has_cost_a_leg_is_listed_and_the_revived_group_has_a_later_time` put one node an hour ahead with `GetHorizon`, which [now refuses that](../bugs/282-one-number-ends-ledger-time.md). They inject it as a fault, and demand the same.
The planted bugs `ceiling-forgotten`, `cut-asks-a-minority` and `refuse-writes-on-arrival` were written anew for the changed lines.
### Restore epochs outside a restore

`a_restore_says_so_if_an_epoch_that_was_written_by_hand_keeps_it_out`, and the simulator's `a_backup_beside_a_hot_account_restores_to_zero_and_now_is_later_though_a_node_dies`, wrote with a restore epoch
while no restore was under way, which [is now refused](../bugs/289-load-rewrites-a-live-past.md). Each now records the beginning of a restore first. Their faults and demands are the same.
`a_bookmark_that_was_made_too_late_does_not_let_a_restore_into_a_live_cluster` and `a_restore_overwrites_no_key_even_if_those_before_it_are_missing` name version 0.3.0 in their bookmarks, as the command still does.
The helper `interrupted_restore` watched a restore by exporting it, which is now refused. It scans for any key of the filling, and demands that a late one is still missing.

## Verdicts and exit codes

These have had no second reader.

| Test | Change |
|---|---|
| `a_replica_that_lags_on_a_live_node_is_counted` | Its syncs of 600 ms now [count against all the node's groups](../bugs/366-stop-beside-a-slow-disk.md). So it demands exactly one group in the leader's census, and that `/readyz` fails. Syncs of 400 ms were tried first, and made it unreliable. |
| `a_retirement_that_the_paused_rebalancer_holds_up_says_so` | It demanded that [a failed command takes effect](../bugs/363-failed-retire-takes-effect.md). It now demands the opposite, and then retires the node with `--no-wait`. |
| `rezone` in `zones.rs` | It waits for the zone in [its one spelling](../bugs/312-zone-spelling.md). |
| The check of `execute bob put e1` in `commands.rs` | It demands [exit code 2](../bugs/364-wrong-command-line-exits-1.md). |
### The feed after an expiry

`expiry_takes_plain_changes_in_time_and_payments_when_asked_and_leaves_no_gap` demanded a refusal from just before the time that was let go, though no change lay between. That is [bug 336](../bugs/336-feed-refused-though-nothing-expired.md).
It now demands one from just before the last change that was lost.
`one_short_stride_shows_that_a_minute_of_sparse_changes_needs_only_one_more` demanded the leap of [bug 331](../bugs/331-watermark-takes-no-steps.md). `a_minute_of_sparse_changes_takes_few_strides` pins the new count.

### Two more

`the_commands_pay_and_show_what_was_paid` demanded exit code 1 for a wrong command line, which was bug 364. It now demands 2.
`now_covers_every_answered_write_and_needs_a_majority` expects its failure through a client with a short timeout, since `now` retries.

### Relayed floors

`a_copy_of_the_survivor_waits_for_newcomers_that_only_it_has_promoted` cut two links so that the newcomers could not answer. They now can, through other nodes, so it also withholds the relayed questions. Its demands are the same.
## The present

This has had no second reader.

`two_of_five_have_a_present_without_the_others_and_get_it_back_after_an_outage` demanded that two restarted nodes follow their clocks while none of their replicas may speak.
That is [bug 380](../bugs/380-a-minority-moves-ledger-time.md), whose test shows those nodes just the same and demands the opposite. It now trusts their disks, and demands both a write and the true time within 11 s, where it allowed 65.

## Seeds that the simulator got wrong

These have had no second reader. [Entry 148](../148-four-seeds.md) has their traces.

| Seed | What was wrong | Change |
|---|---|---|
| 495001846 | The final audit demanded that each group's cut adds up to its sums. One group had never been adopted, so its sums rightly left out the data from 0.2. A real backup has a second copy confirm such a surplus (`backup/copies.rs`). | For such a group, the cut must exceed the sums by exactly the inherited records. That is as strict, and no group is skipped. |
| 640000106 | `disks_rightly_awaited` lets a move wait for a silent replica, unless that takes the place of an absent voter. It looked for that voter in every membership since the last seal. Here an earlier swap had dropped it, and all three voters ran. The leader rightly gives no running voter's place to a silent replica (`drops_absent` in `reconfigure.rs`). | The exception does not hold if the latest membership has voters to drop, and all of those run. This is looser in that case alone: the operator may then act. What is demanded of service is unchanged. |
| 402000782 | A lasting cut was drawn between node 5 and itself, and stopped its manager's steps to its own replica. A real node hands those over within its process. | No lasting cut stops such a step. The draws are the same. |
| 302000805, 320006828 | The oracle noted which disks a node heard when `trust-disks` was sent, and the node goes by those that it hears 50 µs later. In the first it got its map in between, so the oracle missed the word altogether. [This was mended before](simulator-for-0.3.md#seeds), in a commit that never landed. | It looks when the word arrives. A word for another boot still excuses nothing. |

A second reader, who wrote none of these, compared each with the product's code:

| Seed | Was the old one wrong? | Is the new one as strict as it can be? |
|---|---|---|
| 495001846 | Yes. A head's sums cover all only after an adoption (`Head::is_whole`). | Yes. It is still an equality, and the surplus is from the oracle's own record. |
| 640000106 | Yes. `next_step` looks only at the current voters. | It was not: one proposal that never committed could excuse the wait. Now the last committed membership and every proposal since must each drop only voters that run. The seed passes. |
| 402000782 | Yes. The node's driver hands such a step over without a link. | Yes. No demand has changed. |
| 302000805, 320006828 | Yes. The node waives the disks that are absent from its view as it handles the word. | Yes. It reads the view at that moment, for that boot alone. |

That reader changed one more, which has had no second reader. In seed 9402001194, on 1925a8c0, an inherited intent of an aborted attempt rightly ended by the commit of a resend. `legs.rs` then demanded the first attempt's leg of the home, whose copy had aborted it and had nothing of the resend.
A group is now excused only if it has not committed the attempt, and a log shows that very commit for a later attempt at the request. The later attempt's legs are demanded as before.
The oracle of ledger time demanded two clocks for any lead, also of a sole survivor, and failed seed 260000209. That node cannot tell a clock that is ahead from a long outage, after which it [must tell the time](../bugs/381-sole-survivor-has-no-present.md).
The oracle now excuses the error that a clock has while all its neighbours' disks are declared destroyed, and nothing else.
A second reader found that too wide, since it covered later jumps. It now covers one reading of a boot that keeps the metadata and has no present, and another only if that was far behind ledger time.
## Dates, durations and the last release

- `dates`, in the Python client's tests, demanded that a feed from a rounded date gives changes from before that date. That was [bug 429](../bugs/429-follow-begins-early.md), and it now demands that none comes.
- `every_usual_spelling_is_read` took a year for 365 days, which was [bug 449](../bugs/449-months-are-too-short.md).
- `unusable_files` ends by connecting with a badly joined `authority.crt` in place of a clean one, which other tests use.
- The roll from the last release failed once in its staging. It took a restarted node whose replica had no role yet for one without a replica, and asked for a move to it, which was rightly refused. It now waits for three holders.
- That roll has a new step, a backup beside a paused node. Its first limit of 55 s failed twice, and is now 220 s: the command may wait out its own timeout of 30 s for that node, as 0.3.0's does.

A second reader agreed, but that `dates` could no longer catch a feed that starts late. It now can.

## A cold scan

A second reader agreed, but noted that no balance is now in several runs.

`a_cold_scan_reads_only_the_runs_that_have_its_account` failed 2 runs of 60 on a crowded machine. A trace of its reads showed why: it wrote every balance three times, so a merge
replaced those files during the count, and the new one's filter had yet to be read. Each balance is now written once. The counts that it demands are the same.

## Lasting faults, and inodes

Both tests are new since 0.3.0. A second reader found the first stricter than before, and the second looser.

- Two rows of `lasting.rs` were expected to fail as a whole. They now pass without their repair, which is bug 451 and has an expected failure for the ring alone.
- The test of a disk with few inodes now deletes by a plain write, since the fix of [bug 411](../bugs/411-transaction-of-deletes-on-a-full-disk.md) was undone.

## Proxies that repeat calls, and listings

The expected failures of bugs 435 and 461 passed unchanged once those were fixed, and are replaced by tests in the suite.
`repeating_proxy.py` now shows bug 495. The tests of a fork and of an authority that is commented out have further cases, and lost none.

A second reader found the test of bug 461 weaker than its script, which had Python list 60 accounts of 20 groups on four nodes within 15 s.
`python_lists_the_accounts_of_every_group_beside_such_a_leader` lists 60 of 60 groups, in at most two tries of 5 s, and compares their names. It has had no second reader.
It failed 3 times of 3 on nodes without the fix. A first form, which tried for 55 s, passed on them.

## The oracle of legs, and retractions

Neither change has had a second reader.

- `legs.rs` is stricter in both of its excuses. A home that has nothing of an attempt excuses a leg only if that home was revived, and the leg's own group has not committed. A later attempt's commit excuses one only if every group that committed the earlier attempt was revived.
- The steps that a sole voter may commit now include the new `Retract`, which begins nothing.

## With [one interval for the present](../149-one-interval.md)

These have yet to be read by a second reader.

- `a_sole_survivor_follows_no_jump_of_its_clock` held a jump for 70 s, and its neighbour demanded that a correction be followed within 70 s. Only their sizes differ. The jump now lasts 59 s and returns, which is looser, and is what any cluster promises. The oracle excuses a sole survivor's clock once it has been wrong for a minute.
- The expected failure `so_is_one_whose_clock_goes_back_while_it_is_absent` compared a wall clock with the time from `Now`. Its replacement sends the leader a write, and judges the date.
- The simulator ended every round of expiry as partial, which hid [bug 473](../bugs/473-expiry-waits-after-a-jump.md). It now does so only if a group is still due.
## Full disks

These have had no second reader.

- `a_full_disk_takes_a_step_that_only_deletes_while_every_voter_has_headroom` was the expected failure of bug 411. Its last line demanded a refusal if one voter of three had no headroom,
  which was part of the fix that was undone: a plain delete goes on there. As `..._while_a_majority_has_headroom` it demands that the step goes on there too, and is refused if two have none.
- `expiry_empties_disks_on_which_deletes_have_taken_all_that_they_may` waited for writes to resume by writing 1 MB a try, of which the part that was taken filled the disks again
  ([bug 463](../bugs/463-expiry-frees-nothing-after-starvation.md)). Each try now first needs a tiny put in every account. The same large puts must then all succeed, in the same time.

## A node that no surviving map knows

In seed 9403002361, on cda496d2, a node joined and retired by two maps that a disaster then took. The simulated operator waited for that node for ever, and never gave `recover`.
It now goes on, and after a disaster such a node need not be in the map, but must not run. The seed passes on that commit with this change alone.

## Writes that overlap a call of `Now`

The simulator demanded that a write be dated after every time that `Now` had given when it was *proposed*. No leader can know of those if news takes longer to reach it than `Now` waits ([bug 548](../bugs/548-slow-links-give-no-lease.md)).
It now goes by when the replica first took that request from its mailbox. That excuses more, but only writes that were sent before `Now` replied, which the old check also let have an earlier date if they were proposed at once.
The expected failure of bug 382 still trips it.

## The oracle of legs, and attempts that end by another's commit

After `cluster recover`, an aborted attempt may be resolved by the commit of another at the same request. The oracle excused its missing legs only if that other was a later attempt ([bug 559](../bugs/559-a-leg-is-lost-in-a-disaster.md)).
It now excuses them only if the other's commit was logged first. A second reader accepted that, for these reasons:

- A trace can find only a commit that some group has applied, and ledger time rises along that path. So the real commit is the first.
- Of the attempts with one commit, the first is now never excused. Before, a later stand-in could excuse the real one, so this is stricter there.
- The other conditions are unchanged: the group did not commit that attempt itself, and every group that did was revived. A leg that is made twice still fails.
- If two commits were logged with one time, neither is excused. That could raise a false alarm, but hides nothing.

## Ties of very many legs

The expected failure `so_can_very_many_small_ones` demanded that no page be too large for one request. [The tests of bug 485](../bugs/485-page-of-ties-cannot-be-restored.md) replace it, and demand that such a page is restored whole.

## Writes that abort

The expected failure `writes_that_read_much_and_then_abort_are_paced_by_what_they_read` demanded that deletes which abort be held back for what they read.
[The test of bug 479](../bugs/479-aborted-deletes-read-much.md) sends the same writes to copies with nothing cached, and demands that no copy reads the value even once.
The old demand stays for writes that get the value, as the expected failure of [bug 533](../bugs/533-aborted-gets-are-not-paced.md).
## The oracle of dates, and a boot that cannot serve

After seed 170000349, a draft excused the clocks that a boot hears whenever they are most of all, even if it can serve no group. A second reader turned that down, and the oracle is as it was.
An excuse lasts for the whole run, so that one covered [bug 546](../bugs/546-a-slow-clock-misdates-a-staggered-start.md): seed 174000300 passed with it, and without the fix.
Both seeds now pass with the strict oracle. The first failure of 170000349 could not be replayed, so its cause is not known.

## Deleting transactions and the cluster version

`a_full_disk_takes_a_step_that_only_deletes_while_a_majority_has_headroom` and its neighbour for many intents now set cluster version 10, which that rule waits for since bug 482. Their assertions are unchanged.

## Version 0.4

These are the changes from 9c258c6e, the last release, to dc1903ce. The verdicts are a model's reading of that difference and of the code around it. The model wrote none of the changes, and nothing was run.
Figures from runs are the authors'. Seven changes are weaker than they have to be, and three tests can fail by chance. The tables describe the tests as they were read. Since then:

- The tests of the hot account and of leaving a core are strict again, and the sale through a holder's death runs alone. The test of the purge deadline turned out not to race.
- The two old stagings of expiry are back, and pass since bugs 750 and 751 were fixed.
- The four weaker oracles are strict again.
- Three later changes have had [a second reading](#three-later-changes).

### Time in the simulator

The intended change is [the three rules of time](../165-three-rules-of-time.md).

| Change | Verdict |
|---|---|
| An entry that is dated before a time from `Now` may be logged, but must never commit. Before, it could not be logged. | It is justified, since order now rests on Raft and not on leases. `Now` is also followed in more seeds, and a staged test demands that such an entry does arise. |
| Ledger time is bounded by most of the metadata group's clocks, and not by any two clocks or most of the cluster's. | It is justified, since those clocks now decide. The bound now holds in every seed, and several excuses are gone. |
| Every error of a sole survivor's clock is excused at once. Before, a later error had to last a minute. | **It is weaker.** Only one staged test would notice a survivor that follows a short jump. The oracle should count a later error only once it has lasted. |
| Other nodes may judge deadlines by a sole survivor's clock. | It is justified, since that clock is then the cluster's. |
| A group is owed no service if none of its nodes has the clock or reaches most of the metadata group. | **It is weaker.** The excuse is intended for a cold start, but it asks the node whether it has the clock. One that wrongly loses the clock, or fails to inherit it, excuses itself. The simulator should remember that a boot has had it. |
| Clients no longer name the time of a plain read if it lies among the times of other units. | **It is weaker.** It was changed for a leap in seed 203000615, but applies in every seed, so a read that gives a time in the wrong unit passes. It should apply only after a leap. |
| Two nodes that start by themselves, and two of five after an outage, must guess no time and must recover with a third. | It is justified, since a cold start no longer guesses. Both halves are asserted. |
| A new cluster's first write has 25 s and not 15 s. | It is justified for the same reason, since the cut lasts 20 s. The oracle still judges the date. |
| Clocks that started far behind, and a sole survivor's, are followed after a minute and not at once. | It is justified, since every lasting step now takes a minute. An expected failure became an ordinary case. |
| Three tests of two halves of four nodes became two. | It is justified, since four nodes have three voters and cannot tie. The refusal to serve and its reason are still asserted. |
| Two tests of changes that were dated too early became one, in which all clocks resume late. | It is justified, since two nodes no longer guess. The case of a restart stays, and has less time. |
| Expiry has 20 s more once the metadata group has a leader again. | It is justified, since only the time with a leader counts towards age. The 20 s are the time for which history is kept. |
| One test of expiry waits 70 s after a jump has returned, and not 5 s. Another's jump lasts 55 s, and not 126 s. | **It is weaker.** Both now avoid the case that they staged: a write just after a jump that was followed, and expiry during such a jump. History that then outstays its time would pass. The old stagings should stay, as expected failures if need be. |
| The frozen leader's test, the test of `status` behind slow links and the seeds of bug 558 are no longer expected failures. | They are stricter, and each has more cases. |
| The test of passing over a silent node is deleted. | Its subject, cluster version 9, is gone. |
| The tests of clocks in `liveness` and the test of stored doubtful dates are deleted. The crate `time` has new tests, and two that moved from `transactions`. | Their subject is gone. The moved tests assert the same. The old random mix of delays, pauses and restarts has no successor but the simulator's seeds. |
| The planted bugs `age-misdated-changes`, `date-without-lease` and `expire-by-own-clock` are deleted. | Their code is gone, and new planted bugs cover each of the three rules. |
| Half of the seeds with wrong clocks have drift, and the seeds of aging must reach marks. | That is stricter. |

### Payments in the simulator

The intended change is [standing prepares](../210-standing-prepares.md).

| Change | Verdict |
|---|---|
| Two thirds of the seeds with payments use standing prepares and a workload of sales. | It is justified, and the seeds must reach eight new counts. The older path has fewer seeds to itself. A seed that was pinned for a bug may have changed its course, and then no longer shows that bug. |
| The books are not checked if a group that has logged such a payment has no copy left. | **It is weaker.** The loss is an accepted limit, but all checks of order, reads and feeds go with it, even if every payment had aborted or been deposited. It should apply only if a committed payment's credit is missing. |
| `Deposit`, `Seal` and `Collect` count as steps that begin nothing. Announcements are not shown to the oracle of consensus. | It is justified. They are all new, the steps only finish work, and the announcements belong to no group. |
| The simulated operator's expiry waits for the watermark in seeds with standing prepares. | It is justified, since the server now waits too. The simulator takes the watermark from its oracle, so it does not test the server's own wait. |
| The oracle of legs excuses an attempt only if another's commit was logged first. | It is justified by bug 559, for [the reasons above](#the-oracle-of-legs-and-attempts-that-end-by-anothers-commit). |
| The oracle checks each credit, demands that no prepare is left at rest, and demands `delta_sum`. | That is stricter. |
| The test of a hot account that is offered too much judges the mean of eight seeds, and not one seed. | **It is weaker.** One seed was too noisy for the floor, but now two seeds could take nothing and it would pass. Each seed should also have a floor, such as 200. |
| A cut's reading goes wrong 60% of the time, and not 20%, in a seed with damage in transit. | It is as strict. Sales had made cuts rarer, so the fault is injected more often, and the demand is unchanged. |
| A new test of a payment's date puts the shop half a term ahead, and not for ever ahead. | It is justified, since a group now refuses an opening that is over a term old. Its assertions are unchanged. |
| The test of `recover` after a leap has a second case, and the tag of a relayed note is 26. | The first is stricter, and the second follows the wire. |

### Versions

The intended change is that [no old peer is supported](../161-no-old-peers.md).

| Change | Verdict |
|---|---|
| Three staged tests and one test of the map that ran at cluster version 9 are deleted. The test of a leap runs at one version, and a full disk's test keeps only its second half. | Their subject is gone. Two of them alone caught a planted bug. A direct assertion on the vote now stands for one, though its patch was not run against it, and the ledger's sample for the other. |
| The replica's fixture runs at the current version. | It is as strict, and tests what is shipped. |
| The rolling upgrade from 0.3.0 and two backups of nodes of 0.3.0 are deleted. | Their subject is gone. Four tests of a stop and a start replace them, with the same checks of payments, the feed and the copies. |
| The test of the disks of 0.3.0 has no `cluster upgrade`. | It is stricter, since it also audits, pays from each payer and compares all copies. |
| A node with a bad head must name it, where it had to be silent. | It is justified, since the silence was for callers of 0.3.0. The exact group is asserted. |
| Numbers of versions and formats, and the samples of the wire, have moved on. | They are as strict. Versions on both sides are still refused. |

### Everything else

| Change | Verdict |
|---|---|
| The control plane's harness excuses a retired view that removes a replica under the same map. | It is justified by [bug 500](../bugs/500-retired-node-reads-the-map.md). A direct test holds back the replicas' answers for 30 s, and the node's word must not reach the map meanwhile. |
| Three tests of a series of backups use `owners/N`. In one, the real cluster's backup begins before the drill takes over. | It is justified by [bug 577](../bugs/577-replaced-cluster-takes-the-series-back.md). They demand the same refusals, and new tests try the other orders. |
| The expected failures of bugs 485, 500, 553, 559 and 577 must now pass. The scripts of bugs 495 and 502 became black-box tests. | They are as strict or stricter. |
| The client port's tests allow writes without ids. `chaos`, the verifier and the outside clients mark their connections as direct. | It is justified, since such writes are now refused by default. Three new tests cover the default. |
| Commands that overdraw have `--no-floor`, and bare dates have a time of day. | It is justified by the new defaults, whose refusals are tested. |
| A write that must expire by age also deletes a key, in the simulator and in three black-box tests. | It is justified, since a change that only makes keys is now spared. That rule has its own tests. |
| Alerts are expected with `job`, and `cluster_info` with its label. | They are as strict, and there are more cases. |
| A slow log counts as stalled after three and a half syncs, and not three. | It is justified by [bug 611](../bugs/611-a-slow-log-was-taken-to-have-stalled.md). The product's limit moved, and the test checks both sides of it. |
| The old reclaimer's test is deleted. | Its subject is gone. The budget, the limit on spares and a full disk are tested in its place. |
| The fault injector damages the last number of a copy that has no entry. | It is as strict. Without that it would damage nothing. |
| One test of the poller is deleted, and three of append links became four of lane links. Tests of mailboxes, tables and the beat follow their new rules. | It is justified by [lanes](../201-lanes.md). One test lost a loop of retries, and is stricter. |
| A received entry must hold one allocation of at most its size and 144 bytes, and not exactly its size. | It is justified, since the count of references now shares that allocation. An entry that kept its frame alive would still fail. |
| A thread that leaves its core may also give up the disk's, and the test no longer asks which core it left. | **It is weaker.** The allowance is intended, but a thread that avoided the wrong core would pass. The test should pin the thread first, and demand that this core is given up. |
| Three tests of capacity run alone, and a test that skips itself fails in CI. | The first is [justified](../162-capacity-tests-run-alone.md), and keeps every limit. The second is stricter. |
| The ceilings of a posting are lower, and a payment has its own. `storm-full` has a further load and a further promise. | They are stricter than in the last release. The new ceiling on a payment's bytes rose by 2% when the counted nodes gained a holder of standing prepares. |
| The harness of payments has a second shape. Other tests follow new names and types, or only gain assertions. | They are as strict. |

### Tests that can fail by chance

| Test | Why, and the remedy |
|---|---|
| `files_are_rewritten_a_few_at_a_time_and_only_in_the_second_half` | It counts the files that each call rewrites, while the store's own thread makes the same call at its start and every 5 s. The test should keep that thread out. |
| `payments_under_standing_prepares_stay_whole_when_their_holder_is_killed` | It needs 32 credits through one node within 400 ms, which a crowded machine may not give. It should run alone. |
| `every_kind_of_request_to_a_hot_account_succeeds_at_any_pace` | It is unchanged, and gives the same result in each run. But it passed only by the luck of its seed, as bug 611 records, so any change can flip it. The product needs the remedy. |

### What was mended afterwards

- Both stagings of expiry after a jump are back. They failed, and pass since the fixes of bugs [750](../bugs/750-dates-stay-ahead-after-a-return.md) and [751](../bugs/751-a-mark-follows-a-jump.md).
- Each seed of the hot account has a floor of 200, and the thread that leaves its core is pinned to it first.
- The test whose holder is killed runs alone.
- The test of a hot account at any pace is unchanged, and its body passes on 36 seeds since [bug 761](../bugs/761-requests-starve-on-slow-disks.md) was fixed.
- The test of rewritten files needed no change. It opens the store's state without starting its threads, which the reading had missed.
- The simulator remembers that a boot has had the clock, and owes service to a node that reaches one that has. It voids the books only for a missing or expired credit, allows no undated read ([bug 760](../bugs/760-a-read-tells-a-counted-time.md)), and lets a sole survivor follow only a step that has lasted.

### Three later changes

A model that wrote none of them read these. Each was a little weaker than it had to be, and was tightened.

| Change | Was it wrong? | As strict? |
|---|---|---|
| A payer's group counts as lost once two of its disks are destroyed and no running node has a copy. 750df8d9 | Yes. A repair may list a new, empty replica, and the product passes such a group over (seed 9400000144). | **No.** A copy on a node that was down also passed for none. Each replica that is left must now be on a running node, as the product demands. |
| With right clocks, ledger time may lead by a nanosecond for each byte of a burst of entries. bc5bb0e9 | Yes. A node that hears an entry rises by its length, and the next entry begins there, so the bytes of all groups add up. | **No.** The bytes came on top of the old millisecond. The bound is now the greater of that millisecond, and the bytes with 100 µs more. |
| A cut's reading goes wrong in 60% of the tries in seeds with damage in transit, and not 20%. 19efb821 | Yes. Sales had made cuts rarer, so the fault was seldom reached. No assertion changed. | **Not quite.** Only half as many rounds had a sound reading, so fewer backups were finished and checked. A round now has three tries in such seeds, which brings 78% against the old 80%. |

The fix of [bug 705](../bugs/705-revived-payer-debits-alone.md) changed the oracles in three ways. A revived payer no longer excuses a missing credit, which is stricter.
The steps of a reconciliation may commit on a revived group's one disk, as deposits may. The record of a late credit does not count as unfinished work.

## Rules, five replicas and reads at a mark

These are the changes from 8ab7dc04 to 33aa0e09. The verdicts are a model's reading of that difference and of the code around it. The model wrote none of the changes, and nothing was run.
Figures from runs are the authors'. None hid a breach of safety. Seven are weaker, and are marked. The planted bugs that were refitted were not read, nor were the changes to the model of recovery, beyond its list of searches.

### Ceilings

| Change | Verdict |
|---|---|
| A payment may take 775,000 instructions, and not 726,000. ba9994c4 | **It is weaker,** by 7%. The count rose from 705,000 to 752,500, and the ceiling followed with the same margin. [Rules and holds](../230-rules-and-holds.md) were measured at 0.2%, so most of the rise is not traced. A posting's ceiling stands. |
| A payment may allocate 101,000 bytes, and not 96,500. A sale may allocate 18,000, and not 16,500. cd55f81a | **It is weaker,** by 5% and 9%. Requests now carry their callers, so this is the price of a feature. The ceilings on the number of allocations stand. |
| A sale between accounts with rules may take 10% more turns, messages and log writes than one without, and not 2%. 6b129e86 | **It is weaker** than when it was written in f4557b44, and no reason is recorded. It still catches a sale that takes two phases, which costs over three times as much. It could miss one sale in forty doing so. |
| A sale's ceiling on turns in the apply pool fell from 0.06 to 0.046. | It is stricter. |
| An idle mailbox may take 80 bytes, and not 56. 2e6cfb1b | **It is weaker,** by design, since the queue is now held in place. That is about 6 MB for each table of 240,000 mailboxes. It must still hold no buffer. |

### The simulator

| Change | Verdict |
|---|---|
| No undated time is excused. A revived payer no longer excuses a missing credit, and a late credit counts towards a double one. A lost payer voids the books only if a credit is missing. | They are stricter. A revived payer's credit is still excused if the payee has no copy left, or its history has expired, and the product can do no better there. |
| A reconciliation may commit on a revived group's one disk, and the record of a late credit is no unfinished work. | They are justified by [late credits](../260-late-credits.md). Each names just that step or that key. |
| The check of credits leaves out the legs of groups that have voted. | It is as strict, since the check of legs takes such a payment for its home's vote and decision. |
| A group is owed service by the newest map among the nodes that reach each other, and not by the newest anywhere. 9278e08c | It is justified, since no node can go by a map that only dead nodes have. A node that can inherit the clock is now owed service too, and one that has had the clock must keep it. |
| The model of a leg takes rules, and the time of its vote. The last scan of an account has no limit of 100. | It is as strict for legs without rules, and each change's parties are compared too. |
| Two disks of a group of five may be at fault together. The checks of health, waits and disasters count by the number of replicas. | They are the same for three. But the check of a surrendered copy still asks for two other holders, and is excused by one fault. Among five the product asks for four, so that check would miss a mistake there. |
| Seeds with standing prepares also read the busy account, give half of the second payees a floor, and deposit every 40 ms more often. Every fifth seed has one permit of each kind. | They are justified, since they reach the new paths. Every count that was demanded still is, with three more, and no permit may be left out. A pinned seed of those kinds may no longer take the course that it was pinned for. |
| A round of expiry takes a newer threshold while it is under way. | It is justified, since the simulator had dropped that threshold. A real node ends its round first, so it may expire a change one round later than the simulator does. |
| Seeds with damage in transit try a cut three times. Each sound cut is compared with a survey. | They are stricter. |
| Three expected failures of bugs 750 and 751 must now pass. | They are stricter, and otherwise unchanged. |
| A plain read or scan of a busy account must not end its standing prepares, where it had to. | It is justified by [the pause](../280-pause-for-reads.md). The other six cases, the limits on time and the check of the books stand. |
| The test of a sweep after a power cut brings ledger time up to date by hand. 8c3117e1 | It is justified, since a new leader's prune must not do that ([bug 751](../bugs/751-a-mark-follows-a-jump.md)). It now shows only the best case, in which a write precedes all elections. |
| The test of a read that meets a waiting `Resolve` is deleted. 33aa0e09 | Its subject is gone, since [none waits](../bugs/801-shared-resolves-outlast-expiry.md). The black-box test that found that bug is unchanged. |

### Everything else

| Change | Verdict |
|---|---|
| `chaos` takes a move that ends as `ABORTED` for final, on at most four nodes with three replicas, or seven with five. 3d2d30b7 | **It is weaker.** The old test was wrong, since the manual allows that end once the target is dead. But nothing checks that it was, and from then on any replica may return unasked. Seven nodes are the default for five replicas, and one test with three replicas has four nodes. It should demand that the target has been given up on. |
| The four saved cases of the planner's test of full disks were deleted. 3d2d30b7 | **It was weaker,** by accident. afde0474 has brought them back. |
| The test of how many handovers may be under way follows their permits. da187c82 | **It is slightly weaker.** Its figures for handing back stand, and it has two more. But nothing pins the 857 of a node that is stopping any more. |
| The unit test of a listing's page whose time is up is deleted. | Its subject is gone. The black-box test in which all pages are late still demands progress, and every account once. |
| Lanes close by their mean wait, so one slow interval need no longer keep one open. | It is justified, since the rule changed. Both sides of the new rule are tested, and a stall must weigh less than before. |
| The test of a cold scan keeps its balances in one run, so that no merge is due. 054369ee | It is justified. Entries and history still lie in three runs, and the counts of reads are the same. |
| A repeated transfer must give the first one's time, where it had to give none. | It is stricter. Of eight that race, exactly one must pay, at the time that a lookup finds. |
| The guide's test of holds uses the servers' holds, and not a recipe. | Its subject is gone. Captures still race with voids, and a capture after the expiry is declined. The race with an expiry has moved to the simulator and to `chaos`. |
| The test of access has a tenant, who may make eight calls. | It is as strict. The other roles gain only the two new calls. |
| The expected failure of bug 533 must now pass. | It is stricter. |
| A backup has the third format, TypeScript has its own mark, a note's sample has the count of replicas, and the chart is checked with a witness. | They are as strict. The chart's default, which has no witness, is no longer what that check renders. |
| Half of the planner's large random clusters have five replicas. `chaos` and the verifier also pay between accounts with rules. | They check more. Clusters of three get fewer of the planner's cases in each run. |
| Other tests follow new fields and names. No existing benchmark's promise or aim has changed. | They are as strict. |

Afterwards, the mover of `chaos` was made as strict as before for three replicas. With five it still takes any `ABORTED` move of a small cluster as final, and does not check that the target had died.

The fix of bug 840 lets the simulator's check of legs count a late credit, but only for a payment whose payer was revived. A second reading found that justified: exactly one credit is still demanded in all.

The test of a damaged learner ([bug 792](../bugs/792-learner-test-timed-out.md)) now waits until the learner's copy equals the leader's before it damages it. It demands the same three things afterwards.
### Moves in blocks

`scattered_moves_stop_at_as_many_spans_as_a_node_has_memory_for` demanded that one of 31 large scattered moves is refused, and [those now succeed](../332-moves-in-blocks.md).
`scattered_moves_go_on_within_as_many_spans_as_a_node_has_memory_for` replaces it. A second, model-made reading compared them.

| The old test demanded | The new one |
|---|---|
| Moves never take the map beyond its limit. | It demands the same after the same 31 moves. It had made only 30. |
| A move that would is refused, and not long before the limit. | It fills the map with moves that have finished in part, and demands the same refusal. No move may be refused before. |
| A group that has been moved can be moved back on a full map. | It demands the same, of a map that is beyond the limit. |

It also checks which groups a move takes along, and which it reports. So it is as strict.

## Late legs

| Change | Why |
|---|---|
| `no_voter_is_credited_late_if_another_voters_debit_has_been_undone` is now `a_voters_debit_is_made_too_though_it_has_been_undone`. It demands both legs where it demanded neither, and no longer skips the check of legs. | It had pinned half of [bug 900](../bugs/900-revived-decision-loses-its-legs.md). |
| The check of legs allows a late leg only if a reconciliation in the home's log covers that decision, where any revival of the home was enough. It then allows any kind of leg, where it allowed only credits. | That is the fix of bug 900. |
| For such a decision it demands every leg once, even where the vote is lost. A missing leg is excused if it has a condition and no add, if an earlier attempt has made it, or if either group has no copy left. | The demand is new. The excuses are the cases in which the product makes no late leg. The last did not excuse a voted leg before. |
| A leg may be missing at its attempt's time if a revived home has lost that attempt, and the account has the credit of a payment of the same request that the home has kept. | That is the fix of bug 762. The check of credits still demands exactly one. |
| Each seed with payments that recovers from its disaster ends with a repair, after which its money must sum to zero unless history has expired. | It is new. It runs after all other checks, so no seed changes its course for it. |

## A second reading of the changes since 38db32a7

This reading is model-made, by a model that wrote none of these changes. For the commits that only rename, a script compared the tokens of each test and of the simulator, with names, strings and comments left out.
No number, operator or assertion differed. It would not see one name or string put for another. No commit lowered the number of tests, and none ignores another.

| Change | Verdict |
|---|---|
| The test of bug 792 waits for the learner's copy before it damages it. 0a0e8609 | It is as strict. It counts snapshots from a later moment, so an earlier one can no longer satisfy it. Its one wait is now two, each with the usual limit against a hang. |
| The planner's test of scattered moves makes 31 moves, and not 30. 8f4af0ec | That is right, since the old test made one and then up to 30. |
| The same test moved back one group on a full map, where the old one moved back a whole scattered move. 247d2d29 | **It was weaker.** It now does both, and passes. It still puts no bound on how far moves that finish take the map beyond its limit, and neither did the old one. |
| The check of legs allows any leg of a reconciled decision at a later time. fcf84678 | It is justified by bug 900, and a leg that is made twice still fails. It is looser for legs that are no credits, and stricter in demanding a reconciliation and in covering lost votes. |
| That check excuses a missing leg of a reconciled decision if either group is lost, if an earlier attempt has made it, or if it has a condition and no add. | **It is weaker** for voted legs, but these are the cases in which the product promises no leg. The last excuse does not ask whether the condition had failed, so only tests outside this check can see such a leg wrongly dropped. An earlier change that has expired counts as made. |
| That check excuses a leg whose account has the credit of another attempt, which the revived home has kept. a2609b9d | It is justified by bug 762. It applies only if the home was revived and has lost this attempt. |
| The test of a voter's debit demands both legs, where it demanded neither. | It is stricter, since it now runs the check of legs too. |
| The check of the audit and the reading of statements were divided into smaller functions. 43baeafc | They demand the same. The repair that follows them is not held to a sum of zero in any seed in which a transaction's history has expired. |
| The seeds from 9,490 million ask the home last. | No pinned seed lies among them. |
| The long checks share half of their seeds among 20 kinds, and not 13. 2134be27 | They cover more, and give each earlier kind a third fewer seeds. The kind from 9,490 million is not among them. |
| A stream that exceeds the feed's memory runs alone, where it was refused. 2c4a2a78 | The promise changed, and the test is newer than 38db32a7. It still demands a refusal, now of a second stream. |
| The test of 0.3.1's moves waits for them to end, where it demanded that at once. 518db318 | It is newer than 38db32a7, and a node may hear of its removal just after the cluster has settled. It still demands that all end. |
| The crashes of the migration's test became a function, and other tests follow new fields and one new call. | They are as strict. |

## After the planted bugs of 0.4

| Change | Why |
|---|---|
| `demand_no_handover` also demands that no node begins to limp. Its durations, seeds and earlier assertion are the same. | It had [overlooked that](../bugs/945-tests-overlook-a-limping-node.md). It is stricter. |
| The planted bug `refuse-writes-on-arrival` lets the steps that end a payment pass, as the product does. | It had been [caught for refusing those](planted-bugs.md), and not for its bug. |
| The planted bug `intent-follows-unconfirmed-credit` is now the ledger's. | A new test of the ledger catches it. The simulator's test does too. |

A second, model-made reading compared `demand_no_handover` with that of 38db32a7, and found it stricter. It stops early only to fail, and otherwise runs for the whole duration, rounded up to 10 ms, before the same assertion.
The new demand looks every 10 ms, and leaves out nodes that limp when it begins. Elections for other reasons are still not counted.

## The Python client's test of the map's pages

A second, model-made reading of 7cbd42ad, the fix of [bug 936](../bugs/936-test-of-map-pages-rested-on-a-draw.md), found it **as strict**. The reading ran nothing.

- The test was wrong. A client that lacks a page asks a set of nodes drawn at random, and need not fetch the page while those are right. The old wait took that for a fetched page.
- The new wait demands the old condition and the page too. A page of the earlier version cannot satisfy it, since every group's nodes differ between the two.
- The assertions, the steps and the limits of 50 and 55 s are the same. A client that never fetches the page now fails at the limit, and one that fetches other pages still fails the last assertion.
- The wait itself tells the client to doubt the page, as the old one did unless the draw was lucky. So neither shows that a redirect alone makes the client fetch a page that has moved.

## The sole survivor's clock

Three staged tests demanded that a sole survivor's ledger time follow its own clock, which is the cause of [bug 955](../bugs/955-old-map-trusts-the-survivors-clock.md).
They were `a_sole_survivor_follows_no_jump_of_its_clock_that_lasts_under_a_minute` and the two `a_sole_survivor_follows_the_correction_of_a_clock_…`. Two tests in `staged/clock_voters.rs` replace them.

- A survivor that has kept running must keep the true time through a jump of any length, where 59 s were demanded.
- One that has restarted, with the same errors as before and also a year ahead, must have no write time and must answer reads. Once its replacements run, all must have the true time, though its clock is never corrected.
- No longer demanded is that a restarted survivor's ledger time advances while it is alone.

The black-box test `a_sole_survivor_that_has_restarted_has_a_present` demanded just that. `a_sole_survivor_that_restarts_a_year_ahead_serves_reads_and_misdates_no_later_write` replaces it.
After the same two restarts it demands a read, a statement, an export, a backup and a time from `Now` that is not ahead. Once the other nodes run, it demands a write with the true date.

The oracles lost their excuses for a sole survivor's clock, and count five or three voters as the product does.

A second, model-made reading of a886f72d accepts these replacements. The old tests demanded the very rule that misdated writes. The new ones demand the true time in more cases,
and both oracles have lost their excuse for a sole survivor. The one demand that is gone is the stated price, and it concerns a refusal and no answer.

## The independent check's dates, and its wait

A model that had written none of [that check](independent-check-0.4.md#the-third-run-which-printed-broken) made these changes. A second, model-made reading of 35a324e0 accepts both.
The allowance reaches only writes that were open at such a start, and an exit still breaks its promise.

| Change | Why it is as strict |
|---|---|
| A write may be dated ahead by 3 s plus the clocks' error, if all nodes started with clocks that were ahead after it was sent and before it was answered. | The test was wrong, since that is [the promise](../../docs/guarantees.md#dates). The same writes are judged as before. One that was answered before the start gets no allowance, and nor does a date that is behind. A lasting step of the clocks gives none either. |
| While `cluster wait` runs, the rig starts any node that has exited. | The exit is recorded as before, and breaks the promise about processes. The limits of 90 s are the same. The cluster then meets further faults, where it used to wait in vain for three minutes. |

Three new lies are planted, and each was caught: a date that is further ahead than the clocks allow, one that is ahead before the start, and one that is behind.
In the same record, a write that was made 6 s ahead broke the promise, and no longer did once it spanned a start with clocks 4 s ahead. The record of the third run was not judged again, as it lacks the new row.
A node that was killed 2 s into a wait was started again and reported, and the wait ended after 6 s.

## The rounds of chaos's wait

For [bug 960](../bugs/960-four-rounds-of-verification-outlast-the-wait.md), the timeline gets a line for each round, and for each damaged copy that is gone. A round's failure names each copy's standing, finding and index, and no longer its whole report.
The limits, the calls and the verdicts are the same.

## Service by two restarted nodes of five

After [the number of voting clocks was fixed](../370-a-fixed-number-of-clocks.md), seeds 173003764, 303003814 and 303003888 failed with "has a connected majority, and does not serve".
A print of each node's map and clock showed the same in all three. The cluster had five or six nodes that were not retired, and its metadata group had shrunk to three. Two of its members reached only each other, and neither had had the cluster clock since it started.

Those two cannot tell their state from that in which theirs are the two wrong clocks, so refusing writes is what the guarantee demands. `two_nodes_of_five_start_the_clock_once_a_third_runs_on_an_empty_disk` demands it too.
The oracle's `can_date` now excuses a node that has no clock and can inherit none, if it reaches fewer than three nodes, itself included, of five or more. With any third node in reach, service is owed as before.

A second, model-made reading of 7ebb70eb accepts this, from the code alone. The excuse is the refusal that [the guarantees](../../docs/guarantees.md#dates) demand, and it touches no check of answers.
A node that has had the clock, or can inherit it, still owes service, and so does the metadata group. The third node must be awake and linked both ways to count, as the members must.
Another model-made reading accepts it too, and notes that the oracle is weaker than before by exactly that refusal.

## The quiet of an upgraded cluster

`an_upgraded_cluster_is_as_quiet_as_before` counted the metadata group's requests for a minute before and after an upgrade, and allowed three more. Each of three members makes one a second, so a minute holds 177 to 183 by its phase alone.
The first minute held 177, which left no allowance. [Entry 420](../420-a-returning-zone.md) let a round begin sooner, and the second minute then held 181, with the extra request in its first second.

The test now counts for ten minutes each time, and allows six more. So it tolerates 0.6 lasting requests a minute where the old one was written to tolerate three, but three more in a single burst.

A second, model-made reading of a61e5ee4 accepts this. Either span can gain or lose one round for each of three members, so six is the least allowance that does not rest on the phase.
The test is there to catch a lasting request, and now catches a rarer one.

## Changes that had no entry

[A model-made reading](reading-the-last-changes-of-0.4.md), by a model that made none of these changes, found them without an entry here. None is in a test of faults.

| Change | Verdict |
|---|---|
| `restored_history_is_doubtful_through_its_last_change_even_if_that_had_no_deadline` was replaced. 6b6e626f | It is stricter. The old test read a field that is gone, and the new one shows that the repair leaves the balance alone. |
| `harm_that_outlasts_a_pause_is_only_half_excused_on_a_host_that_was_fast` has a p99 of 8 ms, and not 11. It allows one more step of the share. 3418e420 | The rule changed for a p99 above 10 ms, and a new test demands a far lower share there. The further step makes the old test **a little looser.** |
| The test of harmful transfers reaches the share of 0.3 at 8 ms, and not at 50. 3418e420 | The rule changed, and a new test demands a lower share at 50 ms. |
| The ceiling on a posting's instructions rose from 85,000 to 88,000. 9ffb7cb9 | **It is weaker.** It admits a slowdown that [was not won back](../391-a-flat-profile.md). |

## A lost payer behind a waiting intent

For [bug 1011](../bugs/1011-oracle-overlooks-a-lost-payer.md), `note_lost_payers` finds one more case of a payment that was lost with its payer's last copy.
The payer's group must have no copy left, the payee's statement must not be final, the payee's group must not have voted, and no deposit in its log may have brought the credit.
The same loss was already excused when the statement was final. The checks that no credit is made twice, and that none is lost while its payer has a copy, are unchanged.

**Second reading, by a model that had not made the change: the excuse is the documented loss, and no wider.**
It is asked for only at the end of a seed that has left a group with no copy. Where no revival has already switched the replay off, a credit under a standing prepare reaches its account only by a deposit, so one that is in no logged deposit has not been made.
A deposit that was refused, or that belongs to another attempt with the same id, counts as having brought it, which can only raise a false alarm.
The new case covers any statement that cannot be read, and not only one that is not final, but the log decides in either case.
As with the older case, one such loss switches off the whole last check of the books in that seed, and lets the audit list incomplete transactions. The books are still checked before the disaster, and the credits and legs after it.
No staged test holds this case, so it rests on a seed that any change to the simulator may move.
