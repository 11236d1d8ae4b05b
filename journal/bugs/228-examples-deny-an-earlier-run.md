# 228. Two examples said that a posting had not been made, though it had

**Status:** fixed.

**Found by** reading the code. A developer then reproduced it, with refusals that were staged in the client.

## How it showed

`post_entry.py` printed "not posted: BUSY" if every copy was refused, whatever an earlier run had done. After an unknown outcome, it tells its user to find out by just such a run.
`transfer.py` printed "is still owed" of a transfer that it had credited, when only the deletion of its note was refused. Whoever believed either might have paid again by other means.

## Cause

A refusal speaks only of its own request. Both took it for a statement about the ledger.

## Fix

`post_entry.py` says that this run had no effect, and that an earlier one may have posted the entry. `transfer.py` says "may still be owed", unless the credit was aborted.
`post_entry.rs` says "not posted" only after an abort, and within one run all three already kept a doubt.

## Test

`a_refused_run_does_not_say_that_the_entry_is_not_posted` and `a_transfer_that_has_been_credited_is_not_said_to_be_owed`. Without the fix, their script printed the old words.

## Cost

Two messages changed. The exit codes did not.

## Review

A tester posted an entry with `post_entry.py`, killed two of three real nodes, and ran it again. It said "outcome unknown", and "already posted" once they were back. So that run did not reach the new words.
From the code, `transfer.py send` could still print "is still owed" of a credit that is aborted and then made by the same run's last attempt.
That was real, and is mended: `nor_is_one_whose_credit_aborted_before_it_was_made` failed before.
