# 152. A value that began with `-h` made a write print help and exit 0

**Status:** fixed.

**Found by:** a tester of the clients.

## How it showed

`quillmark execute a put memo -h add balance 5` wrote nothing, and exited 0. So did `put a memo -hello`. `get` printed help in place of a value.

## Cause

A request for help is honoured wherever it stands, and is a success.

## Fix

`get`, `put`, `add`, `delete`, `execute` and `scan` give help only if that is all that they are asked for. Otherwise they exit with code 2, and say to put `--` before the account (`cli/help.rs`).

## Test

`data_that_looks_like_a_request_for_help_does_not_pass_for_success` fails without the fix.

## Cost

`quillmark put a --help` no longer prints help. A value that is spelt like another flag is still taken for that flag unless `--` precedes it. The command then lacks an argument, and nearly always fails.

## Review

A dozen command lines were tried against real nodes, with `-h`, `--help`, `-V`, `--version` and `--timeout` in the place of a key or a value. None exited 0 without doing its work.
