# 129. A restarted node waits for an absent one, though it was owed a mark

**Status:** open.

## How it showed

In seed 198519 of the simulator, a node was restarted while another was away. It should have had [the mark](../../docs/guarantees.md) that lets it do without that one, and yet some of its replicas waited. That costs service only.

## Cause

Not known.

## Fix

Not tried yet.

## Test

`a_restarted_node_that_was_owed_a_mark_does_not_wait` in `sim/tests/open_bugs.rs`, which is expected to fail.

## Cost

None yet.
