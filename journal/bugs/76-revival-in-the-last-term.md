# 76. `Revive` with the last term crashed the survivors at every start

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

An admin called `Admin.Revive` with the term 2^64 - 1. It was stored, and the next campaign overflowed.

## Cause

The term was checked only from below.

## Fix

A term above 2^60 is refused as invalid, and the replica checks that too. Peers accept terms up to 2^62.

## Test

`a_revival_in_the_last_term_is_refused`.

## Cost

None.

## Review

Its reproduction held. Nothing else was tried.
