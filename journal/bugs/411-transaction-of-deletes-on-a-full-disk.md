# 411. A full disk refused a transaction that only deletes

**Status:** fixed. The tests are `a_disk_with_few_inodes_takes_no_new_data_but_takes_a_transaction_of_deletes` and `a_full_disk_takes_a_step_that_only_deletes_while_every_voter_has_headroom`.

**Found by:** [an attempt to create money](../checks/creating-money.md).

## How it showed

It got `BUSY`, though the manual says that deletes go on.

## Cause

Every step that begins work counted as adding data, whatever its legs did.

## Fix

While some disk is short of room, a leader reads the step. If its legs in that group neither put nor add, it goes on as a plain delete does.
It is still refused once any voter's headroom is nearly gone, since its intent needs another entry to end.

## Cost

None while there is room. Nothing that is sent or stored has changed.
