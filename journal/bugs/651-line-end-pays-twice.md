# 651. A payroll that was run again with Windows line ends paid twice

**Status:** fixed. The test is `no_command_takes_a_name_with_a_line_end_unless_it_is_escaped`.

**Found by:** a trial of the product as a payments company would use it.

## How it showed

A shell loop read a CSV file whose last column was the idempotency key. After the file had been saved on Windows, every line paid again.

## Cause

The command took `may-1\r` for a new key, as it took any bytes.

## Fix

Every command refuses an account or a key with a control character, a byte-order mark, or white space at either end, and says which. `--escaped` allows them.

Trimming was rejected, since such names may already be stored, and would become unreachable.

## Cost

Such names need `--escaped`.
