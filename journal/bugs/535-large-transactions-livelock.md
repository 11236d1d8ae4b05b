# 535. Transactions that delete large values kept each other from committing

**Status:** fixed. The tests are `of_transactions_whose_legs_do_not_all_fit_the_earliest_gets_every_one` and `an_intent_that_cannot_end_loses_the_right_of_way_and_its_waiters_hold_up_no_write`.

**Found by:** an independent test of the store and its limits.

## How it showed

Twelve clients each deleted 63 values of 64 kB in each of four accounts of their own, on nodes with `--memory 256MiB`. None committed in over a minute.

## Cause

Since [bug 340](340-reads-and-deletes-exceed-memory.md), every intent counts against further oversized legs. Each leg was judged alone and in no order. So each transaction got some legs, was refused another, and was undone.

## Fix

A leg that does not fit waits in its node's line (`replica/line.rs`). One transaction at a time has the right of way there, and its legs are taken whatever other intents there are. It keeps that until its intents end, or for 10 s.
The earliest deadline is next. A leg waits 1 s behind an earlier transaction and otherwise 2 s, which breaks deadlocks between nodes. One that is resent unchanged comes to be the earliest everywhere.
Clients that resend with new deadlines get through by the order of the line, which is likely and not certain.

The reproduction is of that kind. All twelve committed within 39 s, at 164 MiB, on a crowded machine. 38 attempts ended `OUTCOME_UNKNOWN`, which was not traced.

These were weighed, and not built:

| Option | Why not |
|---|---|
| Refuse a later transaction at once | Each freed node goes to a newcomer that the other nodes have just refused. |
| Hold the leg at its gate | Each try is an entry that reads all its values. |
| Count no intents, and pace the commits | A follower cannot tell a large commit from a small one in the same group. |

## Cost

Such a leg gets `BUSY` after a second or two, and no longer at once. Legs over 256 KiB share a quarter of the memory for entries, and no longer at least 24 MiB.
Beyond that, a follower may hold the intents of one transaction for each node that it follows. That was measured only with three nodes. A quiet write has a few more branches. No format changes.

Its fields took a calm posting to 13,242 bytes allocated, over the ceiling of 13,000. A group's queue now starts with room for one request in place of four, which gives 12,714.
