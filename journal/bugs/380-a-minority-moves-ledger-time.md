# 380. Two wrong clocks of five moved ledger time for good

**Status:** fixed, for large clusters only from cluster version 10 on. The test is `two_of_five_that_start_a_year_ahead_and_hear_each_other_first_leave_ledger_time_alone`, with its neighbours in `staged/ledger_time.rs`. For those it is `clocks_that_are_most_of_one_neighbourhood_but_few_in_the_cluster_leave_ledger_time_alone`.

**Found by:** an independent test of the fixes of ledger time.

## How it showed

The two nodes of one zone restarted a year ahead, while three ran on with right clocks. All later payments were dated a year ahead, so statements through the present lacked them.

## Cause

[The fix of 281](281-one-clock-moves-ledger-time.md) counted only the clocks that were measured so far. The two heard each other first, and were two of two.
So were two whose clocks stepped while they were cut off for over a minute.

## Fix

A node's [present](../144-the-present.md) takes most of its own and its neighbours' clocks, heard or not. A leader without one refuses writes.
A first attempt, 9bf094ad, lacked that refusal, and was undone since a new cluster could date writes in 1970. The simulator now checks every write's date against the true time.

## Cost

Writes can be refused for 5 s after a start. That is only while half of a node's neighbours are down and the rest have just started too. No format changes.

## In a large cluster

Clocks that were most of one neighbourhood were still believed there, and ledger time spread from that node to all. An independent test of the fixes showed it with one zone of three a year ahead, on 18 nodes of which one was down. 0.3.0 has it too.
A node now [counts clocks beyond its neighbours](../149-one-interval.md#whose-clocks). That takes two new notes, and up to 64 more connections while a clock is wrong or all nodes start. After such a start, writes wait for half of those nodes, or for 5 s in which no further one is heard.

## Statements

A leader without a present still makes entries that date no write. In seed 203000615 a statement of a new group gave such an entry's time, which no request may name.
It now waits for a later entry, or gets `BUSY` while there is no time of day. The test is `the_seed_in_which_a_statement_comes_before_the_first_present_holds`.
