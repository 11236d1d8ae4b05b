# 314. A read of several idle accounts starved if others in their groups were written

**Status:** fixed. The tests are `a_read_of_idle_accounts_succeeds_and_holds_up_no_write_to_others_in_their_groups` and `a_second_look_overlooks_other_accounts_but_no_change_to_its_own_though_that_was_undone`.

**Found by:** an independent check of clients' requests against the promises.

## How it showed

With syncs of 30 ms, 2 of 51 reads of 14 accounts that nobody wrote were answered.

## Cause

The reader needed two passes with equal versions, and a version is the whole group's. The gates that it then shut opened after 100 ms, and it gave up after a second.

## Fix

A later pass asks each group whether the accounts' history has a change since the pass before. Equal values would not do, as a change may have been undone.
That step needs cluster version 10. At either version the reader goes on until its deadline, and keeps the gates shut by renewing a lease.

## Cost

There is one new step, `LookAgain`, from cluster version 10 on. A read of accounts that are all being paid holds up writes to their groups: with ten such accounts, for up to 57 ms with syncs of 5 ms, 0.7 s with 50 ms and 20 s with 600 ms.

The fix holds only once every node has it. With syncs of 40 ms and 15 payers, 0 of 8 reads of their 16 accounts were answered on four nodes of 0.3.0, 0 of 8 with two of them upgraded, and 24 of 24 with all.
That is the likely reason why the roll from the last release has failed on a crowded machine, where such a read got `BUSY` for a minute.
