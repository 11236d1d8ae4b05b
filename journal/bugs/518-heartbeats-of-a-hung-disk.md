# 518. One node's hung disk hung backups, exports and listings

**Status:** fixed. The tests are `cuts_and_listings_end_though_the_reads_of_one_node_hang` and `heartbeats_go_on_while_reads_are_slow_and_stop_while_one_hangs`.

**Found by:** an independent test of the store.

## How it showed

With reads hanging on one node of three, `backup`, `export`, `trial-balance` and `accounts` neither ended nor failed, while every group served.

## Cause

A call's heartbeats stopped only if its own task was blocked. But it also waits for other tasks: the one that freezes a copy, those that confirm membership, and other calls that hold the turns to freeze or to pack. Any of those can hang in a read. The read of a frozen copy's head was not watched either, so it did not show the store as stalled.

## Fix

No heartbeat is sent until every read that the node had under way at the last one has ended. So the caller's own timeout judges the disk, whichever task waits for it, and the caller goes on with another copy. Freezing is watched like any other read.

A limit on freezing alone would have left the other waits. Refusing calls while the store is stalled would also have refused a store that only cannot flush.

The other heartbeats were read. The feed's carries its watermark, and each call behind it has a timeout that no read can block. `InspectCopy` ends after ten minutes without a record.

## Cost

While any read hangs on a node, a call there that has nothing to send for a whole timeout goes to another node, though it might have got on.
