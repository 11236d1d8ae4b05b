# 61. One small request of scans over deleted keys stopped its group

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

Over 400,000 deleted keys, one request of 255 scans and a `Put` kept its group `BUSY` for 16 to 20 s.

## Cause

The store steps over each deleted key until it has compacted it, and every scan did so anew.

## Fix

An applier's turn remembers which stretches of the store it has scanned, and what it found there, up to 4 MiB. Later scans ask the store only about the rest.
The results are the same, so replicas cannot differ. The request now takes 0.14 s.

## Test

`the_scans_of_a_turn_step_over_each_deleted_key_only_once`, `any_scans_find_what_the_store_holds`.

## Cost

What a scan returns is copied once more. The first scan of each turn still steps over the deleted keys, until compaction removes them.

## Review

The reproduction held. By reading, what is remembered lasts no longer than the stored copy is unchanged, and a prefetch adds nothing to it.
