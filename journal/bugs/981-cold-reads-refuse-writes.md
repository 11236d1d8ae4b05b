# 981. A cold read got its group's writes refused

**Status:** fixed. Nothing was lost, and no answer was wrong.

**Found by:** adding up the refusals in [a wave on full groups](../380-the-wave-on-full-groups.md#which-rule-refused-the-quiet-writes). The gateway's limits left 1,300 `BUSY` a second unexplained, while 1,400 quiet writes a second were missed.

## Cause

While the apply pool is backed up, a leader refuses requests that are likely to need it. One flag in each group said so, and both reads and writes set it.
So a statement that read the disk got the group's writes refused, though those need only memory. A refused write did not clear the flag, so the refusals went on until one was let through.

## Fix

Reads and writes are predicted apart (`replica/member/write/pool_use.rs`). Writes count as cold only after two in a row, since a filter's mistake makes single ones cold. One that is merely queued behind a read does not count.
The tests are `cold_reads_get_further_reads_refused_but_no_write` and `writes_are_refused_after_two_cold_ones_and_not_after_one`.

## Cost

A flood of cold writes gets two into each group before any is refused, where it got one. That was not timed. A write still waits for a cold read of its own group that came before it.
