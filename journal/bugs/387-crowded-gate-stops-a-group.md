# 387. Requests that waited long at a gate could stop their group

**Status:** fixed. The test is seed 400000081, which the tests run.

**Found by:** the simulator, just after the fix of bugs 313 to 315.

## How it showed

A group with a connected majority served no write. Its replica had 7,000 looks and 9,000 votes queued, whose askers had left.

## Cause

A gate now stayed shut, and held requests, for as long as a deadline can be. Nothing bounded either queue.

## Fix

With over 128 requests held, or 1,024 kept back, a gate keeps the short limits: 100 ms shut, and a second of waiting.
Shorter deadlines for reading steps in a backlog were tried first. They passed the seed, and failed the test of progress on slow disks.

## Cost

A read can starve, as in bug 313, if over 1,024 payments arrive while its gate is shut.
