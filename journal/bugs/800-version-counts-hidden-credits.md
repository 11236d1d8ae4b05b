# 800. A read of a busy account reported a version that counted credits which it had left out

**Status:** fixed before any release had it.

**Found by:** a review, by reading.

## How it showed

Two reads of one balance could differ at one version. No balance was wrong.

## Cause

A [read as of a mark](../280-pause-for-reads.md) takes off the credits that were deposited beyond that, but gave the group's present version.

## Fix

The group counts those credits too, and the read takes their number off its version.

## Test

`a_read_leaves_out_the_credits_that_are_deposited_beyond_its_mark`.

## Cost

One more number for each standing prepare.
