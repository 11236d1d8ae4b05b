# 881. On a node that is short of memory, a wave of moves evicts the filters, and most quiet writes are refused

**Status:** fixed on a small copy of the case. The six machines were not run again. Nothing was lost, and no answer was wrong.

**Found by:** `storm-full` on [six virtual machines](../investigations/separate-machines-0.4.md#full-groups-on-six-machines), with 16 GB of files and `--memory 768MiB` on each node. Two waves served 31 and 44% of the quiet writes, and did not end. With 1,536 MiB one served 97.5%.

## Cause

The filters fit only by [borrowing memory](../290-lending-memory.md). A wave makes the process grow, so the loan is called in. Every posting then asks RocksDB, whose indexes are not cached either.
That takes the cores and slows the moves, so the overload sustains itself. `quillmark_state_missing_filter_bytes` shows it.

The loan followed the resident size, which includes the pages that the allocator has freed and kept. And filters had no better claim to it than cached blocks.

## Fix

- Freed pages no longer count against the loan.
- Filters keep their part of the loan until the node is within a quarter of its margin, which is 64 MiB on a small node. Blocks still give way at half.
- The strength of new filters is chosen by the store's own share, without the loan.

In [a small wave with tight memory](../380-the-wave-on-full-groups.md#memory), 3.2 of 28 MB of filters were evicted before, and none after.
The tests are `filters_keep_their_loan_until_the_size_is_critical` and `freed_pages_call_in_no_loan`.

## Cost

A node whose filters need a loan runs nearer to `--memory`, and up to one posting in 256 reads the disk for a filter's mistake. A node whose filters do not fit even so still slows down as it did.
