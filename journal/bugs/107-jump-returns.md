# 107. After all clocks have jumped ahead, writes are refused when the true time gets there

**Status:** open.

## How it showed

The clocks of all nodes and clients were 300 s ahead for 10 s, and then right again. Five minutes later, writes with ids were refused as `EXPIRED` before their deadlines. No write ran twice.

## Cause

The writes that were made during the jump have deadlines that come round again, and their outcomes have been forgotten. A group cannot tell a new write with such a deadline from a resent one, and must refuse both.

## Fix

None is known that keeps both the promise and a bound on storage. To tell them apart, a group would have to keep every id for as long as the clocks might yet go back, which is for ever: a step of all clocks
looks the same whether it is a fault or its correction. Refusing to follow such a step would stop all writes after a correction instead.

Since the fix of [bug 54](54-wrong-clock.md) a jump of a minority of the nodes' clocks is overruled, so it takes most of them and the clients'.

## Test

`writes_go_on_when_the_true_time_reaches_what_all_clocks_once_showed`, which is expected to fail.

## Cost

None.
