# Power cuts under payments

**The question,** written before any run. The log, the write buffer and the migration are new since [the last real power cuts](../checks/power-loss.md). The cuts that one machine can make
keep whatever ext4 had handed to its loop device. Do the three survive machines that lose all that was not synced, under payments?

**The target.** Fifty cuts, some of every node at once, with nothing acknowledged lost and the books balanced, by [the verifier's](../../crates/lab/verifier/README.md) record.
Some must fall in the migration of directories of formats 5 and 8, and some in flushes, merges and moves.

**The least that can tell.** Five nodes, so that replicas can move, and one machine for the verifier. That is needed once for each of the three formats.

## The answer

**Nothing acknowledged was lost, no answer was wrong, and the books balanced,** through 58 cuts of each of three clusters. Twenty-two were of all five nodes, and the others of one, two or three.
**One promise was broken once, and that is not explained:** `status` kept succeeding while a group answered nobody.

| Directories written by | This build | 79fb89a9, format 8 | 7c70588, format 5 |
|---|---|---|---|
| Cuts with payments under way | 58 | 46 | 54 |
| Postings that ran | 2,120,879 | 1,990,572 | 2,250,263 |
| Payments acknowledged | 168,369 | 137,257 | 144,159 |
| Payments of unknown outcome that ran; that did not | 1,059; 12,122 | 1,150; 11,249 | 1,725; 9,572 |
| Trial balances | 1,111 | 834 | 944 |
| Removals acknowledged | 5,030 | 5,060 | 5,490 |
| Longest outage of a group, s | 20 | 87 | 36 |
| Promises broken | None | **One, of `Commands`** | None |

No node exited by itself or logged an error. The counts cover about 25 minutes, of which nine had cuts. The two longer outages match the time for which cuts held up the migrations.

## The method

This was one run, of 803e8126 with thin link-time optimization, on virtual machines of 4 cores. Each cluster had 2,000 groups. Each start drew a delay of 0, 1 or 4 ms for the log's syncs.

    quillmark node --cluster cluster.toml --id N --data DIR --insecure --repair-after 15s --workers 4 --memory 700MiB
    quillmark-verifier record record.jsonl --address ... --used-groups 400 --full-groups 300 --hot-groups 3 \
        --groups-per-move 10 --payment-rate 200 --settle-timeout 240s

The first cut ended the old builds, under load and amid moves. Eleven more of every node followed, 4 to 9 s apart, and then 46 that were 6 to 14 s apart. Nodes were started again a second after each.
One record spans both builds. The old ones have no payments, so [a patch](power-cuts-late-payments.patch) had the verifier begin those once the new build served.

A script beside each node watched its open files, and at times stopped it in a chosen state until the cut came. It also wrote a file that it never synced, whose last write was gone after all 504 restarts.

| What the node was doing at the cut | Restarts |
|---|---|
| Opening an old directory | 10 |
| Copying its log | 11 |
| Between the new identity and the old log's deletion | 8 |
| Flushing | 23 |
| Writing a file to ingest, with no helper of a flush running: mostly moves | 23 |
| Merging, by a table that was just written and not yet open for reading. This may overcount. | 241 |

## The broken promise

In the cluster from format 8, ten minutes after its migration, group 1270 answered nobody for 19.2 s. That began with a cut of three nodes, 9 s after another of the same three, and all five were cut 12 s into it.
Every `status` in some 10 s of it succeeded. The group then served again unaided, and its three copies agreed in the end. No log names it.

It was asked less than once a second, and the verifier's notes warn that such a group can seem silent. But at least 20 attempts went unanswered, so a real stall that `status` misses is not ruled out.
A search of the 2.4 GB record timed out, and the machine was released before that was noticed. So the record is lost, and the run was not repeated.

## Limits

These disks tear no block of 4 KiB, and any sync saves every create and rename, so a missing sync of a directory would not show. Whether a cut fell during a group's adoption was not recorded.
