# A second recorder and checker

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
   [Fixed](idle-replicas.md) in 22ee3d6.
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
