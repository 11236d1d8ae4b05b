# Journal

Each numbered file is one decision. It gives the status, the problem, the options with their
numbers, the choice, and what went wrong on the way. Figures are as measured at the commits named, and are not kept
up to date: [docs/performance.md](../docs/performance.md) has the present ones. Terms are in [the glossary](../ARCHITECTURE.md#glossary).
Older entries name files and flags as they were then, and `inf` in a table means that over 1% of the writes were refused or late.

[Bugs](bugs/README.md) has a file for each bug that was found after version 0.2, and [one check](checks/cost-of-the-fixes.md) times their fixes together.

## The ten decisions that matter most

| Decision | Why | Entries |
|---|---|---|
| Groups share a few threads, through mailboxes and one ready queue. | A node holds 240,000 replicas, and a quiet one must not wait behind a busy one. | [1](01-ready-queue.md), [200](200-flat-mailboxes.md), [201](201-lanes.md) |
| Nodes exchange heartbeats, and groups have no ticks. | A node would otherwise run 2.4 million ticks a second for groups that do nothing. | [2](02-liveness.md), [10](10-parking.md), [300](300-permits.md) |
| A removal is a small write, and its data is deleted later. | Deleting one replica can take 400 ms, and rebalancing removes thousands. | [3](03-removal-and-cleanup.md), [182](182-purge-deadline.md) |
| All groups share one log, and RocksDB is fed whole files that it reuses. | One sync covers every group, and no bulk work may get in front of it. | [9](09-log-stream.md), [71](71-direct-log.md), [7](07-state-store.md), [180](180-table-reuse.md) |
| Heavy work is paced where it starts, and excess is refused by queueing delay. | Work that has entered the log must be done by every replica, however late. | [5](05-heavy-work.md), [20](20-governor.md), [220](220-overload.md) |
| A restarted replica asks its peers what it may have forgotten. | No disk can tell that it has gone back in time, and Raft then loses writes. | [4](04-recovery-rule.md), [18](18-fence.md), [310](310-five-voters.md) |
| Two replicas must work out the same result before it is stored or told. | Otherwise one damaged leader gives wrong balances. | [47](47-drafts-and-receipts.md), [49](49-copies.md) |
| A busy account prepares in advance, so a payment is one log entry. | Two-phase commit for each payment cost nine plain writes. | [210](210-standing-prepares.md), [79](79-transactions.md) |
| Order comes from Raft, dates from one cluster clock, and age from running time. | While each node had its own opinion of the time, one wrong clock could move the ledger's by months. | [165](165-three-rules-of-time.md), [94](94-cuts.md) |
| The core does no I/O, so a deterministic simulator runs the code that ships. | Most protocol bugs need several faults at once, and must be repeatable. | [15](15-simulator.md), [26](26-wiring.md) |

[The trials before version 0.4](trials/README.md) hold its prototypes and models, the designs that lost, and a design for splits.

## The design

1. [Ready queue](01-ready-queue.md). One shared ready queue, against one for each worker.
2. [Liveness](02-liveness.md). Heartbeats between nodes and paced reviews, in place of ticks.
3. [Removal and cleanup](03-removal-and-cleanup.md). A removal is a small write, and its data is deleted later.
4. [Recovery rule](04-recovery-rule.md). The map never discards a disk, and a restarted replica asks what it may have forgotten.
5. [Heavy work](05-heavy-work.md). Hot groups and background work are paced where they start.
6. [Poller](06-poller.md). One thread carries a quiet write through a node.
7. [State store](07-state-store.md). RocksDB is fed whole files, and told what to merge.
8. [Second store](08-second-store.md). A store of our own was built beside it, and did not clearly win.
9. [Log stream](09-log-stream.md). The log is one stream with checkpoints, and not a region for each replica.
10. [Parking](10-parking.md). An idle replica is parked, and keeps a few hundred bytes.
11. [Admission](11-admission.md). The client port lets in only so much that no queue forms before a quiet write.
12. [Credits](12-credits.md). Clients are told their windows, and a refusal costs little.
13. [Catch-up](13-catch-up.md). A node that returns is sent what it missed, and not what it holds.
14. [Overlapping syncs](14-overlapping-syncs.md). Up to three fsyncs overlap, and a write is answered on any two disks.
15. [Simulator](15-simulator.md). A deterministic simulator, what it found, and the bugs planted to test it.
16. [Libraries](16-libraries.md). Why raft-rs, raft-engine, RocksDB and the rest.
17. [Prior art](17-prior-art.md). What was taken from TiKV, CockroachDB and TigerBeetle, and what was left.

## Its parts

18. [Fence](18-fence.md). Restarting one node while another is dead.
19. [Removal acknowledgement](19-removal-acknowledgement.md). Only a replica's own disk can acknowledge its removal.
20. [Governor](20-governor.md). Heavy work is slowed only for the harm that it does.
21. [Beat](21-beat.md). How often the poller goes round.
22. [Gateway threads](22-gateway-threads.md). Light client connections are served on the poller.
23. [Answering on workers](23-answering-on-workers.md). A request that needs no disk is answered on its worker.
24. [Placement](24-placement.md). A map of 80 million groups that every node can hold.
25. [Map in pages](25-map-in-pages.md). The map is stored and sent in pages, so that a year of moves does no harm.
26. [Wiring](26-wiring.md). The node and the simulator share one copy of the wiring.
27. [Peer links](27-peer-links.md). A quiet message overtakes a large one on the same connection.
28. [One connection](28-one-connection.md). Each pair of nodes has one connection for both ways.
29. [Request ids](29-request-ids.md). A reused request id is refused, and a clock that jumps blocks no group.
30. [Full disks](30-full-disks.md). A full disk refuses new data, and the node stays up.
31. [Backup](31-backup.md). A backup reads frozen copies, outside consensus.
32. [Forced recovery](32-forced-recovery.md). Reviving a group that has lost its majority.
33. [Scrubber](33-scrubber.md). Copies are compared outside consensus, and a bad one is replaced where it is.
34. [Health](34-health.md). How the tools tell which groups can serve.
35. [Laggards](35-laggards.md). Entries that are kept for a laggard never cause `BUSY`.
36. [Urgent snapshots](36-urgent-snapshots.md). A snapshot that a group needs for its majority goes first.
37. [Own files](37-own-files.md). A node touches only its own files, and exits within 10 s.
38. [Bootstrap](38-bootstrap.md). Only `quillmark init` creates a cluster, and 2,000 nodes do not swamp it.
39. [New address](39-new-address.md). A node that comes back on another address is found.
40. [Client](40-client.md). The Rust client has no task or timer for a request, and notices a silent leader.
41. [Benchmark workload](41-benchmark-workload.md). The benchmark uses many accounts, random keys and full groups.
42. [Ordered boots](42-ordered-boots.md). Of two processes on copies of one disk, only the later is heard.
43. [Disk requests](43-disk-requests.md). Background work reads, writes and frees 128 KiB at a time, past the page cache.
44. [Thread priorities](44-thread-priorities.md). The poller, the log and reserved workers displace bulk threads, and outweigh them.
45. [Three hops](45-three-hops.md). Followers that tell the client were built, and did not clearly win.
46. [Sharing the disk](46-sharing-the-disk.md). During a wave, merges and the freeing of old tables wait for moves.
47. [Drafts and receipts](47-drafts-and-receipts.md). Nothing is stored or told until a second copy has worked out the same, in one round trip.
48. [Simulated damage](48-simulated-damage.md). An undamaged ledger judges every copy and answer, and one excuse is allowed.
49. [Proved copies](49-copies.md). Whoever takes a copy proves it, and gives up its own only then.
50. [Mending](50-mending.md). A copy that nothing can replace borrows records until it adds up.
51. [Proved backups](51-proved-backups.md). The blocks that are stored must add up to their group's sums, so one reading is enough.
52. [Backup locations](52-backup-locations.md). Near-URLs are refused, files are closed to others, and a series is passed on only by order.
53. [One cluster version](53-cluster-version.md). It only rises, once every node has just said that it can follow. And the migration from 0.2, with crashes.
54. [A sum for the map](54-map-sum.md). The map in memory is proved before it is acted on for good, and replaced if it fails.
55. [Deleted entries](55-deleted-entries.md). A credit needs a mark in its payee, since a missing entry proves nothing.
56. [The roll call](56-roll-call.md). A PING's answer counts once the frames that it overtook have come.
57. [Zones](57-zones.md). They are kept apart whatever brought them together, and `status` says what a zone's loss would stop.
58. [Room](58-room.md). Placement weighs bytes and capacity, and the largest account is refused first.
59. [Counts to tune against](59-counts.md). A posting's steps under ceilings in tests, and the huge pages that stalled the load generator.
60. [An honest benchmark of full groups](60-honest-full-groups.md). Aged stores, a sparse wave, a cold start, and four runs that stand for 470 GiB.
61. [Small frames](61-small-frames.md). The gateway drives h2 itself, so that it can join them and still hold a client back.
62. [The wave on 16 cores](62-wave-on-16-cores.md). The pollers wait for cores, and no setting that was tried cures it.
63. [Full groups on RocksDB](63-full-groups-on-rocksdb.md). Balances are loaded, workers never wait for its mutex, and a sparse removal lingers.
64. [The steady path](64-steady-path.md). A second Raft under the one member, compared with the library at each step.
65. [The poller's round](65-the-pollers-round.md). Latency is six rounds and a sync, and no hand-off made them shorter.
67. [The ledger on borrowed bytes](67-ledger-on-borrowed-bytes.md). A draft reads its entry in place, and takes little over a third of the instructions.
68. [History](68-history.md). Pages of changes that settle behind intents, with each long value stored once.
69. [Whole drafts](69-whole-drafts.md). The write buffer appends a draft under one lock, and never makes the poller wait.
70. [The flush](70-flush.md). Two threads and quicker compression, and how much of the store's cost is RocksDB's.
71. [A direct log](71-direct-log.md). Whole pages in one ring of files, in place of raft-engine, on a disk whose power tests can cut.
72. [Ripe commits](72-ripe-commits.md). The checkpointer waits 50 ms, and then passes over what has been applied.
73. [Sockets to replicas](73-sockets-to-replicas.md). Fixed records, a flush that writes, and why packets are what is left.
74. [Hot bandwidth](74-hot-bandwidth.md). Hot groups get what the machine can spare.
75. [The sieve](75-sieve.md). Filters stay in memory, and also tell which bytes are dead and which deletions hide nothing.
76. [RocksDB or segments](76-rocksdb-or-segments.md). The rule for choosing, the targets for full groups, and why RocksDB stays.
77. [A follower sends the snapshot](77-followers-send.md). The leader picks the least stressed voter, and goes on to the next if that fails.
78. [What a move costs](78-cost-of-a-move.md). Fewer switches of threads, a cheaper search of the map, no redirects, and no bursts.
79. [Transactions, and where they wait](79-transactions.md). One manager for each node, which repeats no step, and locks that hold totals.
80. [Payments in the simulator](80-payments-in-the-simulator.md). The API's rules as the oracle, and 29 planted mistakes.
81. [Unadopted copies](81-unadopted-copies.md). One is passed on only once a second has confirmed it, and a map is held to its stated sum.
82. [Hot links](82-hot-links.md). Hot groups' messages have their own connection and thread, and their syncs bypass the poller.
83. [Trusted disks](83-trusted-disks.md). An operator's word lets one boot do without the absent disks, but never without the witness of a parting.
84. [Leaders](84-leaders.md). Leaderships follow zones and load, by the order of replicas in the map. Counts rule out flapping.
85. [Cold scans](85-cold-scans.md). Filters name accounts, so a scan reads only the runs that have its own. Those reads had broken the storm on full groups.
86. [Threads for merges](86-threads-for-merges.md). Each table has its own, or a long wave ends in refused writes.
89. [A second poller](89-second-poller.md). Leaders and followers have one each, the log's threads acknowledge, and notices wait. It costs CPU.
90. [The disk's core](90-the-disks-core.md). Single nodes' spells of 10 to 25 ms were a poller on the core that takes the disk's interrupts.
92. [Step links](92-step-links.md). Steps go from manager to manager by the peer port, where no client has a place.
93. [Payments under load](93-payments-under-load.md). A collapse and its cure, a home that is asked last, and the targets that are missed.
94. [Backups as cuts](94-cuts.md). One pass undoes later changes and proves them, and a restore loads history.
95. [Payments after a recovery](95-audit.md). Counting changes finds a lost leg.
96. [Idempotent transfers](96-idempotent-transfers.md). A transfer keeps its key with the payer, and needs nothing of the nodes.
97. [Payments under faults](97-payments-under-faults.md). One checker replays the statements, for `chaos` and the verifier.
98. [Expiry](98-expiry.md). A cutoff for each account, which the sums know of and merges honour.
99. [The feed](99-feed.md). Closings that are asked for, so that an idle group costs a watermark or a cut nothing.
101. [Limping nodes](101-limping-nodes.md). Peers time heartbeats and remember absences. The one node that stands out gives way, and one refusal tells a client.
102. [Second failures](102-second-failures.md). The groups that clients wait for catch up first. The target has not been shown.
103. [Rolling restarts](103-rolling-restarts.md). A check that some nodes may stop, and where the 31 s of a restart went.
104. [The pace of repair](104-pace-of-repair.md). Repair is held to the promise, and not to the stricter rule for moves.
105. [Fresh ids](105-fresh-ids.md). A group issues an id for a write whose deadline it has forgotten.
106. [What grows with the cluster](106-rolls.md). Notes bring only unread boots, and the map has a bound that does not follow the groups.
107. [Many clients](107-many-clients.md). Connections follow memory. The excess is busy, and operators keep their places.
108. [Deployment](108-deployment.md). A plain port for probes, a chart that restarts nothing by itself, and the whole cluster on one page.
109. [The margin on 16 cores](109-margin-on-16-cores.md). What history and the second poller each cost. The governor aims at 6 ms, and three syncs overlap.
115. [The manual](115-the-manual.md). Guides for tasks, tables for look-up, and tests that run its commands.
116. [Layers of the state store](116-layers-of-the-state-store.md). Five layers that own only what lies beneath them, and one meaning for each word.
119. [Small clients](119-small-clients.md). TypeScript and Go call `Execute`, and ask a second node only when the first is silent. One test drives all four clients.
120. [The speed of clients](120-speed-of-clients.md). Each beside Rust's, and a burst that made TypeScript's send its calls again.
121. [Tiers of tests](121-tiers-of-tests.md). The simulator runs in the time that real clusters leave over.
123. [A consumer that is behind](123-catching-up.md). Two live copies are read, many groups at a time. A dead node costs the watermark seconds.
124. [Changes of equal time](124-ties.md). Large legs share a budget, so that an account's ties fit a statement and a restore.
125. [History over time](125-history-on-disk.md). Filters that name only accounts, half an hour on a level disk, and cuts of 400,000 groups.
132. [What a payment costs](132-cost-of-a-payment.md). A payment is paced at its home and answered by its deadline. Its latency still misses.
133. [Catching up in bulk](133-catching-up-in-bulk.md). Many groups share a transfer, and a node that leads nothing hurries.
134. [Who may move ledger time](134-ledger-time.md).
135. [Expiry needs a majority](135-expiry-needs-a-majority.md).
136. [Facts about the whole ledger live in the map](136-facts-in-the-map.md).
137. [Intents after a loss](137-intents-after-a-loss.md).
138. [Who may call, and for how long](138-who-may-call.md).
139. [Where history begins](139-where-history-begins.md).
140. [Waiting for events, and not for timers](140-waiting-for-events.md).
141. [Verdicts when the nodes see different clusters](141-verdicts.md).
142. [Judging a leader by its progress](142-judging-by-progress.md).
143. [Every consumer that keeps reading gets there](143-every-consumer-gets-there.md).
144. [The present](144-the-present.md).
145. [One way for a node to call another](145-one-way-between-nodes.md).
146. [Moves that do not get on](146-moves-that-do-not-get-on.md).
147. [Memory for oversized writes, and erasing entries](147-oversized-writes-and-erasure.md).
148. [The seeds that 0.3.0 left failing](148-four-seeds.md).
149. [One interval, and leases](149-one-interval.md). Entry 165 has replaced both.
150. [Room to finish what was let in](150-room-to-finish.md).
151. [An abort is proved before it is logged](151-aborts-are-proved.md).
152. [Proxies that repeat calls](152-repeating-proxies.md). A client marks its HTTP/2 settings, and without the mark a refusal leaves a write in doubt.
153. [Searching for the metadata group's leader by lot](153-searches-by-lot.md).
420. [Keeping the metadata group working while a zone returns](420-a-returning-zone.md). A backlog for distant nodes, backoff with jitter, and incarnations in pages.
160. [Thin link-time optimisation](160-build-time.md).
161. [No old peers](161-no-old-peers.md). Version 0.4 is installed by stopping every node, so no protocol exists twice.
162. [Capacity tests run alone](162-capacity-tests-run-alone.md).
165. [Three rules of time](165-three-rules-of-time.md). Order comes from Raft, dates from one cluster clock, and age from running time.
370. [A fixed number of clocks](370-a-fixed-number-of-clocks.md). Absent and lost nodes are silent voters, so a few wrong clocks never become most.
170. [Refusing writes that have no id](170-writes-without-an-id.md). Only a direct caller may leave it out.
171. [One owner for a series of backups](171-one-owner-for-a-series.md). Numbered files are a fencing token, so a replaced cluster hides nothing.
175. [Month-end outlasts the expiry of plain changes](175-month-end.md).
180. [Table reuse](180-table-reuse.md). New tables overwrite the files of deleted ones, and all bulk work shares one budget.
181. [Hot balances](181-hot-balances.md). A balance stays in memory however it was written, and cold keys are read in parallel.
182. [Purge deadline](182-purge-deadline.md). Lingering copies count as free, and are purged at the least rate that meets their deadline.
183. [Overlapping page walks](183-overlapping-page-walks.md). The store issues its prefetches together, which makes a flush a tenth cheaper.
190. [Concerns that are due](190-due-concerns.md). A turn skips what has no work, and the simulator checks that it had none.
191. [Parking in place](191-parking-in-place.md). A member stays where it is and borrows its buffers, so a posting allocates 10 times, not 41.
192. [What a payment costs in the core](192-cost-of-a-payment.md). About nine postings, and its legs are now encoded once.
200. [Flat mailboxes](200-flat-mailboxes.md). Slots that never move, pooled buffers, and timers that cost nothing to cancel.
235. [The flight recorder](235-flight-recorder.md). Only stalls are recorded, and are matched with slow requests afterwards.
201. [Lanes](201-lanes.md). One thread serves the calm, and more open under load, each with its own links.
265. [Three beats for a write](265-three-beats.md). The log acknowledges, idle cores buy shorter beats, and scarce ones open no lanes.
266. [Slow spells](266-slow-spells.md). Where the storm's bytes go, and how flushes and merges give way when syncs are late.
267. [The governor starts by the slack](267-governor-starts-by-slack.md). Why hot groups started slowly, and faster cuts.
268. [Small steps](268-small-steps.md). The distinct blocks that a storm touches. Smaller steps of merges saved 14% of them, and no time.
269. [Checkpoints share flushes](269-checkpoints-share-flushes.md). A shorter log, and whether the back-off can cause a stall.
270. [What a posting costs in a flush](270-bytes-of-a-posting.md). Its bytes by table, and compression that was thrown away.
410. [Fewer bytes in a storm](410-fewer-bytes-in-a-storm.md). What fills a slow disk, later merges, and flushes and purges that keep giving way.
210. [Standing prepares](210-standing-prepares.md). A busy account votes in advance, so a payment is one entry.
280. [Pausing for a read](280-pause-for-reads.md). A strict read holds payments up for one commit, and the group takes later credits off again.
281. [Warm merchants](281-warm-merchants.md). Only they vote, and the fee stays under its prepare.
282. [Where a payment's time and CPU go](282-where-a-payment-goes.md). One lane took them all, and the ledger's rules are a ninth of the cost.
283. [Pacing a surge](283-pacing-a-surge.md). Payments to busy accounts give way to quiet requests, but never below their usual rate.
230. [Account rules and holds](230-rules-and-holds.md). They are reserved keys that a vote checks, and a hold expires with no write.
320. [Tenants](320-tenants.md). The prefix is in the name that gives a certificate its role, and a method is refused unless it is confined.
321. [Two waits in the clients](321-clients-and-the-future.md). A statement of the future fails at once, and TypeScript has a wide window.
400. [Remembering the span in which a group was idle](400-idle-spans.md). A sweep passes over groups that have changed only since the restart.
401. [Telling a surge from the usual payments](401-telling-a-surge-apart.md). The payees and connections that build a queue go last.
402. [What bounds the peak of payments](402-peak-of-payments.md). No thread saturates, and cheaper decoding saved 7% of the core's instructions.
403. [Statements of a busy account](403-statements-of-a-busy-account.md). The deposit leaves when it can cover the statement.
231. [Payments that can be found](231-finding-payments.md). History's preimages are the index, and only the first account lists the legs.
232. [Sums and listings by a survey](232-surveys.md). The nodes read copies while they are written, and each head's sums validate that.
233. [Restoring to a point in time](233-point-in-time-restore.md). The command rebuilds the accounts that differ, and runs an ordinary restore.
220. [Overload](220-overload.md). Excess calls wait in the client, and cold work is refused while a queue stands in an apply pool.
290. [Lending memory](290-lending-memory.md). Filters and indexes borrow what the node's other parts are not using.
291. [Old work first](291-old-work-first.md). An overloaded node keeps up with its peers, and leaders do not resend what is only late.
292. [Probing the window](292-probing-the-window.md). A slow node tries a larger window, and keeps it if that serves more.
300. [Permits](300-permits.md). Elections for idle groups go as fast as earlier ones end, so a full node fails over in a second.
301. [Abdication](301-abdication.md). A limping node's heartbeat vacates all its leaderships, and steps go round a bad link.
302. [Sifting a sweep](302-sifting-a-sweep.md). Stored heads show which groups owe a standing prepare nothing.
250. [Profile-guided optimisation](250-profile-guided-optimisation.md). A checked-in profile takes a sixth off a write's CPU in an ordinary release build.
251. [Where a write's CPU goes](251-waiting-for-memory.md). A quarter of a lane's time was waiting for memory, so a batch is now a software pipeline.
310. [Five voters](310-five-voters.md). A vote or an acknowledgement counts only while its boot lasts.
311. [Witness nodes](311-witness-nodes.md). A fourth node without data lets three restart while one is down.
312. [Five replicas](312-five-replicas.md). What assumed three, what five cost, and that three pay nothing for them.
330. [Backups of differences](330-backups-of-differences.md). A merge join with the earlier blocks leaves only the new records to store.
331. [Clients cache pages of the map](331-pages-of-the-map-in-clients.md). Redirects serve until a page has come.
332. [Moves in blocks](332-moves-in-blocks.md). On a fragmented map a move takes its neighbours along, since spans cannot merge afterwards.
333. [The feed's memory](333-the-feeds-memory.md). Room is set aside for a stream of the whole feed, and a node's bulletin follows its own groups.
358. [Standard words in replication](358-standard-words-in-replication.md). The old and new names in replication, membership and networking.
359. [Standard words in storage and transactions](359-standard-words-in-storage-and-transactions.md). The old and new names in storage, time, transactions, the feed and backups.
260. [Late credits after a revival](260-late-credits.md). A revived group has the missing credits made for the payments that only it has committed.
340. [Probing at short delays](340-probing-at-short-delays.md). A node that is only a little slow no longer refuses a load that it could carry.
380. [The wave on full groups](380-the-wave-on-full-groups.md). Freed pages, reads without a permit, and a cold read that got writes refused. The shared disk is what is left.
390. [Admission on a starved node](390-admission-on-a-starved-node.md). Answers pay for exemptions, and a gap between answers is no spare room.
391. [A flat profile](391-a-flat-profile.md). A calm write pays for rounds and syncs, and three small changes are all that a further search gained.
350. [Whole transactions after a forced recovery](350-whole-after-a-forced-recovery.md). Late legs of any kind, and an audit that completes or reverses the rest.
351. [Assertions in the ledger](351-assertions.md). Which invariants end the process, and which only put a copy out of service.

## Checks

How the promises were checked, and what each check found.

- [The promises](checks/promises/promises.md). The 90 promises of commit 7c70588, frozen, against which each later check is made.
- [After the first fixes](checks/promises/first-fixes.md). Each of those promises, checked with real processes on 3 to 30 nodes.
- [A second time](checks/promises/second-fixes.md). The same, with 240,000 replicas a node, a failing S3, and 30 minutes of `chaos`.
- [A third time](checks/promises/third-fixes.md). The same, with relayed writes, evicted pipelines and surrendered copies.
- [A fourth time](checks/promises/fourth-check.md). The same, with an exact model and crashes at calls of the file system. It found five bugs.
- [A fifth time](checks/promises/fifth-check.md). The same, after the fixes of those and of bugs 127 to 162. It found one.
- [A sixth time](checks/promises/sixth-check.md). The same, all on one build, with random cuts of links. It found two.
- [A seventh time](checks/promises/seventh-check.md). The same, after the fixes of bugs 176 to 207. It found three gaps in them.
- [An eighth time](checks/promises/eighth-check.md). The same, on commit 401f03b1. It found a late write, and missed five bugs that other testers found.
- [A ninth time](checks/promises/ninth-check.md). The same, on commit 03d86532, with stagings of most of bugs 224 to 259.
- [A tenth time](checks/promises/tenth-check.md). The same, on commit 257d122a. It showed no new bug, and left two alarms unsettled.
- [An eleventh time](checks/promises/eleventh-check.md). Most of the same, on commit deea6af3. It showed a few needless elections, and no wrong answer in its records.
- [A twelfth time](checks/promises/twelfth-check.md). The verifier, now with damaged copies, and zones and filling disks, on commit d98a024d. It showed no wrong answer.
- [A thirteenth time](checks/promises/thirteenth-check.md). The verifier and chaos, with hot links and the upgrade, on commit bd2b70c2. It showed no wrong answer, and three simulated groups that did not serve.
- [A fourteenth time](checks/promises/fourteenth-check.md). The verifier and chaos, with payments, the feed and TLS, on commit 74508b11. It showed no wrong answer, and two runs that failed on time.
- [A fifteenth time](checks/promises/fifteenth-check.md). The verifier, chaos, the four clients, expiry and a rolling upgrade, mostly on commit 8f6ae255. It showed no wrong answer.
- [A sixteenth time](checks/promises/sixteenth-check.md) and [a seventeenth](checks/promises/seventeenth-check.md). Records of requests against [the 156 promises of 0.3.0](checks/promises/promises-of-0.3.0.md). They found five bugs and three.
- [An eighteenth](checks/promises/eighteenth-check.md). A shorter record, mostly of transactions and ledger time. It found one bug.
- [The nineteenth check](checks/promises/nineteenth-check.md)
- [The final checks of 0.3.1](checks/final-checks-0.3.1.md)
- [The final checks of 0.4](checks/final-checks-0.4.md). The promises held, but `chaos` and 16 seeds did not pass.
- [The upgrade to 0.4](checks/upgrade-0.4.md). The real 0.3.1 under load and kills, its four clients, the outage and the way back. It found one bug.
- [The admitted faults of 0.3.0](checks/older-faults.md). What has become of each.
- [Trying to create or lose money](checks/creating-money.md). Payments, cuts and the feed, tried from outside. It found two ways, both by a restore.
- [The features for money](checks/money-features.md). Rules, holds, sums, restores and tenants, tried from the manual and timed through each client. It found eight bugs, and no loss or leak.
- [Reading the manual](checks/reading-the-manual.md). A model explained the design back from the documents alone, and then compared that with the code.
- [Reading the last changes of 0.4](checks/reading-the-last-changes-of-0.4.md). A model-made reading, which found one way for bad memory to lose a credit.
- [Suspects](checks/suspects.md). What became of each fault that had only been read in the code, or seen once.
- [Release checks](checks/release-checks.md). The long runs of the simulator and of `quillmark chaos` for version 0.2, the failed ones included.
- [The simulator for 0.3](checks/simulator-for-0.3.md). Its seeds, the planted bugs and the model, with four fixes and two failures that are open.
- [All the planted bugs](checks/planted-bugs.md). What caught each in 0.4 and in 0.3.1, and those that the checks had stopped catching.
- [Independent check](checks/independent-check.md). Reviewers who had not written the node checked it with recorders of their own.
- [The independent check of 0.4](checks/independent-check-0.4.md). A model-made check of 17 promises over millions of writes, with wrong clocks, floods, holds and rules.
- [Recovery model](checks/recovery-model.md). An exhaustive model of the recovery rule, and the lost writes that it found.
- [Payments under attack](checks/payments-under-attack.md). A separate checker of payments, rules and holds, with faults aimed at standing prepares.
- [Power loss](checks/power-loss.md). 131 power cuts on virtual machines, under load.
- [Checking histories](checks/checking-histories.md). How `quillmark chaos` judges linearizability from outside.
- [Checking benchmark answers](checks/checking-benchmark-answers.md). How the benchmark checks every answer without keeping a history.
- [Changed tests](checks/changed-tests.md). Every fault test that was changed, and whether it is still as strict.
- [Disturbed runs](checks/disturbed-runs.md). Which runs on shared machines count as disturbed, as decided beforehand.

## Investigations

Measurements and hunts for a cause.

- [Results on one machine](investigations/results-on-one-machine.md) and [on many](investigations/results-on-many-machines.md). What earlier builds measured. The raw runs are in [data/](data).
- [Where the time goes in 0.3.1](investigations/baseline-0.3.1.md). The storm, payments and floods, as the baseline for 0.4.
- [The first comparison of 0.4 with 0.3.1](investigations/first-comparison-with-0.3.1.md). The storm, payments, floods and the market, with what limits each.
- [The second comparison of 0.4 with 0.3.1](investigations/second-comparison-with-0.3.1.md). The storm, payments, the peaks, the market and failures, with where the time goes.
- [The storm of the release](investigations/storm-of-the-release.md). Nine runs of ten held, and floods of writes got worse.
- [The last comparison of 0.4 with 0.3.1](investigations/last-comparison-with-0.3.1.md). Ten storms, other loads, where the time goes, and what limits each missed target.
- [The wave on full groups](investigations/wave-on-full-groups.md). `storm-full` holds until the large wave, and two guesses at a cure were wrong.
- [Why the storm's cleanup window misses](investigations/cleanup-window.md). The disk slows by itself after about 18 GB, and frees are not the cause.
- [The cost of the fixes of 0.3.1](investigations/cost-of-the-fixes.md). The storm and payments, against 0.3.0.
- [Three failures](investigations/three-failures.md). Naive designs that drain, delete and tick, run against ours.
- [Against etcd](investigations/against-etcd.md). The same load on etcd, and what makes that fair.
- [Baseline](investigations/baseline.md). The first version that ran the storm, against later ones.
- [Hot account](investigations/hot-account.md). What capped one hot account, and what caps a node.
- [The CPU of a write](investigations/cpu-of-a-write.md). A cheaper write buffer, reused Raft state, and why `peak` is still missed.
- [Hidden stalls](investigations/hidden-stalls.md). Three stalls that were taken for a slow disk.
- [Memory and disk](investigations/memory-and-disk.md). Page tables, and the stall that comes from freeing space.
- [Power cuts under payments](investigations/power-cuts-under-payments.md). 58 cuts, some during migrations, lost nothing.
- [A thousand nodes](investigations/thousand-nodes.md). They form in seconds, and a returning zone stalls the metadata group's members.
- [The storm in 0.4](investigations/storm-0.4.md). The main job after the shorter beat and the back-off, against its targets.
- [Failures at the peak](investigations/failures-at-the-peak.md). Kills, pauses, limps and restarts beside payments, at full size.
- [Separate machines in 0.4](investigations/separate-machines-0.4.md). Full groups, power cuts, twelve, sixty and a thousand nodes, on the final write path.
- [Sixty machines in 0.4](investigations/sixty-machines-0.4.md). Where the time goes in the main job at full size, and how starved nodes collapse.
- [Twelve machines](investigations/twelve-machines.md). How much of 400,000 writes a second they carry with one down.
- [Six machines](investigations/six-machines.md). Full groups in three zones, with a disk for each node.
- [Five machines](investigations/five-machines.md). Where the time goes on separate machines, and what did not help.
- [Sixty machines](investigations/sixty-machines.md). Where the time went on 60 virtual machines.
- [Full groups and floods](investigations/full-groups-and-floods.md). The floods before and after their fixes, and two attempts at `storm-full`.
- [Many calls](investigations/many-calls.md). 2,000 removals in 2,000 calls, and a planner that stalled for seconds.
- [First runs at scale](investigations/first-runs-at-scale.md). Version 0.1 on 15, 60 and 640 machines.

## Unfinished

[Patches that have yet to be merged](unfinished/README.md).

## Superseded

Designs of version 0.1 that were replaced. The first three are successive attempts at what is now [the recovery rule](04-recovery-rule.md).

- [Witnesses](superseded/witnesses.md). Peers remembered how far each disk had got.
- [Forgotten writes](superseded/forgotten-writes.md). One flipped bit lost a write all the same.
- [First vote floors](superseded/first-vote-floors.md). Vote floors cured that, until the map gave up on a disk.
- [State writes](superseded/state-writes.md). Unordered writes to RocksDB's memtable.
- [Compaction debt](superseded/compaction-debt.md). Holding heavy work back while compaction was behind.
- [Tiered compaction](superseded/tiered-compaction.md). RocksDB's own tiers, at a pace that followed need.
- [Linger](superseded/linger.md). Making links linger, to save packets.
