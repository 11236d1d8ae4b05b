# 301. Cuts and the feed succeeded on half a restored ledger

**Status:** fixed. The test is `half_a_restored_ledger_gives_no_cut_and_no_feed_and_an_earlier_cursor_is_void`.

**Found by:** a review of the design, and an independent test of backups.

## How it showed

After a restore was killed, `export`, `trial-balance` and `changes` exited 0 with part of the ledger. A consumer that had begun earlier never got the loaded changes.

## Cause

Only `backup` looked for the restore's bookmark. The nodes knew nothing of it.

## Fix

Nodes refuse cuts and streams while their map shows an unfinished restore. Its beginning and its end both void the cursors. Each group of a cut comes with the count of those edits, so a cut that spans a whole restore fails too. See [the design](../136-facts-in-the-map.md).

## Cost

A cluster whose restore cannot be finished gives no cut and no feed, even if its bookmark is deleted. Its accounts can still be listed and read.
