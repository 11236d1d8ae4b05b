# A record of clients' requests, checked against every promise (0.3.0, b7620627)

Of 156 promises, 39 held, 44 held in the part that was checked, 60 are broken, and 13 were not checked.
The record showed no lost write and no wrong answer. Every broken promise was shown by a script of its own.

## How

- **Record.** Five runs of 100 to 170 s on four or five real nodes, with 240,315 attempts, and 10,912 more that had to be refused. A checker that shares no code with the product
  replays the writes, and compares every answer, statement, feed, export and listing with that. It made 2,133,497 judgements, and caught each of 13 falsifications of a record.
- **Its 87 faults.** Kills and stops of one to all nodes (20), pauses (10), cut links and splits (17), wrong clocks (14), old and empty disks (6), bad blocks (7), damage in memory (3),
  failed syncs (3), a slow disk, a drain, and restores into a new cluster after which the load went on (5). Moves, backups and cancelled calls went on throughout, and expiry in three runs.
  Versions, terms, removals and cursors were not judged in the run with restores.
- **Probes** are scripted requests and commands whose answers are known. Most ran once.
- **Bugs.** 65 scripts of known bugs were run once each, without their controls, and 64 showed their bug. That of a slow consumer (333) did not.

## New finds

Each repeated, and passed with its trigger left out. The last two were earlier testers' leads.

1. While one shop's group has no majority, attempts to pay it make 95% of the payments among sound groups fail, if they share a fee account.
2. A debit that would succeed either way is refused for as long as a transaction with a higher floor stays undecided.
3. A `restore` that is refused has already raised the cluster's `history keep`.
4. With the rebalancer paused, `cluster retire` exits 1, and later retires the node.
5. A wrong command line of `execute` or `transact` exits 1, and not 2.

## The promises

| Id | Verdict | Checked how |
|---|---|---|
| B1 | Held in part | Record: all 79,245 acknowledged writes are in the history. No power was cut, so syncs themselves are not judged. |
| B2 | Held | Record: the same, through 87 faults. |
| B3 | Held | Record: no cycle among 142,481 requests, 27,546 versions follow real time, and no term had two leaders. |
| B4 | Held in part | Record: no removed replica had a role in 25,987 sightings. Votes are not seen. |
| B5 | Not checked | The machine was too crowded to judge 10 ms. The project admits misses. |
| B6 | Not checked | No run overloaded a node. What got `BUSY` had no effect (O1). |
| B7 | Held | Record: each of 82,358 writes that ran had a copy sent in time, and 11,292 plain ones had a time within 1.2 s of the deadline. Probe: a late write. |
| B8 | Not checked | It needs many machines. |
| B9 | Not checked | Clients cannot see turns or workers. |
| B10 | Held | Probe: 2,000 removals of nearly empty replicas, with deletes of 400 ms, took 3.0 s. The worst quiet write took 15 ms. |
| B11 | **Broken** | Bug 322: 367 needless elections. There was none in the probe's wave of removals. |
| D1 | Held in part | Record: three kills of all nodes. No power was cut. |
| D2 | Held | Record: three old disks and three empty ones. |
| D3 | Held | Record: the same. Probe: a failed mount, and the old disk's return. |
| D4 | Held | Record: old disks. Probe: a restarted replica does not serve while another is away. |
| D5 | Held | Probe: a clone takes over, the original exits 1, and nothing is lost. |
| D6 | Held | Record: 166,952 legs replayed, and 38,941 aborts with the right reason, operation and value. |
| D7 | Held in part | Record: no two writes share a version, and it is 0 where it should be. The rise by exactly one is not judged. |
| D8 | Held | Record: no write ran twice, and 12,261 that were answered more than once had one outcome. |
| D9 | **Broken** | Bug 292, for accounts of equal hash. In the record none of 5,178 other writes under a used id ran. |
| D10 | **Broken** | Bugs 279 and 281. The record's 14 faults of clocks, up to 100 s ahead, gave no wrong answer. |
| D11 | **Broken** | **New find 1.** Bugs 310, 313, 315 and 317. |
| D12 | Held in part | Probe: the first wait, and its mention in `status`. The other four were not staged. |
| D13 | Held in part | Probe: a node that is killed 11 s after another's death serves again. A clean stop was not timed. |
| D14 | Held in part | Record: three failed syncs gave exit 74 and lost nothing, and no node exited by itself. The log was not damaged. |
| D15 | Held in part | Probe: a foreign file, and a missing `log/` or `state/`. `set-aside-N` was not staged. |
| C1 | Held | Record: no wrong answer after three rounds of damage in memory, and seven to the store's files. |
| C2 | Held in part | Record: nodes found the bad blocks, and the cluster became whole with no operator. Which copies they cost was not judged. |
| C3 | Held in part | Probe: a damaged copy ends up equal to a sound one. When it is deleted is not seen. |
| C4 | Held | Probe: scrubbing finds damage that nobody reads. |
| C5 | Held | Record: all 13 exports and 12 backups of the run with damage succeeded. The exports and a restore equal the replay. |
| C6 | Held in part | Probe: with three damaged copies `status` names the group, and it serves. Mending was not tried. |
| C7 | **Broken** | Bug 352. In the probe, accepting a damaged value worked. |
| C8 | Held in part | Probe: a damaged map is replaced, and no replica goes. Log entries were not damaged. |
| C9 | Not checked | It was not staged. |
| R1 | Held in part | Record: as B4, with old disks. Which copy gave an export is not seen. |
| R2 | **Broken** | Bug 329. In the probe an absent node rightly delayed the report. |
| R3 | Held | Probe: `voted_out` comes while the node is dead, and the report once it is back. |
| R4 | Held in part | Record: as B4. `enforced_map_version` is not judged. |
| R5 | Held in part | Record: 153 moves reported every group. Probe: a repeat under the same id. Bug 327's case of a move was not run. |
| R6 | **Broken** | Bug 355. |
| R7 | **Broken** | Bug 357. |
| O1 | Held | Record: none of 42,927 writes that were only refused or aborted ran, and no tag was answered twice. |
| O2 | **Broken** | Bug 284. In the record none of 41,134 reads was `OUTCOME_UNKNOWN`. |
| O3 | Held in part | Probe: writes with no deadline run, with no gRPC timeout or a long one. The 5 s were not timed. |
| O4 | Held | Record: none of 3,620 requests of 14 invalid kinds ran, and each answer was `INVALID`. Probe: compression, and a request at the limits. |
| O5 | Held | Probe: batches over 1 and 4 MiB. Record: every scan's `more`. |
| O6 | Held in part | Record: `Execute` on any node, and streams that ignore windows. Probe: `Pipeline` does not forward. Headers were not timed. |
| O7 | **Broken** | Bug 334. |
| O8 | **Broken** | **New find 1.** Bug 321. |
| O9 | **Broken** | Bug 340: 289 MiB with a limit of 256. |
| O10 | Not checked | It needs a quiet machine. |
| O11 | **Broken** | Bug 319. |
| T1 | Held | Record: 9,611 whole histories equal the replay. For listings see K12. |
| T2 | Held | Record: the 38,941 aborts. |
| T3 | **Broken** | Bug 314: it starves. The record's 3,516 answers were right. |
| T4 | Held | Record: 1,842 requests of all seven kinds. Each answer was `INVALID`. |
| T5 | Held | Record: no floor was passed, and 38 trial balances were right. Probe: fees, and an amount of 0. |
| T6 | Held in part | Probe: Python and the command share a key of 248 bytes, and a key outlasts a restore. Go and TypeScript were not run. |
| T7 | Held | Probe: a reused key, the balance, and a key that stays free. |
| T8 | Held | Probe: a failed condition changes nothing, and names the right leg. |
| T9 | **Broken** | **New finds 1 and 2.** |
| T10 | **Broken** | Bug 303: one never ends if its first group is lost. In three probes the payee was read within 0.4 s of the coordinator's death. |
| T11 | **Broken** | Bug 308. The guide's examples do run in order. |
| T12 | Not checked | It needs a quiet machine. |
| H1 | Held | Record: all writes, and 28,381 legs of reads. |
| H2 | **Broken** | Bugs 282 and 286. In the record there was no cycle, and 65,324 conflicting pairs differ in time. |
| H3 | **Broken** | Bugs 288 and 289. The record's 166,664 changes were right. |
| H4 | **Broken** | Bugs 285 and 289. The record's 13,790 pages were final. |
| H5 | **Broken** | Bugs 281 and 282. The record's 6,901 statements and 2,402 answers of `Now` were right, `kept_after` included. |
| H6 | Held | Record: 13,790 pages. |
| H7 | **Broken** | Bug 318. Elsewhere `TOO_OLD`, `NotYet` and `INVALID` came when they should. |
| H8 | Held in part | Probe: a month before the account existed. Past values are judged under H4. |
| F1 | Held | Record: 285,835 changes, each its account's next. For gaps at a stream's start see F5. |
| F2 | **Broken** | Bugs 326 and 331. None of the record's 9,785 watermarks fell, or passed a change. |
| F3 | Held | Record: sizes, shares, and 230 ends at `through`. Probe: no gap of 1.5 s between batches. |
| F4 | Held | Record: cursors on random nodes, through all faults and moves. |
| F5 | **Broken** | Bugs 287, 302 and 335. The probes' expired, restored, recovered and malformed cursors were refused. |
| F6 | **Broken** | Bug 304. A line that was torn at each of its bytes was mended. |
| F7 | Held | Record: exports and the feed equal one replay. |
| F8 | **Broken** | Bug 334: unread consumers are not dropped. In the probe no idle group woke, and lag was under 1.5 s. |
| E1 | **Broken** | Bug 288. In the probe payments outlasted `history keep`. |
| E2 | **Broken** | Bugs 279 and 280. |
| E3 | **Broken** | Bug 309: a restore undoes it. Probes: no value changes, a future time is refused, and so is a client. |
| E4 | **Broken** | Bug 319. |
| E5 | **Broken** | Bug 337. With no restart a hold lasted the 55 s that were watched. |
| E6 | **Broken** | Bug 297. |
| L1 | **Broken** | Bug 346. Go (bugs 296 and 341) and TypeScript (342) were not run. |
| L2 | **Broken** | Bug 335, for `follow`. Probes: `OtherCluster` for a read, and both headers. |
| L3 | **Broken** | Bug 344. |
| L4 | **Broken** | Bug 345. |
| L5 | Held in part | Probe: wrong types, a dict of legs, a bad address and a closed client. Forks and gevent were not tried. |
| L6 | **Broken** | Bug 343: `close()` can hang. Eighty closed clients left no growing count of connections. |
| L7 | Not checked | The client was not built. |
| L8 | Not checked | The client was not built. |
| X1 | **Broken** | **New finds 3, 4 and 5.** Codes 0, 1, 2, 5, 6 and 74 were otherwise right. |
| X2 | Held in part | Probe: a flag over its variable, and `--`. Not every flag was tried. |
| X3 | Held in part | Probe: `get` of all 256 bytes, and `_base64`. Escapes were not judged. |
| X4 | **Broken** | Bug 307. `1.5d`, `1M` and 20,000 years are refused. |
| X5 | Held in part | Probe: all ask, but `discard-shelved` was not tried. |
| X6 | Held in part | Probe: the first payment, a backup, a move, Ctrl-C and a restart. The rest of the tour was not run. |
| X7 | Held in part | A short `chaos` passed with exit 0. No failure was staged, and `bench` was not run. |
| K1 | **Broken** | Bugs 301 and 325. The record's 149 exports equal the replay. |
| K2 | **Broken** | Bugs 298, 325, 349 and 351. |
| K3 | Held | Probe: a backup is whole after those before a `--full` are deleted, and `--verify` finds one flipped bit. |
| K4 | Held in part | Probe: a killed backup is resumed, and keeps its cut. Two commands at once were not tried. |
| K5 | Held in part | Probe: `backup`, `--verify` and `export` exit 1, and the export lacks the group. Reuse was not judged. |
| K6 | Held in part | Probe: a drill's backup is refused, and an heir's is taken. Two clusters at once were not tried. |
| K7 | Held | Record: 3,838 restored histories are equal, and one ledger went on through five restores with no wrong answer. Probe: other shapes. |
| K8 | **Broken** | **New find 3.** Bugs 293 and 294. Partial and damaged backups are refused. |
| K9 | **Broken** | Bug 350. In the probe a killed restore was finished with a node dead. |
| K10 | Held | Probe: a resend after the restore is `EXPIRED`, and `history keep` is raised. |
| K11 | Held | Probe: equal exports, and a sum beyond 64 bits. Record: exit 1 for what is no number. |
| K12 | **Broken** | Bugs 283 and 358. The record's 173 listings were whole. |
| K13 | Not checked | No S3 was used. |
| U1 | Held in part | Probe: the data and a backup of 0.2. No earlier release was tried. |
| U2 | Held in part | Probe: rolled, undone and raised, but only against the same build with `--inject-next-version`. |
| U3 | Held | Probe: exit 1 beside old nodes, and 0 with nothing to raise. |
| U4 | Held in part | Probe: an old build exits 1, and its data is still good. A new mixed cluster was not tried. |
| U5 | Held in part | Probe: killed nodes, a kill at the first start, and a resend. No move was under way. For past values see H4. |
| U6 | **Broken** | Bug 358: beside a node of 0.2, payments are `INVALID`. The old node and the old `export` are rightly refused. |
| U7 | Held in part | Probe: all copies are adopted. None disagreed. |
| U8 | Not checked | It was not staged. |
| U9 | Held | Probe: a backup of 0.2 is restored, with the right sum. |
| M1 | Held in part | Probe: a second `init` is refused. None was interrupted. |
| M2 | **Broken** | **New finds 3 and 4.** |
| M3 | Held in part | Record: four stops ended within 12 s. What a retrying client sees was not judged. |
| M4 | **Broken** | Bugs 311 and 312. |
| M5 | Held | Probe: a new node gets its share, a used id is refused, and a node is found at a new address. |
| M6 | Held in part | Probe: it leads nothing, and keeps its replicas. New replicas were not judged. |
| M7 | **Broken** | Bug 354. In the probe a node retired, exited 0, and could not return. |
| M8 | **Broken** | Bug 327. With no link cut, a node was rebuilt and regained its share. |
| M9 | Held in part | Probe: changed zones are kept apart, and `prefer-leaders` works. No disk was filled. |
| M10 | Held in part | Probe: one failed mount loses nothing. Two were not tried. |
| M11 | Held in part | Probe: a running disk is refused, and a destroyed one exits. Interim directories were not tried. |
| M12 | Held | Probe: `trust-disks` ends the wait with no loss, and `destroyed` works with one node of three. |
| M13 | **Broken** | Bug 295. In the probe a quiet cluster was revived whole. |
| M14 | Held in part | Six audits rightly found nothing. No lost leg was staged for it. |
| M15 | **Broken** | Bug 310: a node whose disk hangs keeps leading. One with slow syncs handed over, and took its groups back. |
| M16 | Not checked | Neither systemd nor Kubernetes was used. |
| S1 | Held in part | Probe: a stranger's certificate and a plain call are refused on the client port. The peer port was not tried. |
| S2 | **Broken** | Bug 288. The probe's client and reader were refused all that they should be. |
| S3 | **Broken** | Bug 291. A revoked client does lose its connection. |
| S4 | **Broken** | Bug 290. Nodes' certificates were renewed while they ran. |
| S5 | Held in part | Probe: 400 connections with random bytes, on both ports, crashed nothing. |
| S6 | Held | Probe: `Origin`, a foreign `Host`, and injection without the flag. |
| S7 | Held | Probe: the modes of a data directory and a series. |
| S8 | **Broken** | Bug 356. A refusal is recorded, and renaming rotates the file. |
| N1 | **Broken** | Bug 310. |
| N2 | **Broken** | Bug 311, for `/readyz`. |
| N3 | **Broken** | Bug 323. In the probe checks woke no group. |
| N4 | Held in part | Probe: an awaited disk, and damaged copies. The other causes were not staged. |
| N5 | **Broken** | Bug 358: the last backup. |
| N6 | **Broken** | Bug 324. Every listed metric is there; that of certificates was not looked for. |
| N7 | Not checked | It was not staged. |
| N8 | Held in part | Probe: pages of one span cover a small map. |
