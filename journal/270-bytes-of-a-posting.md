# What a posting costs in a flush

**Status:** weak compression is in use, and the rest is not built. The counts are from [the small storm](268-small-steps.md). [Entry 410](410-fewer-bytes-in-a-storm.md) has the timings.

## Where the bytes go

These are the flushes of about 1.6 million postings of single replicas, of which over half were hot.

| Table | MB | Bytes for each | What they are |
|---|---|---|---|
| Entries | 388 | 243 | A random value of 200 bytes, and a key of 30 |
| History | 145 | 90 | The key in a page, with the request's id, and the key again in a preimage |
| Heads | 49 | 30 | One for each group that a flush has met |
| Outcomes | 32 | 20 | Those of the last second before each flush |
| Numbers | 11 | 7 | |

No value is stored twice. The key is stored three times.

## Weak compression is kept

RocksDB stores a block raw unless compressing it saves an eighth. A block of entries saves about a twentieth, so it was compressed and then stored raw. The least saving is now a fiftieth.

A flush of entries writes 0.939 bytes for each that it is given, in place of 0.959, which is **2% less.** With few hot writes it was 0.935 in place of 0.98, which is **5% less.** Incoming copies' entries take 3% less.
Writing costs no more. **Each such block that is read must now be decompressed,** by lookups, merges and outgoing copies. That is mostly a copy of 8 KiB. Every release could already read such blocks.

## Considered, and left

| Option | Gain | Why not |
|---|---|---|
| No acceleration of LZ4 for history | About 7% of history's flushes, or under 2% of all | It doubles LZ4's time in a flush. |
| A hash of the key in each preimage | About 24 bytes, by [an earlier estimate](68-history.md) | It changes the sums, and cuts read preimages in the order of their keys. |
| Leave out outcomes that will expire before the flush ends | At most 5% | A start replays the log from the flush's moment, and needs the outcomes that were then alive. Those that are set and deleted within one flush are left out already. |
