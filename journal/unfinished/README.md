# Unfinished work

Each patch is a series of commits, for `zcat FILE | git am -3`. They are compressed since they link to pages that only they add. Neither has passed `.ci/run`, and neither is part of the product. Delete each once it is applied.

| Patch | Based on | What it holds | What it still needs |
|---|---|---|---|
| [fewer-distinct-blocks](fewer-distinct-blocks.patch.gz) | 054369ee | Five changes to the store, after which a small storm touches 14% fewer distinct blocks. | A timing, above all of its smaller files, which take five times the syncs. The tests of full disks, and its cost to reads and repair. |
