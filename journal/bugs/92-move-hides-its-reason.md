# 92. `move` asked again for a move that had been called off

**Status:** fixed.

## How it showed

It was read in the code. When a move's target was lost, the command would not end with that reason, but with the refusal of its own repeat.

## Cause

The node says so with `ABORTED`, which the command took for a passing error.

## Fix

That code ends the command, with the node's message.

## Test

`a_move_that_was_called_off_is_not_asked_for_again`, which checks only how the code is classed.

## Cost

None.
