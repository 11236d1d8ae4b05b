# 290. Filters and indexes borrow the memory that is not in use

**Status:** in use.

## The problem

The first `storm-full` of 0.4 (8ab7dc04, on an idle machine with 32 cores) never reached its first window in 13 minutes. Filling took about 7. Ageing, which deletes cold keys,
slowed from 20,000 entries a second to 8,000. Each node then held 450 MiB of its 1 GiB, so the limit was not the trouble.

`--memory` is divided so that all shares fit even if all are full at once. Of a node's 768 MiB, that leaves the store's cache 130. Three million balances take about 80, and the filters of its keys
would take an estimated 75. So some filters stayed on the disk, and the block cache was left with about 3 MiB, too little for any index. A posting then reads a filter from the disk for
each run that lacks one, on all three replicas, only to learn that its key is new. Meanwhile the shares for connections, replies, backups and the feed lay empty.

## Options

| Option | Verdict |
|---|---|
| Cut the other shares | Not built. Each is what its part needs in a flood of its own kind. |
| Let the whole cache follow the free memory | Not built. Every node would sit at its limit, mostly for blocks that are read once. |
| Keep the page cache for it | Direct I/O is what keeps merges out of the log's way (entry 43). |
| **Lend only what filters and indexes lack, and call it in as the process grows** | Built. A store that fits its share behaves as before. |

The loan follows the resident size, ten times a second. It may take half of the margin at which a node begins to return freed pages, and holds still within a band, since a filter that is given up must be read again.
Balances never give memory back, so they stay within the store's own share. With filters on loan they may have seven eighths of it, in place of five. By calculation a node of 16 GiB then holds 260 million, in place of 190.

## What it gains

Three nodes held 200 full groups of 1,000 accounts, with a cache of 9 MiB, which is `storm-full`'s in proportion. They shared four cores of a crowded machine, so trust the counts. These are single runs of one build.

| | No loan | With it |
|---|---|---|
| Filters that were not in memory, MB | 3.5 of 7.2 | 0 of 14.1 |
| Block cache, MB, beside 6.6 of indexes | 0.9 | 11.7 |
| Ageing, s | 123 | 48 |
| Reads of the disk for a posting, on three replicas | 6.8 | 0.00 |
| Quiet p50 and p99 at 2,000 a second, ms | 16, 86 | 3.4, 8.6 |

The loan was 22 MB. These nodes had far more to lend, in proportion, than those of `storm-full`, so they also chose larger filters.

## A wrong guess

A first small copy had 300 groups and all 2,000 reads a second, and refused a third of its quiet writes. That was its own fault: so few groups were each warm from their scans. But it showed the fault of [entry 292](292-probing-the-window.md).
