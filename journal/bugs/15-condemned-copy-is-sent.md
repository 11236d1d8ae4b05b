# 15. A condemned copy was still sent to new replicas, backups and exports

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

An export gave a value that only the condemned copy had. A transfer that had broken off went on with a copy that had since been replaced.

## Cause

Only the replica and its applier knew of a verdict. Whatever read a frozen copy looked at the replica, and never at the copy.

## Fix

`wiring/custody.rs` decides for snapshots, backups, exports, listings and digests. It is asked before a frozen copy is read, as the reading goes on, and before its end is sent.
The applier asks the store the same before each reply. A transfer that broke off is kept only while its copy could be sent, and the receiver joins two parts only if they are of one copy.

## Test

`a_copy_that_is_condemned_while_it_is_being_exported_is_not_sent_to_its_end`, `a_transfer_that_broke_off_does_not_go_on_with_a_copy_that_has_been_replaced`

## Cost

One read of a small record for each block of a backup. A backup of a replica that takes a snapshot meanwhile starts that group again. A condemned copy gives no checksum.

## Review

A second reader followed each way by which a copy leaves a node, and reran both reproductions. Leaders that sent a repair, and their receivers, were killed at random moments ([bug 17](17-keep-copy.md)). No condemned copy got out.
