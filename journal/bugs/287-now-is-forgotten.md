# 287. A time from `Now` was forgotten in a restart

**Status:** fixed. The test is `a_time_from_now_stays_in_the_past_though_all_restart_with_their_clocks_set_back`.

**Found by:** an independent test of suspected faults.

## How it showed

After `Now`, all nodes restarted with their clocks 20 s back. Later payments got earlier times, so a feed from that time missed them.

## Cause

`Now` told every node its time, but they kept it only in memory, and nobody looked at their answers.

## Fix

A node answers only once its stored ceiling is past that time. `Now` returns only if those who have are a majority of every group, so every later leader hears of it.
A leader that runs on, but that the call could not reach, is [bug 382](382-now-passes-over-a-slow-leader.md).

## Cost

`Now` waits for a sync, at most twice a second. Nodes of 0.3.0 answer without storing anything.
