# 523. A backup of nodes of 0.3.0 did not record `history expire`

**Status:** fixed. The test is `a_backup_of_the_last_release_holds_its_expiry`, in `scripts/test long upgrade`.

**Found by:** reading.

## How it showed

Bug 309 remained for such nodes: a restore brought back the changes that they had yet to delete.

## Cause

They do not know `GetRetention`. Their `NowReply.kept_after` will not do, since it also rises when one account loses a plain change to age, and as an expiry it would delete the history of payments.

## Fix

Such a node refuses to begin a feed just if that starts before the expiry. The command finds the time by bisection, at the node with the newest map.

## Cost

One more call, or 64 if history has ever been expired, and only where no node is newer than 0.3.0. Those nodes cannot confirm their maps, so an expiry that most of them have yet to hear of is still missed.
