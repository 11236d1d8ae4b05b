# A balance stays in memory however it was written

**Status:** in use.

## The problem

Only `Add` stored a key among the numbers, which are kept in memory. A balance that an import had written by `Put` lay among the entries, so its first posting read a block on each of three replicas.
A restore stored every balance that way too. The benchmark missed this, because it filled by `Add`.

Three nodes, each with 4 GiB of data and 1 GiB of memory, were opened by `Put`. These are single runs of an experiment that changed only where `Put` stores a balance.

| | 0.3.1 | The experiment |
|---|---|---|
| Reads a second by one node's apply pool | 9,700, at the disk's limit | 640 |
| Served at a full node's rate | 47%, 11% | 100% |
| Served at 1.75 times that | 0.5% | 99.85% |

## What counts as a number

An integer, written just as `Add` would write it, is stored among the numbers if its key is `balance`, or if its group has added to that name.
A group knows those names only by a Bloom filter of 64 bits. One that adds to hundreds of names fills the filter, and every integer would then crowd the balances out of memory. So the filter is trusted only up to 16 bits.

The place of a key is part of a copy's sums, so an old entry must keep its old effect. New entries say in their heading that they follow the new rule.

## Stored balances

| Option | Verdict |
|---|---|
| Leave them until their next write | On a full node an estimated 37% would still be cold after 3.3 hours of traffic. |
| Cache them where they lie | Not built. A start would have to read all the entries to find them. |
| Move them in each store by itself | Not built. Copies would differ in their sums, at moments of their own. |
| An entry that scans a stretch of its group | Not built. Every replica would read all of the group while writes wait. |
| **The scrubber finds them, and the leader proposes a list** | Built. The scrubber reads every copy daily anyway, so finding them costs nothing. |

One entry moves up to 64 keys, and checks each again as it runs. It makes no history and no new version. It counts as adding data, so a full disk refuses it.
The same pass moves numbers that were put before anything added to their name.

## Cold reads in parallel

A group's requests run on one thread, so a batch of cold keys waited for the disk once for each. Now, once one lookup has read a file, the keys of the next requests, up to 64, are read by up to nine threads.
That only fills the caches. A test counts 2 waits in place of 100, for reads and for writes. It has not been timed on a cluster.

Reading ahead for every batch would look each key of a hot group up twice, which is why a real read must come first. A value that a conditional write would replace is not read ahead, since the write may fail.
Scans and the legs of transactions are not read ahead.

## The warning

The files count overwritten balances too, and the cache keeps those of groups that have moved away. So neither alone shows that the balances do not fit. A node warns when both say so.
