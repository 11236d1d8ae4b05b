# Full groups on RocksDB: balances, the lock, removals and deletions

**Status:** in use. Nothing here has been run at full size.

**Problem.** Counting by thread, with [the honest benchmark's](60-honest-full-groups.md) kind of data, showed four costs:

- After a start, 71% of postings read the disk, since a balance was loaded only when it was used.
- With 15,000 files, the poller's lookups waited up to 9 ms for RocksDB's mutex.
- Removing one group in 120 wrote 71 to 77 MiB for each.
- On a quiet node, deleted values kept their space, and a queue's head stayed slow.

Each figure below is one run on a machine with a load average of about 100, so only counts mean anything. Each pair differs by the change named, except where it says otherwise.

## Balances

They are loaded at a start, and when a copy arrives. The `postings` example ran 1,000 postings a second on 3,000 groups with 600,000 balances. Cells are 4 KiB read for each posting, the loading included.

| Seconds after the start | 0–5 | 5–10 | 10–15 | 15–20 |
|---|---|---|---|---|
| 1 GiB, before | 0.72 | 0.115 | 0.032 | 0.014 |
| 1 GiB, after | 0.90 | 0.001 | 0.003 | 0.002 |
| 128 MiB, before | 0.72 | 0.110 | 0.035 | 0.010 |
| 128 MiB, after | 1.34 | 0.096 | 0.062 | 0.047 |

Each group was written 4 times as often as on a real node, and all blocks of numbers fitted in the block cache, which flatters "before".
**With 128 MiB it got worse.** The balances there fill four fifths of their slots, so some are evicted, and their blocks have less cache than they had. That cause was not confirmed.

On three real nodes, `full-keys` ran at a two-hundredth of its size, with shorter windows. Each group had its true rate, but the memory was not scaled down. This pair differs by a whole release, and not by this change alone.

| Disk reads for each posting, on its three replicas | First 10 s after the restart | Next 40 s |
|---|---|---|
| 79fb89a9 | 1.79 | 0.442 |
| Now | 0.008 | 0.004 |

*The cache of numbers had two generations,* and forgot the older when the newer was full. So it was sure to keep only half of what its memory held, and was capped at 29 million, of a full node's 48.
Doubling it would have taken 3.3 GB. It is now set-associative, with 16 ways and 24 bytes a slot, and may take a third of the store's cache.
A flat third would have left a full node of 8 GiB too little for its filters, so beyond 800 MiB the first 5 GiB go to those.

*The loader must not cache a stale value.* It takes the stripe's lock for each key, and skips one that the buffer has. It starts a new iterator if the buffer has let go of a flush meanwhile.
One iterator for each copy would have been simpler, but costs a seek in every run, 240,000 times.

## The lock

The first plan was to keep the list of files from RocksDB's events, so that our listing would not hold the mutex. That leaves every other holder, such as a compaction that checks its inputs.
So workers now look in a version that the store holds, and take no lock of RocksDB's. The listing reads the same version. The price is a third file that uses RocksDB's inner classes.

Two threads looked up a cached key during the same 100 flushes, in a store of 11,115 files. The listing was the new one for both.

| | Lookups | That slept | For over 1 ms | Longest |
|---|---|---|---|---|
| Through `DB::Get` | 22,293 | 897 | 125 | 18.6 ms |
| In the held version | 25,773 | 18 | 0 | 0.26 ms |

So the first plan alone would not have been enough. A version must be released as an iterator's is: the plainer call does not look for files to delete.

## Removals

A removed copy *lingers* unless its purge writes at most twice what it frees, and 16 MiB. Merges drop its keys meanwhile. A file that was written later is known to be clean, by its number.
The `postings` example removed 10 of 1,200 groups of 0.6 MiB, from a store with files of about 5 MB. The second build also had the change to the lock.

| For each removal | Read | Written | CPU |
|---|---|---|---|
| Before | 21.5 MiB | 19.9 MiB | 193 ms |
| After, until it is purged | 1.0 MiB | 0.03 MiB | 27 ms |

**This puts the cost off, and removes it only if merges come first.** On a node that is seldom written, the purge after three days costs what it did, though once for all removals of those days.
That merges do come first on a busy node is reasoned from a turnover of 30 hours, and was not measured.

- *Rewriting each file that is half dead* was the other rule. The list of files gives only a range of copies' numbers, which has wide gaps, so it cannot tell a file's dead share.
- *`cleanups_pending` leaves lingering copies out.* Otherwise its alert would fire for days.
- *Placement counts the files' bytes.* Dead ones would have it move replicas and refuse accounts in vain, so nothing lingers on a disk that is 60% full.
- A copy that a snapshot has replaced is still purged at once, since a full disk may be waiting for that.

## Deletions

Both faults were of a quiet node. A thousand deletions never filled the buffer, so no merge saw them. Now one calls for a flush within 30 s.
And a flush of deletions with nothing beneath it landed at the bottom, where only a full disk had it rewritten. Now a third of deletions is enough.

| | Before, as reported | After |
|---|---|---|
| 60 MB of values, all deleted | Over half was left after three minutes | 0 MB |
| The first job of a queue that has had 200,000, after a minute's rest | Over five times that of a new queue | The same: 2.7 ms |

Dropping a deletion at the flush, if the filters say that its key is in no file, would help a queue in a large store too. It was not built, since one bad bit in a filter would then bring a value back.

## Not done

[The sieve](75-sieve.md) has since dealt with all of these.

- Deletions above a large run stay until a merge takes them down. So a busy queue on a full node is still slow.
- The planner takes a deletion to hide an average entry, and an overwrite to hide its own size. Large values that small ones replace, or a few among many small ones, keep their space until room is short or a merge comes.
- Filters keep their 16 bits. Ribbon filters of 20 cut entries' reads from 0.31% to 0.12% in an earlier trial, but cost the poller CPU, and a full node of 8 GiB has no room for them.
- A large copy's filters are loaded only in part.
