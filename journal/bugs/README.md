# Bugs

A review of commit 7c70588 reproduced bugs 1 to 76, and later numbers were found while those were being fixed. Bugs 279 to 379 are those of version 0.3.0, and later ones were found while those were being fixed. Some numbers are unused. Each file says how the bug showed, what caused it,
how it was fixed, which tests show that, and what the fix cost. Most of those that are still open have [an expected failure](../../known-issues/README.md).

The table names one test and the chief cost of each, and the file has the rest. "Format" and "Protocol" mean that one changed. [What the fixes cost the storm](../checks/cost-of-the-fixes.md) was measured for all of them together.

| Bug | What happened | Status, or what was tried | One of its tests | The chief cost |
|---|---|---|---|---|
| 1 | [Stored replies filled every disk, and no node could start again](01-stored-replies.md) | fixed | `small_writes_with_large_replies_stop_no_node` | Format; a write with a large reply is committed twice |
| 2 | [A replica that came as a snapshot could come back empty, and answer](02-lost-ingestion.md) | fixed | `a_state_store_from_before_a_copy_that_the_log_names_is_reported` | Format |
| 3 | [A node and its clone each formed a majority](03-clone-forms-a-majority.md) | fixed | `a_member_that_was_fenced_learns_of_the_clone_with_the_map_that_lets_it_in` | Protocol; each start costs every node a sync |
| 4 | [After `recover`, a destroyed disk that returned overwrote the map, or ran on](04-destroyed-disk-returns.md) | fixed | `destroyed_disks_that_return_with_a_later_map_stop_and_change_nothing` | Protocol; `recover` needs every node to run or be declared destroyed |
| 5 | [An old copy of the survivor's disk voted and answered without asking anyone](05-old-copy-of-the-survivor.md) | fixed | `a_copy_of_the_survivor_from_before_or_after_its_revival_is_silent_until_the_new_members_answer` | One more wait after a restart |
| 6 | [`recover` revived a stale copy of a group that still had its majority](06-stale-copy-revived.md) | fixed | `recover_waits_for_a_node_whose_map_is_old` | `recover` fails while a node is cut off from the newest map |
| 7 | [`recover` revived a group's last copy, and the revived map then deleted it](07-revived-copy-deleted.md) | fixed | `an_edit_that_no_survivor_has_seen_does_not_drop_a_revived_copy` | An edit that no survivor's map shows is lost |
| 8 | [`recover` succeeded and left groups dead](08-groups-left-out.md) | fixed | `one_recover_revives_a_group_that_loses_its_majority_only_by_its_next_election` | `recover` waits for elections |
| 9 | [`recover` could not reach survivors that had moved twice](09-survivors-that-moved.md) | fixed | `survivors_are_found_at_addresses_that_no_map_has` | A timeout for each address that hangs |
| 10 | [A revived group acknowledged writes on one disk](10-write-on-one-disk.md) | fixed | `a_revived_group_takes_no_write_alone_even_in_its_first_turn_after_a_restart` | None |
| 11 | [After two failed mounts, majorities ended up on the interim directories](11-provisional-disks.md) | fixed | `two_interim_directories_that_were_rebuilt_can_be_discarded_together` | Replacing a disk ends with `cluster destroyed` |
| 12 | [One failed sync of the manifest, or one torn record, cost the whole store](12-manifest-sync-or-tear.md) | fixed | `a_failed_sync_of_the_manifest_costs_only_a_restart` | The manifest is read twice at a start |
| 13 | [`cluster destroyed` destroyed a running disk, or when repeated the replacement](13-destroyed-hits-a-sound-disk.md) | fixed | `a_disk_that_returns_while_the_question_is_open_is_not_destroyed` | A node's second lost disk must be named |
| 14 | [A restart during or just after a repair put the damaged copy back in service](14-damaged-copy-returns.md) | fixed | `a_restart_keeps_a_repair_at_the_index_of_the_copy_that_it_replaces` | Format; a flush for each verdict |
| 15 | [A condemned copy was still sent to new replicas, backups and exports](15-condemned-copy-is-sent.md) | fixed | `a_copy_that_is_condemned_while_it_is_being_exported_is_not_sent_to_its_end` | A small read for each block of a backup |
| 16 | [Two moves replaced both sound copies with a damaged one](16-two-moves.md) | fixed | `a_second_move_does_not_remove_the_last_sound_copy_and_goes_on_once_that_is_kept` | A move may first read two copies |
| 17 | [`keep-copy` succeeded while the bad copies stayed, or condemned all three](17-keep-copy.md) | fixed | `keep_copy_returns_only_when_every_copy_equals_the_one_that_was_named` | `keep-copy` lasts as long as the repair |
| 18 | [A removed replica served its data through `Archive.ReadGroups`](18-removed-replica-is-read.md) | fixed | `a_removed_replica_shows_nothing_after_its_disk_has_gone_back` | A replica that waits cannot be read |
| 19 | [Freeing space as documented made later backups unrestorable](19-pruning-breaks-backups.md) | fixed | `what_comes_before_a_full_backup_can_be_deleted_though_another_ran_beside_it` | A backup reads the earlier plans |
| 20 | [A backup of the replacement cluster became the latest](20-backup-of-a-replacement.md) | fixed | `a_new_cluster_joins_a_series_only_once_it_has_been_restored` | `restore` writes one file to the location |
| 21 | [`--resume` beside a slow first command ruined the backup](21-resume-beside-the-original.md) | fixed | `a_backup_that_was_resumed_is_not_spoilt_when_its_first_command_wakes` | The location needs hard links or conditional writes |
| 22 | [A damaged value stayed in every later backup](22-damage-outlives-its-repair.md) | fixed | `what_a_damaged_copy_sent_is_not_kept_once_a_repair_or_a_restart_has_mended_it` | Backups read more groups |
| 23 | [A backup was complete though a node's mount had gone](23-parts-written-elsewhere.md) | fixed | `the_share_of_a_node_whose_parts_do_not_reach_the_location_is_relayed` | Two look-ups for each part |
| 24 | [A paused restore undid acknowledged deletes](24-paused-restore.md) | fixed | `a_paused_restore_does_not_put_back_keys_that_were_deleted_after_another_had_finished` | Format; a restore that takes over waits 15 s |
| 25 | [`restore` succeeded with keys missing](25-restore-skips-keys.md) | fixed | `a_restore_does_not_skip_keys_because_a_client_has_written_the_first_of_them` | A restore reads the cluster once more |
| 26 | [Another cluster acknowledged a client's writes](26-another-cluster.md) | fixed | `no_write_is_acknowledged_by_another_cluster_at_a_dead_nodes_address` | Clients must be restarted after a restore |
| 27 | [The example of a transfer lost money](27-transfer-loses-money.md) | fixed | `no_names_make_two_transfers_one_or_strand_any` | One more request for each transfer |
| 28 | [The repair after a restore did not see the example's transfers](28-two-conventions.md) | fixed | `the_script_mends_the_examples_transfers_whichever_leg_a_restore_has_lost` | None |
| 29 | [A write ran after its gRPC deadline, though it had been cancelled](29-late-write.md) | fixed | `a_cancelled_write_is_refused_unless_it_was_proposed_already` | A round trip for an `Execute` with no deadline |
| 30 | [The command line exited alike for a refusal and for an unknown outcome, and changed the values that it printed](30-exit-codes.md) | fixed | `an_unknown_outcome_and_a_missing_answer_have_exit_codes_of_their_own` | Exit codes changed |
| 31 | [`quillmark certs` overwrote the authority's only key](31-authority-key-overwritten.md) | fixed | `the_authoritys_key_is_never_replaced` | A lone key must be deleted by hand |
| 32 | [Forwarding made valid requests `INVALID`](32-forwarding-invalid.md) | fixed | `forwarding_keeps_a_request_valid_and_its_deadline_the_same` | Protocol |
| 33 | [A plain `GetMap` showed groups on nodes that never had them](33-approximate-map.md) | fixed | `a_request_without_pages_gets_the_exact_map_or_an_error_that_names_them` | Very large maps must be asked for in pages |
| 34 | [`cluster add` handed out a running node's id, and said Done](34-add-reuses-an-id.md) | fixed | `an_old_copy_of_the_file_does_not_hand_out_the_id_of_a_running_node` | Protocol; `cluster add` may need `--id` |
| 35 | [A command that had succeeded took effect twice](35-late-copy-of-a-command.md) | fixed | `a_late_copy_of_a_command_does_not_undo_a_later_one` | A field in the API |
| 36 | [`up` said Ready of another cluster, and could not start some directories again](36-up-and-other-clusters.md) | fixed | `up_changes_nothing_if_its_ports_or_its_directory_are_in_use` | None |
| 37 | [With one node dead, `Execute` failed on most others](37-execute-follows-a-dead-node.md) | fixed | `a_node_that_holds_no_replica_tries_each_holder_when_its_guess_is_dead` | None |
| 38 | [A node whose store had stalled kept its groups, and every health check passed](38-stalled-store.md) | fixed | `a_node_whose_store_has_stalled_hands_its_groups_over_and_health_says_so` | Bulk loads on slow disks may get `BUSY` |
| 39 | [A few seconds of large reads ran up a debt that stopped other groups](39-debt-of-large-reads.md) | fixed | `a_debt_is_owed_by_its_own_group_and_holds_up_the_node_only_briefly` | Fast readers of many groups get `BUSY` |
| 40 | [Expired outcomes stayed in memory for ever, and every restart loaded them again](40-outcomes-stay.md) | fixed | `an_idle_group_forgets_its_outcomes_whoever_leads_it_and_then_rests` | More entries, to forget outcomes |
| 41 | [A failed link between zones had running nodes fenced, and stopped groups](41-fence-stops-a-majority.md) | fixed | `every_group_serves_while_two_zones_have_lost_each_other` | Protocol; a needed node is not repaired |
| 42 | [On slow disks, elections and moves never ended](42-slow-disks.md) | fixed | `a_log_that_is_slow_has_not_stalled_and_one_that_hangs_has` | A slow disk that hangs is noticed later |
| 43 | [One bad block made flushes fatal](43-bad-block-stops-flushes.md) | fixed | `a_flush_that_begins_in_a_bad_block_goes_above_it` | A few syncs beside a bad block |
| 44 | [One bad block filled the disk, cost the whole store, or condemned every later copy](44-bad-block-costs-too-much.md) | fixed | `runs_above_a_damaged_level_are_still_merged_for_room` | A salvage holds up flushes |
| 45 | [Data that was set aside filled the disk, so the rebuild never ended](45-set-aside-fills-the-disk.md) | fixed | `data_that_was_set_aside_makes_way_for_the_rebuild` | A small disk gives up its damaged store early |
| 46 | [Deleting data left the disk full](46-deletes-leave-the-disk-full.md) | fixed | `a_few_large_values_among_many_small_ones_are_freed` | More rewriting on a full disk |
| 47 | [A full node that had been away could never be emptied](47-full-node-returns.md) | fixed | `a_full_node_that_has_missed_more_than_it_can_hold_is_emptied_by_deletes` | Format; a group can have two copies for a while |
| 48 | [A bulk load overran a small disk's reserve](48-burst-overruns-the-reserve.md) | fixed | `a_write_that_has_waited_is_refused_if_a_disk_has_filled_meanwhile` | Bursts get `BUSY` near the reserve |
| 49 | [Nodes ran out of file descriptors, and exited together](49-descriptors.md) | fixed | `a_store_is_full_before_its_tables_use_up_the_descriptors` | Fewer clients under a low limit on files |
| 50 | [Repair sent a dead node's groups to a full disk, and nothing could call that off](50-repair-to-a-full-disk.md) | fixed | `repair_does_not_wait_for_a_full_disk` | Protocol |
| 51 | [When the network returned, the cluster gave up on running nodes](51-network-returns.md) | fixed | `no_node_is_fenced_or_given_up_on_when_the_network_returns_link_by_link` | A repair begins after 6 s at the earliest |
| 52 | [A silent newcomer blocked the metadata group and the fence](52-silent-metadata-newcomer.md) | fixed | `a_silent_newcomer_to_the_metadata_group_holds_up_no_fence` | A newcomer can vote before it has its copy |
| 53 | [A node that had just become a dead node's peer was killed, and its group stopped for good](53-new-peer-of-a-dead-node.md) | fixed | `a_node_that_has_just_become_a_dead_nodes_peer_serves_at_once_after_a_kill` | None |
| 54 | [One wrong clock stops that node's groups, or runs writes late, and nothing reports it](54-wrong-clock.md) | fixed | `a_node_whose_clock_jumps_runs_nothing_late_and_hands_its_groups_over` | Protocol |
| 55 | [The Python client stopped serving healthy groups while a node was paused](55-python-and-a-paused-node.md) | fixed | `a_burst_of_calls_to_a_paused_node_does_not_jam_it` | None |
| 56 | [The blocking Python client hung after `close` or a fork](56-python-hangs.md) | fixed | `no_call_hangs_after_it_is_closed_or_forked` | The Python client turns off gRPC's handlers for a fork |
| 57 | [Both clients kept a node's old address if another node had taken it](57-old-address.md) | fixed | `a_client_follows_a_node_whose_old_address_another_has_taken` | None |
| 58 | [`Accounts.List` failed after certificates were renewed](58-listing-after-renewal.md) | fixed | `accounts_are_listed_after_the_certificate_of_the_first_listing_has_ended` | That listing waits for a connection |
| 59 | [A backup hung with one node's mount](59-backup-hangs-with-a-mount.md) | fixed | `the_share_of_a_node_whose_mount_hangs_is_relayed` | A slow node's share is relayed |
| 60 | [A backup gave up at the second fault within one large group](60-second-fault-in-a-group.md) | fixed | `a_fault_after_progress_within_a_group_is_given_the_full_time_but_not_for_ever` | Up to eight more readings |
| 61 | [One small request of scans over deleted keys stopped its group](61-scans-over-deleted-keys.md) | fixed | `the_scans_of_a_turn_step_over_each_deleted_key_only_once` | A scan's result is copied once more |
| 62 | [The scrubber's digest stopped a hot group for the length of a flush](62-digest-pauses-hot-group.md) | fixed | `the_writer_of_a_hot_group_keeps_an_appointment_without_waiting_for_a_flush` | The applier may copy 24 MiB between writes |
| 63 | [After drain, restart and resume, the metadata group's majority stayed in one zone](63-metadata-group-after-drain.md) | fixed | `the_metadata_group_returns_to_a_node_that_was_drained_restarted_and_resumed` | None |
| 64 | [Damage to the last commit, with a power cut, left a node that panicked at every start](64-lost-tombstone.md) | fixed | `a_log_from_before_a_tombstone_that_was_carried_out_is_reported` | The format of bug 2 |
| 65 | [An election defeated the protection against a second jump of the clock](65-election-forgets-the-time.md) | fixed | `an_election_does_not_make_a_group_forget_the_true_time` | The format of bug 1 |
| 66 | [A revoked certificate got back in under its other signature](66-revoked-under-another-signature.md) | fixed | `a_revoked_certificate_stays_revoked_under_its_other_signature` | Two hashes in a handshake |
| 67 | [A revoked node was still dialled and believed, and could crash every other node](67-revoked-node-believed.md) | fixed | `a_revoked_node_is_not_called_again` | The Rust client's API changed |
| 68 | [One read-only connection took a node far past `--memory`](68-reader-exhausts-memory.md) | fixed | `replies_that_are_not_read_stay_within_memory` | A small node takes less at once |
| 69 | [A web page could write to, and administer, a plain cluster on loopback](69-calls-from-web-pages.md) | fixed | `no_call_is_taken_from_a_web_page` | A proxy must send the right `Host` |
| 70 | [Refused commands filled the data disk through the audit log](70-audit-flood.md) | fixed | `refused_commands_neither_fill_the_audit_log_nor_hide_those_of_others` | Refusals beyond a quota are only counted |
| 71 | [`--revoke` silently failed on a list with no final newline](71-revoked-list-without-newline.md) | fixed | `a_certificate_is_revoked_though_the_list_lacks_its_last_newline` | None |
| 72 | [Silent connections with no certificate locked out all new clients](72-strangers-lock-out.md) | fixed | `silent_strangers_give_way_to_a_client` | A full port cuts handshakes short |
| 73 | [1 MB/s of TLS hellos from a stranger stalled quiet writes](73-handshake-flood.md) | fixed | `handshakes_are_not_computed_by_the_thread_that_serves_the_links` | Handshakes have one core |
| 74 | [A backup's destination was not audited, was sent the node's token, and could crash it](74-backup-destination.md) | fixed | `a_destination_gets_no_secret_of_the_nodes_and_its_pages_do_not_reach_the_caller` | Some shares are relayed |
| 75 | [A reader could take every pipeline and every backup slot](75-reader-takes-every-place.md) | fixed | `idle_pipelines_do_not_shut_out_a_writer` | The heaviest caller can lose a connection |
| 76 | [`Revive` with the last term crashed the survivors at every start](76-revival-in-the-last-term.md) | fixed | `a_revival_in_the_last_term_is_refused` | None |
| 77 | [An old copy on a drained node never caught up in idle groups](77-old-copy-on-a-drained-node.md) | fixed | `a_copy_of_a_drained_survivor_catches_up_though_nothing_is_written` | A few messages at a restart |
| 78 | [A fenced survivor could never be read, once the metadata group had no copy left](78-fenced-survivor.md) | fixed | `a_fenced_survivor_can_be_read_though_the_metadata_group_is_beyond_help` | None |
| 79 | [A new node that crashed while it stored its first map could never start again](79-stray-pages.md) | fixed | `pages_that_a_crash_left_without_a_head_do_not_spoil_the_bootstrap_map` | None |
| 80 | [A clean stop just after a zone has failed leaves without its marks](80-clean-stop-as-a-zone-fails.md) | **Open** for slow syncs. Earlier fences and partings cured the rest. | `it_does_so_even_if_every_sync_takes_half_a_second`, expected to fail | Protocol and format |
| 81 | [A member of the metadata group stayed one entry behind after a lost notice](81-lost-notice.md) | fixed | `a_member_of_the_metadata_group_that_missed_the_last_notice_asks_for_it` | Two messages a second for such a follower |
| 82 | [A node that few can reach is given up on, and refilled, again and again](82-given-up-on-again-and-again.md) | fixed | `a_node_that_few_can_reach_is_not_given_up_on_and_refilled_for_ever` | Protocol; a cut link can keep a node empty |
| 83 | [The metadata group swapped an absent voter for a newcomer that was only slow](83-voter-without-a-copy.md) | fixed | `a_newcomer_that_is_only_slow_takes_no_absent_voters_place_in_the_metadata_group` | Protocol |
| 84 | [A group waits for a fenced member that is running, behind one cut link](84-fenced-behind-a-cut.md) | fixed | `a_fenced_member_that_holds_the_last_entry_is_let_in_behind_a_cut` | Some nodes are fenced later |
| 85 | [The metadata group stops, though two of its three voters are running](85-newcomer-awaits-a-revival.md) | fixed | `a_restarted_newcomer_votes_in_a_metadata_group_that_has_a_majority` | None |
| 86 | [An earlier build did not refuse a directory that this one had written](86-old-build-opens-new-directory.md) | fixed | `an_earlier_store_gets_the_new_format_once_it_has_been_accepted` | No way back to the earlier build |
| 87 | [An old copy of a revived metadata replica was elected by a member that lagged](87-old-copy-and-a-laggard.md) | fixed | `an_old_copy_of_a_revived_metadata_replica_elects_nobody_with_a_member_that_lags` | One more wait after `recover` |
| 88 | [A group was down for a client that could not reach its leader](88-leader-out-of-reach.md) | fixed | `the_python_client_is_served_through_another_node_too` | A header in the API |
| 89 | [Any writer could stop all backups](89-writer-blocks-backups.md) | fixed | `an_application_cannot_stop_backups_by_writing_to_the_account_of_restores` | `restore` needs the admin's certificate |
| 90 | [The data directory and the audit log were readable by all](90-readable-by-all.md) | fixed | `the_data_directory_and_the_audit_log_are_closed_to_other_users` | Other users need leave to read the audit log |
| 91 | [A very long duration crashed the command](91-endless-durations.md) | fixed | `the_longest_durations_and_largest_sizes_crash_nothing` | None |
| 92 | [`move` asked again for a move that had been called off](92-move-hides-its-reason.md) | fixed | `a_move_that_was_called_off_is_not_asked_for_again` | None |
| 93 | [A client that met no setback never learnt of new nodes](93-client-outlives-its-map.md) | fixed | `a_client_that_meets_no_setback_still_learns_of_new_nodes` | A call for each client every 30 s |
| 94 | [On an old disk, a removed replica shows its role for a moment](94-removed-replica-shows-a-role.md) | fixed | `a_removed_replica_on_an_old_disk_shows_no_role_between_the_new_map_and_its_turn` | None |
| 95 | [A damaged record of the metadata group was adopted, or stopped its reader](95-damaged-metadata.md) | fixed | `a_damaged_record_is_not_adopted_and_its_copy_is_replaced` | Format |
| 96 | [A group over 57 GB was never scrubbed](96-large-group-is-never-scrubbed.md) | fixed | `a_reading_ends_when_its_caller_leaves` | A very large group takes hours to scrub |
| 97 | [A condemned leader stalled a group whose entries it could have passed on](97-condemned-leader-stalls.md) | fixed | `a_condemned_member_keeps_the_entries_that_it_could_not_apply` | A condemned replica holds more memory |
| 98 | [Copies that cannot be compared are replaced by a damaged one](98-laggard-gets-a-damaged-copy.md) | fixed | `a_laggard_gets_no_copy_that_differs_from_the_third_members` | Protocol and format; that upgrade stops every node |
| 99 | [A listing's token could go backwards](99-listing-goes-back.md) | fixed | `a_page_whose_time_was_up_before_it_began_still_gets_somewhere` | None |
| 100 | [`recover` asked for a backup when only the metadata group was lost](100-recover-asks-for-a-backup.md) | fixed | `a_ledger_that_has_lost_only_the_metadata_group_goes_whole_to_a_new_cluster` | None |
| 101 | [One failed read in a purge left removed data on the disk for ever](101-failed-read-keeps-removed-data.md) | fixed | `a_copy_stays_listed_until_a_file_that_could_not_be_read_is_free_of_it` | Cleanups stay pending beside a damaged file |
| 102 | [A compaction could take the last of the disk, and end the process](102-compaction-has-no-floor.md) | fixed | `a_merge_gives_up_its_step_when_the_room_for_that_has_gone` | A stopped step is done again |
| 103 | [A restarted node took its groups back before its store could serve them](103-node-leads-before-it-is-warm.md) | fixed, not measured at full size | `once_it_has_warmed_up_a_store_tells_that_a_key_is_new_without_reading_the_disk` | A full node leads again later |
| 104 | [A jump of the clocks let a repeated move or change run again](104-repeated-command-after-a-jump.md) | fixed | `a_jump_of_all_clocks_does_not_let_a_repeated_command_run_again` | Ids of commands may be kept longer |
| 105 | [Groups without a majority made sound groups refuse all but small requests](105-stranded-entries.md) | fixed | `entries_of_groups_without_a_majority_leave_the_others_room_for_large_writes` | Up to 64 MiB more memory |
| 106 | [Sleeping groups kept entries beyond the budget](106-sleeping-groups-keep-entries.md) | fixed | `groups_that_sleep_keep_little_in_memory_for_a_member_that_lags` | Entries reach the spool sooner |
| 107 | [After all clocks have jumped ahead, writes are refused when the true time gets there](107-jump-returns.md) | fixed, by ids that the group issues | `they_do_so_even_if_the_clocks_showed_it_for_over_a_minute` | Format; such a write takes two rounds, and a plain gRPC caller must resend it |
| 108 | [An expired certificate kept its connections, and a retired node's stayed an admin's](108-lapsed-certificates.md) | fixed | `a_connection_ends_when_its_certificate_runs_out` | Links end when their certificates do |
| 109 | [A read could end as `OUTCOME_UNKNOWN`](109-read-with-unknown-outcome.md) | fixed | `a_read_with_no_room_to_look_for_a_leader_does_not_end_as_an_unknown_outcome` | None |
| 110 | [Nobody noticed the death of a node without replicas, and repairs waited for it](110-empty-node-dies-unnoticed.md) | fixed | `no_repair_waits_for_a_node_that_died_while_it_had_no_replica` | Up to five links for each empty node |
| 111 | [`cluster retire` waited for ever, without saying why, while the rebalancer was paused](111-retire-while-paused.md) | fixed | `a_retirement_that_the_paused_rebalancer_holds_up_says_so` | None |
| 112 | [A node that has just started with a wrong clock calls sound requests invalid](112-starts-with-a-wrong-clock.md) | fixed | `a_node_that_starts_with_a_wrong_clock_refuses_no_sound_request_for_good` | `BUSY` in place of another refusal, for a moment |
| 113 | [`status` and `/healthz` took moving groups for an outage](113-moves-pass-for-an-outage.md) | fixed | `a_handover_that_spoils_two_looks_is_no_outage` | `status` takes longer in an outage |
| 114 | [One lost disk stops the metadata group, just after it has promoted a newcomer without a copy](114-empty-voter.md) | fixed | `the_metadata_group_survives_one_loss_just_after_it_has_promoted_a_silent_newcomer` | Protocol |
| 115 | [A node that started with a wrong clock kept it, if it found no majority or its links were slow](115-wrong-clock-is-believed-at-a-start.md) | fixed | `a_node_that_starts_with_a_wrong_clock_and_finds_no_majority_runs_nothing_late` | Protocol |
| 116 | [A restart of the node that edits the map let a repeated command run again](116-repeated-command-after-a-restart.md) | fixed | `a_restart_of_the_node_that_edits_the_map_does_not_let_a_repeated_command_run_again` | Ids of commands may be kept longer |
| 117 | [Entries of groups without a majority had no bound](117-stranded-entries-have-no-bound.md) | fixed | `groups_that_lose_their_majorities_one_after_another_take_bounded_memory` | Bug 105 returns after about five losses in a row |
| 118 | [Writers and readers together took a small node past `--memory`](118-every-share-at-once.md) | fixed | `the_smallest_node_stays_within_memory_beside_writers_and_replies_that_are_not_read` | The store has less memory |
| 120 | [A node that surrendered a copy can stay full if the group's leader then changes](120-entries-of-a-surrendered-copy.md) | fixed | `a_condemned_member_takes_no_entries_that_a_new_leader_has_committed` | Format |
| 121 | [A cut of the client port stopped a node's scrubber for good](121-comparison-waits-for-ever.md) | fixed | `a_silent_connection_is_probed` | A packet every 15 s on an idle connection |
| 122 | [A move to an interim directory cost a group its majority](122-move-to-an-interim-disk.md) | fixed | `a_group_does_not_come_to_need_an_interim_disk_while_a_voter_is_away` | Such a move can wait |
| 123 | [A starved node took itself for paused, and moves crawled](123-late-mail-displaces-ticks.md) | fixed | `mail_that_is_opened_late_does_not_take_the_place_of_a_tick` | None |
| 124 | [Over slow links, two wrong clocks outvoted three right ones](124-few-wrong-clocks-outvote.md) | fixed | `two_clocks_that_are_wrong_alike_do_not_outvote_three_over_slow_links` | A node with only slow links can report a dispute |
| 125 | [A data group with an empty voter stayed stopped after another loss, and `recover` called it sound](125-empty-voter-in-a-data-group.md) | fixed | `a_data_group_with_an_empty_voter_serves_after_it_loses_another_disk` | That snapshot is not first compared |
| 126 | [The metadata group took in a node that had been given up on, and dropped it, for ever](126-seat-for-a-node-given-up-on.md) | fixed | `a_node_that_was_given_up_on_and_only_unfenced_gets_no_seat_in_the_metadata_group` | None |
| 127 | [`recover` does not end, after two disks are destroyed while groups move](127-recover-does-not-end.md) | fixed | `recover_ends_though_its_groups_were_moving` | A message every 2 s without a majority |
| 128 | [A group is said to have caught up while a member lacks an entry](128-caught-up-too-soon.md) | fixed | `a_group_is_not_said_to_have_caught_up_while_a_member_lacks_an_entry` | None |
| 129 | [A restarted node waits for an absent one, though it was owed a mark](129-waits-despite-its-mark.md) | fixed | `a_restarted_node_that_was_owed_a_mark_does_not_wait` | Such a stop waits for its fence |
| 130 | [An old copy stayed behind in an idle group, after one lost message](130-old-copy-stays-behind.md) | fixed | `an_old_copy_catches_up_in_an_idle_group_though_its_first_exchange_with_the_leader_is_lost` | Two messages every 20 to 30 s after a restart |
| 131 | [A surrender could leave an acknowledged write on one disk](131-surrender-beside-an-unsynced-leader.md) | fixed | `a_copy_is_not_surrendered_while_its_log_may_be_all_that_makes_a_majority` | None |
| 132 | [A full disk waited for a long merge that freed nothing](132-merge-frees-nothing.md) | fixed | `a_full_disk_has_long_merges_go_from_the_newer_runs_to_the_bottom` | A full disk is slower |
| 133 | [In a flood of `Execute`, calls got neither `BUSY` nor an answer in time](133-flood-of-calls.md) | **Open** for floods faster than a node can refuse. Taking turns, and refusing calls unread, cured slower ones. | `flood_beyond_refusing.py`, expected to fail | A burst of over 4,096 calls gets `BUSY`, whatever its deadlines |
| 134 | [A restore retried in silence after a write with a huge `restore_epoch`](134-epoch-by-hand.md) | fixed | `a_restore_says_so_if_an_epoch_that_was_written_by_hand_keeps_it_out` | None |
| 135 | [`/healthz` took moving groups for an outage if its looks were slow](135-slow-look.md) | fixed | `a_group_that_a_slow_look_misses_does_not_fail_the_probe` | A probe takes longer in an outage |
| 136 | [`keep-copy` on a laggard condemned the only copies that held the writes](136-laggard-is-kept.md) | fixed | `a_copy_that_lags_is_not_kept_in_place_of_those_that_hold_the_writes` | A copy that lags cannot be kept |
| 137 | [After a node took another's old address, moves never ended and damage went unnoticed](137-comparisons-go-to-an-old-address.md) | fixed | `a_leader_compares_copies_with_a_node_whose_old_address_another_has_taken` | None |
| 138 | [A cluster that was restored and abandoned could take a series of backups back](138-abandoned-heir.md) | fixed | `a_cluster_that_was_restored_and_abandoned_does_not_take_the_series_back` | Some backups after a restore are refused |
| 139 | [After a restore, repeating the example's transfer reported a credit that was missing](139-repeat-skips-the-credit.md) | fixed | `a_repeated_transfer_makes_the_credit_that_a_restore_has_lost` | One more request for each transfer |
| 140 | [A write with the default deadline ran 15 s late, behind replies that its client had not read](140-late-behind-unread-replies.md) | fixed | `a_default_deadline_runs_while_its_request_waits_behind_unread_replies` | Some requests expire early after a stall |
| 141 | [Tens of thousands of recent commands stalled every node's heartbeats](141-many-commands-stall-heartbeats.md) | fixed | `an_edit_goes_through_the_remembered_commands_once_however_many_it_adds` | None |
| 142 | [Under overload the Python client gave unknown outcomes, and never `Busy`](142-python-collapses-behind-a-window.md) | fixed | `calls_that_queue_behind_a_window_are_done_or_busy` | A call can end up to a second early |
| 143 | [Where a commit took a second, writes ran and were never acknowledged](143-slow-commits-are-never-acknowledged.md) | fixed | `a_write_is_acknowledged_though_each_commit_takes_over_a_second` | A second silent leader is left later |
| 144 | [A node deleted files of a disk that was mounted over its directory](144-late-mount.md) | fixed | `a_disk_that_is_mounted_over_a_running_node_is_left_alone` | A node needs `/proc` |
| 145 | [A stalled reader of standard error hung the poller](145-stalled-log.md) | fixed | `nodes_whose_logs_are_not_read_outlive_a_peer` | A thread; a killed node can lose lines of its log |
| 146 | [Slow lookups of host names kept a node out for ever](146-slow-lookups.md) | fixed | `nodes_commands_and_the_python_client_find_their_way` | A changed name is followed later |
| 147 | [A vote that nobody had asked for could elect a leader whose term was not on its disk](147-unasked-vote.md) | fixed | `a_vote_that_nobody_has_asked_for_elects_nobody` | None |
| 148 | [A bad bit in a file's footer made later copies unreadable, and they counted as sound](148-bad-footer.md) | fixed | `damage_to_the_end_of_a_file_is_reported_or_spares_later_copies` | A wrapper in C++ on every read of a file |
| 149 | [A command for one node was answered by another that had taken its address](149-another-node-answers.md) | fixed | `a_command_for_one_node_is_not_answered_by_another_that_has_its_address` | A header in the API |
| 150 | [A node exited because another cluster still called its address](150-calls-of-another-cluster.md) | fixed | `a_node_goes_on_at_an_address_that_another_cluster_still_calls` | None |
| 151 | [After two failed mounts, `status` gave a count that was about to rise, and then named no way out](151-second-interim-disk.md) | fixed | `status_warns_of_a_second_interim_disk_and_names_the_way_out_if_both_are_removed` | Old disks are put back one at a time more often |
| 152 | [A value that began with `-h` made a write print help and exit 0](152-help-for-a-write.md) | fixed | `data_that_looks_like_a_request_for_help_does_not_pass_for_success` | `put a --help` prints no help |
| 153 | [A retired node's relay could give a valid client `DENIED`](153-relay-of-a-retired-node.md) | fixed | `what_a_retired_node_passes_on_is_refused_so_that_its_client_tries_another` | None |
| 154 | [A voter that answered late was not told of a commit](154-late-voter-is-not-told.md) | fixed | `a_voter_that_answers_after_a_review_is_still_told_what_is_committed` | A notice after each review |
| 155 | [`recover` reported success for a group that it had revived from a condemned copy](155-condemned-survivor-beside-a-sound-one.md) | fixed | `recover_names_a_condemned_survivor_though_a_sound_one_has_a_shorter_log` | None |
| 156 | [After a jump of the clocks, writes with short deadlines were refused until the true time got there](156-short-deadlines-after-a-jump.md) | fixed | `writes_with_short_deadlines_go_on_after_a_long_jump` | Outcomes are kept a second longer |
| 157 | [A bad block beside a sound file stopped all cleanup for good](157-files-that-share-a-key.md) | fixed | `a_sound_file_that_shares_a_key_with_a_damaged_one_holds_up_no_purge_and_goes_with_it` | A few more copies are replaced |
| 158 | [A node that changed its address before it had joined was not reached](158-moved-before-joining.md) | fixed | `a_node_that_moves_before_it_has_joined_is_reached_by_those_whose_files_list_it` | A field in the API |
| 159 | [A second of read errors on three disks stopped a group until a restart](159-passing-read-errors.md) | fixed | `a_group_whose_three_copies_could_not_be_read_serves_again_once_they_can` | A bad copy is read again every 30 s |
| 160 | [A node never saw the disk of `state/` or `log/` fill, if that was a disk of its own](160-part-on-its-own-disk.md) | fixed | `a_store_is_full_when_the_disk_of_any_part_is` | The smaller disk sets the reserve |
| 161 | [Reads ran long after their deadlines, once they were in the apply queue](161-late-reads.md) | fixed | `a_read_whose_deadline_passes_behind_other_reads_is_not_run` | A look at the clocks for some reads |
| 162 | [Small groups that arrived one at a time made a nearly empty node count as full](162-small-tables.md) | fixed | `small_groups_that_come_one_at_a_time_do_not_make_a_store_full` | Some rewriting near the limit on files |
| 163 | [Snapshots that gave way on a full disk took its room as fast as it came back](163-remains-take-the-room.md) | fixed | `a_snapshot_that_gave_way_on_a_full_disk_takes_no_more_until_its_remains_are_deleted` | The next attempt waits for a cleanup |
| 164 | [A witness that has passed a caveat's checksum is shelved for good](164-witness-passes-the-checksum.md) | fixed | `a_repair_while_the_third_member_is_away_leaves_no_copy_shelved` | That of [proved copies](../49-copies.md) |
| 165 | [A small node passed `--memory` as it restarts](165-replay-takes-the-memory.md) | fixed | `writes_that_overwrite_each_other_are_not_all_left_for_a_start_to_apply` | A few more flushes |
| 166 | [Reading a copy that had a malformed key crashed its node](166-malformed-key.md) | fixed | `a_malformed_key_fails_the_reading_of_its_copy_and_stops_no_node` | Such a copy cannot be exported whole |
| 167 | [A malformed summary or record of outcomes stops its node after every start](167-malformed-record.md) | fixed | `a_leader_with_a_malformed_record_of_outcomes_runs_no_write_twice_and_is_repaired` | Stored replies are decoded when read |
| 168 | [A large record of the map could be neither sent nor read](168-large-record-of-the-map.md) | fixed | `a_frame_holds_the_largest_edit_of_the_map` | A bulk stream can hold 20 MiB |
| 169 | [A confirmed backup could be hidden by another cluster's that ran beside it](169-overlapping-backups.md) | fixed | `a_confirmed_backup_is_not_hidden_by_that_of_a_drill_which_ran_beside_it` | Two backups that overlap may both fail |
| 170 | [On slow disks, a group that was written to failed at the same handover for ever](170-handovers-on-slow-disks.md) | fixed | `a_disk_is_not_slow_beside_one_that_has_yet_to_be_timed` | Handovers hold requests longer on slow disks |
| 171 | [One neighbour's clock could lead a node astray by small steps](171-one-clock-leads-a-node-astray.md) | fixed | `a_node_whose_clock_is_overruled_does_not_follow_one_neighbour_that_strays_step_by_step` | A node reports a dispute sooner |
| 172 | [After several short jumps of the clocks, one more could stop a group's writes with ids](172-short-jumps-close-the-gap.md) | fixed | `writes_go_on_after_several_short_jumps_and_a_long_one` | A few more entries during a step |
| 173 | [A replica that waited for its vote floors was sent the same snapshot again and again](173-snapshots-for-a-silent-replica.md) | fixed | `a_replica_is_sent_no_snapshot_while_it_waits_for_its_vote_floors` | A round trip before some snapshots |
| 175 | [A failed sync of the log's directory was a panic](175-sync-of-the-directory.md) | fixed | `a_failed_sync_of_the_directory_of_the_log` | None |
| 176 | [The repair of a node went on after it had returned, and was then undone](176-repair-outlasts-the-absence.md) | fixed | `a_node_that_returns_as_its_repair_begins_keeps_its_replicas_and_nothing_is_copied` | Repairs that are called off are wasted |
| 177 | [A drained node was given replicas](177-drained-node-gets-replicas.md) | fixed | `a_drained_node_is_not_given_a_move_that_has_lost_its_target` | More moves end as `ABORTED` |
| 178 | [After two failed mounts, the advice went round in a loop](178-advice-goes-round.md) | fixed | `an_interim_disk_that_holds_the_last_writes_is_neither_offered_up_nor_destroyed` | The node must be stopped first |
| 179 | [`cluster wait` hid groups that had stopped](179-wait-hides-stopped-groups.md) | fixed | `cluster_wait_says_why_moves_do_not_end` | A look at all replicas every 3 s in a standstill |
| 180 | [A crash just after `keep-copy` left acknowledged writes only in condemned copies](180-condemned-ahead-of-the-kept-copy.md) | fixed | `a_crash_just_after_the_verdicts_on_a_busy_group_leaves_every_write_with_the_kept_copy` | A verdict waits for the kept copy |
| 181 | [`restore` went by its own clock, so a resent write ran twice](181-restore-goes-by-its-own-clock.md) | fixed | `a_restore_waits_for_the_nodes_clocks_though_its_own_is_ahead_of_them` | A restore waits for the slowest clock |
| 182 | [A value that one backup read from damaged memory stayed in every later backup](182-backup-keeps-damage-from-the-cache.md) | fixed | `what_was_read_from_damaged_memory_is_not_kept_once_that_damage_has_gone` | A changed group is read once more |
| 183 | [After `keep-copy`, a node with slow links never won the lead](183-handover-over-a-slow-link.md) | fixed | `the_only_sound_copy_takes_the_lead_however_slow_its_links_are` | An election can take longer on slow links |
| 184 | [A Python client on another continent connected, and never ran a request](184-far-client.md) | fixed | `it_is_served_though_a_connection_takes_over_a_second_to_make` | The Python client returns to a node later |
| 185 | [Over a slow link the clients closed their own connections, and resent without end](185-slow-link.md) | fixed | `writes_that_fill_the_link_for_seconds_are_done` | Failover on slow links; see its table |
| 186 | [A request with the default deadline could run late, if the node was paused after HTTP/2 had taken its batch](186-late-after-a-pause.md) | fixed | `it_does_so_too_for_a_batch_that_http2_had_taken_before` | Some requests expire early after a pause |
| 187 | [After a cut, comparisons waited on a dead connection, though its node was heard](187-dead-connection-for-comparing.md) | fixed | `a_move_ends_though_a_firewall_has_forgotten_the_connections_between_nodes` | A ping every 2.5 s |
| 188 | [A busy group with large values could not be compared](188-large-values-are-not-compared.md) | fixed | `an_appointment_is_kept_however_large_the_unflushed_values_are` | A reading holds more memory |
| 189 | [No request was forwarded to a node that was over 250 ms away](189-far-nodes-are-not-forwarded-to.md) | fixed | `a_write_is_forwarded_over_a_long_round_trip` | A far node is passed over later |
| 190 | [`keep-copy` stopped a group whose other nodes had no room for a second copy](190-keep-copy-without-room.md) | fixed | `keep_copy_changes_nothing_until_the_other_nodes_have_room_for_a_second_copy` | `keep-copy` needs room |
| 191 | [An old mark could hide the floors in a parting](191-mark-hides-a-parting.md) | fixed | `the_answer_in_a_parting_is_not_hidden_by_an_earlier_one_in_a_mark` | None |
| 192 | [`move` could exit 1 while an earlier copy of it was pending](192-move-fails-too-surely.md) | fixed | `a_refusal_after_a_copy_that_got_no_answer_leaves_the_outcome_unknown` | Some moves exit 4 |
| 193 | [`cluster add` could leave `cluster.toml` empty](193-add-truncates-the-file.md) | fixed | `cluster_add_leaves_the_file_whole_if_it_cannot_write_and_keeps_its_link_and_mode` | The directory must be writable |
| 194 | [A move off a full disk could delete a group's last independent copy uncompared](194-move-deletes-the-last-witness.md) | fixed | `a_move_off_a_full_disk_keeps_a_last_witness_that_differs` | Such a move begins later, or waits |
| 195 | [Under a long gRPC timeout, a write without a deadline could wait for over a minute and still run](195-limit-on-a-long-timeout.md) | fixed | `the_limit_on_a_long_timeout_counts_from_the_arrival_and_not_from_the_reading` | None |
| 196 | [`get` exited as for a missing key if it had no file descriptors](196-get-without-descriptors.md) | fixed | `a_get_that_has_no_descriptors_to_start_with_does_not_pass_for_a_missing_key` | None |
| 197 | [A node that its groups needed was fenced, if its one neighbour could not reach the metadata group's leader](197-reports-reach-only-the-leader.md) | fixed | `a_node_is_not_fenced_though_its_only_neighbour_cannot_reach_the_metadata_leader` | Protocol |
| 198 | [A node whose client port nobody could reach went on leading](198-leader-without-a-client-port.md) | fixed | `a_leader_whose_client_port_nobody_reaches_hands_over_until_it_is_reached` | Protocol |
| 199 | [The manual's steps after failed mounts destroyed the only disks that held acknowledged writes](199-manual-destroys-interim-disks.md) | fixed | `a_write_that_only_two_interim_disks_hold_outlasts_the_return_of_both_old_ones` | None |
| 200 | [Every second backup took a follower's damaged copy in place of a sound one](200-backup-takes-the-damaged-copy.md) | fixed | `a_damaged_copy_that_is_asked_to_confirm_a_backup_does_not_take_its_place` | A group whose copies differ is read again |
| 201 | [`recover` asked for a backup when the metadata group had only empty members left](201-metadata-group-of-empty-members.md) | fixed | `a_ledger_whose_metadata_group_has_only_an_empty_newcomer_goes_whole_to_a_new_cluster` | Such survivors must be upgraded |
| 202 | [A dead node was never fenced if the only spare node was drained or full](202-no-seat-no-fence.md) | fixed | `a_dead_node_is_fenced_though_the_only_spare_one_is_drained` | Bug 211 |
| 203 | [With the third node down, the advice after failed mounts still went round](203-advice-goes-round-with-a-node-down.md) | fixed | `an_interim_disk_that_was_put_in_again_is_not_advised_out_while_the_third_node_is_down` | An old disk may be put back later |
| 204 | [After a cut, a client took up to 27 s to leave the same node in the next](204-failover-after-a-second-cut.md) | fixed | `a_cut_does_not_delay_the_next_failover_once_the_node_has_replied` | A client on a slow link settles later |
| 205 | [The first writes of a `Pipeline` with a long timeout could still wait for over a minute and run](205-wait-for-the-ping.md) | fixed | `the_limit_on_a_long_timeout_counts_the_wait_for_the_callers_answer` | Such a write has under 60 s |
| 206 | [`restore` failed beside a node that had been cut off since it started](206-restore-beside-a-doubtful-clock.md) | fixed | `a_restore_succeeds_beside_a_node_that_has_been_cut_off_since_it_started` | Such a restore waits 65 s |
| 207 | [A group's last witness was deleted if its node restarted while it was being retired](207-retiring-witness-restarts.md) | fixed | `a_last_witness_is_awaited_though_its_node_restarts_while_it_is_being_retired` | Retiring a dead node can wait for `--repair-after` |
| 208 | [One cut link, to the metadata group's leader, kept a restarted node's groups stopped](208-requests-reach-only-the-leader.md) | fixed | `a_node_that_is_cut_off_from_the_metadata_leader_serves_after_a_restart_beside_a_dead_one` | Protocol |
| 209 | [An interrupted restore could not be finished beside a node that had been cut off since it started](209-resumed-restore-beside-a-doubtful-clock.md) | fixed | `an_interrupted_restore_is_finished_beside_a_node_that_has_been_cut_off_since_it_started` | Such a restore waits 65 s |
| 210 | [A whole ledger could not be read, if the metadata group was lost and no other group was](210-no-last-leap.md) | fixed | `a_fenced_node_is_let_in_though_no_group_needs_reviving` | `recover` asks in one more case |
| 211 | [A drained node can be given a replica of the metadata group](211-drained-node-takes-a-seat.md) | **Open,** though the seat is now given back. Four cures were judged by reading, and each breaks another promise or purpose. | `a_drained_node_is_given_no_new_replica`, expected to fail | No fix |
| 212 | [A damaged last copy of the metadata group left a whole ledger unreadable](212-damaged-last-copy-of-the-map.md) | fixed | `a_condemned_last_copy_of_the_metadata_group_calls_for_no_old_backup` | A little room |
| 213 | [Requests with short deadlines did not have an unreachable leader hand over](213-short-deadlines-bring-no-complaint.md) | fixed | `a_call_whose_deadline_ends_its_wait_for_a_probe_complains_too` | A note and a probe |
| 214 | [An unreachable leader kept its groups if the other live members were drained](214-unreachable-leader-and-drained-member.md) | fixed | `such_a_leader_hands_over_to_a_drained_node_if_no_other_is_left` | A drained node may lead for longer |
| 215 | [In a rolling restart, a backup still took a damaged copy that two others contradicted](215-dissenter-decides-a-backup.md) | fixed | `a_third_copy_decides_though_the_sound_nodes_are_restarted_in_turn` | A timeout for each disputed group, if a node hangs |
| 216 | [An unreachable leader went on leading while its own scrubber called it](216-scrubber-counts-as-a-caller.md) | fixed | `such_a_leader_hands_over_though_its_own_scrubber_reaches_it` | A node may take its groups back later |
| 217 | [An unreachable leader kept a group whose other live member was being moved away](217-unreachable-leader-and-leaving-member.md) | fixed | `such_a_leader_hands_over_to_a_member_that_is_being_moved_if_no_other_is_left` | One more change of leader |
| 218 | [A node that had been paused took up the wrong time that a neighbour had since left](218-time-from-before-a-step.md) | fixed | `a_node_that_was_paused_does_not_take_up_the_time_that_a_neighbour_had_before_it_was_set` | Eight bytes for each neighbour |
| 219 | [Under short deadlines, an unreachable leader kept a group whose other live member was drained](219-hasty-calls-beside-a-drained-member.md) | fixed | `such_a_leader_hands_over_to_a_drained_node_for_hasty_calls_outside_the_group` | One more hop for about a second |
| 220 | [A restarted node confirmed its own damaged reading, and later backups kept it](220-node-confirms-its-own-reading.md) | fixed | `a_restarted_node_does_not_confirm_its_own_damaged_reading` | Such a group is read once more |
| 221 | [After two failed mounts, moves can crawl behind copies that lag](221-moves-wait-for-laggards.md) | fixed | `a_voter_gets_its_snapshot_and_no_move_waits_for_a_copy_that_lags` | Moves have one lane of three while voters wait |
| 222 | [`recover` finds nothing to do if the revived metadata group's only copy is damaged](222-revived-map-is-damaged.md) | fixed | `the_last_copy_of_the_metadata_group_is_written_over_if_it_is_damaged_after_its_revival` | None |
| 223 | [An operator's command that had been refused on a detour took effect later](223-refused-command-runs-later.md) | fixed | `a_command_is_not_judged_on_a_detour_while_its_direct_copy_may_yet_arrive` | Such a command times out |
| 224 | [A backup is confirmed though the only two copies that it could read differ](224-backup-of-a-disputed-group.md) | fixed | `nothing_takes_a_disputed_group_for_sound_until_a_third_copy_has_decided` | Backups read twice, and fail on a dispute |
| 225 | [An operator's command that was refused could take effect later](225-refusal-leaves-no-trace.md) | fixed | `a_command_that_was_refused_is_not_carried_out_by_a_late_copy` | A refusal is an edit of the map |
| 226 | [The launcher could empty `cluster.toml` just as a node read it](226-launcher-rewrites-the-file.md) | fixed | `the_launcher_does_not_change_a_file_that_a_starting_node_has_open` | None |
| 227 | [After a fork, the asynchronous Python client gave the parent the child's answers](227-forked-async-client.md) | fixed | `a_parent_is_not_given_the_answers_to_its_forked_childs_calls` | A `getpid` for each call |
| 228 | [Two examples said that a posting had not been made, though it had](228-examples-deny-an-earlier-run.md) | fixed | `a_refused_run_does_not_say_that_the_entry_is_not_posted` | Two messages changed |
| 229 | [`keep-copy` failed after two nodes had swapped addresses](229-command-keeps-a-stale-map.md) | fixed | `keep_copy_follows_two_nodes_that_swap_addresses_while_it_runs` | A few calls while a command fails |
| 230 | [`quillmark certs` took an empty or truncated certificate for done](230-certificate-cut-short.md) | fixed | `a_certificate_that_was_cut_short_is_not_taken_for_whole` | `certs` must read the certificates that it keeps |
| 231 | [A bad block in the metadata group's last copy left a whole ledger unreadable](231-last-map-is-unreadable.md) | fixed | `the_ledger_can_be_read_though_the_last_copy_of_the_metadata_group_has_a_bad_block` | The ledger must then be restored into a new cluster |
| 232 | [A node could not start if its log had forgotten all of a group that its data had not](232-log-forgets-a-whole-group.md) | fixed | `a_log_that_has_forgotten_all_of_a_group_is_superseded_too` | None |
| 233 | [A crash just after a verdict turned a repairable damage into a dispute](233-crash-forgets-agreed-copies.md) | fixed | `a_crash_just_after_a_verdict_was_given_forgets_nothing_that_it_rested_on` | A verdict waits for a flush |
| 234 | [Callers that left early did not have an unreachable leader hand over](234-caller-leaves-before-the-complaint.md) | fixed | `such_a_leader_hands_over_for_callers_that_leave_long_before_their_deadlines` | A note and a probe |
| 235 | [An unreachable node that had listed accounts took its groups back now and then](235-lister-counts-as-a-caller.md) | fixed | `such_a_leader_hands_over_though_it_is_asked_for_its_status_and_map` | A node may take its groups back later |
| 236 | [A leader that reached no client port let a move delete the last witness](236-leader-overlooks-its-caveats.md) | fixed | `a_last_witness_is_awaited_though_the_leader_reaches_no_client_port` | Such a move waits for the witness |
| 237 | [Once a guard had met damage on the leader, the sound copies could be neither exported nor compared](237-sound-copies-count-as-behind.md) | fixed | `sound_copies_are_read_though_a_guard_has_met_damage_on_the_leader` | A copy that lags is waited for, up to 1 s |
| 238 | [Every second backup took a damaged follower's copy, with a debit that had been refused](238-backup-holds-a-refused-debit.md) | fixed | `a_debit_that_ran_only_on_a_damaged_follower_is_in_no_backup` | As bug 237 |
| 239 | [An aborted write let a follower's damaged copy into the next backup, uncompared](239-aborted-write-prevents-comparison.md) | fixed | `an_aborted_write_does_not_keep_copies_from_being_compared` | None |
| 240 | [A node listed another cluster's accounts](240-own-reader-joins-a-stranger.md) | fixed | `a_node_never_lists_the_accounts_of_another_cluster_at_its_own_address` | Such a node answers `UNAVAILABLE` |
| 241 | [A revoked certificate got back in when the list was a link whose target was missing](241-link-to-a-missing-list.md) | fixed | `a_link_to_a_missing_list_is_not_taken_for_no_list` | A node does not start with such a link |
| 242 | [Once anything was revoked, the Python client could not start through a load balancer](242-python-behind-a-balancer.md) | fixed | `a_python_client_with_a_list_starts_through_it_and_believes_no_revoked_node` | More handshakes behind a balancer |
| 243 | [A reload that failed on another file skipped new revocations](243-failed-reload-skips-revocations.md) | fixed | `a_reload_that_fails_on_another_file_still_takes_up_new_revocations` | None |
| 244 | [A forwarder with a wrong clock had writes run after their timeout](244-forwarder-with-a-wrong-clock.md) | fixed | `a_forwarder_whose_clock_is_ahead_does_not_lengthen_a_timeout` | A round trip for a forwarded write with no deadline |
| 245 | [A member that refused clients for lack of memory did not campaign for them](245-busy-member-does-not-campaign.md) | fixed | `a_client_that_is_refused_for_lack_of_memory_still_brings_on_an_election` | One more message |
| 246 | [`cluster retire` dropped a shelved copy that had the last right value](246-retirement-drops-the-shelf.md) | fixed | `a_node_that_keeps_a_shelved_copy_is_not_retired` | A retirement can wait for an operator; bug 257 |
| 247 | [`sh finish.sh` exited 0 though a missing leg had not been made](247-finish-hides-failures.md) | fixed | `the_scripts_commands_fail_as_a_whole_if_any_leg_is_not_made` | Two more lines in the script |
| 248 | [An application's certificate could not be renewed as the manual says](248-renewal-refused.md) | fixed | `an_applications_certificate_is_renewed_once_its_two_files_are_deleted` | None |
| 249 | [A write with no deadline ran however late, if its paused node got newer bytes on that connection](249-late-behind-newer-bytes.md) | fixed | `newer_bytes_do_not_make_a_call_look_fresh` | Some requests expire early after a stall |
| 250 | [The revived metadata group can pass a damaged record to all its new members](250-damaged-map-is-passed-on.md) | fixed | `the_last_copy_of_the_metadata_group_passes_no_damaged_version_to_its_new_members` | `recover` must be run again |
| 251 | [A snapshot that had not fitted could fill the disk again at once](251-snapshot-slips-past-its-exclusion.md) | fixed | `a_snapshot_that_gave_way_does_not_take_the_room_that_comes_back_after_its_opening` | Such an attempt may have to be repeated |
| 252 | [Writing over the metadata group's damaged copy left a learner's sound one behind](252-mend-skips-a-learner.md) | fixed | `a_learners_sound_copy_of_the_metadata_group_is_written_over_with_the_damaged_one` | None |
| 253 | [A backup of a group that has changed rests on one copy](253-backup-rests-on-one-copy.md) | fixed, as is the same in exports | `damage_that_is_overwritten_after_it_was_read_reaches_no_backup` | Format; the first new backup copies everything |
| 254 | [A write that ran only on a damaged leader is acknowledged, and a backup lacks it](254-backup-lacks-a-damaged-leaders-write.md) | fixed | `a_debit_that_ran_only_on_a_damaged_leader_is_never_acknowledged` | Protocol; every write takes one more round trip; bug 268 |
| 255 | [A flood of refused commands kept sound ones out for an hour](255-refusals-fill-the-map.md) | fixed | `refusals_leave_room_for_sound_commands_and_are_final_only_if_they_are_kept` | Wrong commands lose their reasons sooner in a flood |
| 256 | [A retirement still dropped a shelved copy if its node was away for a moment](256-retirement-misses-the-shelf.md) | fixed | `a_retirement_goes_on_waiting_while_the_node_with_the_shelved_copy_restarts` | Retiring a node that is down can wait |
| 257 | [A retirement that waits for a shelved copy holds up that group's repair](257-retirement-holds-up-a-repair.md) | fixed | `the_retirement_of_a_full_node_holds_up_no_repair` | That of [proved copies](../49-copies.md) |
| 258 | [A node that started took up a clock that had left the others in two small steps](258-two-small-steps.md) | fixed | `a_node_that_starts_does_not_take_up_a_clock_that_left_the_others_in_two_small_steps` | Such a node goes by its own clock |
| 259 | [An edit that aborts on the metadata group's damaged voter stays in a learner's copy](259-aborted-edit-reaches-a-learner.md) | fixed | `a_learner_of_the_metadata_group_whose_copy_differs_gets_another` | That of [proved copies](../49-copies.md) |
| 260 | [A slow TLS handshake aged the requests that came with its last message](260-slow-handshake-ages-requests.md) | fixed | `a_handshake_that_was_only_slow_has_nothing_refused` | Two turns a second for a waiting handshake |
| 261 | [A clock that had left the others was taken up again, once it had been alone for a while](261-drift-adds-to-the-tolerance.md) | fixed | `a_clock_that_left_the_others_is_not_taken_up_however_long_it_was_alone` | A clock that is kept by small steps can be disputed |
| 262 | [A group stopped for minutes, if its majority reached the metadata group only by a long way](262-long-ways-take-minutes.md) | fixed | `two_members_serve_at_the_end_of_longer_chains_and_of_those_with_dead_ends` | More notes while no leader is found; a fence can come 150 ms later |
| 263 | [Calls that waited for stopped groups made a node refuse to forward for sound ones](263-waiting-calls-stop-forwarding.md) | fixed | `calls_for_any_number_of_groups_on_silent_nodes_leave_room_for_groups_elsewhere` | One caller has room for fewer waiting calls |
| 264 | [The Rust client gave a caller's own id a new deadline each time, so a resend ran twice](264-own-id-without-a-deadline.md) | fixed | `an_id_of_the_callers_own_needs_a_deadline_of_its_own` | A caller's own id needs its own deadline |
| 265 | [A reinstated copy that lags behind a condemned one does not serve](265-reinstated-copy-lags.md) | fixed | `two_copies_that_stopped_at_different_entries_serve_every_write_once_the_third_is_lost` | That of [proved copies](../49-copies.md) |
| 266 | [A backup with a long timeout never asked the surviving copy](266-silent-nodes-take-turns.md) | fixed | `an_export_with_a_long_timeout_gets_past_two_silent_nodes_to_the_survivor` | A failed node is passed over for longer |
| 267 | [`discard-shelved` and `keep-copy` exited 1 when they might still take effect](267-timeout-passes-for-a-refusal.md) | fixed | `an_order_that_a_paused_node_may_yet_obey_does_not_pass_for_a_refusal` | Those commands exit 4 in place of 1 |
| 268 | [A group acknowledges no write while its only two copies disagree](268-two-copies-disagree.md) | fixed | `a_group_whose_only_two_copies_disagree_goes_on_acknowledging_writes` | That of [proved copies](../49-copies.md) |
| 269 | [`keep-copy` exited 1 after it had condemned copies](269-keep-copy-fails-midway.md) | fixed | `keep_copy_does_not_pass_for_a_refusal_once_it_has_condemned_a_copy` | It exits 4 in place of 1 |
| 270 | [A log with frequent checkpoints kept more spare files than it could use](270-spares-ignore-the-checkpoint.md) | fixed | `a_lane_keeps_no_more_spares_than_a_checkpoint_frees` | None |
| 271 | [A snapshot that began just before a flush read the rest of its copy again for every window](271-snapshot-rereads-the-copy.md) | fixed | `a_snapshot_passes_only_once_over_what_was_flushed_after_it_began` | One more pass over unflushed changes, in memory |
| 272 | [A node ran out of descriptors while it deleted many tables beside a slow reader](272-replaced-tables-stay-open.md) | fixed | `a_store_is_full_before_its_tables_use_up_the_descriptors` | A listing of the directory whenever the tables change |
| 273 | [`chaos` could not judge a history with many lost replies](273-search-runs-out-of-time.md) | fixed | `many_lost_replies_are_explained_though_the_first_write_sent_ran_last` | None |
| 274 | [A node stayed `slow` beside idle peers whose disks had become just as slow](274-slow-beside-idle-peers.md) | fixed | `a_disk_does_not_stay_slow_beside_an_idle_one_that_has_become_as_slow` | A slow node's neighbours make ten more syncs a second |
| 275 | [`keep-copy` that names a leaving replica can stop its group](275-kept-copy-is-leaving.md) | fixed | `a_group_serves_though_all_its_copies_gave_way_to_one_that_was_leaving` | That of [proved copies](../49-copies.md) |
| 276 | [A handover whose votes were slow took a second election](276-successor-gives-up-too-soon.md) | fixed | `a_handover_whose_votes_are_slow_takes_one_election` | A handover whose votes are lost is tried again up to 525 ms later |
| 277 | [`keep-copy` beside a move can leave a group with only the damaged copy](277-damaged-leader-outlives-the-kept-copy.md) | fixed | `a_damaged_leader_replaces_no_sound_copy_that_was_told_to_give_way_during_a_move` | That of [proved copies](../49-copies.md) |
| 278 | [A revived replica could seem to differ from the lost ones](278-survivor-is-contradicted.md) | fixed | `a_survivor_is_not_contradicted_by_the_receipt_of_an_entry_that_was_lost` | None |
| 279 | [One wrong clock deleted new history](279-wrong-clock-deletes-history.md) | fixed | `a_clock_that_starts_far_ahead_expires_nothing` | Nothing expires by age while no majority of clocks agree, and nothing at all without a majority of the metadata group |
| 280 | [One full disk deleted history on all copies](280-full-disk-deletes-history.md) | fixed | `one_full_disk_costs_no_history_and_a_delete_there_leaves_its_change` | Overwritten and deleted values take room for all of `history keep`, so a disk may fill that did not before |
| 281 | [One wrong clock moved ledger time for good](281-one-clock-moves-ledger-time.md) | fixed | `a_node_that_starts_a_year_ahead_leaves_ledger_time_alone` | Nothing in speed or format |
| 282 | [One number in a call ended ledger time](282-one-number-ends-ledger-time.md) | fixed | `every_call_that_names_a_time_refuses_one_that_is_yet_to_come` | One comparison for each batch of requests |
| 283 | [A listing or the export of a copy lacked an acknowledged payment](283-listing-lacks-a-paid-account.md) | fixed | `a_listing_and_the_export_of_a_copy_have_a_payment_that_was_just_acknowledged` | A listing waits for the payments that were under way in each group when it got there |
| 284 | [A cancelled payment was started](284-cancelled-payment-is-started.md) | fixed | `a_payment_that_is_cancelled_in_the_replicas_queue_is_not_started` | One allocation for each request that passes through a manager |
| 285 | [The time before an upgrade from 0.2 was answered wrongly](285-past-before-an-upgrade.md) | fixed | `the_time_before_an_upgrade_is_too_old_also_after_a_restart_and_a_restore` | Each start decodes the log once more and reads up to 32 MiB, while statements, cuts and the feed wait |
| 286 | [After a quick restart a later write got an earlier time](286-restart-turns-time-back.md) | fixed | `a_node_that_restarts_at_once_is_not_ahead_by_its_ceiling` | A start takes up to a second longer, if the node served the feed or `Now` in the second before |
| 287 | [A time from `Now` was forgotten in a restart](287-now-is-forgotten.md) | fixed | `a_time_from_now_stays_in_the_past_though_all_restart_with_their_clocks_set_back` | `Now` waits for a sync, at most twice a second |
| 288 | [The client port took the nodes' own orders from an operator](288-internal-messages.md) | fixed | `no_caller_can_order_a_group_to_expire_its_history` | `cluster mend --accept` has the group's copies proved again for each other member |
| 289 | [A live cluster took a restore's `Load`](289-load-rewrites-a-live-past.md) | fixed | `a_cluster_that_is_not_being_restored_takes_no_write_with_a_restore_epoch` | A restore needs cluster version 10, and this release's command |
| 290 | [An open connection kept its rights after its authority was removed](290-removed-authority.md) | fixed | `the_connections_of_a_removed_authority_end` | The last round of a replacement closes the nodes' links once |
| 291 | [A retired node kept its open streams, and an expired one was still called](291-retired-and-expired-nodes.md) | fixed | `a_retired_nodes_open_streams_end` | A write that a node is forwarding at the moment of its retirement may get `OUTCOME_UNKNOWN` |
| 292 | [Writes with equal hashes shared an outcome](292-equal-hashes-share-an-outcome.md) | fixed | `another_write_under_a_used_id_is_invalid_though_it_has_the_same_hash` | A calm posting takes 1.1% more instructions in the core: 119,418 for 118,067, over its three replicas |
| 293 | [A slow backup was listed after a newer one, so `restore` lacked payments](293-older-backup-hides-a-newer.md) | fixed | `the_latest_backup_is_that_of_the_latest_cut_whatever_its_id` | A field in the plan, which 0.3.0 ignores |
| 294 | [After an I/O error on the latest folder, `restore` took the backup before it](294-unreadable-folder.md) | fixed | `a_folder_that_cannot_be_read_is_not_passed_over` | None |
| 295 | [A recovery dropped legs that the surviving copy held](295-recover-drops-a-surviving-leg.md) | fixed | `a_revived_group_ends_its_intents_as_the_other_groups_did_though_they_have_forgotten` | Ending an inherited intent reads one account's history in each group that is asked |
| 296 | [Behind HAProxy, Go said "not run" of writes that had moved money](296-go-not-run-but-ran.md) | fixed |  | A write that gRPC resent harmlessly, and that is refused until its deadline, now ends as unknown |
| 297 | [The manual's archive script lost changes when two runs overlapped](297-archive-runs-overlap.md) | fixed | `a_run_of_the_manuals_recipe_leaves_the_files_of_an_unfinished_one_alone` | The script needs `flock` |
| 298 | [A node that was cut off gave a backup an old `history keep`](298-stale-node-shortens-history.md) | fixed | `a_node_that_is_cut_off_gives_its_old_setting_to_no_backup_and_no_operator` | A backup and `history` now need a majority of the metadata group as they begin |
| 299 | [`recover` took back `history keep`, and history that had survived was deleted](299-recover-takes-back-history-keep.md) | fixed | `no_history_expires_by_a_revived_setting_until_an_operator_has_confirmed_it` | History grows until an operator confirms the setting |
| 300 | [A backup by the command of 0.2 hid the history](300-old-backup-hides-history.md) | fixed | `a_group_that_has_any_history_is_copied_only_at_a_cut` | The `backup` and `export` of 0.2 stop working at the first write after the upgrade, and not at the first payment |
| 301 | [Cuts and the feed succeeded on half a restored ledger](301-half-restored-ledger-is-read.md) | fixed | `half_a_restored_ledger_gives_no_cut_and_no_feed_and_an_earlier_cursor_is_void` | A cluster whose restore cannot be finished gives no cut and no feed, even if its bookmark is deleted |
| 302 | [`recover` and `mend --accept` left the feed's cursors valid](302-cursor-survives-a-changed-past.md) | fixed | `a_revival_waits_until_the_metadata_group_has_voided_the_cursors` | A revival and an acceptance wait for the metadata group, and 0.3.0's `recover` is refused |
| 303 | [An intent whose other group was lost never ended](303-intent-of-a-lost-group.md) | fixed | `the_intents_of_a_lost_home_are_shown_and_end_as_the_operator_says_and_no_export_hides_them` | `recover` waits for inherited intents to end, and two seconds more if any is stranded |
| 304 | [`changes --cursor-file` lost changes into a socket, or a pipe whose reader died](304-cursor-passes-a-pipe.md) | fixed | `no_cursor_passes_lines_that_the_reader_of_a_pipe_or_a_socket_could_lose` | Programs that pipe `changes --cursor-file` must write to a file instead |
| 305 | [A cursor file that was a link was replaced, and the consumer later missed changes](305-linked-cursor-file.md) | fixed | `a_cursor_file_is_one_file_by_any_of_its_names_and_has_one_consumer_at_a_time` | None |
| 306 | [Paging by Python's `date` skipped lines of a statement](306-paging-by-date.md) | fixed | `dates` | One more request for a statement that begins after such a plain date, and rarely a refusal |
| 307 | [A year was taken for nanoseconds, and a feed could start in the future](307-year-taken-for-nanoseconds.md) | fixed | `a_date_or_a_unix_time_in_digits_is_not_taken_for_nanoseconds` | Dates from 1970 to 1973 are refused, but for the very first moment |
| 308 | [The guide's `refund` could return without paying](308-refund-pays-nothing.md) | fixed | `guide.py` | Whoever copied the recipe must change it |
| 309 | [A restore brought back changes that had been expired](309-restore-undoes-an-expiry.md) | fixed | `a_restored_cluster_finishes_an_expiry_that_was_acknowledged_before_its_backup` | None in speed |
| 310 | [A node whose disk hung on reads kept leading](310-hung-reads-keep-the-lead.md) | fixed | `a_node_whose_reads_hang_hands_its_groups_over_and_no_other_is_safe_to_stop` | Two plain stores for each read that may need the disk, and for each step of a scan |
| 311 | [With one link cut, the tools approved a stop that ended all service](311-stop-beside-a-cut-link.md) | fixed | `a_leader_may_not_stop_while_its_followers_do_not_hear_each_other` | A cluster with such a link is degraded, so `cluster wait` and `/readyz` wait until it is mended |
| 312 | [`safe-to-stop --zone` left out the nodes that spelt the zone otherwise](312-zone-spelling.md) | fixed | `a_zone_is_all_its_nodes_however_they_spell_it` | `status` and the status page show zones in lower case |
| 313 | [With slow syncs, the balance of an account that was being paid could not be read](313-paid-balance-could-not-be-read.md) | fixed | `every_kind_of_request_to_a_hot_account_succeeds_at_any_pace` | A strict read of a hot balance delays payments to it for as long as the earlier ones take to end |
| 314 | [A read of several idle accounts starved if others in their groups were written](314-read-of-idle-accounts-starved.md) | fixed | `a_read_of_idle_accounts_succeeds_and_holds_up_no_write_to_others_in_their_groups` | There is one new step, `LookAgain`, from cluster version 10 on |
| 315 | [With syncs of half a second, no payment committed](315-no-payment-on-slow-disks.md) | fixed | `every_kind_of_request_to_a_hot_account_succeeds_at_any_pace` | A payment to a group that has stopped, though its nodes are not known to be down, gets `BUSY` near its deadline and not after half a second |
| 316 | [One large delete during a catch-up stopped its group for minutes](316-delete-during-catch-up.md) | fixed | `a_heavy_write_during_a_catch_up_holds_up_no_read_and_no_write_for_long` | A group can now always write one entry in 2 s |
| 317 | [A leader that could send heartbeats and no entries kept the lead](317-heartbeats-but-no-entries.md) | fixed | `a_leader_whose_entries_reach_nobody_gives_way_and_stays_out_of_the_way` | The groups stop for about 5 s, and again whenever the node tries leading while the fault lasts: after 20 s, and at last every 320 s |
| 318 | [Changes that waited to settle were forgotten](318-forgotten-backlog.md) | fixed | `a_new_leader_settles_the_backlog_that_it_finds` | None that was measured |
| 319 | [Deletes took the room that expiry needed](319-deletes-wedge-a-full-disk.md) | fixed | `expiry_empties_disks_on_which_deletes_have_taken_all_that_they_may` | While most voters of a group are full, a leader that has room takes one large delete at a time, of up to 8 MiB |
| 320 | [An account's size left out its history](320-history-is-not-counted.md) | fixed | `an_account_that_fills_a_disk_with_its_history_is_refused_first` | A busy merchant can now be refused payments for the size of its history, shortly before the disk would have refused everyone's |
| 321 | [A group without a majority made sound groups refuse writes](321-stranded-replies.md) | fixed | `a_leader_frees_the_replies_of_the_clients_that_it_has_given_up_on` | None that is known |
| 322 | [Handing the lead to a slower disk set off needless elections](322-handover-to-a-slower-disk.md) | fixed | `the_lead_is_handed_back_in_one_election_to_a_disk_that_is_slower_than_the_leaders` | Requests wait that much longer for a slow successor that does not take over |
| 323 | [One call from a reader held up every probe](323-long-lists.md) | fixed | `a_census_takes_only_so_many_nodes_to_be_stopping_and_looks_for_each_member_once` | While `cluster safe-to-stop` and the probes both run, censuses can take two tenths of a core, and not one |
| 324 | [One node that was cut off raised the alert for a total outage](324-alert-from-a-cut-off-node.md) | fixed |  | Operators must load the new rules, and change their dashboards |
| 325 | [With one node or zone down during a move, there was no cut](325-no-cut-amid-a-move.md) | fixed | `there_is_a_cut_though_a_node_dies_while_its_new_disk_is_filled` | A second round of calls, only where the first is not enough |
| 326 | [One cut link stopped the feed](326-feed-stops-at-a-cut-link.md) | fixed | `a_stream_gets_round_cut_links` | A question for a silent node fails after three probes, about 0.75 s, where it took one |
| 327 | [One cut link stops the repair of a dead node, or a move](327-repair-waits-for-a-cut-link.md) | fixed | `a_dead_node_is_repaired_whichever_link_is_cut` | Up to two more handovers for such a move |
| 328 | [Two cut links stopped all payments between two groups](328-payment-found-no-relay.md) | fixed | `a_group_whose_nodes_are_out_of_reach_gets_its_steps_by_any_node_that_reaches_it` | Steps for a group that has stopped also occupy other nodes, for half a second each |
| 329 | [With links cut there is no time for a cut, and a removal is never reported](329-no-cut-across-cut-links.md) | fixed | `there_is_a_cut_though_each_node_reaches_only_two_others` | A call to a silent node fails after about 0.5 s, where it took 0.25 s, and costs up to eight other nodes a probe each second |
| 330 | [While some groups were down, a consumer that returned got nothing of the others](330-feed-withholds-sound-groups.md) | fixed | `a_consumer_that_returns_gets_the_sound_groups_while_others_are_down` | Such a consumer waits 2 to 4 s for the sound groups |
| 331 | [After a quiet spell the watermark took no steps](331-watermark-takes-no-steps.md) | fixed | `a_burst_after_a_quiet_spell_comes_in_steps_and_without_repeats` | Catching up takes more reads |
| 332 | [Over a slow link the feed never got on](332-feed-over-a-slow-link.md) | fixed | `a_batch_of_the_feed_that_takes_seconds_arrives` | A consumer that is behind gets eight times as many batches, and may commit as much more often |
| 333 | [A slow but steady consumer was dropped](333-slow-consumer-is-dropped.md) | fixed | `a_consumer_whose_reader_is_slow_keeps_its_stream` | A stream that nobody reads keeps its memory until another consumer needs it |
| 334 | [Consumers that read nothing kept all others from the feed](334-idle-consumers-keep-others-out.md) | fixed | `a_certificate_that_has_every_place_in_the_feed_gives_one_up` | On a full node a sound consumer can lose its stream once a minute, and goes on from its cursor |
| 335 | [A consumer that outlived a restore was never told](335-consumer-outlives-a-restore.md) | fixed | `consumers_are_told_when_only_another_cluster_answers` | A consumer also stops if its whole cluster is down while another has one of the addresses |
| 336 | [The feed was refused though nothing had expired](336-feed-refused-though-nothing-expired.md) | fixed | `an_expiry_that_takes_nothing_refuses_no_consumer` | A consumer that has fallen behind expiry is told once such a group is read, and may get other accounts' changes first |
| 337 | [A restart ended a hold on history](337-restart-ends-a-hold.md) | fixed | `a_hold_binds_a_leader_that_was_down_when_it_was_taken` | Nothing expires for a minute after most of those nodes have restarted |
| 338 | [While its reader was slow, an export lost its connection and its hold](338-slow-reader-breaks-export.md) | fixed | `an_export_that_waits_for_its_reader_renews_its_hold_and_outlasts_its_connections` | A large group is read from its beginning after each pause of a minute |
| 339 | [Small writes with large replies take a node past `--memory`](339-replies-outgrow-memory.md) | fixed | `small_writes_with_large_replies_stay_within_memory` | More of a burst gets `BUSY` |
| 340 | [Reads of many accounts, and deletes of large values, take a node past `--memory`](340-reads-and-deletes-exceed-memory.md) | fixed | `large_reads_that_many_nodes_ask_of_one_stay_within_its_memory` | A node runs at most 256 gets of such reads at once, or 85 scans, and as many again for groups that are late |
| 341 | [With deadlines of a second, the Go client never left a dead machine](341-go-kept-calling-a-dead-machine.md) | fixed | `calls_with_brief_timeouts_leave_a_silent_machine` | A call with under 3 s sends its second copy sooner |
| 342 | [The TypeScript client never reconnected to a node that had hung, and could not exit](342-typescript-handshakes-had-no-end.md) | fixed | `a_handshake_that_is_never_answered_is_begun_again` | A handshake must end within 10 s |
| 343 | [Python's `close()`, or any call, could hang in a signal handler](343-python-hung-in-a-signal-handler.md) | fixed | `a_signal_handler_can_call_and_close_at_any_point_of_a_call` | None is known |
| 344 | [With the list `revoked`, a new Python client behind a load balancer often could not pay](344-python-with-a-list-behind-a-balancer.md) | fixed | `new_python_clients_with_a_list_pay_though_they_reach_nothing_else` | With a list, each new link takes one more round trip |
| 345 | [While lookups were slow, Python's `follow` never connected](345-follow-with-slow-lookups.md) | fixed | `the_python_client_follows_the_feed` | A silent node that is known by name is left after 18 s, when a stream is being opened there |
| 346 | [`now()` and `accounts()` neither retried nor kept to their timeout](346-now-and-accounts-ignored-the-timeout.md) | fixed | `the_time_and_the_accounts_are_asked_for_until_the_timeout_and_no_longer` | Where a group has no majority, these calls now fail only at the end of their timeout |
| 347 | [The image had no root certificates, so it could not use S3](347-image-has-no-roots.md) | fixed | `the_image_has_the_root_certificates_without_which_no_bucket_opens` | The image also gains OpenSSL, on which that package depends |
| 348 | [S3's `400 RequestTimeout` was not repeated](348-s3-request-timeout.md) | fixed | `requests_that_break_off_or_stall_are_repeated_and_slow_ones_are_waited_for` | None |
| 349 | [With the manual's two users, one node that could not write failed every backup](349-command-cannot-write-a-share.md) | fixed | `the_group_may_add_to_a_folder_that_a_node_made_if_the_commands_umask_says_so` | None |
| 350 | [A restore that was interrupted at its very end could not be finished](350-restore-interrupted-at-its-end.md) | fixed | `a_restore_that_is_interrupted_at_its_very_end_is_finished_though_history_has_expired` | One more write for each restore |
| 351 | [A cluster with history and no keys could not be backed up](351-emptied-cluster-has-no-backup.md) | fixed | `a_cluster_with_history_and_no_keys_is_backed_up` | A backup of an empty cluster that 0.3.0 left unfinished cannot be resumed |
| 352 | [After `mend --accept` of a copy with a damaged key, no backup succeeded](352-accepted-copy-cannot-be-backed-up.md) | fixed | `an_accepted_copy_that_had_a_damaged_key_can_be_backed_up_and_restored` | An acceptance reads its copy once more, or four times more if it deletes anything |
| 353 | [A folder that was named for a span of dates passed for a partial backup](353-folder-named-for-dates.md) | fixed | `a_folder_that_is_named_for_dates_is_no_backup_but_an_emptied_backup_is` | Two more requests for each such folder |
| 354 | [`retire` was accepted with nowhere to go, and `cluster wait` did not wait for it](354-retire-with-nowhere-to-go.md) | fixed | `a_node_is_not_retired_if_only_a_drained_one_could_take_its_replicas` | `cluster wait` does not end while a retirement is held up |
| 355 | [When one group's move was called off, `move` stopped following the others](355-move-gives-up-on-the-others.md) | fixed | `a_move_that_was_called_off_for_one_group_is_still_followed_for_the_others` | None in speed or format |
| 356 | [A restore left no line in any audit log](356-unaudited-restore.md) | fixed | `a_restore_is_in_the_audit_log` | Each write of a restore takes a lock and formats a short text |
| 357 | [A removed replica's values stay in the log's files](357-removed-bytes-stay.md) | fixed | `entries_leave_the_log_its_spares_and_old_checkpoints_though_the_store_restarts` | After each wave of removals the log's files are made anew, which is at most about 350 MiB, with one checkpoint and one merge of the heads |
| 358 | [Names of equal hash ended every listing, a note from the future hid later backups, and a node of 0.2 refused payments](358-equal-hashes-and-a-future-backup.md) | fixed | `accounts_of_one_hash_are_listed_in_pages_of_bounded_size` | A node still reads all the names of one hash for each of their pages |
| 359 | [A flood of payments to a few merchants got quiet writes refused](359-payments-cost-quiet-writes.md) | fixed | `a_flood_of_payments_gives_way_to_bursts_of_quiet_writes` | On a nearly full node, every payment that shares a hot fee account may be refused, whichever shop it is for |
| 360 | [Payments to one stopped group made payments among sound groups fail](360-stopped-group-filled-other-windows.md) | fixed | `payments_to_a_stopped_group_hold_up_none_that_share_a_payer_or_a_fee_account` | None has been measured |
| 361 | [A debit waits for the floor of an undecided one](361-debit-waits-for-anothers-floor.md) | no fix is possible within the rule of replay |  | None |
| 362 | [A restore that was refused had already raised `history keep`](362-refused-restore-changes-history-keep.md) | fixed | `a_restore_that_is_refused_changes_no_setting` | None |
| 363 | [`cluster retire` exited 1, and retired the node all the same](363-failed-retire-takes-effect.md) | fixed | `a_retirement_that_the_paused_rebalancer_holds_up_says_so` | A script that wants a retirement to begin at `resume-rebalancer` needs `--no-wait` |
| 364 | [A wrong command line of `execute` or `transact` exited 1](364-wrong-command-line-exits-1.md) | fixed | `operations_that_cannot_be_read_do_not_pass_for_a_failed_condition` | None |
| 365 | [A node whose disk was replaced joined another cluster](365-empty-disk-joins-another-cluster.md) | fixed | `an_empty_disk_does_not_join_another_cluster_that_has_an_address_in_its_file` | A node with an empty disk and a stale file joins 2 s later |
| 366 | [The tools approved a stop that left a majority with a very slow disk](366-stop-beside-a-slow-disk.md) | fixed | `a_node_may_not_stop_if_idle_groups_would_then_depend_on_a_very_slow_disk` | The cluster is degraded for as long as such a disk runs |
| 367 | [`recover` took a failed call for a failed proof](367-failed-call-for-a-failed-proof.md) | fixed | `a_call_that_fails_does_not_pass_for_a_proof_that_fails` | A survivor that dies during the proofs holds the command up for 90 s |
| 368 | [`status` suggested a `destroyed` that would cost a group its majority](368-advice-that-costs-a-majority.md) | fixed | `destroying_a_disk_is_suggested_only_if_its_groups_keep_a_majority` | A census works out such advice twice |
| 369 | [`status` went by the map of a node that was cut off](369-status-goes-by-a-stale-map.md) | fixed | `the_map_of_a_node_that_is_cut_off_decides_nothing` | These commands make one more call to each node |
| 370 | [One node's fault failed `/healthz` on all nodes](370-every-node-repeats-one-verdict.md) | fixed | `the_probes_do_not_repeat_the_verdict_of_a_node_that_cannot_ask_all_others` | A cluster that is not healthy makes three surveys where it made one |
| 371 | [Restarting both ends of a cut link stops their groups](371-restarts-across-a-cut-link.md) | fixed, from cluster version 10 | `every_group_serves_after_both_ends_of_a_cut_link_have_restarted` | Two more kinds of note are relayed, which waits for cluster version 10 |
| 372 | [A dead node is not fenced while its seat in the metadata group cannot be refilled](372-dead-node-is-never-fenced.md) | fixed | `a_dead_node_is_fenced_though_the_heir_to_its_seat_is_cut_off_from_the_leader` | The metadata group may have three members where it had five, until a fifth node can take a copy |
| 373 | [A leader with a stalled store kept its groups if its followers were unwilling](373-no-willing-successor.md) | fixed | `a_leader_whose_reads_hang_gives_way_even_to_followers_that_would_rather_not_lead` | A drained or slow node may lead while another has stalled |
| 374 | [A busy group's move never ended if its target's syncs were slower](374-busy-group-never-moves.md) | fixed | `a_busy_group_is_moved_to_a_node_whose_syncs_are_slower` | A handover to such a member holds requests for as long as it is behind |
| 375 | [Repair sends groups to a node whose store has stalled](375-repair-goes-to-a-stalled-node.md) | fixed | `neither_a_repair_nor_a_retirement_waits_for_a_node_that_takes_no_copies` | A move that is only very slow can lose what it had copied, twice |
| 376 | [One large delete stopped its group, on disks that were not full](376-delete-too-large-for-followers.md) | fixed, by the change for bugs 280 and 319 | `a_follower_that_is_just_above_its_reserve_takes_the_largest_delete` | None of its own |
| 377 | [Expired request ids in a replica without a leader slowed its node's hot groups](377-stranded-request-ids.md) | fixed | `a_member_that_is_cut_off_frees_its_index_and_still_knows_a_repeat_afterwards` | That group's first write afterwards waits for the rebuilding |
| 378 | [A move waited without limit for a sender whose disk hung](378-move-awaits-hung-sender.md) | fixed | `a_follower_keeps_an_order_only_while_copies_leave_for_the_receiver` | A sender that needs over 10 s to prepare its copy is passed over too, so a snapshot may be sent twice |
| 379 | [A retirement went past a shelved copy while its node restarted](379-retirement-passes-a-silent-shelf.md) | fixed | `a_retirement_goes_on_waiting_while_the_node_with_the_shelved_copy_restarts` | There, a node that dies while it is being retired holds its moves up for `--repair-after` |
| 380 | [Two wrong clocks of five moved ledger time for good](380-a-minority-moves-ledger-time.md) | fixed, for large clusters only from cluster version 10 on | `two_of_five_that_start_a_year_ahead_and_hear_each_other_first_leave_ledger_time_alone` | Writes can be refused for 5 s after a start |
| 381 | [A sole survivor that had restarted had no present](381-sole-survivor-has-no-present.md) | the fix was withdrawn, for bug 955 | None | A statement through a later date waits for a second node |
| 382 | [`Now` passed over a slow leader](382-now-passes-over-a-slow-leader.md) | fixed | `nor_does_one_whose_monotonic_clock_stood_still` | The first `Now` after a failure waits for that node's groups to fail over |
| 383 | [An inherited intent whose third group was lost never ended](383-intent-with-a-lost-witness.md) | fixed | `an_inherited_intent_whose_third_group_is_lost_ends_as_the_payers_leg_did` | The reply to `ListIntents` has one more field |
| 384 | [During a rolling upgrade, held history expired](384-old-nodes-outvote-a-hold.md) | fixed | `a_node_that_is_too_old_to_speak_of_holds_has_not_said_that_there_are_none` | Upgraded nodes expire nothing until most of the metadata group is upgraded |
| 385 | [A restart could hide the first payments after an upgrade from 0.2](385-old-clock-hides-payments.md) | fixed | `a_restart_does_not_move_a_stored_beginning_past_recorded_changes` | None in speed or format |
| 386 | [Python's exact `date` could not be stored in SQLite, and a feed from an expiry's date was refused](386-date-cannot-be-stored.md) | fixed | `dates` | A date that is moved to another zone counts as rounded |
| 387 | [Requests that waited long at a gate could stop their group](387-crowded-gate-stops-a-group.md) | fixed |  | A read can starve, as in bug 313, if over 1,024 payments arrive while its gate is shut |
| 388 | [During a rolling upgrade, one read stopped all writes to its groups](388-read-in-an-upgrade-stops-writes.md) | fixed | `a_read_gives_up_and_opens_its_gates_if_a_group_goes_on_changing_though_writes_are_held_back` | Such a read can starve until the upgrade is over, as it did in 0.3.0 |
| 389 | [With slow lookups, Python's `now()` and `accounts()` always failed](389-now-with-slow-lookups.md) | fixed | `the_python_client_tells_the_time_though_lookups_outlast_its_timeout` | The calls still keep to their timeout, so they fail until the first lookup is over |
| 390 | [The TypeScript client never freed a lost socket](390-typescript-kept-lost-sockets.md) | fixed |  | A few small objects for each connection |
| 391 | [Reads of a stopped group starved a node's other reads of several accounts](391-doomed-reads-starve-others.md) | fixed | `reads_that_need_a_stopped_group_do_not_queue_ahead_of_others` | None |
| 392 | [Two copies with different damage could agree on a vote](392-two-damaged-copies-agree-on-a-vote.md) | fixed | `two_copies_with_different_damage_do_not_agree_on_a_vote` | It takes effect only with `cluster upgrade`, since it changes receipts |
| 393 | [Two newly started nodes could date writes by a clock that was far behind](393-two-new-boots-misdate-writes.md) | fixed | `two_nodes_that_start_far_apart_date_no_write_until_a_clock_is_set` | Two such nodes refuse writes until a clock is set or a third node runs |
| 394 | [One bad head silenced its whole node for `Now`](394-one-bad-head-ends-cuts.md) | fixed | `a_bad_head_counts_against_a_cut_only_in_its_own_group` | Two optional fields in `GetHorizon` |
| 395 | [Just after a restore, a statement could begin later than history does](395-late-beginning-after-a-restore.md) | fixed | `the_time_before_an_upgrade_is_too_old_also_after_a_restart_and_a_restore` | A statement can take a second longer just after its node has started while another is down |
| 398 | [The feed waited for a leader whose client port no node could reach](398-feed-waits-for-a-closed-client-port.md) | fixed | `the_feed_gets_past_a_leader_whose_client_port_only_clients_reach` | The peer port has a new kind of stream, at most four from each node |
| 399 | [A retired node was believed on its links for good](399-departed-node-was-believed.md) | fixed | `a_node_that_has_given_its_last_word_is_no_longer_believed` | None in speed or format |
| 400 | [A node that was cut off from the metadata group's leader took no expiry](400-expiry-beyond-a-cut-link.md) | fixed | `everything_works_beside_a_cut_link` | None |
| 401 | [A node that reached no other member of a group could not forward to it](401-only-holders-relay-requests.md) | fixed | `all_but_repair_works_beside_two_cut_links` | Calls for a group whose other nodes are all dead also occupy the remaining nodes, for up to 250 ms for each of those |
| 402 | [A node that reached no current copy of some group listed no accounts](402-listing-reaches-no-copy.md) | fixed | `all_but_repair_works_beside_two_cut_links` | A read or a copy that takes over 500 ms to begin may be asked for twice |
| 403 | [In a ring of five, a node could not forward to some groups](403-no-statement-in-a-ring.md) | fixed | `all_but_repair_works_while_each_node_reaches_only_two_others` | A node whose requests find no way to another searches for one, about once a second |
| 404 | [A full node deleted its copy though another node could have taken the group](404-surrender-beside-a-node-with-room.md) | fixed, from cluster version 10 | `no_copy_is_surrendered_while_another_node_can_take_its_group` | One new command, which waits for cluster version 10 |
| 405 | [Two replicas stayed in one zone for good, and even zones were called misspelt](405-old-pins-keep-replicas-in-one-zone.md) | fixed | `zones_are_parted_after_a_move_off_one_that_was_down_whatever_was_moved_before` | An earlier move may be undone, if nothing else parts the zones |
| 410 | [A node that ran out of inodes exited, with no `BUSY` first](410-inodes-run-out.md) | fixed | `a_disk_with_few_inodes_takes_deletes_but_no_new_data` | Writes are refused with 511 inodes still free, and `disk_free_bytes` then shows less than `df` does |
| 411 | [A full disk refused a transaction that only deletes](411-transaction-of-deletes-on-a-full-disk.md) | fixed, from cluster version 10 on | `full_disks_take_large_deleting_transactions_from_all_leaders_at_once` | Where groups have no majority without a full disk, the intents of one leader may move 8 MiB together |
| 412 | [`--memory` has no share for a second map](412-second-map.md) | open | `they_do_so_while_a_whole_map_is_fetched_that_differs_everywhere` |  |
| 415 | [Nobody stood for election beside a voter that had forgotten its promotion](415-nobody-stands-beside-a-seeker.md) | fixed | `a_follower_that_is_cut_off_from_a_useless_leader_stands_once_the_third_voter_seeks_one` | The group still waits for that word, which comes every 20 to 30 s |
| 416 | [A late word of a probation dated writes early](416-late-word-of-a-probation.md) | fixed | `a_late_word_of_a_probation_dates_no_write_early` | A node that has just started refuses writes for up to 5 s after a late word |
| 417 | [A deposed leader undid its leg of a forgotten commit, and a recovery made that stand](417-deposed-leader-undoes-a-forgotten-commit.md) | fixed | `a_deposed_leader_that_is_told_of_no_decision_keeps_its_intent_for_the_revival` | Undoing an intent that its coordinator has left behind takes one more round, with no sync |
| 418 | [Nobody stood for election beside a voter that had missed its promotion](418-no-election-beside-a-missed-promotion.md) | fixed | `followers_that_are_cut_off_from_a_former_leader_stand_beside_a_voter_that_missed_its_promotion` | A few small messages every 2 s while that lasts |
| 422 | [History that was made just after the clocks stepped ahead expired at once](422-a-step-ahead-expires-new-history.md) | fixed as far as any system can | `so_are_those_of_the_minute_after_all_clocks_are_set_right_though_all_nodes_restart` | Downtime does not count towards `history keep` |
| 423 | [In a rolling upgrade, no backup succeeded while the upgraded node was cut off](423-no-backup-beside-a-cut-off-new-node.md) | fixed | `a_cluster_of_the_last_release_rolls_forward_and_back_under_payments_a_feed_and_faults` | The command waits up to 7 s longer for a silent new node |
| 424 | [With syncs of 1.5 s no backup could begin](424-no-backup-on-slow-disks.md) | fixed | `a_backup_begins_though_every_sync_takes_seconds` | None |
| 425 | [A byte-order mark or a missing newline silently dropped an authority](425-authority-is-silently-dropped.md) | fixed | `no_authority_is_lost_to_the_way_its_file_was_saved` | None |
| 426 | [A feed from a cursor took an end in seconds, and gave nothing](426-cursor-with-an-end-in-seconds.md) | fixed | `dates` | None |
| 427 | [A consumer whose node had a stale map stalled silently](427-feed-on-a-stale-node.md) | fixed | `a_node_whose_map_lacks_a_leader_ends_its_streams` | A consumer on such a node waits about ten seconds before it moves |
| 428 | [Going on from a line's time, as the guide advised, skipped payments](428-paging-by-time-skips-ties.md) | fixed | `dates_of_tied_and_expired_lines` | One more request for a statement that begins after a line's date |
| 429 | [Python's `follow` gave changes from before its start](429-follow-begins-early.md) | fixed | `dates` | None |
| 430 | [`certs --revoke` revoked only the first certificate in its file](430-revoke-takes-only-the-first.md) | fixed | `every_certificate_in_a_file_is_revoked` | None |
| 431 | [One node's hung disk stopped the feed](431-feed-beside-a-hung-disk.md) | fixed | `streams_at_every_node_get_round_a_disk_that_hangs` | A consumer that is catching up still waits 5 s for a hung disk, once in 100 s |
| 432 | [One cut link made every listing time out](432-listing-fails-at-one-cut-link.md) | fixed | `a_copy_that_is_cut_off_from_its_leader_says_so_before_a_listing_gives_it_up` | For 10 s after a node has failed, a listing proves the groups that have no other second copy, which reads all their keys |
| 433 | [Go and TypeScript kept failing calls at a node with a stale map](433-go-and-typescript-at-a-stale-node.md) | fixed | `a_write_is_resent_if_its_node_holds_it_and_answers_others` | A call to a group that is slow by itself now leaves a copy at up to three nodes in 5 s, where it left one |
| 434 | [Go and TypeScript passed over authorities in `authority.crt`](434-go-and-typescript-drop-an-authority.md) | fixed | `no_authority_in_a_file_is_passed_over` | A file with one sound and one damaged certificate is now refused |
| 435 | [A proxy that repeats calls made a write that ran look refused](435-a-proxy-that-repeats-calls.md) | fixed | `a_write_that_ran_is_not_called_refused_when_a_proxy_repeats_it` | Behind a proxy that ends HTTP/2, a write that is refused until its deadline ends as unknown, and not as busy or not run |
| 437 | [A peer port that was blocked one way stopped payments, while every check said healthy](437-blocked-peer-port-stopped-payments.md) | fixed | `payments_take_the_main_links_until_step_links_can_be_dialed` | It waits for cluster version 10, since 0.3.0 neither reads steps on the main link nor answers probes |
| 441 | [Every pod could read every key, and the manual let Prometheus write](441-every-pod-reads-every-key.md) | fixed | `scripts/check-chart` | One more pod, and one more container in each |
| 442 | [A forwarded transaction blocked itself](442-forwarded-transaction-blocks-itself.md) | fixed | `a_transaction_that_comes_by_a_follower_meets_no_intent_of_its_own` | A transaction takes a second round if its node comes to lead the home only after it has arrived |
| 443 | [With one link cut, `cluster drain` ended early](443-drain-ends-early.md) | fixed | `a_drain_is_followed_to_its_end_though_one_node_takes_the_drained_one_for_down` | Draining a node that is down asks all the others, and waits up to `--timeout` for any that is silent |
| 444 | [A leader that woke from a pause aborted committed payments, and a recovery made that stand](444-woken-leader-aborts-a-committed-payment.md) | fixed | `a_home_that_is_revived_from_its_deposed_leader_makes_the_leg_that_a_successor_committed` | An abort after the home's vote takes one more commit |
| 445 | [After the survivor has crashed, `recover` lists none of its intents](445-recover-lists-no-intents-after-a-crash.md) | fixed | `it_lists_them_though_the_survivor_has_crashed` | The question with intents, which `recover` asks once, drafts every unapplied entry of the groups that it lists |
| 449 | [`history keep 7y` could delete history that was younger](449-months-are-too-short.md) | fixed | `every_usual_spelling_is_read` | None |
| 450 | [Two small ones: a torn line spoilt the next in the audit log, and an application could take the name `revoked`](450-torn-audit-line.md) | fixed | `half_a_line_in_the_audit_log_spoils_no_other` | None |
| 451 | [A repair waits if it needs a node that most others miss](451-no-repair-beside-a-node-that-most-miss.md) | open | `a_node_that_dies_in_a_ring_is_repaired` | Those groups stay on two copies until a link or the node returns |
| 455 | [Two clocks of four that were 2 s behind stopped every write](455-half-the-clocks-stop-writes.md) | fixed | `four_nodes_that_start_in_turn_take_writes_though_two_clocks_are_behind` | Writes are then dated by the earlier half, up to a minute early |
| 456 | [A node without a present led every group](456-leader-without-a-present.md) | fixed | `a_node_that_gets_no_present_gives_way_to_one_that_has_kept_it_beside_a_wrong_clock` | Writes are refused for some 5 s before the hand-over |
| 457 | [After every disk was replaced, the time before an upgrade from 0.2 was answered wrongly](457-new-disks-forget-the-beginning.md) | fixed | `the_time_before_an_upgrade_is_too_old_after_every_disk_was_replaced` | None in format or protocol, or for writes |
| 458 | [Expiry stopped after the clocks had jumped ahead and returned](458-expiry-stops-after-a-jump.md) | fixed | `changes_expire_after_all_clocks_of_an_idle_cluster_have_jumped_ahead_and_returned` | One more sync for each return |
| 459 | [No audit log named the node behind a relayed call](459-relay-hides-the-caller.md) | fixed | `holds_a_restores_writes_later_pages_and_long_locations_are_in_the_audit_log` | A few lines a minute while a link is cut |
| 460 | [A feed on a node that could dial no client port drew all leaders to that node](460-feed-takes-the-lead.md) | fixed, by undoing half of the fix of bug 398 |  | At version 9 the feed waits for such a leader, as in 0.3.0 |
| 461 | [Listings failed while no node reached one node's client port](461-no-listing-beside-a-closed-client-port.md) | fixed | `listings_get_past_a_leader_whose_client_port_only_clients_reach` | It takes effect at cluster version 10 |
| 462 | [`history expire` could leave the latest payment for an hour](462-expiry-misses-a-late-commit.md) | fixed by reading, and not confirmed | `what_has_expired_is_too_old_for_a_cut_and_stays_so_after_a_restore` | One more round on a node that leads all its due groups |
| 463 | [On a starved machine, `history expire` could leave full disks full](463-expiry-frees-nothing-after-starvation.md) | fixed | `expiry_empties_disks_on_which_deletes_have_taken_all_that_they_may` | Those steps also seek the cutoffs of their accounts |
| 464 | [An authority that was commented out was trusted again, or kept nodes from starting](464-commented-out-authority.md) | fixed | `an_authority_that_is_commented_out_is_not_trusted` | None |
| 465 | [A snapshot left the old copy's intents counted](465-snapshot-keeps-a-reservation.md) | fixed | `a_snapshot_ends_what_was_reserved_for_the_old_copys_intents` | The new copy's own intents are not counted until its group's next transaction or election |
| 466 | [A disk that filled under a large deleting intent left it undecided](466-disk-fills-under-an-intent.md) | fixed | `a_transaction_ends_though_the_disks_fill_once_it_has_been_acknowledged` | A follower may hold more intents than it could commit at once, and then commits them in turn |
| 467 | [A short jump could pass its probation](467-probation-passes-a-short-jump.md) | fixed | `a_short_jump_as_the_probation_of_a_small_step_ends_leaves_ledger_time_alone` | A correction that comes in several steps is followed a minute after the last |
| 468 | [A time that was known to be right was put on probation](468-probation-of-the-right-time.md) | fixed, for a machine that sleeps only from cluster version 10 on | `writes_are_dated_rightly_as_soon_as_all_clocks_return_from_a_short_jump_back` | Nothing |
| 469 | [Three different clocks at a start blocked groups](469-three-clocks-block-groups.md) | fixed | `three_nodes_that_start_with_three_times_go_by_the_middle_one` | If two of three are wrong in the same direction, the nearer of them is believed |
| 470 | [`status` succeeded while no write could be dated](470-status-hides-refused-writes.md) | fixed | `two_halves_that_start_far_apart_are_not_said_to_serve_and_say_why` | Such halves still refuse writes |
| 471 | [A cut between two disputing halves gave each a present](471-a-cut-settles-a-dispute.md) | fixed | `a_cut_between_them_gives_neither_a_present` | If the wrong half is stopped and not set right, the other must be restarted, or joined by another node |
| 472 | [Two different probations kept a new boot from dating writes](472-two-probations-block-a-boot.md) | fixed | `a_node_that_starts_gets_a_present_though_its_neighbours_keep_to_two_different_ones` | Nothing |
| 473 | [Expiry paused for an hour after a long jump](473-expiry-waits-after-a-jump.md) | fixed | `they_do_so_even_if_a_round_of_expiry_went_by_the_jump` | Nothing |
| 474 | [History that was made while all clocks were far behind expired at once](474-dead-batteries-expire-new-history.md) | fixed | `so_are_those_that_were_made_while_all_clocks_were_behind_ledger_time` | As for bug 422: two syncs, and older changes stay longer too, by `history keep` at most |
| 475 | [A backlog of large changes settled at once, and ended every node of its group](475-backlog-settles-without-room.md) | fixed, from cluster version 10 on | `large_values_leave_the_backlog_only_in_entries_that_were_counted_for_them` | Large changes that have had to wait may take another round trip to reach statements and the feed |
| 476 | [One failed read had up to 62 sound files reported as damaged](476-one-failed-open-blames-sound-files.md) | fixed | `a_file_that_once_failed_to_open_has_no_other_reported_as_damaged` | None |
| 477 | [A file of heads that once could not be read counted as damaged until a restart](477-file-of-heads-never-tried-again.md) | fixed | `a_file_of_heads_that_once_could_not_be_read_is_tried_again` | None |
| 478 | [A file system that never has a free inode counted as full](478-no-free-inodes-ever.md) | fixed, before it was released | `inodes_count_only_where_some_have_been_free` | None |
| 479 | [Small writes that read much and then abort hold other groups up](479-aborted-deletes-read-much.md) | fixed | `what_aborts_reads_nothing_that_it_would_replace` | In the apply pool, a write runs twice if another kind of operation follows a put or a delete |
| 480 | [A burst of deletes ran full followers out of disk](480-burst-of-deletes-ends-full-followers.md) | fixed | `the_groups_of_one_leader_share_what_it_may_ask_of_full_disks` | While no majority has room, large deletes go in turn, and the others get `BUSY` |
| 481 | [An entry that settled a backlog blocked its group on full followers](481-settling-blocks-the-log.md) | fixed | `a_backlog_that_no_follower_has_room_to_settle_does_not_hold_an_expiry_up` | A backlog now waits while most voters have under three eighths of the reserve, and statements wait with it |
| 482 | [During an upgrade, a deleting transaction blocked its group on full followers](482-deleting-intents-during-an-upgrade.md) | fixed | `a_full_disk_takes_no_intent_until_the_cluster_is_upgraded` | Until `cluster upgrade` it gets `BUSY`, as in 0.3.0 |
| 485 | [Very many legs of one time made a backup that could not be restored, and a statement that was refused](485-page-of-ties-cannot-be-restored.md) | fixed | `very_many_small_legs_of_one_time_are_restored_in_pieces` | A caller must set `may_split` to get such a statement |
| 486 | [A request that an undecided transaction held did not end as BUSY](486-held-request-blames-its-deadline.md) | fixed | `a_request_that_an_intent_holds_until_its_deadline_is_busy` | None |
| 487 | [An account that was hot only by its legs was missing from `status`](487-hot-payee-is-not-named.md) | fixed | `an_account_that_is_hot_only_by_its_legs_is_named_with_those_of_all_nodes` | `HotSpot` has one more field |
| 488 | [A revived group undid a committed leg, since its successor's vote had been counted](488-revived-vote-is-not-the-counted-one.md) | fixed | `an_inherited_vote_stands_in_for_the_one_that_was_counted_unless_it_came_after_the_commit` | None |
| 489 | [`recover` succeeded, and left a group without a majority](489-recover-passes-over-a-called-off-move.md) | fixed | `a_laggard_that_knows_the_voters_from_before_a_move_cannot_tell_of_the_return_to_them` | Two more fields in a reply to the command |
| 495 | [Behind a proxy that repeats calls, a write without an id ran twice](495-write-without-an-id-runs-twice.md) | fixed | `a_proxy_runs_no_write_twice_unless_the_nodes_allow_writes_without_an_id` | Plain gRPC callers must send ids or the mark |
| 496 | [An authority that was commented out with dashes was still trusted](496-authority-commented-out-with-dashes.md) | fixed | `no_client_trusts_an_authority_that_is_commented_out` | None |
| 497 | [The audit log needed leave to be read, and dropped lines while its disk stalled](497-audit-log-loses-lines.md) | fixed | `the_audit_log_need_not_be_readable` | In a file that cannot be read, half a line still spoils the next |
| 498 | [A Python process whose event loop had lagged never recovered](498-lagging-python-loop.md) | fixed on asyncio's own loop | `a_loop_that_has_lagged_gets_many_answers_in_a_turn` | One `poll` for each event |
| 499 | [A new Python client in a forked child made its parent's calls fail](499-new-client-in-a-forked-child.md) | fixed | `a_parent_is_not_given_the_answers_to_its_forked_childs_calls` | Channels that other code has made are not seen |
| 500 | [A retired node's certificate could read the map until it was revoked](500-retired-node-reads-the-map.md) | fixed | `nor_does_it_learn_of_a_node_that_joins_later` | Protocol |
| 501 | [Two small ones in Python: the feed was slow to find a forwarded port, and an endless timeout could not connect](501-python-feed-through-a-port.md) | fixed | `the_feed_soon_finds_the_one_port_that_is_forwarded` | If such a seed is the node that the feed has just left, it is tried again second, and not last |
| 502 | [Behind a proxy that speaks HTTP/2, no client took a fresh id](502-no-fresh-id-behind-a-proxy.md) | fixed | `writes_behind_a_proxy_run_after_a_restore_that_did_not_wait` | A client's first such write ends as unknown, and later ones take another commit for a minute |
| 503 | [Go and TypeScript passed over an authority that began on a key's last line](503-authority-after-a-key.md) | fixed | `no_authority_in_a_file_is_passed_over` | None |
| 504 | [An authority that was commented out with dashes was trusted if it began on an END's line](504-dashes-between-end-and-begin.md) | fixed | `an_authority_that_is_commented_out_is_not_trusted` | None |
| 505 | [A returning zone's searches swamped the metadata group's leader](505-searches-swamp-the-metadata-leader.md) | fixed, but not run again on a thousand real nodes | `a_silent_metadata_leader_is_not_sought_by_every_node_at_once` | A node whose link to the leader is truly cut begins its search later: on average after 2 s among 100 nodes, and 20 s among 1,000 |
| 506 | [Connections to a neighbour that had fallen silent were kept](506-dead-connections-are-kept.md) | fixed | `main_links_that_stall_at_a_proxy_are_dialed_afresh` | A node that is paused for over 3 s loses the messages that were queued for it, and its transfers resume or begin again |
| 507 | [With two links cut, `cluster drain` never ended](507-drain-awaits-deposed-leaders.md) | fixed | `a_drain_does_not_wait_for_leaders_that_two_cut_links_have_deposed` | One more call to that node for each look, and a census if it misses two peers |
| 508 | [In a ring, a read of many accounts might never end](508-wide-read-in-a-ring.md) | fixed | `in_a_ring_a_step_reaches_any_leader_before_it_is_late` | Nothing new is sent, and a step whose leader is heard does no more work |
| 509 | [On a crowded machine, a node under TLS could not be connected to](509-handshakes-starve.md) | fixed | `handshakes_get_an_even_share_of_a_crowded_core` | Under a flood of hellos, the thread takes half of a core that it shares with a poller, where it took a seventh |
| 517 | [One illegible record cost an unproved group its later accounts](517-illegible-record-ends-a-backup.md) | fixed | `a_key_that_is_illegible_in_every_copy_costs_a_restore_no_other_account` | None |
| 518 | [One node's hung disk hung backups, exports and listings](518-heartbeats-of-a-hung-disk.md) | fixed | `cuts_and_listings_end_though_the_reads_of_one_node_hang` | While any read hangs on a node, a call there that has nothing to send for a whole timeout goes to another node, though it might have got on |
| 519 | [A resent write ran twice after a restore that did not wait](519-resent-after-a-restore.md) | fixed | `nor_does_it_if_the_restore_did_not_wait_and_new_writes_run_all_the_same` | One look at the map for each batch of requests, and a comparison for each |
| 520 | [A payment to the account of restores stopped all backups](520-payment-to-the-account-of-restores.md) | fixed | `not_even_an_admin_can_stop_backups_by_paying_the_account_of_restores` | None |
| 521 | [A request to S3 was signed before it waited for its turn](521-signed-before-its-turn.md) | fixed | `a_request_is_signed_only_once_it_has_its_turn` | A request keeps its turn between repeats, and a read of several ranges of one part counts once |
| 522 | [A restore that was interrupted after its check compared only the number of keys](522-rerun-restore-counts-keys.md) | fixed | `a_restore_that_is_interrupted_after_its_check_still_notices_a_changed_value` | None |
| 523 | [A backup of nodes of 0.3.0 did not record `history expire`](523-backup-of-old-nodes-lacks-their-expiry.md) | fixed | `a_backup_of_the_last_release_holds_its_expiry` | One more call, or 64 if history has ever been expired, and only where no node is newer than 0.3.0 |
| 524 | [A backup could be resumed over a restore by 0.3.0](524-resumed-over-an-uncounted-restore.md) | fixed | `a_backup_is_not_resumed_once_the_last_release_has_restored_into_its_cluster` | An empty cluster is listed twice |
| 525 | [Listings still failed beside a closed client port, while accounts were being opened](525-listing-beside-new-accounts.md) | fixed | `they_do_so_while_accounts_are_being_opened_there` | None while the read is answered in time |
| 527 | [`cluster wait` succeeded on what it had seen earlier](527-wait-believes-old-looks.md) | fixed | `an_earlier_look_does_not_hide_an_outage_that_has_begun_since` | Four looks' sets of groups are kept in place of one |
| 528 | [`safe-to-stop` counted on a disk that took no entries](528-stop-counts-on-a-disk-without-room.md) | fixed | `no_stop_is_safe_that_leaves_a_group_to_a_disk_that_takes_nothing` | None |
| 529 | [A scrape could show the counts of the scrape before](529-scrape-shows-old-counts.md) | fixed | `a_scrape_that_cannot_wait_for_a_survey_gets_no_old_counts_and_the_next_gets_new_ones` | The first such scrape lacks five gauges |
| 530 | [A node whose disk read slowly kept leading](530-slow-reads-keep-the-lead.md) | fixed | `a_node_whose_reads_are_slow_hands_its_groups_over_and_no_other_is_safe_to_stop` | Nothing on a request's path |
| 531 | [`status` showed a node with a stalled store as `waiting`](531-stalled-shown-as-waiting.md) | fixed | `a_node_whose_store_has_stalled_hands_its_groups_over_and_health_says_so` | None |
| 532 | [Heartbeats told of slow reads at cluster version 9](532-slow-reads-told-at-version-9.md) | fixed, and never released | `slow_reads_are_neither_told_nor_judged_before_cluster_version_10` | Bug 530 remains until `cluster upgrade` |
| 533 | [Writes that get large values and then abort are not paced](533-aborted-gets-are-not-paced.md) | fixed | `writes_that_get_much_and_then_abort_are_paced_by_what_they_read` | None |
| 534 | [A write beyond its allowance reads all that it would replace](534-oversized-writes-read-all-first.md) | open | `a_write_beyond_its_allowance_stops_reading` |  |
| 535 | [Transactions that delete large values kept each other from committing](535-large-transactions-livelock.md) | fixed | `of_transactions_whose_legs_do_not_all_fit_the_earliest_gets_every_one` | Such a leg gets `BUSY` after a second or two, and no longer at once |
| 536 | [Transactions that abort on a large value took a node past `--memory`](536-large-failures-outgrow-memory.md) | fixed | `a_node_keeps_only_so_many_large_failures_at_once` | Most of such a burst gets `BUSY`, whatever the node's memory: a node records 63 of the largest failures at once |
| 543 | [Half of the clocks won as a node lost a neighbour](543-a-lost-neighbour-breaks-a-tie.md) | fixed | `fifty_seeds_date_writes_by_most_clocks_though_a_zone_or_a_half_is_wrong_for_minutes` | None |
| 544 | [A paused node let a short jump pass its probation](544-a-pause-passes-a-short-jump.md) | fixed | `a_pause_over_the_end_of_a_short_jump_does_not_pass_its_probation` | A probation takes a round of heartbeats longer |
| 545 | [A second short jump inherited the probation of the first](545-a-second-jump-inherits-a-probation.md) | fixed | `a_second_jump_does_not_inherit_the_probation_of_one_that_nearly_returned` | None |
| 546 | [One slow clock misdated writes for a minute after a staggered start](546-a-slow-clock-misdates-a-staggered-start.md) | fixed | `a_clock_that_is_heard_late_settles_what_the_first_present_left_open` | A short jump of most clocks can move such a node up within that interval too, so by a minute at most |
| 547 | [The excuse of a fenced node's clock passed to another](547-an-excuse-passes-to-another-clock.md) | fixed | `the_excuse_of_a_clock_that_has_returned_does_not_pass_to_the_next_that_falls_silent` | Clocks that are shut out count again for up to a second after such a change |
| 548 | [A leader behind slow links took no write](548-slow-links-give-no-lease.md) | fixed | `a_leader_whose_leases_end_before_they_reach_it_takes_writes` | A write waits for as long as the round trip exceeds 2 s, and up to two heartbeats more |
| 550 | [A resent write ran twice after a second restore](550-resent-after-two-restores.md) | fixed | `nor_does_it_if_the_restored_cluster_is_backed_up_and_restored_in_turn` | A backup in the two minutes after a restore may list every group |
| 551 | [A backup of a nearly empty cluster failed, and blamed a restore](551-nearly-empty-cluster-blames-a-restore.md) | fixed | `a_cluster_whose_only_key_comes_and_goes_is_backed_up` | The groups of an empty cluster are read twice, where it was listed twice |
| 552 | [`safe-to-stop` counted on a node whose reads took just over 3 s](552-very-slow-reads-count-for-a-stop.md) | fixed | `a_disk_stays_slow_to_read_however_long_each_read_takes` | After one such read, a node counts for no stop for 20 s |
| 553 | [Two slow disks of three excused each other](553-two-slow-disks-excuse-each-other.md) | fixed | `two_slow_disks_of_three_are_noticed` |  |
| 554 | [A short jump of the clocks can move a new node up to a minute ahead](554-a-short-jump-after-a-staggered-start.md) | fixed | `a_short_jump_moves_no_date_however_soon_after_a_start_it_comes` | Writes wait for that majority |
| 555 | [Two jumps of the clocks under 5 s apart count as one](555-a-brief-return-of-the-clocks-is-missed.md) | no bug | `readings_are_not_in_a_row_if_a_node_was_away_between_them` |  |
| 556 | [If one node goes just as a fenced one with a wrong clock returns, writes can be dated by wrong clocks](556-an-excuse-passes-within-one-turn.md) | fixed | `a_voter_that_is_not_heard_still_counts` | Without most of those members, dates follow no step |
| 557 | [`status` found no quorum behind slow links](557-no-quorum-behind-slow-links.md) | fixed | `a_group_that_takes_writes_behind_slow_links_is_said_to_serve` |  |
| 558 | [While the clocks of a zone or of half the nodes are wrong, ledger time can run ahead, or a write be dated early](558-seeds-with-wrong-clocks.md) | fixed | `a_cold_start_guesses_nothing` | After a cold start, writes wait for a majority of the metadata group whose clocks agree |
| 559 | [The oracle took an aborted attempt for a committed one, and reported a lost leg](559-a-leg-is-lost-in-a-disaster.md) | the oracle's mistake, and fixed | `the_seed_in_which_an_aborted_attempt_ends_by_an_earlier_ones_commit_holds` |  |
| 570 | [A program that takes nearly all free space at once stops the node](570-disk-filled-at-once.md) | open | `disk_filled_at_once.py` |  |
| 571 | [With every disk of a group full, a transaction that deletes megabytes may not commit](571-large-deletes-on-full-disks.md) | open | None |  |
| 572 | [Under overload, a payment may end as `OUTCOME_UNKNOWN` in place of `BUSY`](572-overload-leaves-payments-in-doubt.md) | open | None |  |
| 573 | [A group that waits for `mend --accept` can keep its leader's node from leading sound groups](573-stranded-group-keeps-a-node-from-leading.md) | fixed | A seed |  |
| 577 | [Until the first backup after `restore --take-over`, the replaced cluster could take the series back](577-replaced-cluster-takes-the-series-back.md) | fixed | `a_replaced_cluster_is_refused_before_its_heirs_first_backup` | The file that an operator may make by hand has changed |
| 610 | [A cluster that started with its clocks ahead expired fresh history](610-clocks-ahead-at-a-start-expire-history.md) | fixed | `nothing_expires_early_though_all_nodes_start_with_clocks_that_are_days_ahead` | Downtime does not count towards `history keep` |
| 611 | [A slow log that kept syncing was taken to have stalled](611-a-slow-log-was-taken-to-have-stalled.md) | fixed | `a_job_counts_towards_a_stall_only_from_the_end_of_the_last_sync` | None |
| 612 | [A seat in the metadata group went back to a node that had restarted, and the move never ended](612-a-seat-went-back-to-a-node-that-had-restarted.md) | fixed | `one_outside_the_metadata_group_serves_again_though_every_sync_takes_half_a_second` | None |
| 630 | [`certs` left the list of revoked certificates out of an application's folder](630-application-lacks-the-revoked-list.md) | fixed | `applications_distrust_a_revoked_node_whether_they_were_issued_before_or_after` | None |
| 631 | [`certs` signed with a key that was not its authority's](631-key-of-another-authority.md) | fixed | `nothing_is_signed_with_the_key_of_another_authority` | None |
| 632 | [SIGHUP took up a node's own expired certificate](632-reload-takes-an-expired-certificate.md) | fixed | `a_node_keeps_its_certificate_if_it_is_given_an_expired_one` | None |
| 633 | [A backup gave up after 3 s of errors from S3](633-s3-retries-end-in-seconds.md) | fixed | `an_outage_is_outlasted_but_a_wrong_address_or_a_missing_feature_is_not` | A bucket that keeps failing holds a backup for ten minutes |
| 634 | [A backup failed in a bucket with Object Lock](634-bucket-with-object-lock.md) | fixed | `every_write_has_the_checksum_that_object_lock_demands` | None |
| 635 | [A group whose reads timed out was counted as serving once it was idle](635-idle-group-hides-a-timeout.md) | fixed | `a_group_whose_only_read_timed_out_is_not_taken_for_sound_once_it_is_idle` | A leader stays awake until its probe has an answer |
| 636 | [A copy from version 0.2 whose values were only in the log was deleted, and not shelved](636-logged-copy-is-not-shelved.md) | fixed | `so_does_one_that_missed_the_upgrade_and_has_its_values_only_in_the_log` | None |
| 650 | [The command overdrew an account on a payment that a client had declined](650-command-overdraws.md) | fixed | `the_commands_pay_and_show_what_was_paid` | A script that pays from an account which may go below 0 must add `--no-floor` |
| 651 | [A payroll that was run again with Windows line ends paid twice](651-line-end-pays-twice.md) | fixed | `no_command_takes_a_name_with_a_line_end_unless_it_is_escaped` | Such names need `--escaped` |
| 652 | [`--through 2026-12-31` silently left out that day](652-bare-date-omits-its-day.md) | fixed | `a_date_alone_ends_no_period` | A script that ends a period with a date must add `T00:00` |
| 653 | [A healthy second cluster silenced the alerts for an outage](653-second-cluster-hides-an-outage.md) | fixed | `alerts.test.yml` | The three alerts for a whole cluster have more labels |
| 654 | [Unless a node ran as root, the log's threads had bulk priority](654-log-threads-at-bulk-priority.md) | fixed | `the_logs_threads_need_no_privilege_for_their_priority` | None |
| 655 | [Under a CPU limit, heavy work kept all its threads, and nothing named the throttling](655-cpu-limit-goes-unmentioned.md) | fixed | `the_lowest_quota_and_its_throttling_are_found_in_either_version_of_control_groups` | Under a limit, hot groups have fewer threads |
| 656 | [One `put` made every earlier trial balance and export fail, a day later](656-one-put-blocks-month-end.md) | fixed | `month_end_outlasts_the_expiry_of_plain_changes` | An account that is never changed keeps up to 32 changes until `history expire` |
| 657 | [Two adds to one key left no amount in statements and the feed](657-two-adds-lose-their-amount.md) | fixed | `a_statement_is_final_and_shows_the_replay_whatever_the_order_of_decisions` | Changes from before version 0.4 still lack the sum |
| 658 | [A deleted and expired value stayed in the logs of idle nodes](658-expired-value-stays-in-the-log.md) | fixed | `entries_leave_an_idle_log_each_time_that_history_expires` | A quiet node whose history keeps expiring writes a new log file every hour |
| 670 | [A balance that was imported or restored made its first posting read three disks](670-imported-balances-are-cold.md) | fixed | `a_restored_balance_is_among_the_numbers_and_its_load_can_be_repeated` | Such balances take memory from the start |
| 690 | [A poller never took up cores that its cpuset had gained](690-pollers-keep-their-old-cores.md) | fixed | `lanes_follow_the_cores_as_they_come_and_go` | |
| 700 | [A revived account was credited twice for one payment](700-credit-after-a-trace.md) | fixed | `a_recovery_leaves_out_a_credit_that_an_earlier_attempt_has_made` | A recovery reads the unsettled changes once |
| 701 | [`cluster recover` did nothing for a metadata group whose logs lagged behind its repair](701-recover-overlooks-a-repaired-metadata-group.md) | fixed | `recover_calls_the_map_current_for_a_metadata_replica_from_before_a_leap` | None |
| 702 | [A retired node held up `cluster recover` for ever](702-retired-node-holds-up-recover.md) | fixed | `a_node_with_an_old_map_is_waited_for_unless_it_has_retired` | None |
| 703 | [A late copy of `Open` brought back a standing prepare that had been recovered](703-late-opening.md) | fixed | `a_late_copy_of_its_opening_does_not_bring_back_a_prepare_that_was_recovered` | A group that takes over a second for a step gives none |
| 730 | [The guide's recipe let an expired hold be captured](730-an-expired-hold-was-captured.md) | fixed | `a_hold_expires_at_its_very_time_with_no_write` | |
| 731 | [A trial balance added dollars to yen](731-a-trial-balance-netted-currencies.md) | fixed | `a_trial_balance_never_adds_one_currency_to_another` | None |
| 840 | [`cluster recover` completes a payment's debit and fee, but not its warm merchant's credit](840-warm-merchant-gets-no-late-credit.md) | fixed | `a_warm_merchant_is_credited_for_a_payment_that_only_a_revival_commits` | The merchant's name and about 12 bytes in each such payment's history |
| 841 | [The guarantees said that a revived payer loses a payment whole](841-payment-not-lost-whole.md) | fixed | None, since only the text was wrong | None |
| 750 | [Writes are dated ahead for a minute after most clocks have returned from a long jump](750-dates-stay-ahead-after-a-return.md) | fixed | `they_do_so_if_they_are_made_just_after_the_return` | A jump back to an error that was once corrected is followed at once |
| 751 | [A mark takes an idle cluster's ledger time along with a long jump of most clocks](751-a-mark-follows-a-jump.md) | fixed | `they_do_so_if_they_are_made_a_minute_after_such_a_jump` | None |
| 760 | [A read tells a time that no call may name](760-a-read-tells-a-counted-time.md) | fixed | `a_read_tells_no_time_that_has_only_been_counted` | None |
| 761 | [Requests to a hot account starve on very slow disks](761-requests-starve-on-slow-disks.md) | fixed | `it_does_so_with_other_seeds_on_the_slowest_disks` | A lookup for each step in a busy group |
| 762 | [A resent payment is credited twice after its payer's group is revived](762-resent-payment-credited-twice.md) | fixed | `a_deposit_leaves_out_an_unconfirmed_credit_whose_request_has_been_credited_since` | None |
| 704 | [A standing prepare's recovery waits for a group whose only living replica is empty](704-sweep-waits-for-an-empty-replica.md) | fixed | `a_recovery_passes_over_a_payer_whose_only_living_replica_is_empty` | None |
| 830 | [Among five voters, a forgotten acknowledgement made a majority with a later one](830-forgotten-acknowledgement-among-five.md) | fixed | `a_vote_that_was_forgotten_before_the_next_was_given_elects_nobody` | A look at four boots for each acknowledgement among five |
| 790 | [The planner can fill a disk slightly beyond four fifths](790-planner-overfills-a-disk.md) | fixed | `as_data_grows_no_disk_is_overfilled_and_the_moves_end`, with a saved case | None |
| 935 | [No backup could be made once every key had been deleted](935-backup-of-an-emptied-cluster.md) | fixed | `a_cluster_whose_keys_have_all_been_deleted_is_backed_up` | Such a backup is a full one |
| 936 | [The test of the Python client's map pages failed for one random draw in seven](936-test-of-map-pages-rested-on-a-draw.md) | fixed, in the test | `the_python_client_fetches_only_the_pages_of_the_map_that_it_uses` | None |
| 820 | [On slow disks, a busy group drops a prepare that has waited for only one commit](820-prepare-dropped-on-slow-disks.md) | fixed | `every_kind_of_request_to_a_hot_account_succeeds_at_any_pace` | A look at a map for each step |
| 770 | [Hot groups started slowly for half a minute after a bulk load](770-hot-groups-start-slowly.md) | fixed | `a_hot_spot_starts_as_high_as_the_slack_allows_whatever_an_earlier_spell_was_like` | None |
| 771 | [A lane that waited for a core opened more lanes](771-lanes-open-for-want-of-cores.md) | fixed | `rounds_that_are_long_only_for_want_of_a_core_open_no_lane` | Two system calls in 20 ms |
| 772 | [After a purge, merges took no spares](772-merges-take-no-spares-after-a-purge.md) | fixed | `a_merge_still_expects_full_tables_after_a_purge_and_after_steps_that_were_refused` | None |
| 705 | [`cluster recover` commits a payment's debit without its credits](705-revived-payer-debits-alone.md) | fixed | `payments_that_only_a_revival_commits_get_their_credits` | Such a credit has a later time than its debit |
| 821 | [Once it has shed calls, the Rust client serves few for good if its calls differ in latency](821-client-limit-sticks-at-varied-latency.md) | fixed | `latencies_that_vary_for_other_reasons_are_not_taken_for_a_queue` | None |
| 822 | [On a node that is short of cores, requests wait behind a backlog of reviews](822-requests-wait-behind-reviews.md) | fixed | `reviews_only_trickle_while_the_workers_are_behind` | One lock for each wake of the control thread |
| 800 | [A read of a busy account reported a version that counted credits which it had left out](800-version-counts-hidden-credits.md) | fixed | `a_read_leaves_out_the_credits_that_are_deposited_beyond_its_mark` | One more number for each standing prepare |
| 801 | [`history expire` left changes of an account that was paid three times in a second](801-shared-resolves-outlast-expiry.md) | fixed | `what_has_expired_is_too_old_for_a_cut_and_stays_so_after_a_restore` | About 3% of the CPU in `bench market` |
| 850 | [A restore to a time before the first write succeeded, with an empty ledger](850-restore-before-the-first-write.md) | fixed | `a_ledger_comes_back_at_any_time_from_its_backup_or_its_changes_or_both` | None |
| 851 | [An import took holds whose keys contradicted each other, which could stop a group](851-import-takes-contradictory-holds.md) | fixed | `rules_and_holds_that_the_servers_could_not_have_left_are_refused` | A look at each line's keys during a restore |
| 852 | [`status` told a tenant that a healthy cluster was unavailable](852-tenant-is-told-of-an-outage.md) | fixed | `a_tenant_is_refused_every_call_that_names_anothers_account` | None |
| 853 | [One account without rules could block the trial balance of every currency](853-stray-value-blocks-a-currency.md) | fixed | `a_trial_balance_never_adds_one_currency_to_another` | None |
| 854 | [`certs --prefix` took a prefix with a control character](854-prefix-with-a-line-end.md) | fixed | `a_prefix_from_a_file_with_windows_line_ends_or_a_byte_order_mark_is_refused` | None |
| 855 | [The status page listed the cluster's map among the largest accounts](855-map-among-the-largest-accounts.md) | fixed | `an_account_is_in_the_copy_that_has_its_largest_file` | None |
| 856 | [Python logs a traceback when a client is used after another's event loop has closed](856-python-logs-a-closed-loop.md) | open | None |  |
| 857 | [A repeat that names the wrong currency is reported as done](857-repeat-in-another-currency.md) | fixed | The conformance test of rules | A read for each repeated hold |
| 900 | [`cluster recover` commits a home's legs without the others](900-revived-decision-loses-its-legs.md) | fixed | `a_transaction_that_only_a_revival_commits_gets_its_credits_and_debits` | A late leg may break a floor |
| 901 | [After `cluster recover`, accounts with rules could never be balanced again](901-no-way-to-balance-the-books.md) | fixed | `a_payment_that_its_revived_payer_has_lost_is_reversed_whatever_the_rules_and_can_be_made_again` | A call for administrators |
| 791 | [Expired history could stay on the disk until the next expiry](791-thinning-misses-a-merged-file.md) | likely fixed | None of its own | More rounds of reading |
| 792 | [A damaged learner of the metadata group was once not seen to get another copy](792-learner-test-timed-out.md) | fixed, in the test | `a_learner_of_the_metadata_group_whose_copy_differs_gets_another` | None |
| 920 | [Dates went wrong when most nodes restarted during a jump of the clocks](920-dates-after-most-members-restart.md) | promise corrected | None | None |
| 910 | [The `init` of 0.3 could not bootstrap nodes of 0.4](910-old-init-is-refused.md) | fixed | `an_init_that_names_no_number_of_replicas_means_three` | None |
| 880 | [A node whose writes took 8 to 50 ms refused a load that it had the cores for](880-refusals-with-idle-cores.md) | fixed | `so_does_a_busy_node_that_is_only_a_little_slow` | Probing at any delay |
| 950 | [`audit --repair` made a credit twice if its page of history was lost](950-repair-trusts-damaged-history.md) | fixed | `a_leg_of_which_only_the_history_is_lost_is_neither_made_again_nor_taken_for_undone` | Such groups, and restored history, are left to the operator |
| 951 | [`audit --repair` could reverse a late leg in a restored cluster](951-restored-late-leg-is-reversed.md) | fixed | `a_late_leg_is_not_reversed_after_a_restore_though_ledger_time_is_ahead_of_the_clocks` | As for 950 |
| 945 | [Tests that demand no handover overlooked a node that began to limp](945-tests-overlook-a-limping-node.md) | fixed, in the tests | `nodes_that_stall_together_do_not_put_out_the_one_that_runs` | None |
| 881 | [On a node that is short of memory, a wave of moves evicts the filters, and most quiet writes are refused](881-a-wave-evicts-the-filters.md) | fixed, but not run again on separate machines | `filters_keep_their_loan_until_the_size_is_critical` | A small node runs nearer to `--memory`, and its filters are weaker |
| 882 | [Among 1,000 nodes, a returning zone can overload the metadata group for minutes](882-a-zone-of-a-thousand-returns-slowly.md) | fixed in virtual time | `slow_members_keep_hearing_each_other_and_let_the_zone_in` | Format; after a long outage of the metadata group, 1,000 nodes come back over 12 s |
| 955 | [A new node with an old map started the cluster clock from the survivor's wrong clock](955-old-map-trusts-the-survivors-clock.md) | fixed | `a_sole_survivor_that_has_restarted_serves_reads_and_takes_the_time_from_its_replacements` | Ledger time stands still on a sole survivor that has restarted |
| 956 | [The simulator delivers spooled entries without waiting for room](956-simulator-does-not-pace-spooled-entries.md) | fixed, in the simulator | `a_follower_with_little_room_for_applying_takes_a_long_transfer_of_spooled_entries` | None |
| 957 | [An aborted write tells a time that no call may name](957-an-abort-tells-a-counted-time.md) | fixed | `an_abort_tells_no_time_that_has_only_been_counted` | None |
| 921 | [A node that once started with its clock ahead exits at its first start on an empty disk](921-empty-disk-exits-after-a-clock-was-ahead.md) | open; the manual was corrected | None | |
| 922 | [When two of five nodes die, two wrong clocks can become the metadata group's majority](922-two-wrong-clocks-become-the-majority.md) | fixed | `two_wrong_clocks_of_five_stay_outvoted_when_two_other_nodes_die` | With five or more nodes, a start of all always needs three clocks that agree |
| 985 | [A node that ran in fits let in writes that it could not answer in time](985-unknown-outcomes-on-a-starved-node.md) | fixed, while the node can keep up as a follower | `a_node_that_runs_in_fits_lets_in_no_more_than_it_can_answer_in_time` | Answers pay for exemptions |
| 990 | [After a restart of all nodes, sweeps collect from every group that has been written to since](990-sweeps-collect-from-every-group-written-since.md) | fixed | `a_sweep_passes_over_the_groups_that_have_been_written_to_only_since_the_power_cut` | 24 bytes for each replica |
| 991 | [A surge of payments has the usual payments refused too](991-a-surge-takes-the-usual-payments-with-it.md) | partly fixed | `a_surge_of_payments_is_refused_and_the_others_are_not` | None |
| 960 | [A run of `quillmark chaos` failed while it verified the same copies for the fifth time](960-four-rounds-of-verification-outlast-the-wait.md) | open; probably slow and not stuck. A later search found no way to lose a repair. | `a_repair_ends_though_a_node_that_it_asks_falls_silent` and its neighbour; seed 727037576 showed it once, on an overloaded machine | None |
| 980 | [Near its memory limit, a node paid page faults and interrupts for every large buffer](980-freed-pages-in-a-wave.md) | fixed | `freed_pages_are_reused_near_the_limit_and_go_back_at_once_only_at_a_critical_size` | A node runs nearer to `--memory` |
| 981 | [A cold read got its group's writes refused](981-cold-reads-refuse-writes.md) | fixed | `cold_reads_get_further_reads_refused_but_no_write` | A flood of cold writes gets two into each group before any is refused |
| 982 | [A bulk load passed for slow quiet requests](982-bulk-writes-count-as-quiet.md) | fixed | `a_large_write_that_waits_for_its_pace_is_not_timed_as_a_quiet_request` | None |
| 1000 | [One bad bit in a draft could have every later sweep pass over its group](1000-a-bad-bit-widens-an-idle-span.md) | fixed | `a_bad_bit_in_a_drafts_time_hides_no_payment` | 8 bytes for each draft |
| 1010 | [Two copies with different damage could agree on the size of a reply](1010-two-damaged-copies-agree-on-a-size.md) | fixed | `from_the_third_version_on_the_state_hash_covers_a_reply_that_is_dropped_for_its_size` | One hash for a write that is proposed twice |
| 1011 | [The simulator overlooked a payment that was lost with its payer's last disk](1011-oracle-overlooks-a-lost-payer.md) | fixed, in the simulator | None; seed 9403007299 showed it | None |
| 1013 | [Two copies whose rules were damaged in different ways both ignored them](1013-two-damaged-copies-ignore-the-rules.md) | fixed for malformed rules; open for other values that are only tested | `two_copies_whose_rules_are_malformed_in_different_ways_do_not_agree` | None |
| 1014 | [The metadata group elects nobody, though three of its members run and hear each other](1014-a-silent-replica-holds-up-the-election.md) | open; the cause is inferred | None, and no expected failure; seed 803008835 shows it at e3c0a442 | None |
| 1015 | [After a restart of all nodes, three good clocks date no write, since one of them has no vote](1015-a-good-clock-that-has-no-vote.md) | open; probably a known price that the oracle does not allow for | None, and no expected failure; seed 263009250 shows it at e3c0a442 | None |
| 1012 | [Five copies without checksums can wait for each other, in the simulator](1012-five-unadopted-copies-wait-for-each-other.md) | open; it needs five replicas and data of 0.2, which no cluster has together | None; seed 103008150 shows it | None |
| 1016 | [A decision was never forgotten, after two damaged copies had found no orphan](1016-two-damaged-copies-find-no-orphan.md) | open | None; seed 263009668 shows it | None |
| 1017 | [The simulator panicked when it measured a node that had no disk mounted](1017-simulator-measures-a-node-without-a-disk.md) | open, in the simulator | None; seed 1003009539 shows it | None |
| 1018 | [A run of `quillmark chaos` failed, probably because it repeated a move that had been called off](1018-chaos-repeats-a-move-that-was-called-off.md) | open; probably the test's fault | None; seed 2949545275 showed it | None |
| 1019 | [With five replicas, two disks that went back both forgot one election, and a replica voted twice in its term](1019-two-rolled-back-disks-forget-an-election.md) | open; probably harmless | None; seed 103006070 shows it | None |
| 1020 | [Two seeds with wrong clocks lack service, and were not traced](1020-two-seeds-that-do-not-settle.md) | open | None; seeds 953006120 and 253006166 show it | None |
