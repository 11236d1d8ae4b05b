# 650. The command overdrew an account on a payment that a client had declined

**Status:** fixed. The test is `the_commands_pay_and_show_what_was_paid`.

**Found by:** a trial of the product as a payments company would use it.

## How it showed

Python declined a transfer of 5,000 from an account with 100. The command repeated it under the same key, and left −4,900.

## Cause

All four clients had a floor of 0 by default. The command had none.

## Fix

The command leaves the default to the Rust client's `Transfer`. `--no-floor` allows an overdraft.

Two smaller faults went with it. An amount beyond 64 bits was said not to be a whole number, and `--key` refused an id that begins with a hyphen.

## Cost

A script that pays from an account which may go below 0 must add `--no-floor`.
