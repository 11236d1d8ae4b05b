# 267. `discard-shelved` and `keep-copy` exited 1 when they might still take effect

**Status:** fixed.

**Found by:** a tester of the operator's tools.

## How it showed

By reading. If the node did not answer in time, these commands exited 1, as for a refusal, though it might yet obey.

## Cause

They sent their changes with `Target::ask`, which is meant for questions.

## Fix

They use `Target::order` (`cli/src/target.rs`). Once the call is sent, any failure but a refusal exits 4. That covers `discard-shelved`, `--reinstate` and the calls with which `keep-copy` condemns a copy.

## Test

`a_change_that_was_sent_has_an_unknown_outcome_unless_it_was_refused` checks the codes.

## Cost

A script sees 4 where it saw 1.
