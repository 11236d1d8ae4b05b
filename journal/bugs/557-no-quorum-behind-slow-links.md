# 557. At round trips of over 2 s, `status` can say that serving groups have no quorum

**Status:** open. It has no expected failure.

**Found by:** a reading of an earlier fix.

## How it showed

At round trips of over 2 s, `status` can say that serving groups have no quorum.

## Cause

See [bug 548](548-slow-links-give-no-lease.md).

## What was tried

No fix was built.
