# 266. A backup with a long timeout never asked the surviving copy

**Status:** fixed.

**Found by:** a tester of the operator's tools.

## How it showed

After `recover`, the map still listed two silent nodes for a group. `backup --timeout 12s` failed in 2 runs of 2, and again for a second reader. The default timeout worked.

## Cause

A node that had failed was avoided for a fixed 10 s. With a longer timeout, the first silent node was preferred again when the second had failed.

## Fix

It is avoided for two timeouts, and at least 10 s (`backup/src/reader.rs`). `export` shares this.

## Test

`an_export_with_a_long_timeout_gets_past_two_silent_nodes_to_the_survivor` stages it on real nodes, and fails without the fix.
`a_silent_node_is_still_avoided_when_the_next_has_timed_out` checks the rule.

## Cost

With a timeout over 5 s, a node that has failed once is passed over for longer. Nothing changes at the default.

A backup beside silent nodes is still slow. One of 12 groups took 82 s at the default timeout, before this change.
