# 317. A leader that could send heartbeats and no entries kept the lead

**Status:** fixed. The tests are `a_leader_whose_entries_reach_nobody_gives_way_and_stays_out_of_the_way`, `a_leader_whose_reads_reach_nobody_gives_way_though_each_client_soon_gives_up` and `a_side_link_that_is_dropped_is_dialed_afresh`.

**Found by:** an independent test of stalls and slow links.

## How it showed

With a wrong MTU, or side links that stalled at a proxy, its groups served nothing for as long as the fault lasted.

## Cause

Heartbeats prove only that the main link carries small messages, and a leader resigned only for a list of known reasons.

## Fix

A leader times the work that clients wait for. If that gets no further, it reports so, drops its side links, and then gives way. See [the design](../142-judging-by-progress.md).

## Cost

The groups stop for about 5 s, and again whenever the node tries leading while the fault lasts: after 20 s, and at last every 320 s. Each replica takes 8 more bytes. Nothing that is sent or stored has changed.
