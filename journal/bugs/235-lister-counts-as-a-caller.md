# 235. An unreachable node that had listed accounts took its groups back now and then

**Status:** fixed.

**Found by** reading the code, with [bug 216](216-scrubber-counts-as-a-caller.md). A developer then staged it on three real nodes.

## How it showed

A node listed accounts, its client port was closed to the others, and it handed over. It led again 57 s later, with the port still closed. No answer was wrong.

## Cause

It keeps a client for listings, which asks a random node for its status every 30 s, and for its map if that is newer. When it asked its own node, that counted as a call.

## Fix

`GetStatus` and `GetMap` no longer count (`gateway/strangers.rs`). Requests, probes and all other calls that name the cluster still do.

## Test

`such_a_leader_hands_over_though_it_is_asked_for_its_status_and_map`, which fails without the fix. It makes those calls itself, and often. In the staging, the node then did not lead again in 200 s.

## Cost

If all that complained have restarted, an idle client no longer has the node take its groups back. No format changed.

## Review

A tester staged the cost, on five real nodes. The node handed over, all others were restarted in turn, and its port was opened. With no requests, it still led nothing 5 s later.
`cluster wait` then succeeded in 3 s, and the node had its groups back. The listing itself was not staged again.
