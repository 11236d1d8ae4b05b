# 458. Expiry stopped after the clocks had jumped ahead and returned

**Status:** fixed. The test is `changes_expire_after_all_clocks_of_an_idle_cluster_have_jumped_ahead_and_returned`.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

All clocks of an idle cluster were a year ahead for 66 s. Plain changes no longer expired. In 0.3.0 restarts cured that, and now they did not.

## Cause

[The hold on changes with doubtful dates](422-a-step-ahead-expires-new-history.md) ends `history keep` after the time at which the clocks agreed again. That time was a year ahead, and was stored.

## Fix

When the agreed time falls behind it, it is moved back, and the lag shrinks by as much.
That is not done while the clocks are far behind ledger time, since they could then return without a probation, and young changes would expire.

## Cost

One more sync for each return. If a jump has moved ledger time, the hold lasts until the clocks catch up, as the changes that were dated ahead do.
