# Unfinished work

Each patch is a series of commits, for `zcat FILE | git am -3`. They are compressed since they link to pages that only they add. Neither has passed `.ci/run`, and neither is part of the product. Delete each once it is applied.

| Patch | Based on | What it holds | What it still needs |
|---|---|---|---|
| [fewer-distinct-blocks](fewer-distinct-blocks.patch.gz) | 054369ee | Five changes to the store, after which a small storm touches 14% fewer distinct blocks. | A timing, above all of its smaller files, which take five times the syncs. The tests of full disks, and its cost to reads and repair. |
| [what-grows](what-grows.patch.gz) | 33aa0e09 | Backups that store only new records (2.6% in place of 99%), pages of the map on demand in Python, moves in blocks, and the feed's memory inside `--memory`. | The whole test suite, a run against S3, and a second reader for the planner's test that it replaces. It refuses a feed that could never fit in memory, which needs an upgrade step in the changelog. |
