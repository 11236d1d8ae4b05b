# 91. A very long duration crashed the command

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

`quillmark init --timeout 500000000000y` panicked.

## Cause

A flag could give any duration, and adding it to a clock's reading overflowed.

## Fix

Every duration flag of `quillmark` goes through one parser, which takes anything longer as 100 years. The library's `Init` no longer adds its timeout to anything.

## Test

`the_longest_durations_and_largest_sizes_crash_nothing`. It also gives nodes the largest `--repair-after`, `--scrub-every`, `--spool-size` and `--hot-bandwidth`.

## Cost

None.

## Review

Its test fails without the bound. `quillmark` has no duration flag that goes round it. Those of the verifier, which is a tool of the tests, are still unbounded.
