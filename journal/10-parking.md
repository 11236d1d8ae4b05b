# What an idle replica costs

**Status:** in use, though a member now [parks in place](191-parking-in-place.md). Entries that do not fit in memory now [go to disk](13-catch-up.md) before a snapshot is needed.

**Problem.** A node has 240,000 replicas, and at 20,000 replica-writes a second nearly all are idle at any moment. It must
stay within 2 GiB, and use under 2% of a core when nothing happens. A resident raft-rs group takes 2 KB, and 7 to 10 after a burst.

**Parking.** Between writes the library's state is dropped. What remains is the term, the vote, the membership, what each
follower holds, and the entries that someone still lacks. Waking rebuilds the rest, or [resets a spare](investigations/cpu-of-a-write.md), in microseconds and sends nothing, so a
parked leader is still the leader. That is safe only because nothing rests on time: reads ask a majority, and elections
follow from [liveness between nodes](02-liveness.md). The resident design was not built. With parking a node under the storm
holds about 0.9 GiB, RocksDB included. Parking and waking are about 2% of a CPU profile.

What must survive parking is held by the tests in `replica/tests/group/traps.rs`. The least obvious is the counter of read
rounds: if it restarted on waking, an old answer could confirm a new read.

**Entries stay in memory, not in the log.** The [log](09-log-stream.md) is never read while a node runs, so a worker never
waits for a disk to serve a laggard. The price is a budget: 48 MiB for a group and 384 MiB for a node, beyond which the
laggard gets a snapshot.

**What that missed.** An [independent check](checks/independent-check.md) found that a hot group of 300 MB never caught up. It wrote
more than 48 MiB while its snapshot travelled, so the follower needed another on arrival: 11 snapshots in 110 s, until the
load stopped. The options were to keep more entries, which only moves the limit, or to slow the group. Slowing it during
every snapshot would punish the small groups that never needed it. So the leader learns: when a snapshot arrives too late, it
holds the group to half the rate that would have fitted, until the follower is nearly level. That costs one wasted transfer.

**The seal.** With no heartbeats in a group, a follower may never learn that joint consensus has ended, and may still wait for
the removed replica's vote. So a move commits one more entry after it, and is reported only then. A majority of the new
voters then provably knows that the old one is not needed.
