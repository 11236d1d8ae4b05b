# All the planted bugs

## Version 0.4, on its final code

`scripts/planted-bugs` planted each of the 211 patches alone, and each compiled. Three are new since the runs in the next section.

| Commit | Ran | Caught | Missed | Not run | Time on 8 cores of a crowded machine |
|---|---|---|---|---|---|
| 98425559 | 211 | 211 | 0 | 0 | 21 minutes |
| cd8e0605, which differs in code only by [a change to the oracle](../bugs/1011-oracle-overlooks-a-lost-payer.md) | 211 | 211, each by what caught it above | 0 | 0 | 23 minutes |

[The data](../data/planted-bugs-0.4-final.csv) names what caught each: a seed for 75, a test of the simulator for 118, of the feed for one, of the ledger for 8, and of the store for 9.
Each of those passes on the same commit without the patch. No test had to be added, and none of this found a bug in the product. The catches were not traced to the rule that their patch breaks.

For 190, the seed or test that was on record still failed. The other 21 had a seed on record that no longer reaches their bug, since the simulator has changed, and another of the first 500 seeds of the same kind caught each.
Two of those are rare: `commit-judges-again` took about 390 seeds, and `read-ignores-lock-on-rules` about 430.

### The script is now quick

It used to build each patch in full and search from the start, which took so many hours that the earlier runs used a driver that was not kept.
Now each patch's header names what caught it, and that is tried first, on an incremental build at optimisation level 1, in several scratch copies at once.
Then come seeds of the same kind or tests of the same module, and then the old searches.
The script no longer searches the unpatched tree first, which `scripts/test long seeds` does. It runs the very seed or test that failed on that tree instead.

The script itself was tried with a patch that changes only a comment, one that does not compile, a record of a test that does not exist, a record of a seed that passes, and a tree whose test fails with no patch.
It reported the first as missed and the second as not run, found other catches for the next two, and did not count the last. No patch of the simulator needed the two longest searches, so those have not been run in their new form.

## Version 0.4, earlier

Each of the 208 patches was planted alone, twice, and each compiled. Of these, 65 are new since 0.3.1.

| Commit | Ran | Caught | Missed | Not run |
|---|---|---|---|---|
| 3e53286b, with the tests as they were | 208 | 203, two of them by accident | 5 | 0 |
| 45fd10d8, with the tests below | 208 | 208 | 0 | 0 |

[The data](../data/planted-bugs-0.4.csv) names what caught each in the second run: a seed for 75, a test of the simulator for 115, of the feed for one, of the ledger for 8, and of the store for 9.
A failure counts only if the same seed or test passes on the same commit without the patch. None of this found a bug in the product.

`scripts/planted-bugs` itself was not run. A driver built incrementally at optimisation level 1, which took about 8 s for each patch. It tried first what had caught the bug before, or the tests that were written with it, and then related tests and seeds.
The script searches 22 kinds of seed, where it had 10. Every seed in the data is among the first 500 of one of them, which it tries.

### Missed at first

None of these had the script's long searches, which might have caught some. The reasons come from reading the code, unless they say otherwise.

| Bug | What it passed | Why | What catches it now |
|---|---|---|---|
| `limp-for-own-stalls` | 33 tests and 100 seeds | The tests [did not notice a node that began to limp](../bugs/945-tests-overlook-a-limping-node.md). | Its old test, which is now stricter |
| `expire-by-stale-map` | 19 tests and 200 seeds | Changes now age only while the metadata group has a leader, so its test never had any that were due. | A new test, in which they are old before the map falls silent |
| `surrender-unproved` | 3 tests and 537 seeds | It needs unseen damage beside a full node, which only a rare seed had. The rule's own unit tests are not among those that the script runs. | A new test, which stages that |
| `successor-gives-up` | 41 seeds | Only seeds had caught it, and they have changed. The search was short. | A new test, in which the payee's group is silent for 70 s |
| `intent-follows-unconfirmed-credit` | 165 tests and 22 seeds | A trace showed that its test delivered the commit of an earlier payment. a2609b9d had meanwhile mended that. | That test, and a new one of the ledger, beside which the patch now lies |

### Caught by accident at first

- `limp-for-distance` passed its own test, for the same reason as `limp-for-own-stalls`, and failed a test of slow links. It now fails its own.
- `refuse-writes-on-arrival` also refused the steps that end a payment, as was suspected in 0.3.1 below. Without that side effect it passed its own test and 91 other tests and seeds.
  Its test loses the metadata group's majority and restarts the survivor, which then probably refuses writes for want of a clock. A first new test, of three nodes with no restart, missed it too.
  The one that was kept has seven nodes, and the metadata group survives. With the mended patch, the oracle finds a write that was committed on one disk.

The other catches were not traced to the rule that their patch breaks.

## Version 0.3.1

Each of the 146 patches was planted alone on 8e59f5f6, and each compiled. [The store's nine and 132 of the simulator's 137](../data/planted-bugs.csv) were caught.

`scripts/planted-bugs` itself was not run. A driver built at optimisation level 1, and tried first what had caught the bug before, then related tests and seeds.
A failure counts only if the same seed or test passes without the patch. So did all 320 tests of the simulator's library, the feed's 8 and the store's 168.

### Missed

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

### A doubtful catch

`refuse-writes-on-arrival` passes the test that was written for it. It fails another, probably because the patch also refuses the steps that end a payment.
No write was committed on one disk in 150 seeds with disasters, nor in variants of that test with either cluster version, slow syncs, or a survivor that had led.
A node that has just started refuses writes until it has a present, which may hide the bug.

The other catches were not traced to the rule that their patch breaks.
