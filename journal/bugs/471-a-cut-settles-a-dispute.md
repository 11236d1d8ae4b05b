# 471. A cut between two disputing halves gave each a present

**Status:** fixed. The test is `a_cut_between_them_gives_neither_a_present`.

**Found by:** the simulator, in seed 170000199.

## How it showed

Two clocks of four were three days behind as a cluster began. After a cut, those nodes dated writes by them.

## Cause

A boot that can serve does without the clocks that it does not hear, and that included those which had just contradicted its own.

## Fix

Clocks that it has found in dispute count until it has a present, even if their nodes are fenced.

## Cost

If the wrong half is stopped and not set right, the other must be restarted, or joined by another node.
