# Suspects

The review of commit 7c70588 also named faults that it had only read in the code, or had seen once. Those that proved real are [bugs](../bugs/README.md).
This is what became of each.

| Suspect | Outcome |
|---|---|
| A node that changes its address before it has joined may never be reached. | True on real nodes too: [bug 158](../bugs/158-moved-before-joining.md). |
| With over 2,000 spans, data that was set aside is deleted between two batches of the rebuild. | It was real, and was mended with [bug 45](../bugs/45-set-aside-fills-the-disk.md). `a_disk_has_not_replaced_another_while_groups_that_wait_for_repair_still_list_that` and `a_disk_has_not_replaced_another_between_two_batches_of_its_rebuild` fail if only moving spans are looked at. |
| A learner reports only its commit index to `recover`, which can pass over its last entry. | Real, and fixed with [bug 6](../bugs/06-stale-copy-revived.md). `a_learner_that_alone_holds_the_last_write_is_not_passed_over` fails when the planted bug `pass-over-learner` puts it back. |
| Overload can get silence in place of `BUSY`, on two cores or in a flood of `Execute`. | Real for `Execute`: [bug 133](../bugs/133-flood-of-calls.md). On two cores, a flood of `Pipeline` at thirteen times what was served had every request answered, 99% of them within 0.1 s of their deadline or before it. |
| The fixes made quiet writes of tens of kB get `BUSY` in a flood. | No bug. Those groups are hot for a moment, and as many such writes expired before. See [the comparison](promises/second-fixes.md#large-writes-in-a-flood). |
| With 400,000 groups, `status` can fail over a few that are moving. | Real: [bug 113](../bugs/113-moves-pass-for-an-outage.md). |
| A clock's jump lets a repeated `Move` run again, and returns as an outage. | Both real: [bug 104](../bugs/104-repeated-command-after-a-jump.md), and [bug 107](../bugs/107-jump-returns.md), which is open for long jumps. |
| A wrong clock lets a paused restore write after another has finished. | Real, and fixed with [bug 54](../bugs/54-wrong-clock.md). `a_paused_restore_puts_nothing_back_though_a_leaders_clock_has_gone_back` failed before. [Epochs](../bugs/24-paused-restore.md) have since closed it for any clocks. |
| Groups without a majority make sound groups refuse. | Real: [bug 105](../bugs/105-stranded-entries.md). |
| Sleeping groups' entries exceed the budget. | Real: [bug 106](../bugs/106-sleeping-groups-keep-entries.md). |
| A data group's follower that loses its last notice stays behind. | It does, and no promise is broken: it holds the entry, answers no read, and applies it at the next write, review or election. See `a_follower_that_missed_the_last_notice_loses_nothing_when_its_leader_dies`. |
| A peer's forged membership entry stops a node. | It does (`a_committed_membership_that_is_no_valid_step_stops_the_node`), and is no bug. Peers are trusted, and one that lies can forge any write. A committed entry that cannot be applied must stop the node. |
| The fix for a spool that was released too early has no test. | It holds. `a_follower_that_is_sent_spooled_entries_keeps_them_for_another_that_lags` fails when it is undone. |
| Nobody notices the death of a node without replicas. | Real: [bug 110](../bugs/110-empty-node-dies-unnoticed.md). |
| `cluster retire` waits for ever while the rebalancer is paused. | Real: [bug 111](../bugs/111-retire-while-paused.md). |
| One large `Move` silences heartbeats. | Not by itself. Applying and comparing an edit of 100,000 scattered groups took 62 ms of processor time, and 191 ms on a map of 4.8 million spans. Suspicion begins at 500. But one edit could hold 512 such commands. It now takes no further one beyond 20,000 groups: `large_moves_that_are_asked_for_together_are_not_made_in_one_edit`. No running cluster was timed. |
| A large map escapes `--memory`. | Real by measurement, though no node was driven past its limit: 4.8 million spans took 530 MB, which no share allowed for. Each node now sets 128 bytes aside for each of the cluster's groups, at the expense of its caches: `all_shares_at_once_fit_whatever_memory_is_accepted`. The second copy that it holds while it reads or fetches a whole map is not counted. Since [bug 118](../bugs/118-every-share-at-once.md), the check of `--memory` at the start counts the map too. |
| The name of a backup's new location is not synced. | It was real, and was mended with [bug 21](../bugs/21-resume-beside-the-original.md): `the_name_of_a_new_location_is_synced`. |
| A listing's token can go backwards. | [Bug 99](../bugs/99-listing-goes-back.md). |
| A backup during `cluster recover` may be wrong. | No bug was found. It waits for the revival, and holds what the revived groups hold. A later one is not misled by a version that the group has reached twice: `backups_before_during_and_after_a_revival_each_restore_what_the_cluster_then_held`. |
| Errors from S3 may spoil a backup or a restore. | No bug was found. `a_backup_that_is_complete_despite_errors_from_s3_restores_exactly` has 500, 503, 409, dropped connections, writes whose answer is lost or that are stored in part, and reads that are cut off, short or garbled. Some make a command fail, and it must be run again. A part that the store changes and keeps at its size is found only by `--verify`. |
| Any writer can stop backups. | [Bug 89](../bugs/89-writer-blocks-backups.md). |
| Under the systemd unit, every share of a backup to a directory goes by way of the command. | No bug: the backup is sound. [The document](../../docs/operating/backup.md#backing-up) now names `ReadWritePaths`. |
| A very long `--timeout` panics. | [Bug 91](../bugs/91-endless-durations.md). |
| `move` takes `ABORTED` for a passing error. | [Bug 92](../bugs/92-move-hides-its-reason.md). |
| Clients refresh the map only after a setback. | [Bug 93](../bugs/93-client-outlives-its-map.md). |
| The data directory and the audit log are readable by all. | [Bug 90](../bugs/90-readable-by-all.md). |
| `recover` asks for a backup if the whole metadata group is destroyed. | [Bug 100](../bugs/100-recover-asks-for-a-backup.md). |
| A group is down for a client that cannot reach its leader, and a hint may name a dead node. | [Bug 88](../bugs/88-leader-out-of-reach.md). |
| The metadata group's records have no checksum, and it is never scrubbed. | It was real: [bug 95](../bugs/95-damaged-metadata.md). |
| A merchant over 57 GB is never scrubbed. | It was real: [bug 96](../bugs/96-large-group-is-never-scrubbed.md). |
| An interrupted snapshot is resumed from a copy that has since been replaced. | It was real, and was mended with [bug 15](../bugs/15-condemned-copy-is-sent.md). The sender asks whether that very copy is still current before it resumes, as it goes and at the end, and the receiver joins only parts of one copy. `a_transfer_that_broke_off_does_not_go_on_with_a_copy_that_has_been_replaced` covers it. |
| Copies that cannot be compared are replaced unchecked. | That could still spread damage over both sound copies: [bug 98](../bugs/98-laggard-gets-a-damaged-copy.md). |
| 47 of 3,000 seeds stalled when bad copies met lost disks or long absences. | Most had entries in the bad copy alone. The others were [bug 97](../bugs/97-condemned-leader-stalls.md). |
| A group can need two disks of one node, and then no operator can help. | A move could bring a group there needlessly, which failed `chaos` once in 21 runs: [bug 122](../bugs/122-move-to-an-interim-disk.md). Otherwise it is [the documented wait](../../docs/guarantees.md#the-waits), which `cluster destroyed` ends. In the simulator no operator can help only if another disk of the group is at fault too (`sim/rescue.rs`), and nothing is lost. |
| Catching up does not survive a restart. | True of a sender, and it costs only time. The spool is a cache of committed entries, and a copy that begins again replaces nothing until it is whole. It is an outage only if the third member is away too. A receiver's restart is survived: `a_copy_goes_on_after_its_receiver_was_cut_off_and_restarted`. Judged by reading, and not measured on a large node. |
| In version 0.1, sixteen balances failed an audit. | It cannot be proved now, since that record is gone. The audit read a balance and its doubtful entries in two steps, and a write in doubt may rightly run between them (e01cc3a). No bug that has been found since is known to explain it, and no balance was wrong in [the later checks](promises/second-fixes.md). |
| In version 0.1, `chaos` saw 90 answers from removed replicas. | It cannot be proved either, since that record had no ids. Neither [bug 94](../bugs/94-removed-replica-shows-a-role.md) nor [bug 18](../bugs/18-removed-replica-is-read.md) explains it: neither answers a request. Those replicas led with their peers' consent, as only new ones can, and [the same seed later showed such returns](changed-tests.md#two-long-runs-of-chaos) under new ids. |
| After a plain restart, a node served its copy of a removed group while it showed no role. | Bug 18 explains it, by reading. At 7c70588 a copy was served if the node's own map listed that very replica. A removal is acknowledged only once its map is stored, so after a plain restart it was a new replica, which showed no role because it awaited its floors. Such a replica now serves nothing. The same seed raised no such alarm in 4,376 reads of copies, after 690 removals. |
| On 20 nodes, seven answers came from a node after its removal, with no later replica in the record. | Not proved, since that record is gone. Bugs 94 and 18 answer no request. All seven fell where that checker did not look at roles, so a new replica could come and go unseen, as 41 like them were shown to. With continuous looks the same seed raised no such alarm in two runs, with 1,010 removals and 4,261 requests. Both ended early, at a `cluster wait` that took over 40 s on a crowded machine, and the first then failed to read one group back in time, which is not explained. |
| On a crowded machine, the short tests of `chaos` fail with moves left stuck. | Real. With a load of 150 to 470 on 32 cores, 6 of 10 rounds of those tests had such a failure. One was [bug 122](../bugs/122-move-to-an-interim-disk.md), and in one the shared disk stalled. Runs like the other four showed [bug 123](../bugs/123-late-mail-displaces-ticks.md). |
| On a crowded machine, the nodes of several tests never began to listen. | Most likely slow syncs. A new node made 807 in a row before it listened or logged, nearly all for its first log files. With 80 ms added to each, a test failed in just that way. Those files are now synced 2 MiB at a time, and that test passed in 10 s: `a_new_node_listens_after_few_syncs`. A full disk, a port in use or a refused `--memory` would have ended the node, which the tests report as such. |
| A data group with a voter that has no copy stays stopped after it loses another disk. | It was real, and is [bug 125](../bugs/125-empty-voter-in-a-data-group.md). |
| Four tests of backups once timed out on a crowded machine. | Not explained, and not seen again. The 47 tests of backups and restores ran five times at a load of 400 to 600 on 32 cores, and none timed out. In one run three that keep a command stopped found it killed by SIGHUP. The shell that had started the run in the background had just exited, and a stopped `sleep` dies in the same way. Start such a run with `setsid`. |
| A node that is listed by hand under the id of one that is down looks like its new disk. | It does, and that is no bug: a replacement at a new address is started in just that way. It was staged on three and on five real nodes. The stranger's disk was provisional, and `status` said so. When the true node came back, it took its place again, and the stranger ended with a message. Thirty counters were added to at each stage, and were exact, also after another node was killed. |
| `/healthz` still fails now and then during moves. | Real: [bug 135](../bugs/135-slow-look.md). |
| `keep-copy` fails with "its address now belongs to node N" after two nodes have swapped addresses. | Real: [bug 229](../bugs/229-command-keeps-a-stale-map.md). |
| `certs` takes an empty or truncated certificate for done. | Real: [bug 230](../bugs/230-certificate-cut-short.md). |
| The check for room ignores inodes. | It does, and nothing is lost. On three real nodes under writes, two or all three disks were left 0 to 12 inodes, in four runs. Those nodes stopped with code 74, and refused to start, [as when something else takes the last of a disk](../../docs/operating/recover.md#failed-mounts). Once they had inodes again, all 3,073 acknowledged values were read back right. A node gives no `BUSY` first, so inodes are now listed under sizing. |
| A huge `restore_epoch` that is written by hand blocks restores in silence. | Real: [bug 134](../bugs/134-epoch-by-hand.md). |
| A full node that lagged did not surrender its copy within 55 s of the deletes. | Not settled. It was seen in one of the first 14 stagings in `surrender.rs`, on a crowded machine, with nothing in the logs. That build still [widened merges](../bugs/132-merge-frees-nothing.md) with almost no room left, which by reading can make every merge pass over its steps, and in time stop flushes and snapshots. That is now ruled out, but was not shown to be the cause. It did not recur in 30 more stagings of that build, nor in over 30 of the next. Twelve more stagings, at a load of about 200, took 16 to 31 s from the deletes. Most of that is the leader's three retries before it tries a snapshot, which begin again whenever the disk has room for a moment. So one or two tries that come to nothing on a starved machine would explain it, but that was not seen. |
| A snapshot that does not fit is begun a second time. | Real: [bug 251](../bugs/251-snapshot-slips-past-its-exclusion.md). |
| A large snapshot crawls on a starved machine. | It does, by design, and no hang was found. At a load of about 200 on 32 cores, `a_node_that_missed_more_than_is_kept_catches_up_from_a_snapshot` failed in 5 of 9 runs, and in 3 of 8 with 0b2396f. The threads that compare, send and store a copy get a sixth of a core that they share, and queue for it again after each 128 KiB of I/O. On two cores beside 14 busy loops, the same catch-up advanced steadily and took 55 s, which is the test's limit. The sender's threads ran for 0.8 s of that, and waited 41 s for a core. Beside it, with the hints to the scheduler disabled, it took 13 s. Those hints protect quiet writes, so they stay, and the test is unchanged. It later passed 7 times of 7 at a like load, in 44 to 63 s in all. A change of leader, which starvation can cause, begins the comparison again. [Bug 271](../bugs/271-snapshot-rereads-the-copy.md) was found later, and may have had a part in those failures. |
| `the_promises_hold_when_disks_go_away_and_return` failed once, with 101 groups still moving a minute after two failed mounts were mended. | Not established. The load average reached 267 on 32 cores, and over half of all attempts were refused as busy. The nodes were away for 18 s, which is past their repair time, where a quiet run takes 5. Removals were still being acknowledged in the last second. No answer was wrong, and every group then took a write. The test is unchanged. |
| After a large move on a saturated disk, the new member did not lead within 55 s. | Likely [bug 274](../bugs/274-slow-beside-idle-peers.md). |
| With syncs of 300 ms on a crowded machine, `Execute` without an id gets `OUTCOME_UNKNOWN` long before its deadline. | True, and no promise is broken. At a load of 180 on 32 cores, 14 of 951 such writes got it within 0.5 s, while 12 groups held 29 elections. A leader that is deposed, or misses its majority, answers so for what it has proposed (`replica/member/requests.rs`), since that may yet commit. Without an id the node must not send it again. With one it does, until the deadline. |
| A restarted node that waits for its vote floors is sent the same snapshots again and again. | Real: [bug 173](../bugs/173-snapshots-for-a-silent-replica.md). |
| An entry of the metadata group may be too large for a frame. | Real: [bug 168](../bugs/168-large-record-of-the-map.md). |
| An abandoned restored cluster can take a series if it is backed up first. | It can, and that [loses nothing](../bugs/138-abandoned-heir.md#review), unless the two backups overlap: [bug 169](../bugs/169-overlapping-backups.md). |
| With syncs of 1.1 s, leaders change needlessly, and a write can go unanswered for 15 s. | Real: [bug 170](../bugs/170-handovers-on-slow-disks.md). Writes of up to 6.9 s were reproduced, and none of 15. |
| A hot group began to answer `BUSY` 80 s after a jump of the clocks. | Not reproduced. The likely cause was mended with [bug 107](../bugs/107-jump-returns.md#fix). |
| A move can remove the last witness to a caveat without comparing it. | Real, if that witness lags on a full disk: [bug 194](../bugs/194-move-deletes-the-last-witness.md). A surrender has no such gap: it needs the witness to equal the checksum, or another voter that does not bear the caveat. |
| Behind a proxy, a write without an id can run twice though its caller never retries. | True, and not the node's doing. Behind HAProxy 2.6, grpc-js ran about 1% of such writes twice. HAProxy sends `REFUSED_STREAM` for calls that it has already passed on, and gRPC takes that to mean that they were not read. A stub server showed the same. So [writes that pass a proxy need ids](../../docs/guarantees.md), which the project's clients always give. |
| A `Pipeline`'s default deadline may miss a pause that comes after HTTP/2 has taken the batch. | Real: [bug 186](../bugs/186-late-after-a-pause.md). |
| The planted bug `mark-ahead-of-queue` may no longer be caught. | It still was, but barely: by 1 of the first 3,500 seeds, number 2970, and by no staged test. So `SEEDS=2000` would have missed it. It takes a queue of hot writes just as a mark is written. `neither_a_mark_nor_a_parting_overtakes_the_writes_of_hot_groups` now stages that. It fails with the bug, and passes without. |
| `export` piped into `finish_transfers.py` exits 0 if the export fails. | True of the shell's pipes. Its commands are guarded, so none does harm, but a lone leg could be missed. [The document](../../docs/operating/backup.md) now exports to a file first. |
| With 75,000 groups, service returns only after minutes, and with 640,000, large moves time out. | Not settled. [Both were seen](promises/seventh-check.md#not-settled) only at a load of 500 to 700 on 32 cores. |
| With 240,000 replicas on each node, a restart beside a dead node takes 17 s to serve, and the node that returns is still catching up after 90 s. | Not settled. [It was seen once](promises/eighth-check.md#not-settled), at a load of about 200 on 32 cores. No answer was wrong. |
| A refused command may still take effect, if a copy waits at a silent leader that is deposed and then leads again. | Real: [bug 225](../bugs/225-refusal-leaves-no-trace.md). |
| The metadata group never serves if a block of its last copy cannot be read. | Real: [bug 231](../bugs/231-last-map-is-unreadable.md). |
| `cluster retire` ignores shelved copies. | Real: [bug 246](../bugs/246-retirement-drops-the-shelf.md). |
| `sh finish.sh` reports only its last command's failure. | Real: [bug 247](../bugs/247-finish-hides-failures.md). |
| An application's certificate cannot be renewed by deleting its two files. | Real: [bug 248](../bugs/248-renewal-refused.md). |
| A record of the metadata group that is damaged just before its only copy goes to new members may leave all of them damaged. | Real: [bug 250](../bugs/250-damaged-map-is-passed-on.md). |
