# Unfinished work

The patch is a series of commits, for `zcat FILE | git am -3`. It has not passed `.ci/run`, and is not part of the product.

| Patch | Based on | What it holds | What it still needs |
|---|---|---|---|
| [small-steps](small-steps.patch.gz) | 99744f9a, with the changes of entries 269 and 270 | [Small steps for merges](../268-small-steps.md), and a flush that stops giving way when the log has no spare file | A gain in time, which [two storms](../410-fewer-bytes-in-a-storm.md) did not show. The tests of full disks. |
