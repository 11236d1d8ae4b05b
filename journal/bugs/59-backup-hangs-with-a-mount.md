# 59. A backup hung with one node's mount

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

Syncs of the location hung on one node. The backup neither ended nor turned elsewhere.

## Cause

The node went on sending heartbeats while it waited, without limit, to read the plan or to write a part.

## Fix

It waits 20 s for either, and then fails the call so that its share is relayed (`backup/patience.rs`). Parts have random names, so one that is written late does no harm.
At most eight such operations can be left hanging on a node.

## Test

`the_share_of_a_node_whose_mount_hangs_is_relayed`, which fails at 7c70588.

## Cost

A node that needs over 20 s for a part of 8 MiB has its share relayed.

## Review

Its reproduction was run again, and held. An S3 endpoint that failed at random, as for [bug 21](21-resume-beside-the-original.md), hung no backup.
