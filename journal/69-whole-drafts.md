# A write buffer that takes drafts whole

**Status:** in use. It replaces [the buffer of small hash tables](investigations/cpu-of-a-write.md), which 79fb89a9 has.

**Problem.** The store's calls cost about 36 µs of a calm write, over three replicas, and were about to run on the poller. A posting took six locks, encoded and allocated each key,
and updated a hash table three times, the cache of numbers, and a map of progress. A freeze held all 1,021 stripes at once, on a thread of low priority.

**The roofline.** A quiet group's memory is always cold, and on this virtual machine a wait for it takes 0.2 to 0.5 µs. A posting must wait for its group, for the filters and for its balance, and must write ten new lines.
With about 0.5 µs of computing, that is 1.5 to 2 µs a replica.

## The design

| Part | Why |
|---|---|
| A draft and its head are copied to the end of the stripe's chunk, and linked to the group's last write. | One lock, and nothing to search or sort. |
| A group's slot has its progress, and for each layer its last write and a filter of 320 bits. | A missing key, a write and the checkpointer all look in one place, which a worker can ask for ahead. |
| Beyond 48 changes a group gets a hash table, and sorted runs for scans. | A hot account has half a million keys in the buffer. |
| The cache of numbers lies beneath the buffer, and the flush sets it. Each number has two sets to choose from. | A write takes no second lock. At nine tenths full it loses under 0.1%, and a slot takes 20 bytes in place of 24. |
| A freeze raises a count, and then visits the stripes one by one. A writer that comes first freezes its own. | A crash still keeps a prefix: a write that saw the old count can follow only writes that saw it too. |
| Chunks are used again, and the flusher touches new ones beforehand. | No page faults on the poller. This was not timed by itself. |
| `try_write` and `get_cached` spin for a few microseconds at most, and then give up. | A stripe's holder may have lost its core. |

The head is still encoded for each write, into memory that is used again. That is about 0.1 µs. Keeping it decoded would touch four more cold lines.

**The price** is that an overwritten value keeps its memory until the flush, so a load that overwrites flushes more often. The slots take about 200 bytes a group, where the map of progress took 70.

## Figures

`postings bare` makes a posting's calls on one thread, with 16 accounts a group, and checks every answer. Its figure includes about 0.3 µs for making the posting up.
The machine had a load of 40 to 80 on 32 cores. Pairs ran side by side, unless the row says otherwise.

| µs a posting, on one replica | Without | With |
|---|---|---|
| **All of this, and the files' filters in memory:** 240,000 groups, 50,000 a second, three runs | 8.4, 9.4, 9.5 | 2.7, 2.9, 2.7 |
| The same for one group, in drafts of 64, at 250,000 a second | 2.0, 2.0, 1.8 | 1.1, 1.1, 1.0 |
| The same for 5,000 groups at 120,000 a second, so that all have hash tables | 5.8 | 5.1 |
| The buffer and the cache alone, as fast as they go, one run after the other | 10.0 | 6.9 |
| Asking for eight groups' slots and chunks before their turns | 4.1, in another pair | 2.9 to 3.4 |
| Asking for both sets of a number, or a whole write, at once, and a slot in one step | 5.1 | 4.1 |
| A filter of 320 bits and 48 changes, in place of 64 and 24: 36,000 groups | 4.1, 4.0 | 3.0, 3.2 |
| The same with 240,000 groups | 2.5, 2.6 | 2.7, 2.5 |

On three real nodes, lookups in RocksDB fell from 4.7 a write to 0.02. That gain is the filters'.

**Groups that are neither quiet nor hot gain little.** Their hash tables are cold, and each search of one waits for memory three to six times in a row.

## What failed

- **Asking for the balance before probing the filters,** so that the two waits overlap: 2.64, 2.54 and 2.70 µs, against 2.68, 2.53 and 2.66. [The patch](69-early-balance.patch) turns it on with `--overwrite`.
- **Huge pages.** The prefetch instructions themselves stood out in the profile, so page tables were blamed. With nearly all the heap in huge pages the calls took 2.7, 2.7 and 2.6 µs, against 2.9, 2.4 and 2.2.
- **Asking only for a set's tags** saved 0.04 µs on the worker, and cost the flush 0.13.
- **A wrong guess:** at 300,000 a second, 9% of calls gave up, and new files' filters were blamed. Reading those sooner changed nothing. The buffer was full, because [the flush](70-flush.md) was behind.
