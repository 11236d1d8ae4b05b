# A record of clients' requests, checked against every promise (0.3.1, 1925a8c0)

Of 156 promises, 67 held, 67 held in the part that was checked, 9 are broken, and 13 were not checked.
The record showed no lost write and no wrong value. Every broken promise was shown by a script of its own. The README's open bugs were not run, and are not counted.

## How

- **Record.** Eleven runs of 120 to 240 s on three to six real nodes and 2 to 2,000 groups, with 711,365 attempts, and 24,264 more that had to be refused. The checker of the last check, with three more rules,
  made 6,415,856 judgements, and caught each of seven falsifications. Two judgements failed: see B7 and H5.
- **Its 676 faults,** many of them overlapping. Resets of connections (303), slow syncs (85), kills and stops (64), cut links (58), pauses (46), wrong clocks (45), swaps with 0.3.0 and an upgrade (32),
  damage and an old disk (11), full disks (9), drains (9), power cuts (9), and restores after which the load went on (5). A power cut shut the file system down with no flush, and tore no block.
  Backups went on throughout, moves in ten runs, and expiry in five. Versions, terms, removals and cursors were not judged in the run with restores. In one run the reading of restored histories broke off with `TOO_OLD`, probably as the inherited expiry ran.
- **Clients.** 130,000 transfers by Python, TypeScript and the command, with two consumers of the feed, through 26 faults.
- **Lasting faults.** Eighteen runs held one fault for 70 s or more. In sixteen, requests, listings, the feed and backups were all tried.
- **Probes** are scripted requests and commands whose answers are known. Most ran once. Two of the last check's no longer fit this version, and were not counted.
- **Bugs.** 89 scripts of fixed bugs were run once each. 84 pass, and five no longer stage, since they give `--cursor-file` a pipe or a socket.

## New finds

Each repeated, passed with its trigger left out, and shows in 0.3.0 too.

1. For a minute after clocks that were behind are set right, writes keep the wrong date. Statements and the feed by date lack them, and after a step of over `history keep` their plain changes expire at once.
2. If one node's peer port is blocked in one direction, payments to or from its groups never succeed, while `status` says healthy.
3. With one link cut, a page of accounts takes 7 to 10 s, so Python's listing always fails at its usual timeout.

## The promises

| Id | Verdict | Checked how |
|---|---|---|
| B1 | Held | Record: all 168,461 acknowledged writes are in the history, through nine emulated power cuts among the rest. |
| B2 | Held | Record: the same, through 676 faults. |
| B3 | Held | Record: no cycle among 371,189 requests, 142,032 versions follow real time, and no term had two leaders. |
| B4 | Held in part | Record: no removed replica had a role in 598,717 sightings. Votes are not seen. |
| B5 | Not checked | The machine was too crowded to judge 10 ms. The project admits misses. |
| B6 | Held in part | Probe: a flood of one group got over 250,000 `BUSY` with no effect, and every request a reply. About 1,200 writes ended as unknown, and ran. No node ran out of cores. |
| B7 | Held | Record: 174,299 of 174,300 writes had a copy sent in time. The other was 27 ms late while clocks differed, which is allowed. |
| B8 | Not checked | It needs many machines. |
| B9 | Not checked | Clients cannot see turns or workers. |
| B10 | Held in part | Probe: 2,000 removals with deletes of 400 ms took 4.9 s. Latency was not judged. |
| B11 | Held in part | No needless election in that wave. The script of bug 322 passes. |
| D1 | Held | Record: 14 kills of all nodes, and three emulated power cuts of all. |
| D2 | Held | Record: one old disk, and directories that were set aside. |
| D3 | Held | Probe: a failed mount, and the old disk's return. |
| D4 | Held | Probe: a restarted replica does not serve while another is away. |
| D5 | Held | Probe: a clone takes over, the original exits 1, and nothing is lost. |
| D6 | Held | Record: 313,519 legs replayed, and 109,267 aborts with the right reason, operation and value. |
| D7 | Held | Record: no two writes share a version, and in 136 groups the last version equals the number of writes. |
| D8 | Held | Record: no write ran twice, and 27,510 that were answered more than once had one outcome. |
| D9 | Held | Record: none of 10,697 other writes under a used id ran. The script of bug 292 passes. |
| D10 | **Broken** | **New find 1.** The record's 45 faults of clocks gave no wrong value. |
| D11 | **Broken** | **New finds 2 and 3.** The scripts of bugs 310, 313, 315 and 328 pass. |
| D12 | Held in part | Probe: the first wait, and its mention in `status`. The other four were not staged. |
| D13 | Held in part | Probe: a node that is killed 11 s after another's death serves again. A clean stop was not timed. |
| D14 | Held in part | Record: six rounds of damage to the log lost nothing, and no node exited by itself. No sync was failed. |
| D15 | Held | Probe: a foreign file, and a missing `log/` or `state/`. Record: damaged directories were set aside and rebuilt. |
| C1 | Held | Record: no wrong answer after two rounds of damage in memory, and two to the store's files. |
| C2 | Held in part | Record: the cluster became whole with no operator. One bad block cost the whole directory at the start. |
| C3 | Held in part | Probe: a damaged copy ends up equal to a sound one. When it is deleted is not seen. |
| C4 | Held | Probe: scrubbing finds damage that nobody reads. |
| C5 | Held | Record: all 45 exports of the run with damage, and a restore, equal the replay. |
| C6 | Held in part | Probe: with three damaged copies `status` names the group, and it serves. Mending was not tried. |
| C7 | Held in part | Probe: accepting a damaged value worked. Bug 352 is still open, and was not run. |
| C8 | Held in part | Probe: a damaged map is replaced, and no replica goes. Log entries were not damaged. |
| C9 | Not checked | It was not staged. |
| R1 | Held in part | Record: as B4. Which copy gave an export is not seen. |
| R2 | Held in part | Probe: an absent node delayed the report. Bug 329 is still open, and was not run. |
| R3 | Held | Probe: `voted_out` comes while the node is dead, and the report once it is back. |
| R4 | Held in part | Record: as B4. `enforced_map_version` is not judged. |
| R5 | Held in part | Record: 276 moves reported every group. One, off a disk that was then set aside, reported nothing in 126 s. Probe: a repeat under the same id. |
| R6 | Held | The script of bug 355 passes. |
| R7 | Not checked | Bug 357 is still open, and was not run. |
| O1 | Held | Record: none of 132,942 writes that were only refused or aborted ran, and no tag was answered twice. |
| O2 | Held | Record: none of 197,111 reads was `OUTCOME_UNKNOWN`. The scripts of bug 284 pass. |
| O3 | Held in part | Probe: writes with no deadline run, with no gRPC timeout or a long one. The 5 s were not timed. |
| O4 | Held | Record: none of 8,636 requests of 14 invalid kinds ran. Probe: compression, and a request at the limits. |
| O5 | Held | Probe: batches over 1 and 4 MiB. Record: every scan's `more`. |
| O6 | Held in part | Record: `Execute` on any node. Probe: `Pipeline` does not forward. `Execute` failed where the node could not reach the leader's client port by any way. |
| O7 | Held in part | The scripts of bug 334 pass. Connections did not run out. |
| O8 | Held in part | Probe: a quiet group beside a flooded one was always served. The script of bug 321 passes. |
| O9 | Not checked | The project admits misses. |
| O10 | Not checked | It needs a quiet machine. |
| O11 | Held in part | Record: nine full disks. With all disks just inside the reserve, reads, the feed and backups went on. With 10 MiB left they did not, which is excepted. The script of bug 319 passes. |
| T1 | Held | Record: 21,170 whole histories equal the replay. |
| T2 | Held | Record: the 109,267 aborts. |
| T3 | Held | Record: 15,554 answers were right. The script of bug 314 passes. |
| T4 | Held | Record: none of 4,295 requests of seven invalid kinds ran. |
| T5 | Held | Record: no floor was passed, and 295 trial balances were right. Probe: fees, and an amount of 0. |
| T6 | Held in part | Probe: Python and the command share a key, and a key outlasts a restore. Go was not run. |
| T7 | Held | Probe: a reused key, the balance, and a key that stays free. |
| T8 | Held | Probe: a failed condition changes nothing, and names the right leg. |
| T9 | Not checked | Waits were not judged. |
| T10 | **Broken** | **New find 2:** payments between groups that both serve are not made in 50 s. The script of bug 303 passes. |
| T11 | Held in part | The guide's examples run in order, and the script of bug 308 passes. No refunds raced. |
| T12 | Not checked | It needs a quiet machine. |
| H1 | Held | Record: all writes, and 120,872 legs of reads. |
| H2 | Held | Record: no cycle, and 118,931 conflicting pairs differ in time. The scripts of bugs 282 and 286 pass. |
| H3 | Held | Record: 312,552 changes. The scripts of bugs 288 and 289 pass. |
| H4 | Held | Record: 54,271 pages were final. The script of bug 285 passes. |
| H5 | Held in part | Record: 26,604 statements and 6,433 answers of `Now` covered all earlier writes. Once a later write was dated before a `Now`, as in open bug 382. |
| H6 | Held | Record: 54,271 pages. |
| H7 | Held | Record: all 116 `TOO_OLD` were behind an expiry. The scripts of bug 318 pass. |
| H8 | **Broken** | **New find 1:** a statement by date lacks a payment. Where clocks were always right, none of 97,025 writes was dated over 0.3 s early. |
| F1 | **Broken** | **New find 1:** the feed for the last hour lacks its writes. The record's 579,026 changes were right. |
| F2 | Held in part | Record: none of 25,924 watermarks fell, or passed a change. The scripts of bug 326 pass. That of 331 no longer stages. |
| F3 | Held | Record: sizes, shares, and 1,070 ends at `through`. Probe: no gap of 1.5 s between batches. |
| F4 | Held | Record: cursors on random nodes, through all faults and moves. |
| F5 | Held in part | Expired, restored, recovered and malformed cursors were refused. The scripts of bugs 287 and 335 pass. Those of 302 no longer stage. |
| F6 | Held | Probe: a line torn at each byte. A consumer that was killed amid faults got every payment. |
| F7 | Held | Record: exports and the feed equal one replay. |
| F8 | Held in part | Probe: no idle group woke. The scripts of bug 334 pass. Delays were not judged. |
| E1 | Held | Probe: payments outlasted `history keep`. The scripts of bug 288 pass. |
| E2 | **Broken** | **New find 1.** The scripts of bugs 279 and 280 pass. |
| E3 | Held | Record: 66 expiries changed no value. Probes: a future time is refused, and so is a client. The script of bug 309 passes. |
| E4 | Held in part | The script of bug 319 passes. Rates were not judged. |
| E5 | Held | Probe: a hold lasted the 55 s that were watched. The scripts of bugs 337 and 338 pass. |
| E6 | Held in part | The script of bug 297 passes. It was not run amid faults. |
| L1 | **Broken** | **New find 3.** Of 130,000 transfers by Python, TypeScript and the command, each that was done ran once, and none that was called not run did. |
| L2 | Held | Probes: `OtherCluster`, and both headers. The script of bug 335 passes. |
| L3 | Held in part | The script of bug 344 passes. Proxy variables were not tried. |
| L4 | Held in part | Python's `follow` got every payment through 26 faults. `fresh_id` was not staged. |
| L5 | Held in part | Probe: wrong types, a dict of legs, a bad address and a closed client. Forks and gevent were not tried. |
| L6 | Held in part | Closed clients return their connections, and the script of bug 343 passes. Packages were not built. |
| L7 | Held in part | Probe: a fraction, an unsafe number, a string and a misspelt field throw, and nothing runs. The scripts of bug 342 pass. |
| L8 | Not checked | The client was not built. |
| X1 | Held in part | Probes: codes 0, 1, 2, 5 and 6. Code 74 was not staged. |
| X2 | Held in part | Probe: a flag over its variable, and `--`. Not every flag was tried. |
| X3 | Held in part | Probe: `get` of all 256 bytes, and `_base64`. Escapes were not judged. |
| X4 | Held | Probe: `1.5d`, `1M` and 20,000 years are refused. The scripts of bug 307 pass. |
| X5 | Held in part | Probe: all ask, but `discard-shelved` was not tried. |
| X6 | Held in part | Probe: the first payment, a backup, a move, Ctrl-C and a restart. The rest of the tour was not run. |
| X7 | Not checked | Neither was run. |
| K1 | Held | Record: 420 exports equal the replay, and 503 cuts covered all that was acknowledged. The scripts of bugs 301 and 325 pass. |
| K2 | Held | Record: 132 backups amid faults. The scripts of bugs 298, 349 and 351 pass. |
| K3 | Held | Probe: a backup is whole after those before a `--full` are deleted, and `--verify` finds one flipped bit. |
| K4 | Held in part | Probe: a killed backup is resumed, and keeps its cut. Two commands at once were not tried. |
| K5 | Held in part | Probe: `backup`, `--verify` and `export` exit 1, and the export lacks the group. Reuse was not judged. |
| K6 | Held in part | Probe: a drill's backup is refused, and an heir's is taken. Two clusters at once were not tried. |
| K7 | Held | Record: ten restores and 19,259 histories equal the replay, and one ledger went on through five more. |
| K8 | Held | Probe: partial and damaged backups, and a cluster with only history, are refused with nothing changed. The scripts of bugs 293 and 294 pass. |
| K9 | Held | Probe: a killed restore was finished with a node dead. The script of bug 350 passes. |
| K10 | Held | Probe: a resend after the restore is `EXPIRED`, and `history keep` is raised. |
| K11 | Held | Probe: equal exports, and a sum beyond 64 bits. Record: exit 1 for what is no number. |
| K12 | **Broken** | **New find 3,** as to getting one. The record's 341 listings were whole. |
| K13 | Held in part | Probe, against a mock: a backup outlasts 45 s of silence and restores, and no node stores a key. `~/.aws` was not tried. |
| U1 | Held in part | Probe: the data and a backup of 0.2. No earlier release was tried. |
| U2 | Held | Record: two runs swapped nodes between the real 0.3.0 and this build under faults, and one then raised the version. |
| U3 | Held in part | Probe: exit 0 with nothing to raise. Its refusal was not staged. |
| U4 | Held in part | Probe: an old build exits 1, and its data is still good. A new mixed cluster was not tried. |
| U5 | Held in part | Probe: killed nodes, a kill at the first start, and a resend. No move was under way. |
| U6 | Held | Probe: the old node and the old `export` are refused. The scripts of bugs 300 and 358 pass. |
| U7 | Held in part | Probe: all copies are adopted. None disagreed. |
| U8 | Not checked | It was not staged. |
| U9 | Held | Probe: a backup of 0.2 is restored, with the right sum. |
| M1 | Held in part | Probe: a second `init` is refused. None was interrupted. |
| M2 | Held in part | Probe: a refused restore changes no setting. No command was repeated amid faults. |
| M3 | Held | Record: 17 stops ended within 12 s. The three clients saw no failure in any clean restart. |
| M4 | Held | Probe: one node may stop, and two may not. The scripts of bugs 311 and 312 pass. |
| M5 | Held | Probe: a new node gets its share, a used id is refused, and a node is found at a new address. |
| M6 | Held in part | Probe: it leads nothing, and keeps its replicas. New replicas were not judged. |
| M7 | Held | Probe: a node retired, exited 0, and could not return. The script of bug 354 passes. |
| M8 | Held in part | Probe: a node was rebuilt, and regained its share. Bug 327 is still open, and was not run. |
| M9 | Held in part | Probe: changed zones are kept apart, and `prefer-leaders` works. The marks for filling disks were not judged. |
| M10 | Held in part | Probe: one failed mount loses nothing. Two were not tried. |
| M11 | Held in part | Probe: a running disk is refused, and a destroyed one exits. Interim directories were not tried. |
| M12 | Held | Probe: `trust-disks` ends the wait with no loss, and `destroyed` works with one node of three. |
| M13 | Held in part | Probe: a quiet cluster was revived whole. The script of bug 295 passes. |
| M14 | Held in part | Twelve audits rightly found nothing. No lost leg was staged for it. |
| M15 | Held in part | Groups went on beside a node with hung syncs, a wrong clock, a wrong MTU or a closed client port. The script of bug 310 passes. For a closed peer port see find 2. |
| M16 | Not checked | Neither systemd nor Kubernetes was used. |
| S1 | Held in part | Probe: a stranger's certificate and a plain call are refused on the client port. The peer port was not tried. |
| S2 | Held | Probe: a client and a reader were refused all that they should be. The scripts of bug 288 pass. |
| S3 | Held | Probe: a revoked client loses its connection. The scripts of bug 291 pass. |
| S4 | Held | Probe: certificates were renewed while nodes ran. The script of bug 290 passes. |
| S5 | Held in part | Probe: 400 connections with random bytes, on both ports, crashed nothing. |
| S6 | Held | Probe: `Origin`, a foreign `Host`, and injection without the flag. |
| S7 | Held | Probe: the modes of a data directory and a series. |
| S8 | Held | Probe: a refusal is recorded, and renaming rotates the file. The script of bug 356 passes. |
| N1 | **Broken** | **New find 2:** healthy, while some groups take no payment from others. |
| N2 | Held in part | Probes: the three pages, healthy and degraded. The script of bug 311 passes. See N1. |
| N3 | Held in part | Probe: checks woke no group. Their cost was not judged. |
| N4 | Held in part | It named an awaited disk, damaged copies, full disks, wrong clocks and cut links. The other causes were not staged. |
| N5 | Held in part | The pages answer, and the script of bug 358 passes. |
| N6 | Held in part | Every listed metric is there; that of certificates was not looked for. Alerts were not run. |
| N7 | Held in part | Probe: a node whose log pipe is full starts, serves and stops. Dropped lines were not staged. |
| N8 | Held in part | Probe: pages of one span cover a small map. |
