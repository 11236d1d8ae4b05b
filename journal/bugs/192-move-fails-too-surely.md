# 192. `move` could exit 1 while an earlier copy of it was pending

**Status:** fixed.

**Found by:** a tester of the operator's tools.

## How it showed

A scripted node left the first call's outcome open, and refused the second. The command exited 1, as if the move could no longer happen. It was not staged on real nodes.

## Cause

It asks node after node, and went by the last answer alone.

## Fix

A refusal exits 4 if an earlier call got no final answer and no node has taken the move, as for other changes to the cluster.

## Test

`a_refusal_after_a_copy_that_got_no_answer_leaves_the_outcome_unknown` fails without the fix.

## Cost

Some moves that will never happen exit 4.

## Review

Read. On real nodes, four first calls that were refused exited 1, and two moves off a node under repair exited 0. A call without an answer was not staged there.
