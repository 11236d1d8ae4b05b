# 352. After `mend --accept` of a copy with a damaged key, no backup succeeded

**Status:** fixed. The test is `an_accepted_copy_that_had_a_damaged_key_can_be_backed_up_and_restored`.

**Found by:** an independent test of the operator's tools, on b7620627.

## How it showed

All copies were called sound, yet `backup`, `export`, `trial-balance` and `audit` failed for good.

## Cause

A proof takes any record outside the outcomes for well formed, so an acceptance took it into the sums. The reader of a cut ends at a key or a page that it cannot decode, and no request can delete one.

## Fix

Once the feed's cursors are void, the acceptance deletes each record that no write can have made: a key that does not match its account's hash, or history that cannot be decoded or is dated after the group's time.
A copy is refused if a cutoff or a standing is illegible, since other records would be misread without it, or if over 32 MiB are.
`whichever_record_is_damaged_a_copy_gives_a_cut_once_the_illegible_ones_are_gone` flips each bit of a small copy. It found a page that a cut could read, but an audit could not.

Refusing every such copy would have left the sole survivor of a disaster with no way to serve. A stricter proof would have decoded all history in every scrub and snapshot.

## Cost

An acceptance reads its copy once more, or four times more if it deletes anything. Nothing that is sent or stored changes.
It does not clear a copy that 0.3.0 has already accepted, since that adds up.
