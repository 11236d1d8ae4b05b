# Power cuts under payments

**The question,** written before any run. The log, the write buffer and the migration are new since [the last real power cuts](../checks/power-loss.md). The cuts that one machine can make
keep whatever ext4 had handed to its loop device. Do the three survive machines that lose all that was not synced, under payments?

**The target.** Fifty cuts, some of every node at once, with nothing acknowledged lost and the books balanced, by [the verifier's](../../crates/lab/verifier/README.md) record.
Some must fall in the migration of directories of formats 5 and 8, and some in flushes, merges and moves.

**The least that can tell.** Five nodes, so that replicas can move, and one machine for the verifier. That is needed once for each of the three formats.
