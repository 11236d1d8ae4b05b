# 280. One full disk deleted history on all copies

**Status:** fixed. The tests are `one_full_disk_costs_no_history_and_a_delete_there_leaves_its_change` and `a_full_disk_expires_nothing_until_the_setting_is_shortened`.

**Found by:** an independent test of transactions and history. The manual admitted it.

## How it showed

Another program filled one disk of four for 30 s. Ten of twelve accounts lost their history, despite `history keep 30d`.

## Cause

[By design](../98-expiry.md#room), a node that was short of room had its groups expire plain changes early, and a large delete there left no change.

## Fix

Both rules are gone. No node asks another to expire, and no leader marks an entry as short of room. Such an entry from 0.3.0 still applies as it did. The refusal names `history expire` and `history keep`.

## Cost

Overwritten and deleted values take room for all of `history keep`, so a disk may fill that did not before. A delete that is too large for what is left of a full disk gets `BUSY`, and must be split. A node of 0.3.0 keeps the old rules in the groups that it leads.
