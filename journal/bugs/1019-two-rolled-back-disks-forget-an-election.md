# 1019. With five replicas, two disks that went back both forgot one election, and a replica voted twice in its term

**Status:** open. No two leaders shared a term in this run. The seed stops at that check, so it shows nothing about later events.

**Found by:** seed 103006070 at 2ea74c48 and 57461cb1, which fails with "5@1 voted twice in term 2 of group 4".

## Cause

Node 2 stood for term 2, and was rolled back at once. Node 5 granted its vote, and was rolled back too. No other member stored that term. Later node 1 stood for term 2, and node 5 voted for it.

A restarted replica learns the terms that it may have promised from the other members. Here the only two that knew of the term had both forgotten it.

## Why it is probably harmless

A winner needs three votes, and at most two disks are at fault. So one voter would remember a term that anybody had won, and the two would learn it from that one.
If so, the oracle demands more than five replicas need. That is an argument, which has had no second reading, so neither the oracle nor the product was changed.

## Test

None is pinned. `simulate --replay 103006070` shows it at those commits.
