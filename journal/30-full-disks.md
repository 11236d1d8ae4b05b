# A full disk refuses new data, and the node stays up

**Status:** in use.

**Problem.** Replicas hold the same data, so their disks fill together. On disks of 512 MiB all three nodes exited after 241 MiB had
been written, and with them went the reads and deletes that could have put things right.

**Choice.** Each node keeps a reserve for its log, its flushes and its compactions, and says in its heartbeats when only that is left.
A leader refuses `Put` and `Add` while any voter of its group says so. It does that before it proposes, because every replica must apply
what is committed, whatever room it has. A full node takes no snapshots, but for the metadata group's, without which nothing could be moved
away. If another program takes most of the reserve too, the node stops taking entries altogether, as one that is behind with applying does.

| Option | Why not |
|---|---|
| Fail the write as it is applied | Replicas have different disks, so they would give different answers. |
| Go on without a full follower | One full disk would then cost no writes. But the follower could not be sent the deletes that would empty it without the writes before them, and its group would run on two copies just when the other two disks are about to fill. |
| Refuse at the gateway | It knows its own disk only, and most of a node's data arrives as a follower. |

The price is that one full disk stops writes to all of that node's groups. So [placement acts before that](58-room.md), and the alert fires with a fifth of the disk to spare.

**A wrong guess.** I expected the reserve alone to be enough. `a_full_disk_refuses_new_data_until_some_is_deleted` gives one node 320 MiB,
and with RocksDB choosing its compactions the node still died after it had begun to refuse writes: in tiers in one run of one, and in levels
with small files in one of two. In the other, writes did not resume within 55 s. A reserve works only if no job can need more than it, which
is one reason why [the store directs its own compaction](07-state-store.md).

**Memory** is bounded in the same spirit. `--memory` is divided in `node/src/memory.rs` among entries, admitted requests, and the store's buffer
and cache. The default is three quarters of the machine's memory or the cgroup's limit, since a cgroup counts the log's pages too.
