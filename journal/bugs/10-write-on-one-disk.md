# 10. A revived group acknowledged writes on one disk

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

Writes that arrived during the revival, or just after a restart of the survivor, were acknowledged with one disk left in the cluster.

## Cause

The check was made when a request was queued, against the membership that had been applied. A turn takes its inputs before it applies anything.

## Fix

The leader makes the check where it proposes. A revival gives up the writes that were in flight, as of unknown outcome. A sole voter no longer counts as fully replicated.

## Test

`a_revived_group_takes_no_write_alone_even_in_its_first_turn_after_a_restart`. The simulator's oracle fails any write that a sole voter commits.

## Cost

None.

## Review

Its reproduction held. The random disasters of [bug 4](04-destroyed-disk-returns.md#review) wrote to every group throughout, and a second disaster lost no write that a survivor's log held.
