# 380. Two wrong clocks of five moved ledger time for good

**Status:** open, since its fix was undone. The expected failure is `two_of_five_that_start_a_year_ahead_and_hear_each_other_first_leave_ledger_time_alone`, with its neighbours in `staged/ledger_time.rs`.

**Found by:** an independent test of the fixes of ledger time.

## How it showed

The two nodes of one zone restarted a year ahead, while three ran on with right clocks. All later payments were dated a year ahead, so statements through the present lacked them.

## Cause

[The fix of 281](281-one-clock-moves-ledger-time.md) counted only the clocks that were measured so far. The two heard each other first, and were two of two.
So were two whose clocks stepped while they were cut off for over a minute.

## Fix

9bf094ad tried what follows, and was undone. With it, a new cluster of five or more nodes could date its first writes in 1970, with no fault, so that their plain changes
were due to expire at once. Seeds 200000172 and 200000210 showed that. The next attempt must hold writes back while a node has no present.

Clocks that are not heard count too, unless their disks are destroyed (`clocks/unheard.rs`). It takes half of a node's own and all its neighbours' clocks to go beyond
the time that a majority last agreed on. That time goes on by the monotonic clock, so a node keeps its present when others fail.

A new boot has no such time, and a cluster with nodes down needs a present. So it makes do with the clocks that it hears 5 s after the metadata group has answered it,
or after a minute beside another replica of a data group. With neither it can serve nothing, and waits for good. That covers a zone which is cut off.

A first version still failed in 2 of 14 restarts behind a cut. A fenced node loses its seat in the metadata group, and with that a neighbour, so two were enough again.
Now only a majority lifts the limit: see `a_time_that_two_of_five_agreed_on_is_not_followed_once_a_node_has_fewer_neighbours`.

## Cost

None at present. With that attempt: A node that starts, and hears fewer than half of its neighbours, has no present for 5 s, or for a minute if the metadata group does not answer or its disk is new.
Meanwhile it dates writes by the latest time that it has heard. Nodes with up to three neighbours, and all formats, are as they were.

## What is left

- Two nodes that share a group start ahead alike, and hear nobody else for over a minute. They see just what two nodes see that return first from a long outage.
  The expected failure is `they_do_so_even_if_they_share_a_group_and_hear_nobody_else_for_over_a_minute`.
- Nodes start ahead alike while so many others are down that they are most of those that run. Or they are half of some node's neighbourhood, though less of the cluster.

Waiting for good for most of the cluster would close both. But right clocks would then date every write before the outage, for as long as the others stayed down.
