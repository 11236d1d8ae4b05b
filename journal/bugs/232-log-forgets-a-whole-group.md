# 232. A node could not start if its log had forgotten all of a group that its data had not

**Status:** fixed.

**Found by:** seed 1963 of the simulator, once [bug 225's fix](225-refusal-leaves-no-trace.md) had changed its course. It is older than that fix.

## How it showed

A disk lost the last records of each group's log, and kept its state store. For one group those were all the records that it had ever written. The node panicked as it started, with "applied an entry from a later term".
It was not seen on real nodes, where the store refuses a log that is older than the state store as a whole.

## Cause

A log that ends in an earlier term than the data is superseded by the data. But a replica with no log at all was taken to be in the first term, whatever it had applied.

## Fix

It is treated like the other (`replica/recovery.rs`). It takes its term from its data, counts its vote in that term as spent, and waits for its vote floors as after any restart.

## Test

`a_log_that_has_forgotten_all_of_a_group_is_superseded_too` fails without the fix, as does that seed.
Seed 147728 showed the same panic at 401f03b1. With this fix applied there, it runs the same course up to that start, and passes.

## Cost

None was found.

## Review

A tester who did not write the fix read it, and tried to reach it on real nodes, without success. A node with an empty log beside its state store refused to start. One with an old log started, and then gave the right balances with another node down.
With 401f03b1, whose log the tester read, that was because it had set its directory aside. Neither the test nor the seed was run.
