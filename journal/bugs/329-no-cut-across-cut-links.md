# 329. With links cut there is no time for a cut, and a removal is never reported

**Status:** open. The expected failure is `ring`, in [cut_links.py](../../known-issues/plain/cut_links.py). The removal has none yet.

**Found by:** an independent check of clients' requests against the promises, on b7620627.

## How it showed

Five nodes each reach only two neighbours. Every group serves, and there is no backup or export. And a move off one end of a cut link is carried out, but never ends at the other.

## Cause

Neither `Now` nor the question for a removal is relayed.

## Fix

None has been tried yet. The feed's polls now have a relay, which these could share.
