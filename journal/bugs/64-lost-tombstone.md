# 64. Damage to the last commit, with a power cut, left a node that panicked at every start

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A replica was moved off a quiet node, which then lost its last commit, the tombstone. Every start ended with "group 2 lost entries".

## Cause

The state store vouched for the log only through the groups' own records, and destroying a copy deletes its record. So the replica had a log and no data, and nothing showed why.

## Fix

Each flush is stamped with how far the log was synced, read after the buffer is frozen (`state/history.rs`). That covers every kind of write. A log that ends before the stamp is damaged.

## Test

`a_log_from_before_a_tombstone_that_was_carried_out_is_reported`, which fails without the fix.

## Cost

The format of [bug 2](02-lost-ingestion.md). A node that loses a synced commit which a flush has followed is now always rebuilt, where it sometimes carried on as after a rollback.

## Review

The reproduction held, and so did `chaos` with power cuts of one node and of all.
