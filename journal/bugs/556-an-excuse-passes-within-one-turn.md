# 556. If one node goes just as a fenced one with a wrong clock returns, writes can be dated by wrong clocks

**Status:** open. Its expected failure is `nor_does_it_pass_if_both_happen_at_once`.

**Found by:** a reading of bug 547's fix.

## How it showed

In a test of liveness, the present went back 600 s.

## Cause

The excuse of a fenced node's clock is dropped only when the number of clocks heard changes. If another goes in the turn in which it returns, the excuse passes to that one.

## What was tried

[A patch](553-and-556.patch) drops the excuses whenever a clock returns. With it the tests of liveness, the replica and the simulator pass. It was not merged, since it has not run on real nodes and had no independent test.
