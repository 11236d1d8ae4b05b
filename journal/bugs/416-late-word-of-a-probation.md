# 416. A late word of a probation dated writes early

**Status:** fixed. The test is `a_late_word_of_a_probation_dates_no_write_early`, with seed 800000706.

**Found by:** the simulator, once it checked the date of every write. It was not tried on real nodes.

## How it showed

All clocks jumped ahead, and came back. Three nodes that restarted afterwards dated writes 6 s early, though every clock was right.

## Cause

A node that starts during [a probation](107-jump-returns.md) is told which time to keep to, and took that for the time at its arrival. A cut had held one such word for 6 s.
The node then put its own right clock on probation, and passed that on to each node that started.

## Fix

Such a word holds ledger time back at once. It dates writes, and is passed on, only once the heartbeat that was sent with it proves to be under a second old (`liveness/clocks/probation.rs`).
Until then a later word replaces it, and it is dropped after 5 s without one.

Two simpler rules failed the seed: to believe any fresh heartbeat after the word, and any before it. The word had been overtaken, and its own heartbeat did not follow it.

Seed 9000000458 got past that: a word that was 6.7 s old was followed by a fresh heartbeat. So words must also have agreed for half a second, which a new boot now waits.

## Cost

A node that has just started refuses writes for up to 5 s after a late word. With round trips of over a second, it does so until the probation ends. Nothing that is sent changes.
