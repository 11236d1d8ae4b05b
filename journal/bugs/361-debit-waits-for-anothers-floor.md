# 361. A debit waits for the floor of an undecided one

**Status:** no fix is possible within the rule of replay. The manual was wrong, and now says exactly when a debit waits.

**Found by:** an independent check of clients' requests against the promises.

## How it showed

Alice has 1,000. A transaction that takes 10 with a floor of 900 stays undecided, as its home is down. Her payment of 200 with a floor of 0 gets `BUSY` for as long as that lasts.
The manual said that a debit waits only if undecided payments could change its answer.

## Cause

A new debit is held to the highest floor among the pending ones (`Lock::has_escrow_for`).

## Fix

The code stays. Rule 1 of quillmark.proto says that all writes, run in the order of their times, pass their floors. Suppose that the 200 were granted, at time t. Then one of these must hold:

- **The first transaction aborts.** Alice's group cannot see to that. It has voted, so the client may already have been told that the transaction is done.
- **It commits before t.** Its time is the greatest of its votes, and may have been told too. The home's vote is out of reach and has no upper bound that Alice's group knows, since no clock bears on safety. So no t is sure to be later.
- **It commits after t.** The replay then takes Alice from 800 to 790, below its floor of 900, and her statement shows that.

A vote could carry a latest time for the commit. But the second debit would then need a time beyond that, which only a wait or a leap of ledger time gives, and a fixed timer would again decide whether a slow payment can commit.
The planted bug `escrow-keeps-own-floor` is the change that would grant the debit.

## Cost

None. Debits that all have one floor, which is the default, are not affected.
