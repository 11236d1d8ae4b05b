# 335. A consumer that outlived a restore was never told

**Status:** fixed. The test is `consumers_are_told_when_only_another_cluster_answers`.

**Found by:** an independent test of the clients.

## How it showed

Python raised `NotRun` for ever, and `quillmark changes` never ended.

## Cause

Both took another cluster's refusal for a node that is down. The Rust client did the same with `PERMISSION_DENIED`.

## Fix

A round of all addresses that meets another cluster, and no node of the client's own, ends the feed with `CursorVoid`. `OtherCluster` would not do, since it is a `NotRun`, after which the guide says to call again. Rust has `FeedError::Denied`, which has no test of its own.

## Cost

A consumer also stops if its whole cluster is down while another has one of the addresses. A Rust program that matches every `FeedError` needs another arm.
