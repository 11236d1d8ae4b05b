# 498. A Python process whose event loop had lagged never recovered

**Status:** fixed on asyncio's own loop. The test is `a_loop_that_has_lagged_gets_many_answers_in_a_turn`.

**Found by:** [the runs with many clients](../107-many-clients.md).

## How it showed

500 clients shared one loop, which had a third of a core, and each wrote every 4 s. For 15 s each turn of the loop was held up by 1.1 s. No write was served in the 50 s after that.

## Cause

gRPC's thread wakes the loop with a byte for each event, and the loop reads one in each turn. The socket holds 278. Once it was full, the process got one event a turn, and the waiting clients kept the turns long.

## Fix

The loop calls gRPC once for each byte that waits (`wakeups.py`). These are single runs, on a crowded machine.

| Client | After the lag |
|---|---|
| Before | None served in 50 s |
| Probes count ticks in place of time, and fetches of the map are spread out | The same |
| Only one client's pauses end in each turn | The same |
| **All of gRPC's events in each turn** | All served after 5 to 10 s, and with 1,000 clients after 25 s |

The first two tries rested on a wrong guess, that dialing was the cause.

## Cost

One `poll` for each event. It finds gRPC's reader through private attributes of asyncio, and does nothing if they are missing. So on uvloop, which was not run, the fault should remain.
