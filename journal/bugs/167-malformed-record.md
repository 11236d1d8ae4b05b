# 167. A malformed summary or record of outcomes stops its node after every start

**Status:** fixed.

**Found by:** a tester of bug 166's fix, on real processes.

## How it showed

One bit of a record of outcomes was flipped in a table of a stopped node, and its block's checksum was made right, as bad memory before a flush would leave it.
The node aborted with `a record of outcomes cannot be decoded` once that group was written to, after each of three starts. With the summary damaged too, it aborted for that.
The other two nodes served on, and every addition counted once. With no bit flipped, the node stayed up.

## Cause

What the ledger could not decode was fatal on purpose (`ledger/format.rs`), since a replica must not go on without it. But that stops the whole node, where only the copy is at fault.

## Fix

The ledger marks the copy as unreadable, as a bad block does. From then on the applier stores nothing and answers nothing from it: a write that is under way gets `OUTCOME_UNKNOWN`, and its resend is answered by a sound copy.
The replica asks for a snapshot, and the log says `this node's copy is malformed`. The twins:

- **The summary,** also if it holds numbers that would overflow. A backup or export takes such a copy for unavailable, where it stopped the node too.
- **A record of outcomes:** its key, its value or one of its replies, a record that is missing, and a count of records that is wrong.
- **A record under another deadline than its own.** That stopped nothing, but the record could be forgotten too soon, and its writes run again. It is now malformed too.
- **An entry of the log** that cannot be decoded. The copy stops before it, and the snapshot takes the place of both. If every replica has it so, that group stops, where all its nodes did.
- **A membership in the log.** No snapshot mends that, since the replica cannot tell who votes. The directory is set aside at the start, as it is if one of the store's own records is malformed.
- **Every reading for a checksum** fails at a malformed summary or record. So the scrubber finds one before it is used, a snapshot that replaces a voter's copy does not spread it, and it is not put back in service as readable.

Damage that leaves a record well formed, such as a flipped bit in an id, is like that of a client's value: only a comparison finds it.
Still fatal are a committed membership that is well formed but no valid step, and one of the store's own records that goes bad while the node runs. The next start sets that directory aside, or refuses it if the record's version was hit.

## Test

`ledger/src/tests/damage.rs` flips each bit of a summary and of a record, and cuts them at each length. `a_leader_with_a_malformed_record_of_outcomes_runs_no_write_twice_and_is_repaired` runs on real processes.
The replica's are `a_follower_whose_summary_is_malformed_gets_its_leaders_copy`, `a_committed_entry_that_cannot_be_decoded_is_not_passed_over` and `a_log_with_a_malformed_membership_cannot_be_loaded`.
That a node then sets its directory aside, and that a backup passes over a malformed summary, have no test.

## Cost

Each reply in a record is decoded whenever the record is read: after a restart, for a resend, and for a checksum. This was not measured.
An index of outcomes that a bug had left stale would now cost a copy, and not stop the node. A group whose only current copy is malformed serves nothing, as with a bad block. `InjectFault` has a new field.

## Review

A tester who did not write the fix found no fault in the node, but one in the tests.

**The fix had all but blinded the simulator to a stale index of outcomes,** since it repaired the copy that the ledger marked. With the planted bug `keep-stale-index`, 8 seeds of 500 failed.
The store of the simulator and of the core's tests now panics at a record that is malformed or missing, unless the test has damaged it. Then 90 of those seeds fail, and without the planted bug 6,000 others pass.

**Without the fix.** The tests were not built on the old code, whose functions differ. In its place, the mark was made to panic, and then to do nothing. Either way the ledger's six tests of damage failed, and the replica's two.
The test of a membership failed without its check. The test on real processes was not run so.

**On real processes,** under a load of additions that were also resent:

- A record of outcomes was cut short 23 times, on one node or two, and some or all nodes were then killed. Every such copy was replaced, no node exited, an export always succeeded, and 12,956 additions counted once each.
- A bit of an entry was flipped in a stopped node's log, and its checksum made right. On one node or on two, the copy was replaced, and nothing was lost. 670c927 aborted.
- The same with a bit that made the entry a malformed membership. The node set its directory aside and was rebuilt, where 670c927 aborted. If the others had restarted too, they waited for `cluster destroyed`, as they do for an empty disk.
- The scrubber took no copy that 670c927 or 7c70588 had written under that load for malformed.

A malformed summary was not tried on real processes.
