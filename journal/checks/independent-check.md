# A second recorder and checker

**Status:** a running record, oldest first. [The last entry](#the-last-changes-to-version-02) is of the final node of version 0.2. [The verifier](../../crates/lab/verifier/README.md) repeats the checks.

**The problem.** `quillmark chaos` shares its authors' blind spots. So someone who had not written the node listed the
promises, and checked 58fab04 with a recorder and checker in Python that share no code with this repository, and are not
kept in it. Each node had its own network namespace, so cuts dropped real packets.

## The promises, and what was seen

| Promise | Seen | Broken |
|---|---|---|
| An acknowledged write is never lost, undone or reordered | 1,812,345 writes | 0 |
| Reads and aborts are linearizable | 938,050 reads, 126,229 aborts | 0 |
| A resent write runs once, and its copies get one outcome | 463,943 resent, 111,651 answered again | 0 |
| Overload gets `BUSY`, and a refused write never runs | 255,684 `BUSY`, 411,627 writes refused | 0 |
| A write past its deadline never runs | 58,981 | 0 |
| A removed replica never answers | 13,623 removals, 136,625 requests to them | 0, but see 4 |
| An old or empty disk catches up before it answers | 34 wipes, 26 rollbacks | 0 wrong answers, but see 1 |
| A connected majority carries on, and all recover once faults stop | 20 runs | See 1 |
| Operations do as the proto says, and no node crashes | 4,076 odd requests against a model | 0 |

Not checked: latency, TLS, power loss and damaged disks. Votes cannot be seen from outside, only roles and answers.

## What was run

Twenty runs, on 3 to 8 nodes and 200 to 400,000 groups, recorded 5.2 million attempts through `Execute` and `Pipeline`.
Besides the lost disks there were 307 kills (27 times of four nodes or more at once), 132 pauses, 50 cuts both ways and 62
one way, 114 slowed disks, 11 long absences or deaths, 7 nodes added, 6 drains, and retirements. In one run the clocks
jumped by up to 3 s. The checker named each of 13 lies that were planted in a true record.

## Findings

1. **A large hot group never caught up.** One account of 300 MB was written at 13 to 23 MB/s. The leader cut its log to
   48 MiB while the snapshot was on its way, so a new one was needed every 10 s, until the load stopped. It happened after a
   wipe, a move and a plain restart, in one try of each. After the restart `quillmark cluster wait` saw nothing amiss.
   [Fixed](../10-parking.md) in 22ee3d6.
2. **A full node's rebuild takes three minutes,** even if its groups are empty: 183 s for 240,000 replicas, since each
   leader begins a move every 3 ms. That, or the first finding, would explain a rebuild once seen unfinished after 100 s.
3. **Groups that have stopped for good look like moves.** When two or three disks were lost at once, just the groups with
   two replicas on them stopped, and none came back empty. But the status showed healthy nodes, and no alert covered it.
   One does since 99da459.
4. **A node that was given up on keeps its roles until it hears of it,** as the guarantees allow. The checker flagged this
   in four runs. None of those replicas answered.
5. **A write in doubt can run after a read that began past its deadline,** by up to 2.5 s here. That is allowed, and could
   explain 16 balances that a benchmark once called wrong, before e01cc3a. It is not confirmed: reading back 3,244 such
   writes in the old way, in two steps, gave no mismatch. No balance was wrong in any run.

## Again, on separate machines

The log's syncs now overlap, and a leader answers before its own sync. Another reader, who had written none of it, read
those changes and found no fault. That reader then audited the recorder and checker above, and ran them on a sixth machine
against five nodes on 4-core virtual machines. The load was 6,000 to 7,200 requests a second to 1,000 accounts, 30% of it to
five, with bursts of large writes and with moves. The last run repeats the first two in short, after two fixes to elections.

| Nothing was broken in | Power cuts, 926e10e | Mixed, 926e10e | Both, 8d71906 |
|---|---|---|---|
| Groups | 1,000 | 20,000 | 5,000 |
| Attempts | 4,043,097 | 3,389,848 | 3,313,583 |
| Writes acknowledged: none lost, undone or reordered | 1,251,101 | 1,026,916 | 972,885 |
| Reads; aborts: all linearizable | 666,361; 167,412 | 552,983; 131,534 | 512,362; 129,636 |
| Writes resent: none ran twice | 388,448 | 301,692 | 303,093 |
| `BUSY`; writes only ever refused: none ran | 223,325; 272,010 | 241,251; 402,771 | 219,446; 371,658 |
| Writes sent late: none ran | 26,206 | 22,239 | 21,396 |
| Removals; requests to those replicas: none served | 7,070; 40,564 | 3,129; 36,398 | 4,684; 34,286 |
| [Power cuts](power-loss.md); those of all five | 48; 18 | 13; 7 | 29; 13 |
| Partitions; those one way | 0 | 9; 2 | 7; 2 |
| Pauses; slowed or stalled logs | 0; 11 | 3; 1 | 5; 4 |
| Wipes; rollbacks | 0 | 2; 1 | 1; 1 |

The last two runs also capped the disks, and one lost and reordered packets. Each stalled a leader's log, cut all power,
wiped another node, and brought those two up apart from the rest. Every move ended, and every account took a write
afterwards. No node panicked, exited by itself or reported damage. Data was set aside twice, for the two rollbacks.

With one node cut off or paused, all 1,000 accounts answered in 0.3 s, asked from 3 s into the fault, seven times of seven.
With one link cut it took 8.2 s of retries at random nodes, probably because `Execute` was forwarded across that link.

With TLS, at 926e10e, plain connections and missing or foreign certificates were refused on the client port, and the last
two on the peer port. A client could write, but not move, change, release or inject. 400 connections of rubbish did no harm.

**The check can fail.** It named all 13 planted lies in the first record. It also failed a cluster whose log was made to skip
its syncs for 2 s before a power cut. There four nodes learnt from a witness that their disks had gone back, and all stopped.

**Findings.** None of safety. The guarantee on damage spoke of the last commit where it is now the last three, and
[some tests](changed-tests.md) had lost cases; 10f646c mended both. Every restart logged up to six warnings of "Corruption"
from the log engine, whether or not anything was torn. They are now filtered out.

**Not checked:** latency, damaged or full disks, votes, giving up on a node, and a client's certificate posing as a peer.
The machines' clocks differ, so deadlines were judged to within 50 ms.

## A third time, with full groups and tiered merging

Someone else who had written none of the node checked 04462ef, with a new checker and a recorder adapted from the one above.
Five nodes ran on 4-core virtual machines, with a sixth to add. Of 5,000 groups, 800 were filled to 2 MiB, and half of each was
then overwritten without pause. The load was 4,000 requests a second, 30% of it to five groups, with bursts, moves, drains and
the `quillmark` command. The checker replays each group's history and compares every value. At the end each group was listed
in full from **each of its three replicas**, by making each lead in turn.

| Faults | Power | Disks and nodes | Slow disks |
|---|---|---|---|
| Power cuts; those of every node | 24; 7 | 11; 6 | 3; 2 |
| Partitions; those one way; pauses | 6; 4; 5 | 4; 1; 2 | 0 |
| Besides | 100 streams left unread | A rollback and a wipe; a node added, one retired and one given up on. Each met a power cut. | Two disks at 35 MiB/s, one short of room, and a lossy link |
| Attempts; writes acknowledged | 2,832,496; 1,059,218 | 2,679,036; 974,113 | 1,550,844; 446,241 |

Of 121 times that a node stopped, it had been merging in about the last half second 111 times, flushing 34 times and copying a
snapshot 59 times. It held deleted tables 46 times, and had cleanup pending 45 times. Up to 48 sorted runs piled up.

| Promise | Seen in the three runs | Verdict |
|---|---|---|
| An acknowledged write is never lost, undone or reordered | 2,479,572 writes, 25 GB; 7,200 replicas listed, 15 GB | Held |
| Reads and aborts are linearizable | 1,322,921 reads, 302,179 aborts | Held |
| A resent write runs once, and its copies get one outcome | 610,335 resent, 163,292 answered again | Held |
| A removed replica never serves, even after a restart | 8,746 removals, 153,946 requests to them | Held, but see 1 |
| Overload gets `BUSY`, and a refused write never runs | 329,292 `BUSY`, 611,169 writes only ever refused | Held |
| A write past its deadline never runs | 75,320, of which 2,654 expired at a paused node | Held |
| An old or empty disk catches up before it answers | One of each, brought up in a minority with one sound node | Held |
| A connected majority carries on | In six pauses of 6 s, 4,582 of 4,585 groups that were asked answered before it ended | Held, as far as sampled |
| All recover, and every move ends | Every group took a write; 380 moves done, 21 refused | Held |
| An operator's change takes effect once | 635 changes; 94,351 views of them | Held |
| A retired node is refused for good | It exited, and did so again when started | Held |
| Unread replies are bounded | 69 streams were ended, and 31 got every reply once; no node passed 1.1 GiB | Held |
| The Rust client's answers are right | 35,698 `add`, `get` and `scan` commands | Held |

No node panicked or reported damage. The checker named each of 21 lies that were planted in each run's record.

1. **The second run raised one kind of alarm,** 407 times. The node that was given up on while cut off went on showing roles for
   95 removed replicas, until the cut healed. The guarantees allow that. It served none of the 17,730 requests sent to it while cut off.
2. **Disk use is several times the data.** In a trial before this commit, under heavier overwriting, 1.25 GiB of data took over
   7 GiB, some 3 GiB of it in deleted tables that were still held open. The reclaimer now hurries when room is short. At this
   commit and the lighter load, every 8 GiB disk kept 1.7 GiB free or more.

**Not checked:** latency (promise 4), 240,000 replicas on a node, TLS, damaged or full disks, `release`, and votes. Cuts of the log
were not observed, nor whether a `BUSY` came from compaction being behind. Deadlines were judged to within 90 ms. Of the writes in
doubt that ran, 4,687 could be placed only within a range of versions.

## A fourth time, with TLS and 240,000 replicas a node

Two others checked the node of af761bf on virtual machines, adapting the recorder and checker above. The first had five 4-core nodes with
TLS and 240,000 replicas each, and bursts of about 32,000 requests in flight, also during failovers. The second had five 2-core nodes and 4,000 groups.

| | First, two runs | Second |
|---|---|---|
| Power cuts; those of every node | 15; 6 | At least 8; 5 |
| Besides | 8 partitions, 4 pauses, an old disk | Two empty disks, with cuts during their rebuilds |
| Writes acknowledged | 9,207,166 | 616,931, and 52,737 of 9 to 24 kB to otherwise silent groups |
| Reads | 4,240,165 | 328,023 |
| Removals; requests to removed replicas | 23,976; 706,652 | 1,133; 97,995 |
| Writes resent; refused; late | 2,236,507; 4,993,080; 282,740 | |
| Violations | 0 | 0 |
| Planted lies caught | 35 of 35 in each | 25 of 25 |

They also found that a rebuild took 14 minutes under that load, where the manual said three; and that 35,764 of 18.7 million requests in
the floods were answered over 1 s past their deadline, paused nodes included. Two long runs of `quillmark chaos` failed, for reasons
that [the entry on changed tests](changed-tests.md#two-long-runs-of-chaos) goes into.

**Not checked:** latency, damaged or full disks, votes, `release`, and the refusal of large writes, which never came about.

## Damaged and full disks, votes, and `release`

A new checker took up what the others had left out, at 2ec88a2, on one machine with 4 nodes and 48 groups. Two runs recorded 2.9 million attempts and 1.2 million
acknowledged writes. It named 23 of 23 planted lies.

| Promise | Seen | Broken |
|---|---|---|
| Damage gives no wrong answer | 146 trials of 73 kinds, and 72 staged at the log's last commit | **37 writes lost.** [See here.](../superseded/forgotten-writes.md) |
| A full disk loses nothing | 48 episodes, 28 of them on every node | 0 |
| A removed replica never votes | 17,144 requests to sides that needed its vote | 0 |
| A removed replica never serves | 3,674 removals, 48,387 requests | 0 |
| `release` frees only that node, and no minority | 65,925 requests that had to go unserved | 0 |
| A large write that is refused never runs, and small ones go on | 33,835 refusals, with compaction stalled from outside | 0 |

Also, a flipped digit in `identity` was taken for another node or format, so that file now has a checksum. A start on a full disk exits with 1, as the
manual now says.

## On the final node

Two more checkers each ran that suite again unchanged, and then cut the power of five 2-core virtual machines under load. The first run of the suite still
failed on `identity`, which was then mended, so everything was done once more.

| | 667fe12 | a6a254e |
|---|---|---|
| The suite: writes acknowledged; lost | 598,169; 0 | 590,804; 0 |
| Power cuts; those of every node | 36; 19 | 30; 11 |
| Partitions; pauses; wipes; old disks | 7; 2; 1; 1 | 4; 2; 4; 1 |
| Waves of 1,200 calls to `Move`, each with a cut | 5 | 3 |
| Writes acknowledged; reads | 799,017; 425,371 | 517,692; 270,099 |
| Writes resent; only refused; late | 195,993; 360,869; 25,458 | 137,020; 229,090; 17,199 |
| Removals; requests to those replicas | 10,685; 183,288 | 6,328; 107,636 |
| Violations; sound disks set aside | 0; 0 | 0; 0 |
| Planted lies caught | 22 of 22 | 22 of 22 |

1. **Once, 166 groups with a connected majority took no write for 4 to 16 s** after a restart of every node. One of their members was being rebuilt and
   another had lately been cut off. That one may have needed snapshots, which queue with the rebuild's. It did not recur, and was [explained later](../36-urgent-snapshots.md).
2. **A receipt was empty after each staged power cut,** so it was no help there. The six writes that were damaged in that way all survived. To test that a
   receipt condemns no sound disk, later runs flushed it every 2 ms.

**Not checked:** latency, full scale, torn blocks, clock jumps, growing and retiring. Damaged and full disks and votes were checked only on one machine.

## With floors

One checker staged [the forgotten sync](../superseded/first-vote-floors.md). Another ran that suite and the earlier one on d5429b5, and both passed. It then cut the power of five
virtual machines 30 times under load, 9 times of all at once, and 12 times took a second node away just as the first came back. It found no violation of safety in
454,876 writes, 228,546 reads and 4,497 removals, and its judge caught 22 of 22 planted lies.

**It did find that forwarding could stop for good under TLS.** A node that died in mid-handshake, without a reset, held its peers' channels for ever: neither the limit
on connecting nor the keep-alive covers a handshake. `Execute` at those peers answered `NOT_LEADER` for up to 103 s, until they were restarted. The judges had
missed it, since their clients try other nodes. The handshake now has a limit of its own.

After that fix and [one to `Move`](changed-tests.md#a-chaos-run-that-was-right), a third checker repeated it all on e72b3c7. Both suites passed, and forwarding recovered.
On five 1-core machines, with 4 power cuts of every node and 6 of one, it found no violation in 93,267 writes, 47,845 reads and 3,807 removals. That run is a fifth of the one before.
With a retiring source, 242 of 360 replicas still had a role at their acknowledgement before the fix, and none after.

One case remains. A retiring node that was frozen for over 10 s woke with its 60 removed replicas still in their roles, for 30 ms, or for as long as it was kept from its peers.
They served none of 15,720 requests. The alternative is that retiring a dead node never ends a `Move`.

A fourth checked 86441c2, the final node. Both suites passed again. With 2 power cuts of every node and 3 of one, it found no violation in 44,290 writes, 23,852 reads and
2,120 removals. It also found that the case above is now wider: from 10 s after a node has left, one missed poll is enough. A retired node that was cut off and then paused
for 1.5 s kept 60 of 60 roles past their acknowledgement, and served nothing. Counting the 10 s from its last answer as well would narrow that again. That is not built.

## With a verifier that is kept

**An independent reviewer found no lost write and no wrong answer in 81 episodes of faults.** The checkers above were thrown away, so each
check began from nothing. This one is [in the repository](../../crates/lab/verifier/README.md), whose README lists the promises, how each is judged, and what is left out.
It was written from the documents and the API alone.

Each run had five nodes, 120 groups and `--repair-after 8s`, with cuts of real packets, on one crowded machine. The command was
`unshare --net quillmark-verifier run --cuts`, with the episodes shared among two or three clusters.

| Node | Further flags | Episodes | Postings that ran | Removals | Breaches of safety | Other reports |
|---|---|---|---|---|---|---|
| 61ffe7b | `--rate 300` | 19 | 142,865 | 246 | 0 | 11, explained below |
| 651b423 | `--rate 300` | All 31 | 157,236 | 398 | 0 | 0 |
| d3788a5 | `--rate 400 --full-groups 30` | All 31 | 203,635 | 394 | 0 | 0 |

**The checker can fail.** It caught each of 22 lies that were planted in a true record. It also caught a real loss: with all five disks put back
by 4 s, which no system survives, it reported 921 breaches of durability, 8,295 of linearizability and 55 of removals.

The first runs asked for two things that the documents do not promise, and the verifier was changed. Both are limits that an operator will meet.

1. **Two nodes die together, and only one returns.** The groups that they shared then have two of three members running, and serve nothing until the
   other returns: 7 of the 60 that were written to. That is the first of [the documented waits](../../docs/guarantees.md#the-waits), and `status` named the awaited node throughout. The episode
   no longer demands service there. A new one does demand it when the deaths are 10 s apart, and passes.
2. **`cluster wait` fails at once if no node is listening,** whatever its `--timeout`. A node listens only once its store is open, which took 6 to 18 s on the crowded
   disk, so `/livez` is silent for that long too. Two episodes gave four reports of this. The verifier at first waited for one node to answer. Since 5a274eb the command does so itself, for 45 s.

Power loss was not tried here. The verifier's `record` mode is for that, and was tried only against local processes that were killed.

## Version 0.2, on full groups and separate machines

**Another independent reviewer found no lost write and no wrong answer on 4530426,** in 2.0 million postings across 14 power cuts. Neither of the two runs on separate machines
ended with a clean report, though. [Each alarm](#the-alarms) on that commit was traced in the record.

The verifier gained hot groups, clones, four episodes, and groups that are full before the first fault. Five nodes ran on 4-core virtual machines with 8 GiB disks,
with a sixth for the clone and a seventh for the verifier. All 2,000 groups held 2 MiB, which is 2.4 GiB on a node, and a disk was up to 89% full during repairs. The builds had the `quick` profile.

    quillmark node --workers 3 --memory 4GiB --repair-after 12s --scrub-every 60s --hot-bandwidth 3 --inject-delete-delay 50ms ...
    quillmark-verifier record record.jsonl --used-groups 2000 --full-groups 2000 --hot-groups 5 --hot-rate 800 --rate 1500 \
        --groups-per-move 30 --settle-timeout 240s --clones ADDRESS ...

`--hot-bandwidth` was 2 in the first run. It was raised for the filling, and for the reading back. A run on 4530426 before this one was cut short when the verifier's machine was lost, and its record with it.

| Fault | 08b05c8 | 4530426 |
|---|---|---|
| Power cuts of one machine; of two; of three; of all five | 2; 1; 2; 5 | 5; 1; 2; 6 |
| Partitions; those one way; pauses | 5; 1; 2 | 5; 2; 2 |
| An old disk, brought up while two other nodes were down | 1 | 1 |
| A clone on another machine, partitioned from its original, after which the two ousted each other in turn | 1 | 1 |
| An empty disk, with a slow neighbour and two cuts of all power during its rebuild | 0 | 1 |
| Bits flipped in one node's tables; copies replaced for it | 3; 0 | 30; 5, before that disk was destroyed |

Every partition, and one pause and one death in each run, outlasted the repair time. Power was also cut during partitions, repairs and catching up.

| Promise | Seen on 08b05c8 | Seen on 4530426 | Broken |
|---|---|---|---|
| 1. An acknowledged write is durable | 1,277,161 postings ran | 2,011,407 | 0 |
| 2. Each group is linearizable | 2,399,824 answers | 3,852,659 | 0 |
| A resent write runs at most once | 472,611 resent | 687,326 | 0 |
| 3. A removal is final | 1,563 removals | 3,678 | 0, but see 1 and 2 |
| 5. A refused or aborted write never runs | 268,265, and 72,023 `BUSY` | 379,865, and 67,843 | 0 |
| 5. A late write never runs | 10,355 | 14,577 | 0 |
| Every group with a connected majority serves | 11 demands, met within 5.2 s | 19, within 6.8 s | 0 |
| An old or empty disk, a clone or a bad block gives no wrong answer | See above | See above | 0 |
| Copies are equal | The scrubber found none that differed. | It compared 1,603 groups afterwards. | 0 |
| `status` and `cluster wait` tell the truth | | | 0, but see 3 |
| Of a node and its clone, the earlier exits | 3 times for the original | The same | 0 |
| A backup goes on under load, and verifying it finds damage | 4.5 GB; one changed byte was found | 4.5 GB, through a power cut and bad blocks | 0 |
| An operator's mistake is refused, or harmless | A second `init`, a needless `recover`, `destroyed` for a running disk, another cluster's directory, a restore over a live cluster | The same, and a destroyed disk that returns | 0 |

No node panicked, or exited without cause. The episodes also ran on one 8-core virtual machine, as `unshare --net quillmark-verifier run --cuts --rate 400 --full-groups 60 --hot-groups 2 --hot-rate 500`.
On 08b05c8 all 31 passed, with 448,245 postings. On 4530426 all 35 ran, with 730,356 postings and no loss, and two raised alarms 2 and 4. Both passed three times once they were
[changed](changed-tests.md#the-verifiers-two-failed-mounts). Six more episodes gave `keep-copy` for a sound, hot group around kills, a pause and a rollback: 30 copies were replaced, and nothing was lost.
The checker caught each of its 22 planted lies.

### The alarms

1. **A removal that a clone confirmed left a role on the original,** 18 times in the first run, while the two were partitioned. [The guarantees](../../docs/guarantees.md#two-processes-for-one-node) allow that.
   The report lists only five of them, all roles, and the record was lost before the rest were read. The second run had no such removal.
2. **A paused node that was declared destroyed woke with roles** for four replicas whose removal had been acknowledged on that word. It answered nothing, and exited. The guarantees now say so.
3. **`status` was said to have succeeded through a group's silence,** three times and four. In six cases the group had hardly been asked until a later fault, which `status` did report.
   In the seventh the client had not tried the other side of a partition, which answered when it did. The rule suits groups that are asked often, and was left as it is.
4. **Two groups lost their majority after two failed mounts.** A move gave both interim disks a vote, and the episode then deleted both. `status` and `recover` named just those groups, and
   once they were revived no write was missing. `quillmark chaos` met the same, so [the manual](../../docs/operating/recover.md#failed-mounts) now warns of it.

Two limits showed plainly. When all power was cut during a partition of two nodes from three, 1,789 of the 2,000 groups [waited](../../docs/guarantees.md#the-waits) until it healed.
And a node that was ousted and refilled again and again had 3,400 cleanups pending, with 1.2 GiB free. They were all done within minutes.

**Not checked:** latency (promise 4), TLS, a full disk, clock jumps, torn blocks, growing and retiring, the contents of a restored backup, and a node of full size. Votes cannot be seen from outside.

## The last changes to version 0.2

**A further independent reviewer found two real faults, and both were fixed.** A restore could undo acknowledged writes, and compaction could stall a node for minutes and then stop it.
The nodes lost no write and gave no wrong answer in any round. The check was repeated after each fix. One fault is open: `status` does not see that a leader's write buffer is full.

The reviewer first read every change since c40fc44, and the verifier. That had three gaps. It never scanned backwards, or under load. It did not look inside a backup. And earlier runs gave the nodes two or three workers, with which
none is reserved. All three are closed, and it caught each of 27 planted lies in three records. It also failed a restore that had really been left unfinished.

Each round had two clusters of five 4-core virtual machines with 8 GiB disks, which met the same faults together. A *full* cluster had 2,000 groups of 2 MiB. A *wide* one had 40,000 groups, of which
1,000 were used and 500 were full, with four workers, 1 ms added to each sync, a spool of 64 MiB, and twice the rate. The first round had a release build, and the others the `quick` profile.

    quillmark node --memory 4GiB --repair-after 12s --scrub-every 60s --inject-delete-delay 50ms ...
    quillmark-verifier record record.jsonl --used-groups 2000 --full-groups 2000 --hot-groups 5 --hot-rate 600 --rate 1500 \
        --groups-per-move 30 --settle-timeout 240s ...

In six minutes each cluster had nine power cuts: four of every machine, one of two, and four of one. It had two partitions, one of them one way, and a pause, all longer than the repair time. It had a lossy link, a backup,
and an old disk that came up while two other nodes were down. From the second round on, two nodes were also stopped cleanly and started beside a dead one. In the second round both clusters then had a disk replaced,
and the wide one also had a clock 5 s ahead, a disk with 300 MB left, a third partition, and four more power cuts.

| | 263a3be, full and wide | 1b3a16b, full and wide | 0b781c1, both full |
|---|---|---|---|
| Postings that ran | 1,438,164 | 4,453,399 | 2,509,180 |
| Answers | 2,670,556 | 8,546,908 | 4,684,076 |
| Writes resent; refused or aborted; late | 1,133,051; 600,962; 28,359 | 1,467,133; 1,411,119; 51,617 | 794,132; 596,238; 20,721 |
| Removals | 2,251 | 10,511 | 5,234 |
| Breaches of durability, order, atomicity, running once, refusals, deadlines or removals | 0 | 0 | 0 |
| Demands that every group serve; those missed | 12; 6, through [a faulty script](#the-other-alarms) | 19; 0 | 16; 0 |
| `cluster wait` failed on a mended cluster | 0 | **1** | 0 |
| `status` succeeded through a group's silence | 3, [none borne out](#the-other-alarms) | **106** | 5, [none borne out](#the-other-alarms) |
| Nodes that exited unasked | 0 | **1,** twice | 0 |
| Copies that the scrubber found to differ | 0 | 0 | 0 |
| Episodes on one 8-core machine, with cuts; their postings; breaches | 74; 1,194,006; 0 | 67; 1,117,936; 0 | 37; 499,828; 0 |

Thirty of the second round's episodes stopped and started nodes beside a dead one, and every group served within 2 s. An operator's mistakes were refused or harmless: a second `init`, `destroyed` for a running disk,
a needless `recover` or `keep-copy`, and a restore over a live cluster.

**On the final node, 4b64aae, every promise that the verifier judges held.** That round was shorter: one cluster of 600 full groups, for five minutes, with 508,409 postings and 2,210 removals. It had five power cuts of every machine
and four of one, a partition and an empty disk. All six demands for service were met within 0.6 s. That commit changes only what a merge does at a damaged file, which was read and not tried.

### A paused restore undid writes

Restores had just been made resumable, and each write guarded only its first key. One restore was paused, and a second finished the job. Clients then deleted each account's first key, and debited its balance. When the first restore woke,
**it undid 14 of 60 acknowledged debits.** Since cb4d5c7 every key is guarded, and the same test undoes none, whether the pause comes during the verifying or the writing. Such a command can still put back a run of keys
that clients have wholly deleted, as [the manual](../../docs/operating/backup.md#restoring) says.

Two backups that were made under load and faults were then restored into clusters of other shapes, and every account was compared with the record. One restore, on 263a3be, was killed 25 times. The other, of 1.2 GB on 1b3a16b, was killed
six times, and met a power cut of one machine and one of all. Each held every earlier posting, each group as of one moment, and no key of its own. A restore goes on slice by slice, so runs that are each shorter than a slice make no progress.

### Compaction that only split files

A minute after the last power cut of the second round, two nodes of the full cluster stopped taking snapshots and cleaning up. Each was 28 runs behind. On one, a single merge had taken 43 thin runs, 40 MB in all, straight into a bottom of 3 GB.
Every thin file covered too much, so the merge first split them all, mostly into single keys, and made over 11,000 files.

- One node got out by itself after four minutes. For longer than that, `cluster wait` did not succeed.
- The other filled its write buffer. **Groups that it led then answered nobody for about 15 s, while `status` said that all could serve.** The verifier counted 106, of which four were read.
- That node then ran out of descriptors and exited, and did so again when it was started. Its limit was 20,000, where the unit file gives a million. It was rebuilt from an empty directory.

Since 98fa8b4 thin runs are first merged with each other, twelve at most. Given that node's own list of files, the old planner begins by splitting, and the new one leaves two runs after four small merges.
The list lacks the counts of deletions, which were assumed. Under the same faults, no node of two clusters then fell more than 9 runs behind. The fault had come in only one of two such runs, so that alone proves little. Nothing was done about `status`, which still does not see a full write buffer.

### The other alarms

In the first round the reviewer's script mistook a process that had just lost power for a live one, and so left some nodes down. Service was then demanded three times of each cluster while a node or more was missing after a cut of all power, which is
[a documented wait](../../docs/guarantees.md#the-waits). The script was mended, and the later rounds made the same demands. Three groups also seemed silent while `status` succeeded. They had been asked once or not at all in those 12 s.
Five more did in the third round, so the verifier failed both of its clusters. Four had been asked five times or fewer, and mostly at the wrong node. The fifth was not asked for 10 s, and then its leader lost power.
The rule was left as it is.

**Not checked:** latency (promise 4), TLS, S3, clones, damaged or torn blocks, a clock that is behind, growing and retiring, and a node of full size. Votes cannot be seen from outside.
