# 991. A surge of payments has the usual payments refused too

**Status:** partly fixed. Nodes that are short of cores still serve only part of the usual payments. The tests are `a_surge_of_payments_is_refused_and_the_others_are_not` and `a_usual_payment_overtakes_a_surge_that_is_paced`.

**Found by:** `bench market`, whose sale had 26% of the ordinary payments refused.

## Cause

The gateway judged a payment by the heat of its hottest leg, and that is the fee account for all of them. The holder paced them all in one queue.
So every connection met the same waits and refusals, and its client lowered its limit to the same size, whether it carried the sale or not.

## Fix

The gateway tells the surge by what its payees and its connections hold in the node, and both places let the others go first. [Entry 401](../401-telling-a-surge-apart.md) has the options and the counts.
