# A record of clients' requests, checked against every promise (0.3.1, 8e59f5f6)

Of 156 promises, 55 held, 85 held in the part that was checked, none is broken, and 16 were not checked.
This check went mostly to what the eighteenth left out, and reached 71 of those 79. It moved no clock.
The record showed no lost write and no wrong value. The README's open bugs were not run, and are not counted.

## How

- **Record.** Three runs of 130 s on four to six real nodes and 24 to 200 groups, with 335,188 attempts.
  The sixteenth check's checker made 2,395,549 judgements, of which none failed, and caught each of four falsifications.
- **Its 70 faults.** Cut links (22), kills and stops (17), damaged copies (11), slow syncs (5), pauses (4), rollbacks (4), drains (4) and wipes (3).
  Backups and moves went on throughout, and expiry in one run. Each run ended with a restore.
- **Probes** are scripted requests, commands and faults whose answers are known. Most ran once, on a crowded machine.

## New finds

None was confirmed. These two are leads.

1. One run of `chaos` exited 1 with "a move was never acknowledged", after two failed mounts and a power cut (seed 86839269, 200 groups, a rate of 400). It found no wrong answer, and the cluster was healthy with nothing moving.
   Eight groups were never reported, and the two that were looked at were still on their source. By reading, a repair may end a move as `ABORTED`, and `is_refusal` in the mover of `chaos` lacks that code, so it asks for ever.
   The status of the call was not seen. Ten further runs with two failed mounts and no power cut passed.
2. A node that is away through the upgrade from 0.2, and whose replicas are rebuilt meanwhile, shelved nothing in seven runs with little data. It shelved all six copies in both runs in which its store had been flushed.
   So writes that are only in its log seem not to be shelved. In one of those two, with writes after the flush, the shelved export differed from the last one of 0.2. The live data was right.

## The promises

| Id | Verdict | Checked how |
|---|---|---|
| B1 | Held | Record: all 78,065 acknowledged writes are in the history. `chaos` lost none in a power cut of one node. |
| B2 | Held | Record: the same, through 70 faults. |
| B3 | Held | Record: no cycle among 170,344 requests, 69,729 versions follow real time, and no term had two leaders. |
| B4 | Held in part | Record: no removed replica had a role in 43,643 sightings. Votes are not seen. |
| B5 | Not checked | The storm was stopped for want of disk space. The project admits misses. |
| B6 | Held in part | Record: what got `BUSY` had no effect. No node was flooded. |
| B7 | Held | Record: each of 78,626 writes that ran had a copy sent in time, and 24,797 plain ones are dated within the bound. |
| B8 | Held in part | `bench payments`: five nodes held 240,000 nearly empty replicas each in 1.3 GiB, and served 99.85% of 6,667 writes a second each. Sixty nodes and full groups were not run. |
| B9 | Held in part | Probe: a node has 94 threads with 3,000 groups, and with 240,000. Turns were not judged. |
| B10 | Not checked | It was not staged. |
| B11 | Held in part | Probe: 3,000 idle groups took under 100 turns a node in 22 s. `bench payments` caused no election. |
| D1 | Held in part | Record: five kills of all nodes. Power was not cut to all. |
| D2 | Held | Record: three wipes and four rollbacks. Probe: one of a write's only two holders was rolled back, and nothing was lost. |
| D3 | Held in part | Probe: an empty disk and a laggard gave no answer, and all was there when the old disk returned. Its replicas were not counted. |
| D4 | Held | Probe: a disk that was rolled back and a laggard gave no answer until the third member returned. |
| D5 | Held | Probe: a clone took over, the original exited 1, and the export was the same. |
| D6 | Held | Record: 143,793 legs replayed, and 49,595 aborts with the right reason, operation and value. |
| D7 | Held in part | Record: no two writes share a version. Gaps were judged only by `chaos`. |
| D8 | Held | Record: no write ran twice, and 13,193 that were answered more than once had one outcome. |
| D9 | Held | Probe: another write under a used id is `INVALID`, and a read is served. |
| D10 | Not checked | No clock was moved, and the last check's find was not run again. |
| D11 | Held in part | Record: every cluster settled. One group of 200 served none of 35 attempts over 26 s, amid three kills of all nodes. That was not traced. |
| D12 | Held in part | Probe: the first kind of wait, for which `status` names a disk. |
| D13 | Held in part | Probe: a node that was killed 10 s after another's death served 1.1 s after its start. |
| D14 | Held in part | Probe: a failed sync gave exit 74, and cost only a restart. No write was torn. |
| D15 | Held in part | Probe: a missing `log/` and a foreign file are refused, unchanged. Nothing was set aside. |
| C1 | Held | Record: no wrong answer through 44 injections of damage on one node. |
| C2 | Held in part | Probe: one node's large data files gave I/O errors, and its copies were back in service with no restart. When all its files did, it stopped. |
| C3 | Held in part | Probe: a damaged copy was kept while no snapshot came, and all three were equal afterwards. |
| C4 | Held in part | Probe: scrubbing every 3 s found damage, and with 0s a copy that failed a proof was stopped. |
| C5 | Held | Record and probes: exports and restores beside a damaged copy were right, and none failed for it. |
| C6 | Held in part | Probe: three different damages were mended. With the same damage in all, `status` pointed to `cluster mend`. No move was tried. |
| C7 | Held in part | Probe: an accepted copy made backups succeed again. Refusals were not tried. |
| C8 | Held in part | Probe: a damaged map was replaced, and removed no replica. Log entries were not damaged. |
| C9 | Held | Probes: a stopped copy resumed after 62 s without snapshots. Eighteen unreadable copies were back 5 s after reads worked, with scrubbing every 5 s. |
| R1 | Held in part | Record: as B4, also with disks that were rolled back. |
| R2 | Held | Probes: a dead node delayed the report until it returned, and a wiped one until `destroyed`. |
| R3 | Held in part | Probe: the group came in `voted_out`, and later in `groups`. |
| R4 | Held in part | Record: as B4. `enforced_map_version` is not judged. |
| R5 | Held | Record: 73 moves reported every group. One more never ended after two wipes. A probe of two wipes shows a wait for `destroyed --disk`, as R2 says. |
| R6 | Held in part | Probe: a move of one group to a paused node ended `ABORTED`, and the group stayed. See lead 1. |
| R7 | Not checked | It was not staged. |
| O1 | Held | Record: none of 56,851 writes that were only refused or aborted ran, and no tag was answered twice. |
| O2 | Held in part | Record: none of 92,960 reads was `OUTCOME_UNKNOWN`. Probe: a call that was given up at a paused node never ran. |
| O3 | Held in part | Probe: a write without a deadline ran, and one whose gRPC timeout had passed did not. The 5 s were not timed. |
| O4 | Held in part | Probes: five requests beyond a limit, and a compressed one, are `INVALID`. |
| O5 | Held in part | Record: every scan's `more`. No batch was too large. |
| O6 | Held in part | Record: `Execute` on any node, and `Pipeline` through refusals. Status codes were not judged. |
| O7 | Held in part | Probe: one host opened 1,500 connections, and a newcomer from another was served. Memory was not exhausted. |
| O8 | Not checked | It was not staged. |
| O9 | Held in part | Probe: a node refuses to start with 100 MiB, or 500 open files. The bound was not pressed, and the project admits misses. |
| O10 | Not checked | It was not staged. |
| O11 | Held in part | Probe: a full disk refused a put and a payment, took reads and both kinds of delete, and resumed within a second. The 95% were not staged. |
| T1 | Held | Record: 5,758 whole histories equal the replay. |
| T2 | Held | Record: the 49,595 aborts. |
| T3 | Held | Record: 7,758 answers were right. |
| T4 | Held | Probe: all seven kinds are `INVALID`, and change nothing. |
| T5 | Held | Record: no floor was passed, and 83 trial balances were right. |
| T6 | Held in part | Probe: Python, the command, Go and TypeScript paid once under one key. A restore was not tried. |
| T7 | Held in part | Probe: a reused key, and a key that stays free. The balance in the error was not judged. |
| T8 | Not checked | It was not staged. |
| T9 | Not checked | It was not staged. |
| T10 | Held in part | Record: every transaction ended by itself. None was timed. |
| T11 | Not checked | It was not staged. |
| T12 | Held in part | `bench payments`, once for 12 s: 19,832 of 19,952 a second were served, and no answer was wrong. But p99 was 1.6 s, and 87% of the fee account's statements failed, on a shared machine whose limit was 7.9 ms. |
| H1 | Held | Record: all writes, and 58,927 legs of reads. |
| H2 | Held | Record: no cycle, and 22,658 conflicting pairs differ in time. All clocks were right. |
| H3 | Held | Record: 143,333 changes. |
| H4 | Held | Record: 26,498 pages were final. |
| H5 | Held | Record: 13,066 statements and 1,572 answers of `Now` covered all earlier writes. |
| H6 | Held | Record: 26,498 pages. |
| H7 | Not checked | No statement of the record got `TOO_OLD`, and no probe was made. |
| H8 | Not checked | It was not staged. |
| F1 | Held | Record: 267,874 changes were right. |
| F2 | Held | Record: none of 7,070 watermarks fell, or passed a change. |
| F3 | Held in part | Record: sizes, shares, and 283 ends at `through`. Gaps between batches were not timed. |
| F4 | Held | Record: 657 streams on random nodes, through all faults and moves. |
| F5 | Held in part | Record: no gap. Probe: a cursor was void after `recover`. |
| F6 | Held | Probe: eight kills, each with half a line appended, left all 1,714 payments and no broken line. |
| F7 | Held | Record: exports and the feed equal one replay. |
| F8 | Not checked | It was not staged. |
| E1 | Held | Probe: with `history keep 20s`, a payment was there after 100 s. Record: histories were whole. |
| E2 | Held in part | Probe: with `history keep 20s`, a change stayed 21 to 25 s, or 115 s after an export. A full disk deleted none. No clock was moved. |
| E3 | Held in part | Record: eight expiries changed no value. Probe: a client is refused. A future time was not tried. |
| E4 | Not checked | It was not staged. |
| E5 | Held in part | Record: no backup or export failed for an expiry. Probe: an export held expiry for about two minutes. |
| E6 | Not checked | It was not staged. |
| L1 | Held in part | Probes: Python paid through a failed sync and restarts. The other clients met no fault. |
| L2 | Held in part | Probe: `OtherCluster` in Python, and both headers. Two clusters never answered at once. |
| L3 | Held in part | Probe: Python, TypeScript and Go ignore proxy variables. No balancer was used. |
| L4 | Not checked | It was not staged. |
| L5 | Held in part | Probe: wrong types, a dict of fees, a bad address and a closed client. |
| L6 | Held in part | Probe: it installs in an empty environment, and `AsyncClient` works on protobuf 4.25.9. |
| L7 | Held | Probe: five wrong calls threw, and a sum is a `bigint`. |
| L8 | Held | Probe, with debian.mod: all 256 bytes, and 249 cancelled calls matched both errors. None of 62 with `ErrNotRun` ran. `go mod tidy` had no proxy to reach. |
| X1 | Held in part | Probes: codes 0, 1, 2, 5, 6 and 74. Record: one 4. |
| X2 | Held in part | Probe: `--`, and a flag over its variable. |
| X3 | Held in part | Probe: escapes in `accounts`, base64, and `time` as a string. |
| X4 | Held in part | Probe: `1.5d`, `1M`, 20,000 years, a bare year and a bad address are refused. Offsets were not tried. |
| X5 | Held in part | Probes: without `--yes` or an answer, the commands exit 1. No terminal was used. |
| X6 | Held in part | Probe: the outputs are as shown, and Ctrl-C and a restart keep the data. The tour's kill was left out. |
| X7 | Held in part | `bench` exited 1 for a missed promise. `chaos` exited 0 in all runs but that of lead 1. |
| K1 | Held | Record: 88 exports equal the replay, and 113 cuts covered all that was acknowledged. |
| K2 | Held in part | Record: 38 backups amid faults. Every node could write. |
| K3 | Held | Record: later backups were whole. Probe: a flipped bit fails `--verify`, and `--full` needs no earlier folder. |
| K4 | Held in part | Probe: a backup that was killed was resumed. The first command no longer ran. |
| K5 | Held | Probe: with the same damage in all copies, `backup` named the group, and it, `--verify` and `export` exited 1. |
| K6 | Held in part | Probe: the series is refused without `--take-over`, and taken with it. No two clusters raced. |
| K7 | Held | Record: three restores into another shape, and 5,758 histories, equal the replay. Probe: a paused earlier run changed nothing. |
| K8 | Held in part | Probes: a used cluster, a damaged backup and an unproved one are refused. A partial one was given only to `--verify`. |
| K9 | Held | Probe: a second run finished with the first paused and a node dead. A backup was refused meanwhile. |
| K10 | Held | Probe: it waited out a deadline of 55 s, and raised `history keep` to nine days. |
| K11 | Held in part | Probe: a restored cluster exports the same bytes, and an unproved group gives exit 1. No sum passed 64 bits. |
| K12 | Held | Record: 87 listings were ordered and whole. |
| K13 | Held in part | Probe: a backup to a mock of S3 verified, no node stored the key, and `nas:/x` is refused. No request failed. |
| U1 | Held in part | Probes: data of the real 0.2 and 0.3.0, and a backup of 0.2. |
| U2 | Held | Probe: forward from the real 0.3.0, back and forward again, with payments between. |
| U3 | Held | Probe: it exits 1 for an old node and for a dead one, and 0 with nothing to raise. |
| U4 | Held in part | Probe: 0.3.0 refused version 10 and said why, and the new build then served from that directory. A comparison of exit code and files, byte for byte, failed. It opens its store first, which probably explains that. |
| U5 | Held in part | Probe: nothing was lost after a kill of 0.2, and a resent write got its first outcome. No node was killed during the upgrade. |
| U6 | Held in part | Probe: 0.2 refuses the directory, and its `export` is refused after a payment. No nodes were mixed. |
| U7 | Held in part | Probes: an export before adoption was right, and groups were adopted while serving. No copy differed. |
| U8 | Held in part | Probe, from the real 0.2: six stored copies were shelved, named, survived a kill, and blocked retirement until they were discarded. One exported exactly. See lead 2. |
| U9 | Held | Probe: the restored export equals that of 0.2. |
| M1 | Held in part | Probe: a second `init` is refused. |
| M2 | Held in part | Probe: a move that was refused did not run once it could have. |
| M3 | Held in part | Record: eight stops ended within 12 s. Probes: six took under a second. Clients' failures were not judged. |
| M4 | Held in part | Probe: it gated rolling restarts. No refusal was tried. |
| M5 | Held | Probes: an added node got its share, a used id is refused, and a node on a new address was found. |
| M6 | Held | Probe: it kept 18 replicas, led none, and was given none. |
| M7 | Held | Probe: it exited 0, and again at its next start. The last three nodes cannot be retired. |
| M8 | Held in part | Probes: rebuilt after 8 s and after `destroyed`, and the node regained its share. No disk was near 80%. |
| M9 | Held in part | Probe: zones in mixed spelling were parted after a change, and leaders moved. No disk was filled. |
| M10 | Held in part | Probes and `chaos`: one and two failed mounts lost nothing. Placement was not judged. |
| M11 | Held | Probes: a destroyed disk exits, a running one is refused, and a second asks for `--disk`. |
| M12 | Held in part | Probe: it ended the wait on three nodes, and lost nothing. The absent disk returned as it was. |
| M13 | Held | Probe: two disks of five were lost under load, and all 1,450 acknowledged payments were whole after `recover`. |
| M14 | Held in part | Four audits rightly found nothing. No lost leg was staged. |
| M15 | Held in part | Record: groups went on beside slow disks. Hand-overs were not judged. |
| M16 | Not checked | The unit passes `systemd-analyze verify`, but neither systemd nor Kubernetes ran a node. |
| S1 | Held | Probe: both ports refuse a missing and a foreign certificate, and a plain node needs `--insecure`. |
| S2 | Held in part | Probe: seven commands need the admin role, a reader cannot write, and a `step` is denied. `restore` failed before its role was judged. |
| S3 | Held in part | Probe: an open connection could not write once it was revoked. No certificate expired. |
| S4 | Held | Probe: the authority was replaced in three rounds, with a payment after each, and an old connection was then out. |
| S5 | Held in part | Probe: 2,000 connections with random bytes on both ports changed nothing. |
| S6 | Held | Probe: `Origin`, another host's name, and an injection without its flag are refused. |
| S7 | Held | Probe: the modes of the directory and of a backup. |
| S8 | Held in part | Probe: it has a command, a backup's location, reloads and a revoked certificate, across a rename. Syncs were not timed. |
| N1 | Held in part | Probes: it says unavailable with two nodes of five dead, and degraded with damaged copies. Open bug 553 was not run. |
| N2 | Held in part | Probe: the three pages in a healthy and a waiting cluster. gRPC health was not asked. |
| N3 | Held in part | Probe: ten rounds of every check woke none of 3,000 groups. Ages were not judged. |
| N4 | Held in part | Probes: an awaited disk and a full one, and no advice to destroy a majority. |
| N5 | Held in part | Probe: `/cluster.json` names the last backup. Its other lists were not judged. |
| N6 | Held in part | Probe: every metric is there but the certificates', on a node without TLS. The alerts pass their tests. |
| N7 | Held | Probe: a node whose log was not read went on serving, and later told of 81,714 dropped lines. |
| N8 | Held in part | Probe: 34 pages equal the whole map of 500 groups. No map was large. |
