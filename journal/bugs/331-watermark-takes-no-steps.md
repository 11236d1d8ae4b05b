# 331. After a quiet spell the watermark took no steps

**Status:** fixed. The test is `a_burst_after_a_quiet_spell_comes_in_steps_and_without_repeats`.

**Found by:** an independent test of reports and the feed.

## How it showed

A consumer that was killed after every 40,000 lines had 40,040 of 120,120 changes after 20 runs.

## Cause

A stride's length was guessed from the last one, and was never cut short.

## Fix

A stride has a fill, which begins at 128 changes and grows with what the stream has sent. A page that would exceed it is put off, and the stride ends at that page's earliest change. See [143](../143-every-consumer-gets-there.md).

## Cost

Catching up takes more reads. By calculation, a minute of sparse changes in 90,000 groups takes seven strides and half as many reads again, where it took two. `feed-behind` had no margin, and was not run again.
