# 442. A forwarded transaction blocked itself

**Status:** fixed. The tests are `a_transaction_that_comes_by_a_follower_meets_no_intent_of_its_own` and `a_transaction_that_any_node_forwards_runs_at_its_first_try`.

**Found by:** an independent test of transactions.

## How it showed

An idle cluster had syncs of 30 ms. A transaction with a `Put` in two groups went to a node that did not lead the first. Of 114 tries, 112 got `BUSY`.

## Cause

Any node that held the home began an attempt, and asked all groups at once. Its own replica then refused, and the call went on to the leader.
That attempt met the intents of the first, which outranked it, and gave way after 10 ms. Ending those took a commit. Payments that only post wasted two entries in each other group.

## Fix

A node keeps the set of groups that it leads. Unless the home is among them, it asks the others only once the home has voted. The replica still decides whether to take the request, so it can wait for an election as before.

## Cost

A transaction takes a second round if its node comes to lead the home only after it has arrived. The set takes about 15 bytes for each group that is led, and one lookup for each transaction across groups.
A leader that is deposed just then still leaves intents, once.
