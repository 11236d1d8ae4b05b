# 670. A balance that was imported or restored made its first posting read three disks

**Status:** fixed. The tests are `only_an_integer_as_an_add_would_write_it_is_put_among_the_numbers`, `a_restored_balance_is_among_the_numbers_and_its_load_can_be_repeated` and `the_scrubber_has_a_number_that_was_put_moved_to_where_it_stays_in_memory`.

**Found by:** a benchmark on full groups whose balances were opened by `Put`.

## How it showed

With more data than memory, five nodes served 3.5% of their quiet writes.

## Cause

Only `Add` stored a key where it stays in memory.

## Fix

`Put` and a restore store a balance there too, and the scrubber has the older ones moved: see [the journal](../181-hot-balances.md).

## Cost

Such balances now take memory from the start. After an upgrade, the old ones take one entry for each 64, within a day.
