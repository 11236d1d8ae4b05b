# 30. The command line exited alike for a refusal and for an unknown outcome, and changed the values that it printed

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

An `add` that timed out and took effect exited 1, like one that changed nothing. So did a `get` with no answer, like one of a missing key. `execute` printed different values alike, and one with a newline as two lines.
With a full disk under its output, `add` aborted after it had committed.

## Cause

Every error had code 1. `execute` printed lossy text through a filter for terminal codes, and the printing macros panicked.

## Fix

[The codes](../../docs/reference/exit-codes.md) are 4 for an unknown outcome, also of a change to the cluster, 5 for a `get` that could not find out, and 6 for a result that could not be printed.
No printing macro panics. `execute` escapes values as `scan` does, and backslashes are escaped too.

## Test

The three tests in `black_box/exit_codes.rs`.

## Cost

A script that expected code 1 in those cases, or a bare backslash from `scan`, `accounts` or `execute`, must change.

## Review

The reproduction held again. With both outputs on a full disk, `add`, `get`, `delete` and `status` exited 6, and the listings 1. With both closed, `add` exited 0.
A backslash, a newline, a tab and a quote were each shown apart by `execute` and `scan`. Nothing was found.
