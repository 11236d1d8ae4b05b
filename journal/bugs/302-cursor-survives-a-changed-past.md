# 302. `recover` and `mend --accept` left the feed's cursors valid

**Status:** fixed. The test is `a_revival_waits_until_the_metadata_group_has_voided_the_cursors`, beside `no_node_revives_a_group_while_the_cursors_are_good` and `accepting_a_damaged_copy_voids_the_cursors`.

**Found by:** a review of the design, and independent tests of the operator's tools.

## How it showed

A consumer had been sent a balance of 101. After a `recover` during a network fault, its next change made that 2, with no error. After `mend --accept`, a consumer held a key that the ledger lacked.

## Cause

`recover` voided the cursors by a call of its own, and went on if that failed. An acceptance voided none.

## Fix

An order to revive names the version of the map that voided the cursors, and a node refuses it without one, or on an older map. The simulator takes that path, and checks it at every revival. An acceptance is recorded in the map by its node before it begins, and the group has no feed until it has ended. A stream also ends when another node's answer shows a higher count than its own map. See [the design](../136-facts-in-the-map.md).

## Cost

A revival and an acceptance wait for the metadata group, and 0.3.0's `recover` is refused. At cluster version 9, or with no metadata group left, an acceptance voids the cursors before and after, but is not recorded between. A cursor that is made between stays valid there if the node dies first.
