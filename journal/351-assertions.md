# 351. Assertions in the ledger

**Status:** in use.

## The problem

Nothing is stored until two copies agree, but they agree on any bug in the rules. A decided leg that failed to run was even dropped in silence.

## The options

| Design | Why not |
|---|---|
| End the process for every broken invariant | Bad memory can break any that rests on a stored record, and would cost a node where it now costs a copy. A committed entry is also run again at each start, so all three nodes would stay down, with all their other groups. |
| Check at the home's commit that the legs sum to zero | A request that was damaged before it entered the log would stop its group for good. The node that begins the transaction checks that instead, before anything is logged. |
| Check that `quillmark/held` is the sum of the open holds | It takes a scan, and a client of version 0.3 could store anything under those names ([bug 851](bugs/851-import-takes-contradictory-holds.md)). |
| Check that no commit is dated before what has settled | A forced recovery can cause that. |
| **End the process for what rests on logic alone, and put the copy out of service for the rest** | A bug of the second kind stops its group, and looks like damage. The log names the record. |

[The internals](../docs/internals/transactions.md#assertions) list them. In the simulator both kinds fail the seed, unless that copy has been damaged.

## How they were checked

None was broken in 4,400 seeds: 1,600 with payments in a disaster, 650 with account rules, 700 with damaged copies, 850 with payments alone, and 600 with the feed, expiry or wrong clocks.
A plain write pays one comparison on each replica.

A second, model-made reading tried to reach each of them by a client's input, by entries of 0.3.1, by a restore, by one damaged replica and after a forced recovery. It found no way.
