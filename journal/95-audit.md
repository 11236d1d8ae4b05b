# Payments after a recovery

**Status:** in use, but that legs of different times are [now listed](137-intents-after-a-loss.md).

## The problem

`cluster recover` goes on from one copy, which may lack the last entries. A payment can then lose a leg, and nothing said so. The group could also forget that it had made a time final.

## Choices

**The revived group's time rises above every node's.** The command carries the greatest from its survey, and the reviving entry has it. `Now` would not do, since it may be unavailable until the revival.

**The audit counts changes.** Each says how many accounts its transaction changed, so no record of whole payments is needed. It reads a cut of all history, and so is proved as a backup is.
It keeps only what is unmatched. Beyond two million of those it halves its span of time, and reads again for the rest. A checksum for each second would need less memory, but a second pass to name any payment.

**It joins what is left by request id.** A revived group can commit its leg at a later time than the others did. Such a payment is whole, and is not listed. Cuts between its two times do not balance.

**It cannot print a missing leg.** The home forgets a decision within 10 s. Keeping all legs in each change would enlarge every payment's history, for the sake of a disaster.
So `recover` prints the intents of the surviving copies before it acts, among which a home's has all legs. It does not show those that are only in a log.

## How it is checked

Every seed with payments ends with an audit, unless an intent is stranded. It must find nothing unless a recovery has lost entries, and something if money is missing and no payment has expired. In 3,000 seeds, 13 audits found a lost leg.
On real nodes, `a_payment_that_a_recovery_has_cost_a_leg_is_listed_and_the_revived_group_has_a_later_time` loses one on purpose.
