# 881. On a node that is short of memory, a wave of moves evicts the filters, and most quiet writes are refused

**Status:** open. Nothing is lost, and no answer is wrong. It has no test of its own.

**Found by:** `storm-full` on [six virtual machines](../investigations/separate-machines-0.4.md#full-groups-on-six-machines), with 16 GB of files and `--memory 768MiB` on each node. Two waves served 31 and 44% of the quiet writes, and did not end. With 1,536 MiB one served 97.5%.

## Cause

The filters fit only by [borrowing memory](../290-lending-memory.md). A wave makes the process grow, so the loan is called in. Every posting then asks RocksDB, whose indexes are not cached either.
That takes the cores and slows the moves, so the overload sustains itself. `quillmark_state_missing_filter_bytes` shows it.

## What could be tried

- Find what takes 60 to 100 MB during a wave, and bound it by what the filters leave.
- Choose the filters' strength by the store's own share, without the loan. By calculation that saves about 30 MB of the 60 to 90 that were missing.
- Lending nearer to the limit was rejected. It would help only nodes under 2 GiB, and leaves less room to keep within `--memory` in a flood.
