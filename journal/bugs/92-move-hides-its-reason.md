# 92. `move` asked again for a move that had been called off

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

It was read in the code. When a move's target was lost, the command would not end with that reason, but with the refusal of its own repeat.

## Cause

The node says so with `ABORTED`, which the command took for a passing error.

## Fix

That code ends the command, with the node's message.

## Test

`a_move_that_was_called_off_is_not_asked_for_again`, which checks only how the code is classed, and the one in the review.

## Cost

None.

## Review

`a_move_whose_target_is_lost_ends_with_that_reason` runs the command against a scripted node. Without the fix it ends with the refusal of its repeat. No other call of a node answers `ABORTED`.
A move that is called off between two of the command's calls still ends with that refusal, which names calling off as one of its two causes.
