# 657. Two adds to one key left no amount in statements and the feed

**Status:** fixed. The test is `a_statement_is_final_and_shows_the_replay_whatever_the_order_of_decisions`.

**Found by:** a trial of the product as a payments company would use it.

## How it showed

An entry debited one account twice, for principal and interest. The balance was right, but the statement's deltas did not add up to it.

## Cause

A change had a `delta` only if one `Add` was all that it did to the key.

## Fix

The new field `KeyChange.delta_sum` has the sum. The API defines `delta` for one add, so that stays as it is. The command and the Python, TypeScript and Go clients give either as `delta`, and Rust has `KeyChange::added`.

## Cost

Changes from before version 0.4 still lack the sum.
