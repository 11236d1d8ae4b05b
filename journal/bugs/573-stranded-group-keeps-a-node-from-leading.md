# 573. A group that waits for `mend --accept` can keep its leader's node from leading sound groups

**Status:** open. It has no expected failure yet.

**Found by:** the simulator, in seed 904000153 on 03f540b5.

## How it showed

A group's only current copy was damaged before its adoption. Its leader gave way again and again, and the sound groups that prefer that node served under other leaders.

## Cause

By reading: a leader that gives way makes its whole node stand back (`replica/src/member/stall.rs`), even if no other leader could do better.

## What was tried

No fix was tried.
