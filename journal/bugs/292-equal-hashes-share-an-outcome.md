# 292. Writes with equal hashes shared an outcome

**Status:** fixed. The test is `another_write_under_a_used_id_is_invalid_though_it_has_the_same_hash`. The fix takes cluster version 10.

**Found by:** an independent test of the guards against bad input.

## How it showed

A deposit under a used id, to another account with the same hash, was answered `Done` with the first one's sum. It never ran.

## Cause

An outcome knew its write by an xxh3 of the operations, seeded with the account's hash, and a transaction by an unkeyed xxh3. Inputs that collide in xxh3 can be written down by hand.

## Fix

In an entry that is marked for version 10, the digest is a SipHash-1-3 of the account's name and the operations, keyed by the request id. A transaction's covers its legs and memo.
A stored outcome says which kind it has, and is compared with that kind. So a resend gets its first reply across the upgrade, also from a leader whose map is behind: `a_write_that_is_resent_across_an_upgrade_gets_its_first_reply`.

## Cost

A calm posting takes 1.1% more instructions in the core: 119,418 for 118,067, over its three replicas. A stored outcome takes one byte more. The digest still has 64 bits, so a caller who tries about 2^32 writes under one id of its own can find two that collide. Until `cluster upgrade`, results must be those of 0.3.0, and the bug stays.
