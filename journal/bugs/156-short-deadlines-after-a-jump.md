# 156. After a jump of the clocks, writes with short deadlines were refused until the true time got there

**Status:** fixed.

**Found by** the tester of [bug 107](107-jump-returns.md)'s fix, in a unit test, and then shown on real processes.

## How it showed

All clocks were a day ahead for 70 s, and then right again. Over a minute later, a group still refused 296 of 432 writes with ids and deadlines of 0.3 s as `EXPIRED`, before their deadlines.
That would have gone on for a day. The build before the fix of bug 107 did the same, and without the jump none was refused. No write ran twice.

## Cause

After such a jump the true time lies in [a gap](../29-request-ids.md#a-clock-that-jumps-ahead) among the forgotten deadlines, and gaps are kept in whole seconds.
So forgetting one outcome closed the whole of the present second, and with it deadlines that were yet to come.

## Fix

The time in entries is a second behind the leader's clock (`member/sweep.rs`). Every second that is closed has then passed. The ledger and the formats are unchanged.

## Test

`writes_with_short_deadlines_go_on_after_a_long_jump` fails without the fix. The run on real nodes then had 3 early refusals in the first 65 s after the jump, in place of 1,927, and none in the next 10 s.

## Cost

Outcomes are kept a second longer, and an idle group sweeps a second later. A group's `changed_unix_micros`, which only tells versions apart, is a second early.

## Review

Deadlines are judged by the leader's clock and never by an entry's time, so the lag can only keep an outcome longer. A hot group's index so holds one more second of its writes.

Three real nodes ran a hot group and 23 quiet ones, twice through kills, stops and pauses, and once through random jumps of up to a day as well. There were 33,000 writes to keys of their own, with deadlines from 0.9 s ago to 3 s ahead, and as many copies.
None ran twice or late, none was lost, and none that was refused ran. The hot group's counter was right after 6 million writes with ids. The restarts showed [bug 165](165-replay-takes-the-memory.md).
