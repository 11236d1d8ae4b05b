# 225. An operator's command that was refused could take effect later

**Status:** fixed. It is also in 670c927.

**Found by:** a tester, in the review of [bug 223](223-refused-command-runs-later.md#review), on real processes.

## How it showed

A node is cut off from the metadata group's leader, which is then paused. The next leader refuses a move that was given at that node, and acknowledges the opposite one.
The first leader takes over again, and the link returns. The refused move then runs, and undoes the acknowledged one. That showed in 3 tries of 13, and in none of 8 without the cut. No data is lost.

## Cause

A command is sent again after 500 ms of silence, and the map remembered only those that it had accepted. So a copy that arrived after a refusal was judged afresh.

## Fix

The map keeps the refusal of a move, a change or a reservation among its recent commands, and the verdict leaves only once that is committed (`placement/refusals.rs`).
It is kept under the name of that node's attempt, and not under the caller's id, so the caller may ask again with the same id. A copy of that attempt, or of an earlier one, is never obeyed.
It is told the reason if there still is one, and otherwise gets no answer. No format or protocol has changed.

A reason that passes by itself, such as a group that is still moving, is not kept, since nodes ask again five times a second. It is reported as `UNAVAILABLE`, which leaves the outcome open.
`Admin.Change` now does so too when the map has no room for another command.

The other way was to report an unknown outcome whenever a copy had gone unanswered. That would hide ordinary refusals on a slow machine, or while a member is down.

## Twins

None was found, by reading.

- The command line sends a command to another node if one does not answer. It then gives a refusal as an unknown outcome, with code 4.
- A write with an id stores its outcome even if it aborts, so a late copy gets the same one.
- A refusal such as `BUSY` speaks for one copy. The gateway and the Rust and Python clients report an unknown outcome if another may have run.

## Test

`a_command_that_was_refused_is_not_carried_out_by_a_late_copy`, in the simulator, was an expected failure, and now passes. `a_change_that_was_refused_is_not_carried_out_by_a_late_copy` does the same with a drain,
and fails without the fix. `placement/tests/planning/refusals.rs` holds the rule. On six real nodes, the staging that showed the bug gave the same refusal in each of 13 tries, and no refused move ran.

## Cost

A refusal is now an edit of the map, and raises its version. It needs a write of the metadata group where a read did, and takes one of the 65,536 places for the commands of an hour.
Like an id, it is forgotten after that hour, unless it is among the newest commands. A leader of an earlier release neither keeps nor heeds it.

## Review

A tester who did not write the fix upgraded five real nodes from 401f03b1 one by one, went back, and upgraded again, under load and amid 4,500 refused drains. After each restart a wrong move was refused and a right one was made.
The record of 7,708 acknowledged writes held every promise. The late copy itself was not staged again, and none of the tests was run.

The cost can be reached: 800 callers filled the map with 64,000 refusals in under 25 s. A sound `cluster drain` then ended with code 4, "too many moves and changes": [bug 255](255-refusals-fill-the-map.md). An emptied node of either release still started, and no node exited.
