# 225. An operator's command that was refused can take effect later

**Status:** open. It is also in 670c927.

**Found by:** a tester, in the review of [bug 223](223-refused-command-runs-later.md#review), on real processes.

## How it shows

A node is cut off from the metadata group's leader, which is then paused. The next leader refuses a move that was given at that node, and acknowledges the opposite one.
The first leader takes over again, and the link returns. The refused move then runs, and undoes the acknowledged one. That showed in 3 tries of 13, and in none of 8 without the cut. No data is lost.

## Cause

A command is sent again after 500 ms of silence, and the map remembers only those that it has accepted. So a copy that arrives after a refusal is judged afresh.

## What is left to try

No fix has been tried. The map could remember refusals by their ids too. Or the node could report a refusal as an unknown outcome whenever one of its copies has gone unanswered.

## Test

`a_command_that_was_refused_is_not_carried_out_by_a_late_copy`, in the simulator, is expected to fail. It holds the first copy back, in place of the changes of leader, and passes if that copy is never delivered.
