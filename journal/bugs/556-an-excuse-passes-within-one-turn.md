# 556. If one node goes just as a fenced one with a wrong clock returns, writes can be dated by wrong clocks

**Status:** fixed. The test is `a_voter_that_is_not_heard_still_counts`. The last section says what version 0.4 does, and the others describe 0.3.1.

**Found by:** a reading of bug 547's fix.

## How it showed

In a test of liveness, the present went back 600 s.

## Cause

The excuse of a fenced node's clock is dropped only when the number of clocks heard changes. If another goes in the turn in which it returns, the excuse passes to that one.

## What was tried

[A patch](553-and-556.patch) drops the excuses whenever a clock returns. With it the tests of liveness, the replica and the simulator pass. It was not merged, since it has not run on real nodes and had no independent test.

## In version 0.4

Under the [three rules of time](../165-three-rules-of-time.md), no clock is excused: a member of the metadata group counts whether or not it is heard.
