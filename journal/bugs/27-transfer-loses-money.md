# 27. The example of a transfer lost money

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

`send eu/17 acme bob 30` and `send 17 acme/eu bob 50` both succeeded, and 200 became 150. A transfer to an empty name was debited, and stranded every later one.

## Cause

Both credits had one key, and any abort of the guard was taken for "already credited". The debit did not check that the credit could run, and one failure ended `finish`.

## Fix

The key is `transfer/PAYER/ID`, percent-encoded, or a hash if that is too long. A leg counts as done only if its guard finds the very same entry. The credit is rehearsed before the debit.
A credit that fails all the same stays owed and is reported, and the others go on. A transfer that the old program began is neither debited nor credited again, but reported.

## Test

`no_names_make_two_transfers_one_or_strand_any`.

## Cost

One more request for each transfer, and none begins while the payee's group is away. The keys have changed, so run the old program's `resume` before changing over. Transfers to oneself, and names with a NUL, are refused.

## Review

A second reader made 46 transfers among 23 accounts with names and ids such as `--`, `help`, `%2F`, `$(id)`, control characters and 256 bytes of `é`. Each was credited once. It held.
