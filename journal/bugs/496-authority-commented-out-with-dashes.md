# 496. An authority that was commented out with dashes was still trusted

**Status:** fixed. The tests are `no_client_trusts_an_authority_that_is_commented_out` and `an_authority_that_is_commented_out_is_not_trusted`.

**Found by:** an independent test of the fixes, before they were released. The new test then found it in nodes too.

## How it showed

With `-- ` before its BEGIN, Go and TypeScript trusted it. With five dashes there, so did nodes and the Rust client, and Python had the same code.

## Cause

The fix of bug 464 took any dashes before a BEGIN for the end of the certificate before.

## Fix

All four split a line only if it begins with an END, and take a BEGIN only at the start of a line.

## Cost

None.
