# 172. After several short jumps of the clocks, one more could stop a group's writes with ids

**Status:** fixed.

**Found by** the simulator.

## How it showed

In seed 98716, all clocks jumped 15 times in a minute, for seconds each. One group then refused every write with an id as `EXPIRED`, and would have for 48 minutes. No write ran twice.

## Cause

A group keeps six [gaps](../29-request-ids.md#a-clock-that-jumps-ahead) among its forgotten deadlines, and 48 once it has seen the time of its entries go back.
Since [the fix of bug 107](107-jump-returns.md), entries keep to the true time through a short jump. So the group saw nothing go back, and kept the outcomes of each jump, with their far deadlines.
One entry then did have a time far ahead, as it may if the jump lasts, the group is hot, or its leader has just started. It forgot all those outcomes at once. Each jump left a gap, and the one with the true time was closed to make room.

## Fix

A group that has taken a deadline far beyond its entries' time knows that the clocks have jumped. If it then has little room for gaps, its leader proposes a *backdated* sweep (`Ledger::backdate`, `member/sweep.rs`).
That is an entry without requests, whose time is 11 s before the latest forgotten deadline. It forgets nothing new, and makes room for 48 gaps as any step back does. It is repeated whenever half of that room has run down.

The ledger could have made the room by itself. But replicas must agree on their gaps, so that would have taken a new format of entries, and an upgrade with every node stopped.

It does not help a group that has never forgotten an outcome. And the rule is still a heuristic, which dozens of jumps can defeat.

## Test

`writes_go_on_after_several_short_jumps_and_a_long_one`, in `sim/staged/clocks.rs`, fails without the fix.

## Cost

One more entry, or a few, in each group that is written during a step ahead of the clocks. After a short jump, a quiet group's summary can be up to 420 bytes longer until the true time gets there, as it is after a long one. No format changed.

## Review

A tester who had not written the fix ran the test's eight short jumps and its long one on three real nodes, with resent writes, and killed two of them in turn meanwhile. All four groups took writes with ids a second after the last return.
None of 675 resent writes ran twice, and none of 3,588 acknowledged ones was lost. That was one run, and none was made without the fix.

By reading, no time of an entry can make a write run twice, and the backdated one asks for no other. A follower keeps such a request while it is awake, and proposes it if it comes to lead.
If that time is from a long jump that has since ended, the group forgets its present outcomes early, and refuses their deadlines, as at the start of a long jump. That was not staged.
