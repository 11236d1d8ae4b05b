# Bugs

A review of commit 7c70588 reproduced bugs 1 to 76, and later numbers were found while those were being fixed. Numbers 119 and 174 are unused. Each file says how the bug showed, what caused it,
how it was fixed, which tests show that, and what the fix cost. Those that are still open have [an expected failure](../../known-issues/README.md).

| Bug | What happened | Status |
|---|---|---|
| 1 | [Stored replies filled every disk, and no node could start again](01-stored-replies.md) | fixed |
| 2 | [A replica that came as a snapshot could come back empty, and answer](02-lost-ingestion.md) | fixed |
| 3 | [A node and its clone each formed a majority](03-clone-forms-a-majority.md) | fixed |
| 4 | [After `recover`, a destroyed disk that returned overwrote the map, or ran on](04-destroyed-disk-returns.md) | fixed |
| 5 | [An old copy of the survivor's disk voted and answered without asking anyone](05-old-copy-of-the-survivor.md) | fixed |
| 6 | [`recover` revived a stale copy of a group that still had its majority](06-stale-copy-revived.md) | fixed |
| 7 | [`recover` revived a group's last copy, and the revived map then deleted it](07-revived-copy-deleted.md) | fixed |
| 8 | [`recover` succeeded and left groups dead](08-groups-left-out.md) | fixed |
| 9 | [`recover` could not reach survivors that had moved twice](09-survivors-that-moved.md) | fixed |
| 10 | [A revived group acknowledged writes on one disk](10-write-on-one-disk.md) | fixed |
| 11 | [After two failed mounts, majorities ended up on the interim directories](11-provisional-disks.md) | fixed |
| 12 | [One failed sync of the manifest, or one torn record, cost the whole store](12-manifest-sync-or-tear.md) | fixed |
| 13 | [`cluster destroyed` destroyed a running disk, or when repeated the replacement](13-destroyed-hits-a-sound-disk.md) | fixed |
| 14 | [A restart during or just after a repair put the damaged copy back in service](14-damaged-copy-returns.md) | fixed |
| 15 | [A condemned copy was still sent to new replicas, backups and exports](15-condemned-copy-is-sent.md) | fixed |
| 16 | [Two moves replaced both sound copies with a damaged one](16-two-moves.md) | fixed |
| 17 | [`keep-copy` succeeded while the bad copies stayed, or condemned all three](17-keep-copy.md) | fixed |
| 18 | [A removed replica served its data through `Archive.ReadGroups`](18-removed-replica-is-read.md) | fixed |
| 19 | [Freeing space as documented made later backups unrestorable](19-pruning-breaks-backups.md) | fixed |
| 20 | [A backup of the replacement cluster became the latest](20-backup-of-a-replacement.md) | fixed |
| 21 | [`--resume` beside a slow first command ruined the backup](21-resume-beside-the-original.md) | fixed |
| 22 | [A damaged value stayed in every later backup](22-damage-outlives-its-repair.md) | fixed |
| 23 | [A backup was complete though a node's mount had gone](23-parts-written-elsewhere.md) | fixed |
| 24 | [A paused restore undid acknowledged deletes](24-paused-restore.md) | fixed |
| 25 | [`restore` succeeded with keys missing](25-restore-skips-keys.md) | fixed |
| 26 | [Another cluster acknowledged a client's writes](26-another-cluster.md) | fixed |
| 27 | [The example of a transfer lost money](27-transfer-loses-money.md) | fixed |
| 28 | [The repair after a restore did not see the example's transfers](28-two-conventions.md) | fixed |
| 29 | [A write ran after its gRPC deadline, though it had been cancelled](29-late-write.md) | fixed |
| 30 | [The command line exited alike for a refusal and for an unknown outcome, and changed the values that it printed](30-exit-codes.md) | fixed |
| 31 | [`quillmark certs` overwrote the authority's only key](31-authority-key-overwritten.md) | fixed |
| 32 | [Forwarding made valid requests `INVALID`](32-forwarding-invalid.md) | fixed |
| 33 | [A plain `GetMap` showed groups on nodes that never had them](33-approximate-map.md) | fixed |
| 34 | [`cluster add` handed out a running node's id, and said Done](34-add-reuses-an-id.md) | fixed |
| 35 | [A command that had succeeded took effect twice](35-late-copy-of-a-command.md) | fixed |
| 36 | [`up` said Ready of another cluster, and could not start some directories again](36-up-and-other-clusters.md) | fixed |
| 37 | [With one node dead, `Execute` failed on most others](37-execute-follows-a-dead-node.md) | fixed |
| 38 | [A node whose store had stalled kept its groups, and every health check passed](38-stalled-store.md) | fixed |
| 39 | [A few seconds of large reads ran up a debt that stopped other groups](39-debt-of-large-reads.md) | fixed |
| 40 | [Expired outcomes stayed in memory for ever, and every restart loaded them again](40-outcomes-stay.md) | fixed |
| 41 | [A failed link between zones had running nodes fenced, and stopped groups](41-fence-stops-a-majority.md) | fixed |
| 42 | [On slow disks, elections and moves never ended](42-slow-disks.md) | fixed |
| 43 | [One bad block made flushes fatal](43-bad-block-stops-flushes.md) | fixed |
| 44 | [One bad block filled the disk, cost the whole store, or condemned every later copy](44-bad-block-costs-too-much.md) | fixed |
| 45 | [Data that was set aside filled the disk, so the rebuild never ended](45-set-aside-fills-the-disk.md) | fixed |
| 46 | [Deleting data left the disk full](46-deletes-leave-the-disk-full.md) | fixed |
| 47 | [A full node that had been away could never be emptied](47-full-node-returns.md) | fixed |
| 48 | [A bulk load overran a small disk's reserve](48-burst-overruns-the-reserve.md) | fixed |
| 49 | [Nodes ran out of file descriptors, and exited together](49-descriptors.md) | fixed |
| 50 | [Repair sent a dead node's groups to a full disk, and nothing could call that off](50-repair-to-a-full-disk.md) | fixed |
| 51 | [When the network returned, the cluster gave up on running nodes](51-network-returns.md) | fixed |
| 52 | [A silent newcomer blocked the metadata group and the fence](52-silent-metadata-newcomer.md) | fixed |
| 53 | [A node that had just become a dead node's peer was killed, and its group stopped for good](53-new-peer-of-a-dead-node.md) | fixed |
| 54 | [One wrong clock stops that node's groups, or runs writes late, and nothing reports it](54-wrong-clock.md) | fixed |
| 55 | [The Python client stopped serving healthy groups while a node was paused](55-python-and-a-paused-node.md) | fixed |
| 56 | [The blocking Python client hung after `close` or a fork](56-python-hangs.md) | fixed |
| 57 | [Both clients kept a node's old address if another node had taken it](57-old-address.md) | fixed |
| 58 | [`Accounts.List` failed after certificates were renewed](58-listing-after-renewal.md) | fixed |
| 59 | [A backup hung with one node's mount](59-backup-hangs-with-a-mount.md) | fixed |
| 60 | [A backup gave up at the second fault within one large group](60-second-fault-in-a-group.md) | fixed |
| 61 | [One small request of scans over deleted keys stopped its group](61-scans-over-deleted-keys.md) | fixed |
| 62 | [The scrubber's digest stopped a hot group for the length of a flush](62-digest-pauses-hot-group.md) | fixed |
| 63 | [After drain, restart and resume, the metadata group's majority stayed in one zone](63-metadata-group-after-drain.md) | fixed |
| 64 | [Damage to the last commit, with a power cut, left a node that panicked at every start](64-lost-tombstone.md) | fixed |
| 65 | [An election defeated the protection against a second jump of the clock](65-election-forgets-the-time.md) | fixed |
| 66 | [A revoked certificate got back in under its other signature](66-revoked-under-another-signature.md) | fixed |
| 67 | [A revoked node was still dialled and believed, and could crash every other node](67-revoked-node-believed.md) | fixed |
| 68 | [One read-only connection took a node far past `--memory`](68-reader-exhausts-memory.md) | fixed |
| 69 | [A web page could write to, and administer, a plain cluster on loopback](69-calls-from-web-pages.md) | fixed |
| 70 | [Refused commands filled the data disk through the audit log](70-audit-flood.md) | fixed |
| 71 | [`--revoke` silently failed on a list with no final newline](71-revoked-list-without-newline.md) | fixed |
| 72 | [Silent connections with no certificate locked out all new clients](72-strangers-lock-out.md) | fixed |
| 73 | [1 MB/s of TLS hellos from a stranger stalled quiet writes](73-handshake-flood.md) | fixed |
| 74 | [A backup's destination was not audited, was sent the node's token, and could crash it](74-backup-destination.md) | fixed |
| 75 | [A reader could take every pipeline and every backup slot](75-reader-takes-every-place.md) | fixed |
| 76 | [`Revive` with the last term crashed the survivors at every start](76-revival-in-the-last-term.md) | fixed |
| 77 | [An old copy on a drained node never caught up in idle groups](77-old-copy-on-a-drained-node.md) | fixed |
| 78 | [A fenced survivor could never be read, once the metadata group had no copy left](78-fenced-survivor.md) | fixed |
| 79 | [A new node that crashed while it stored its first map could never start again](79-stray-pages.md) | fixed |
| 80 | [A clean stop just after a zone has failed leaves without its marks](80-clean-stop-as-a-zone-fails.md) | fixed in part |
| 81 | [A member of the metadata group stayed one entry behind after a lost notice](81-lost-notice.md) | fixed |
| 82 | [A node that few can reach is given up on, and refilled, again and again](82-given-up-on-again-and-again.md) | fixed |
| 83 | [The metadata group swapped an absent voter for a newcomer that was only slow](83-voter-without-a-copy.md) | fixed |
| 84 | [A group waits for a fenced member that is running, behind one cut link](84-fenced-behind-a-cut.md) | fixed |
| 85 | [The metadata group stops, though two of its three voters are running](85-newcomer-awaits-a-revival.md) | fixed |
| 86 | [An earlier build did not refuse a directory that this one had written](86-old-build-opens-new-directory.md) | fixed |
| 87 | [An old copy of a revived metadata replica was elected by a member that lagged](87-old-copy-and-a-laggard.md) | fixed |
| 88 | [A group was down for a client that could not reach its leader](88-leader-out-of-reach.md) | fixed |
| 89 | [Any writer could stop all backups](89-writer-blocks-backups.md) | fixed |
| 90 | [The data directory and the audit log were readable by all](90-readable-by-all.md) | fixed |
| 91 | [A very long duration crashed the command](91-endless-durations.md) | fixed |
| 92 | [`move` asked again for a move that had been called off](92-move-hides-its-reason.md) | fixed |
| 93 | [A client that met no setback never learnt of new nodes](93-client-outlives-its-map.md) | fixed |
| 94 | [On an old disk, a removed replica shows its role for a moment](94-removed-replica-shows-a-role.md) | fixed |
| 95 | [A damaged record of the metadata group was adopted, or stopped its reader](95-damaged-metadata.md) | fixed |
| 96 | [A group over 57 GB was never scrubbed](96-large-group-is-never-scrubbed.md) | fixed |
| 97 | [A condemned leader stalled a group whose entries it could have passed on](97-condemned-leader-stalls.md) | fixed |
| 98 | [Copies that cannot be compared are replaced by a damaged one](98-laggard-gets-a-damaged-copy.md) | fixed |
| 99 | [A listing's token could go backwards](99-listing-goes-back.md) | fixed |
| 100 | [`recover` asked for a backup when only the metadata group was lost](100-recover-asks-for-a-backup.md) | fixed |
| 101 | [One failed read in a purge left removed data on the disk for ever](101-failed-read-keeps-removed-data.md) | fixed |
| 102 | [A compaction could take the last of the disk, and end the process](102-compaction-has-no-floor.md) | fixed |
| 103 | [A restarted node took its groups back before its store could serve them](103-node-leads-before-it-is-warm.md) | fixed, not measured at full size |
| 104 | [A jump of the clocks let a repeated move or change run again](104-repeated-command-after-a-jump.md) | fixed |
| 105 | [Groups without a majority made sound groups refuse all but small requests](105-stranded-entries.md) | fixed |
| 106 | [Sleeping groups kept entries beyond the budget](106-sleeping-groups-keep-entries.md) | fixed |
| 107 | [After all clocks have jumped ahead, writes are refused when the true time gets there](107-jump-returns.md) | fixed for jumps of under a minute, as far as memory allows; no complete fix is possible |
| 108 | [An expired certificate kept its connections, and a retired node's stayed an admin's](108-lapsed-certificates.md) | fixed |
| 109 | [A read could end as `OUTCOME_UNKNOWN`](109-read-with-unknown-outcome.md) | fixed |
| 110 | [Nobody noticed the death of a node without replicas, and repairs waited for it](110-empty-node-dies-unnoticed.md) | fixed |
| 111 | [`cluster retire` waited for ever, without saying why, while the rebalancer was paused](111-retire-while-paused.md) | fixed |
| 112 | [A node that has just started with a wrong clock calls sound requests invalid](112-starts-with-a-wrong-clock.md) | fixed |
| 113 | [`status` and `/healthz` took moving groups for an outage](113-moves-pass-for-an-outage.md) | fixed |
| 114 | [One lost disk stops the metadata group, just after it has promoted a newcomer without a copy](114-empty-voter.md) | fixed |
| 115 | [A node that started with a wrong clock kept it, if it found no majority or its links were slow](115-wrong-clock-is-believed-at-a-start.md) | fixed |
| 116 | [A restart of the node that edits the map let a repeated command run again](116-repeated-command-after-a-restart.md) | fixed |
| 117 | [Entries of groups without a majority had no bound](117-stranded-entries-have-no-bound.md) | fixed |
| 118 | [Writers and readers together took a small node past `--memory`](118-every-share-at-once.md) | fixed |
| 120 | [A node that surrendered a copy can stay full if the group's leader then changes](120-entries-of-a-surrendered-copy.md) | fixed |
| 121 | [A cut of the client port stopped a node's scrubber for good](121-comparison-waits-for-ever.md) | fixed |
| 122 | [A move to an interim directory cost a group its majority](122-move-to-an-interim-disk.md) | fixed |
| 123 | [A starved node took itself for paused, and moves crawled](123-late-mail-displaces-ticks.md) | fixed |
| 124 | [Over slow links, two wrong clocks outvoted three right ones](124-few-wrong-clocks-outvote.md) | fixed |
| 125 | [A data group with an empty voter stayed stopped after another loss, and `recover` called it sound](125-empty-voter-in-a-data-group.md) | fixed |
| 126 | [The metadata group took in a node that had been given up on, and dropped it, for ever](126-seat-for-a-node-given-up-on.md) | fixed |
| 127 | [`recover` does not end, after two disks are destroyed while groups move](127-recover-does-not-end.md) | fixed |
| 128 | [A group is said to have caught up while a member lacks an entry](128-caught-up-too-soon.md) | fixed |
| 129 | [A restarted node waits for an absent one, though it was owed a mark](129-waits-despite-its-mark.md) | fixed |
| 130 | [An old copy stayed behind in an idle group, after one lost message](130-old-copy-stays-behind.md) | fixed |
| 131 | [A surrender could leave an acknowledged write on one disk](131-surrender-beside-an-unsynced-leader.md) | fixed |
| 132 | [A full disk waited for a long merge that freed nothing](132-merge-frees-nothing.md) | fixed |
| 133 | [In a flood of `Execute`, calls got neither `BUSY` nor an answer in time](133-flood-of-calls.md) | fixed in part |
| 134 | [A restore retried in silence after a write with a huge `restore_epoch`](134-epoch-by-hand.md) | fixed |
| 135 | [`/healthz` took moving groups for an outage if its looks were slow](135-slow-look.md) | fixed |
| 136 | [`keep-copy` on a laggard condemned the only copies that held the writes](136-laggard-is-kept.md) | fixed |
| 137 | [After a node took another's old address, moves never ended and damage went unnoticed](137-comparisons-go-to-an-old-address.md) | fixed |
| 138 | [A cluster that was restored and abandoned could take a series of backups back](138-abandoned-heir.md) | fixed |
| 139 | [After a restore, repeating the example's transfer reported a credit that was missing](139-repeat-skips-the-credit.md) | fixed |
| 140 | [A write with the default deadline ran 15 s late, behind replies that its client had not read](140-late-behind-unread-replies.md) | fixed |
| 141 | [Tens of thousands of recent commands stalled every node's heartbeats](141-many-commands-stall-heartbeats.md) | fixed |
| 142 | [Under overload the Python client gave unknown outcomes, and never `Busy`](142-python-collapses-behind-a-window.md) | fixed |
| 143 | [Where a commit took a second, writes ran and were never acknowledged](143-slow-commits-are-never-acknowledged.md) | fixed |
| 144 | [A node deleted files of a disk that was mounted over its directory](144-late-mount.md) | fixed |
| 145 | [A stalled reader of standard error hung the poller](145-stalled-log.md) | fixed |
| 146 | [Slow lookups of host names kept a node out for ever](146-slow-lookups.md) | fixed |
| 147 | [A vote that nobody had asked for could elect a leader whose term was not on its disk](147-unasked-vote.md) | fixed |
| 148 | [A bad bit in a file's footer made later copies unreadable, and they counted as sound](148-bad-footer.md) | fixed |
| 149 | [A command for one node was answered by another that had taken its address](149-another-node-answers.md) | fixed |
| 150 | [A node exited because another cluster still called its address](150-calls-of-another-cluster.md) | fixed |
| 151 | [After two failed mounts, `status` gave a count that was about to rise, and then named no way out](151-second-interim-disk.md) | fixed |
| 152 | [A value that began with `-h` made a write print help and exit 0](152-help-for-a-write.md) | fixed |
| 153 | [A retired node's relay could give a valid client `DENIED`](153-relay-of-a-retired-node.md) | fixed |
| 154 | [A voter that answered late was not told of a commit](154-late-voter-is-not-told.md) | fixed |
| 155 | [`recover` reported success for a group that it had revived from a condemned copy](155-condemned-survivor-beside-a-sound-one.md) | fixed |
| 156 | [After a jump of the clocks, writes with short deadlines were refused until the true time got there](156-short-deadlines-after-a-jump.md) | fixed |
| 157 | [A bad block beside a sound file stopped all cleanup for good](157-files-that-share-a-key.md) | fixed |
| 158 | [A node that changed its address before it had joined was not reached](158-moved-before-joining.md) | fixed |
| 159 | [A second of read errors on three disks stopped a group until a restart](159-passing-read-errors.md) | fixed |
| 160 | [A node never saw the disk of `state/` or `log/` fill, if that was a disk of its own](160-part-on-its-own-disk.md) | fixed |
| 161 | [Reads ran long after their deadlines, once they were in the apply queue](161-late-reads.md) | fixed |
| 162 | [Small groups that arrived one at a time made a nearly empty node count as full](162-small-tables.md) | fixed |
| 163 | [Snapshots that gave way on a full disk took its room as fast as it came back](163-remains-take-the-room.md) | fixed |
| 164 | [A witness that has passed a caveat's checksum is shelved for good](164-witness-passes-the-checksum.md) | open |
| 165 | [A small node passed `--memory` as it restarts](165-replay-takes-the-memory.md) | fixed |
| 166 | [Reading a copy that had a malformed key crashed its node](166-malformed-key.md) | fixed |
| 167 | [A malformed summary or record of outcomes stops its node after every start](167-malformed-record.md) | fixed |
| 168 | [A large record of the map could be neither sent nor read](168-large-record-of-the-map.md) | fixed |
| 169 | [A confirmed backup could be hidden by another cluster's that ran beside it](169-overlapping-backups.md) | fixed |
| 170 | [On slow disks, a group that was written to failed at the same handover for ever](170-handovers-on-slow-disks.md) | fixed |
| 171 | [One neighbour's clock could lead a node astray by small steps](171-one-clock-leads-a-node-astray.md) | fixed |
| 172 | [After several short jumps of the clocks, one more could stop a group's writes with ids](172-short-jumps-close-the-gap.md) | fixed |
| 173 | [A replica that waited for its vote floors was sent the same snapshot again and again](173-snapshots-for-a-silent-replica.md) | fixed |
| 175 | [A failed sync of the log's directory was a panic](175-sync-of-the-directory.md) | fixed |
| 176 | [The repair of a node went on after it had returned, and was then undone](176-repair-outlasts-the-absence.md) | fixed |
| 177 | [A drained node was given replicas](177-drained-node-gets-replicas.md) | fixed |
| 178 | [After two failed mounts, the advice went round in a loop](178-advice-goes-round.md) | fixed |
| 179 | [`cluster wait` hid groups that had stopped](179-wait-hides-stopped-groups.md) | fixed |
| 180 | [A crash just after `keep-copy` left acknowledged writes only in condemned copies](180-condemned-ahead-of-the-kept-copy.md) | fixed |
| 181 | [`restore` went by its own clock, so a resent write ran twice](181-restore-goes-by-its-own-clock.md) | fixed |
| 182 | [A value that one backup read from damaged memory stayed in every later backup](182-backup-keeps-damage-from-the-cache.md) | fixed |
| 183 | [After `keep-copy`, a node with slow links never won the lead](183-handover-over-a-slow-link.md) | fixed |
| 184 | [A Python client on another continent connected, and never ran a request](184-far-client.md) | fixed |
| 185 | [Over a slow link the clients closed their own connections, and resent without end](185-slow-link.md) | fixed |
| 186 | [A request with the default deadline could run late, if the node was paused after HTTP/2 had taken its batch](186-late-after-a-pause.md) | fixed |
| 187 | [After a cut, comparisons waited on a dead connection, though its node was heard](187-dead-connection-for-comparing.md) | fixed |
| 188 | [A busy group with large values could not be compared](188-large-values-are-not-compared.md) | fixed |
| 189 | [No request was forwarded to a node that was over 250 ms away](189-far-nodes-are-not-forwarded-to.md) | fixed |
| 190 | [`keep-copy` stopped a group whose other nodes had no room for a second copy](190-keep-copy-without-room.md) | fixed |
| 191 | [An old mark could hide the floors in a parting](191-mark-hides-a-parting.md) | fixed |
| 192 | [`move` could exit 1 while an earlier copy of it was pending](192-move-fails-too-surely.md) | fixed |
| 193 | [`cluster add` could leave `cluster.toml` empty](193-add-truncates-the-file.md) | fixed |
| 194 | [A move off a full disk could delete a group's last independent copy uncompared](194-move-deletes-the-last-witness.md) | fixed |
| 195 | [Under a long gRPC timeout, a write without a deadline could wait for over a minute and still run](195-limit-on-a-long-timeout.md) | fixed |
| 196 | [`get` exited as for a missing key if it had no file descriptors](196-get-without-descriptors.md) | fixed |
| 197 | [A node that its groups needed was fenced, if its one neighbour could not reach the metadata group's leader](197-reports-reach-only-the-leader.md) | fixed |
| 198 | [A node whose client port nobody could reach went on leading](198-leader-without-a-client-port.md) | fixed |
| 199 | [The manual's steps after failed mounts destroyed the only disks that held acknowledged writes](199-manual-destroys-interim-disks.md) | fixed |
| 200 | [Every second backup took a follower's damaged copy in place of a sound one](200-backup-takes-the-damaged-copy.md) | fixed |
| 201 | [`recover` asked for a backup when the metadata group had only empty members left](201-metadata-group-of-empty-members.md) | fixed |
| 202 | [A dead node was never fenced if the only spare node was drained or full](202-no-seat-no-fence.md) | fixed |
| 203 | [With the third node down, the advice after failed mounts still went round](203-advice-goes-round-with-a-node-down.md) | fixed |
| 204 | [After a cut, a client took up to 27 s to leave the same node in the next](204-failover-after-a-second-cut.md) | fixed |
| 205 | [The first writes of a `Pipeline` with a long timeout could still wait for over a minute and run](205-wait-for-the-ping.md) | fixed |
| 206 | [`restore` failed beside a node that had been cut off since it started](206-restore-beside-a-doubtful-clock.md) | fixed |
| 207 | [A group's last witness was deleted if its node restarted while it was being retired](207-retiring-witness-restarts.md) | fixed |
| 208 | [One cut link, to the metadata group's leader, kept a restarted node's groups stopped](208-requests-reach-only-the-leader.md) | fixed |
| 209 | [An interrupted restore could not be finished beside a node that had been cut off since it started](209-resumed-restore-beside-a-doubtful-clock.md) | fixed |
| 210 | [A whole ledger could not be read, if the metadata group was lost and no other group was](210-no-last-leap.md) | fixed |
| 211 | [A drained node can be given a replica of the metadata group](211-drained-node-takes-a-seat.md) | open |
| 212 | [A damaged last copy of the metadata group left a whole ledger unreadable](212-damaged-last-copy-of-the-map.md) | fixed |
| 213 | [Requests with short deadlines did not have an unreachable leader hand over](213-short-deadlines-bring-no-complaint.md) | fixed |
| 214 | [An unreachable leader kept its groups if the other live members were drained](214-unreachable-leader-and-drained-member.md) | fixed |
| 215 | [In a rolling restart, a backup still took a damaged copy that two others contradicted](215-dissenter-decides-a-backup.md) | fixed |
| 216 | [An unreachable leader went on leading while its own scrubber called it](216-scrubber-counts-as-a-caller.md) | fixed |
| 217 | [An unreachable leader kept a group whose other live member was being moved away](217-unreachable-leader-and-leaving-member.md) | fixed |
| 218 | [A node that had been paused took up the wrong time that a neighbour had since left](218-time-from-before-a-step.md) | fixed |
| 219 | [Under short deadlines, an unreachable leader kept a group whose other live member was drained](219-hasty-calls-beside-a-drained-member.md) | fixed |
| 220 | [A restarted node confirmed its own damaged reading, and later backups kept it](220-node-confirms-its-own-reading.md) | fixed |
| 221 | [After two failed mounts, moves can crawl behind copies that lag](221-moves-wait-for-laggards.md) | fixed in part |
| 222 | [`recover` finds nothing to do if the revived metadata group's only copy is damaged](222-revived-map-is-damaged.md) | fixed |
| 223 | [An operator's command that had been refused on a detour took effect later](223-refused-command-runs-later.md) | fixed |
| 224 | [A backup is confirmed though the only two copies that it could read differ](224-backup-of-a-disputed-group.md) | fixed |
| 225 | [An operator's command that was refused could take effect later](225-refusal-leaves-no-trace.md) | fixed |
| 226 | [The launcher could empty `cluster.toml` just as a node read it](226-launcher-rewrites-the-file.md) | fixed |
| 227 | [After a fork, the asynchronous Python client gave the parent the child's answers](227-forked-async-client.md) | fixed |
| 228 | [Two examples said that a posting had not been made, though it had](228-examples-deny-an-earlier-run.md) | fixed |
| 234 | [Callers that left early did not have an unreachable leader hand over](234-caller-leaves-before-the-complaint.md) | fixed |
| 235 | [An unreachable node that had listed accounts took its groups back now and then](235-lister-counts-as-a-caller.md) | fixed |
| 236 | [A leader that reached no client port let a move delete the last witness](236-leader-overlooks-its-caveats.md) | fixed |
| 229 | [`keep-copy` failed after two nodes had swapped addresses](229-command-keeps-a-stale-map.md) | fixed |
| 230 | [`quillmark certs` took an empty or truncated certificate for done](230-certificate-cut-short.md) | fixed |
| 233 | [A crash just after a verdict turned a repairable damage into a dispute](233-crash-forgets-agreed-copies.md) | fixed |
| 231 | [A bad block in the metadata group's last copy left a whole ledger unreadable](231-last-map-is-unreadable.md) | fixed |
| 232 | [A node could not start if its log had forgotten all of a group that its data had not](232-log-forgets-a-whole-group.md) | fixed |
| 240 | [A node listed another cluster's accounts](240-own-reader-joins-a-stranger.md) | fixed |
| 241 | [A revoked certificate got back in when the list was a link whose target was missing](241-link-to-a-missing-list.md) | fixed |
| 243 | [A reload that failed on another file skipped new revocations](243-failed-reload-skips-revocations.md) | fixed |
| 242 | [Once anything was revoked, the Python client could not start through a load balancer](242-python-behind-a-balancer.md) | fixed |
| 244 | [A forwarder with a wrong clock had writes run after their timeout](244-forwarder-with-a-wrong-clock.md) | fixed |
| 237 | [Once a guard had met damage on the leader, the sound copies could be neither exported nor compared](237-sound-copies-count-as-behind.md) | fixed |
| 238 | [Every second backup took a damaged follower's copy, with a debit that had been refused](238-backup-holds-a-refused-debit.md) | fixed |
| 239 | [An aborted write let a follower's damaged copy into the next backup, uncompared](239-aborted-write-prevents-comparison.md) | fixed |
| 245 | [A member that refused clients for lack of memory did not campaign for them](245-busy-member-does-not-campaign.md) | fixed |
| 246 | [`cluster retire` dropped a shelved copy that had the last right value](246-retirement-drops-the-shelf.md) | fixed |
| 247 | [`sh finish.sh` exited 0 though a missing leg had not been made](247-finish-hides-failures.md) | fixed |
| 248 | [An application's certificate could not be renewed as the manual says](248-renewal-refused.md) | fixed |
| 249 | [A write with no deadline ran however late, if its paused node got newer bytes on that connection](249-late-behind-newer-bytes.md) | fixed |
| 251 | [A snapshot that had not fitted could fill the disk again at once](251-snapshot-slips-past-its-exclusion.md) | fixed |
| 250 | [The revived metadata group can pass a damaged record to all its new members](250-damaged-map-is-passed-on.md) | fixed |
| 252 | [Writing over the metadata group's damaged copy left a learner's sound one behind](252-mend-skips-a-learner.md) | fixed |
| 255 | [A flood of refused commands kept sound ones out for an hour](255-refusals-fill-the-map.md) | fixed |
| 253 | [A backup of a group that has changed rests on one copy](253-backup-rests-on-one-copy.md) | open for damage that is overwritten during the backup |
| 254 | [A write that ran only on a damaged leader is acknowledged, and a backup lacks it](254-backup-lacks-a-damaged-leaders-write.md) | open |
| 253 | [A backup of a group that has changed rests on one copy](253-backup-rests-on-one-copy.md) | open for a group that never rests |
| 254 | [A write that ran only on a damaged leader is acknowledged, and a backup lacks it](254-backup-lacks-a-damaged-leaders-write.md) | fixed |
| 256 | [A retirement still dropped a shelved copy if its node was away for a moment](256-retirement-misses-the-shelf.md) | fixed |
| 257 | [A retirement that waits for a shelved copy holds up that group's repair](257-retirement-holds-up-a-repair.md) | open for a full disk |
| 259 | [An edit that aborts on the metadata group's damaged voter stays in a learner's copy](259-aborted-edit-reaches-a-learner.md) | open for a learner of an earlier release |
| 258 | [A node that started took up a clock that had left the others in two small steps](258-two-small-steps.md) | fixed |
| 260 | [A slow TLS handshake aged the requests that came with its last message](260-slow-handshake-ages-requests.md) | fixed |
| 261 | [A clock that had left the others was taken up again, once it had been alone for a while](261-drift-adds-to-the-tolerance.md) | fixed |
| 263 | [Calls that waited for stopped groups made a node refuse to forward for sound ones](263-waiting-calls-stop-forwarding.md) | open for a caller that goes on sending |
| 262 | [A group stopped for minutes, if its majority reached the metadata group only by a long way](262-long-ways-take-minutes.md) | fixed |
| 264 | [The Rust client gave a caller's own id a new deadline each time, so a resend ran twice](264-own-id-without-a-deadline.md) | fixed |
| 265 | [A reinstated copy that lags behind a condemned one does not serve](265-reinstated-copy-lags.md) | open |
| 266 | [A backup with a long timeout never asked the surviving copy](266-silent-nodes-take-turns.md) | fixed |
| 267 | [`discard-shelved` and `keep-copy` exited 1 when they might still take effect](267-timeout-passes-for-a-refusal.md) | fixed |
| 268 | [A group acknowledges no write while its only two copies disagree](268-two-copies-disagree.md) | open |
