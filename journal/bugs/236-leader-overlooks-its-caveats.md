# 236. A leader that reached no client port let a move delete the last witness

**Status:** fixed.

**Found by** reading the code, in the review of [bug 194](194-move-deletes-the-last-witness.md). A developer then staged it on four real nodes.

## How it showed

The leader's copy was damaged, and an unchecked snapshot had passed that on. The third node was down, and was retired while a firewall closed the other two's client ports, to themselves too.
When it came back, no dispute was raised in 55 s, though it had held the only right value.

## Cause

The leader learnt of every copy's caveats by a call to a client port, even of its own. With no answer it knew of no caveat, and so of no witness to wait for.

## Fix

It also takes its own caveats from its store (`scrub/spread.rs`).

## Test

`a_last_witness_is_awaited_though_the_leader_reaches_no_client_port`, which fails without the fix. It needs root and nftables.

## Cost

Such a move waits for the witness, as it does when the ports are open. No format changed.

## Review

A tester staged it on four real nodes, and also killed and restarted both remaining members while their ports were closed. The last release ended the move, and raised no dispute.
With the fix the move waited, and the dispute was raised a second after the witness was started. With no damage the move ended 6 s after that start, with no false alarm.
It also ended at once when the ports were open again and the witness was declared destroyed. That is one run each.
