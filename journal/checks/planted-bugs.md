# All the planted bugs

Each of the 146 patches was planted alone on 8e59f5f6, and each compiled. [The store's nine and 132 of the simulator's 137](../data/planted-bugs.csv) were caught.

`scripts/planted-bugs` itself was not run. A driver built at optimisation level 1, and tried first what had caught the bug before, then related tests and seeds.
A failure counts only if the same seed or test passes without the patch. So did all 320 tests of the simulator's library, the feed's 8 and the store's 168.

## Missed

None of the five had the script's long searches. The reasons come from reading the code.

| Bug | What it passed | Why |
|---|---|---|
| `age-misdated-changes` | The tests of aging, and over 100 of its seeds | The node whose clock is right holds the changes too. |
| `forget-unfollowed` | The tests of payments, and 220 seeds with payments | A group must stay untold until the coordinator gives up. |
| `read-without-quorum` | Every staged test, and 1,320 seeds | A read also needs a second copy's checksum. |
| `receipt-without-changes` | The test that caught it before | From cluster version 10 a receipt also covers what was read. |
| `vote-without-time` | The test that caught it before | From cluster version 10 heartbeats also carry ledger time. |

Each now has a staged test, named in the data, that fails with its patch alone and passes without.
That of `read-without-quorum` shows only that a read waits for its confirmation. It stages no stale read.

## A doubtful catch

`refuse-writes-on-arrival` passes the test that was written for it. It fails another, probably because the patch also refuses the steps that end a payment.
No write was committed on one disk in 150 seeds with disasters, nor in variants of that test with either cluster version, slow syncs, or a survivor that had led.
A node that has just started refuses writes until it has a present, which may hide the bug.

The other catches were not traced to the rule that their patch breaks.
