# Unfinished work

The patch is a series of commits, for `zcat FILE | git am -3`. It is compressed since it links to pages that only it adds. It has not passed `.ci/run`, and is not part of the product. The store's modules have since been renamed, as [entry 359](../359-standard-words-in-storage-and-transactions.md) records.

| Patch | Based on | What it holds | What it still needs |
|---|---|---|---|
| [fewer-distinct-blocks](fewer-distinct-blocks.patch.gz) | 054369ee | Five changes to the store, after which a small storm touches 14% fewer distinct blocks. | A timing, above all of its smaller files, which take five times the syncs. The tests of full disks, and its cost to reads and repair. |
