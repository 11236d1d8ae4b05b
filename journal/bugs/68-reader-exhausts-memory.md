# 68. One read-only connection takes a node far past `--memory`

**Status:** open.

## How it showed

Unfinished calls, unfinished requests, unread replies and unread statuses each took a node with 512 MiB past 750. 250 calls of `ReadGroups` took one to 1,990.

## Cause

Only admitted requests and the replies of pipelines are counted. A command is decoded before its caller's role is checked, lists in requests have no bounds, and each frozen copy duplicates its group's part of the write buffer.

## Fix

Not tried yet. The plan is one share of `--memory` for bodies, unary replies and frozen copies, in which whoever holds most gives way, with roles checked before a body is read.

## Test

`known-issues/tls/reader_exhausts_memory.py` and `known-issues/plain/frozen_copies_outgrow_memory.py`, which are expected to fail.

## Cost

None yet.
