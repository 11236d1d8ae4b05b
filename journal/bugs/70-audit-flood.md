# 70. Refused commands filled the data disk through the audit log

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

One read-only connection wrote 582 MiB to `audit.jsonl` in 20 s.

## Cause

Refused certificates had a quota, and refused commands had none.

## Fix

Each holder has a quota of 100 refused commands an hour. Beyond it a line is written only when the count has doubled, with the number left out. Commands that are allowed are always recorded.

## Test

`refused_commands_neither_fill_the_audit_log_nor_hide_those_of_others`

## Cost

Beyond its quota, a holder's refused commands are only counted. The file is still never trimmed: a holder can add about 3 MB a day until it is revoked.

## Review

A second reader sent 1,800 administrative calls of nine kinds with a client's certificate, over 40 connections. The audit log grew by 28 kB, and the node's own log stayed under 1 kB. It held.
