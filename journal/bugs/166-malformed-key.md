# 166. Reading a copy that had a malformed key crashed its node

**Status:** fixed.

**Found by:** the fifth check of the promises, on real processes.

## How it showed

With a damaged key in one copy, as bad memory could leave it, `export`, `backup` or `accounts` made that node panic. Where the copy had spread, one command stopped two nodes of three.

## Cause

The stored key was taken apart without a look at its lengths.

## Fix

The reading of that copy fails, so the command goes on to another (`ledger/contents.rs`). So does a listing that an account with the wrong hash would lead backwards. The copy is replaced when the scrubber finds it.

## Test

`a_malformed_key_fails_the_reading_of_its_copy_and_stops_no_node`.

## Cost

Such a copy cannot be exported beyond that key.

## Review

The first case now passes. On four real nodes, one or two copies of each group were given a malformed key. Before and after a crash of all nodes, `export`, `accounts` and `backup` read the sound copies,
scans were answered, and no node stopped. The backup was restored, and was equal. An export from the bad copy alone gives up after four of its timeouts, so the test takes over 20 s.

Other stored records are still taken apart unchecked: [bug 167](167-malformed-record.md).
