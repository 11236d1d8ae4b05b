# 167. A malformed summary or record of outcomes stops its node after every start

**Status:** open. No data is lost, and no answer is wrong.

**Found by:** a tester of bug 166's fix, on real processes.

## How it showed

One bit of a record of outcomes was flipped in a table of a stopped node, and its block's checksum was made right, as bad memory before a flush would leave it.
The node aborted with `a record of outcomes cannot be decoded` once that group was written to, after each of three starts. With the summary damaged too, it aborted for that.
The other two nodes served on, and every addition counted once. With no bit flipped, the node stayed up.

## Cause

What the ledger cannot decode is fatal on purpose (`ledger/format.rs`), since a replica must not go on without it. But that stops the whole node, where only the copy is at fault.
By reading, a stored reply, the key of a record of outcomes, and a record that is missing do the same. Nor does the receiver of a snapshot decode them, so a copy that spreads could stop more nodes. Those were not tried.

## What was tried

No fix was attempted. The ledger would have to report the failure, so that the applier marks the copy as unreadable and has it replaced, as after a bad block.

## Test

`a_malformed_summary_stops_no_node` is expected to fail.
