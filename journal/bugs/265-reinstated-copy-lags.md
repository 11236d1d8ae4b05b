# 265. A reinstated copy that lags behind a condemned one does not serve

**Status:** open.

**Found by:** a tester of the operator's tools.

## How it showed

`keep-copy` on a busy group condemned two copies, a few entries apart. The kept disk was lost, and both other nodes restarted. `keep-copy --reinstate` on the copy that was behind exited 0, and 45 s after its restart the group was still stopped, in 3 runs of 3. With the copy that was further, it served in 13 s. A developer then saw it in 1 run of 3: the group stayed stopped at 5 entries behind, and served twice at 2 behind. Where it had stayed stopped, it served 10 s after the other copy was reinstated too. No lost write or wrong answer was seen.

## Cause

From reading, not traced. `reinstate` (`node/src/scrub/condemn.rs`) ignores a condemned copy that is further. That one leads, has lost the missing entries in its restart, and may send no snapshot.

## Fix

None has been tried. A refusal alone would take the last resort away where it works now: without both restarts, a copy that lagged did recover.

The command now warns, before it asks, if it sees a condemned copy that is further, and names its node (`cli/src/cluster/lagging_copy.rs`). That cures nothing. It costs one more timeout if a node of the group is silent.

## Test

`known-issues/plain/reinstated_copy_lags.py` is expected to fail. It makes up to six attempts, since the bug does not show in each.

## Review

A tester read the warning (bf6c0088), and ran nothing. It only asks, comes before the confirmation, and cannot make the command fail. It compares the right copies.
Its absence proves nothing: it is silent if either node does not answer, or if the map does not list that node for the group. A unit test checks the comparison, but no test demands that the warning be printed.
