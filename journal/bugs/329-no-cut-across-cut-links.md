# 329. With links cut there is no time for a cut, and a removal is never reported

**Status:** fixed. The tests are `there_is_a_cut_though_each_node_reaches_only_two_others` and `a_removal_beyond_a_cut_link_is_reported`.

**Found by:** an independent check of clients' requests against the promises, on b7620627.

## How it showed

Five nodes each reach only two neighbours. Every group serves, and there is no backup or export. And a move off one end of a cut link is carried out, but never ends at the other.

## Cause

Neither `Now` nor the question for a removal is relayed.

## Fix

Every call that a node makes of another for its own work goes through `gateway/src/node_calls`, which finds relays: see [145](../145-one-way-between-nodes.md).
A node that has had no ack of a removal on its link for half a second also asks for it by such a call, `Admin.GetRemovalAck`.

## Cost

A call to a silent node fails after about 0.5 s, where it took 0.25 s, and costs up to eight other nodes a probe each second. Links and notes are unchanged, so it works at either cluster version.
A node of 0.3.0 answers relayed calls, but relays none, and gives its ack only on a link.
