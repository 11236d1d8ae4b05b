# 117. Entries of groups without a majority had no bound

**Status:** fixed.

**Found by:** the second reader of the fix that it follows.

## How it showed

Only in a test of the budget. With [the fix of bug 105](105-stranded-entries.md), a node went on taking entries however many were stranded.

## Cause

The sound groups always had an eighth of the memory for entries. Each further loss of a majority could strand that eighth, and they then got another.

## Fix

Stranded entries beyond one and a half times that memory count in full again. So requests are refused at one and five eighths of it, at the latest.

## Test

`groups_that_lose_their_majorities_one_after_another_take_bounded_memory` fails without the fix.

## Cost

After about five such losses in a row, each under full load, bug 105 is back until a majority returns. That is better than to run out of memory.

## Review

By reading alone, no fault was found. The fix changes only when new requests are refused. No real node was driven to the bound.

A later tester paused the other members of a real node's groups in turn, under writes of 120 kB, so that three sets of groups lost their majority one after another. The node had 256 MiB.
Its entries grew by about 5 MiB each time, to 16 MiB, its sound groups still took large writes, and all of that was freed afterwards, with no acknowledged write missing. Three losses do not reach the bound.
