# 504. An authority that was commented out with dashes was trusted if it began on an END's line

**Status:** fixed. The test is `an_authority_that_is_commented_out_is_not_trusted`.

**Found by:** reading, before it was released.

## How it showed

With `--` between one certificate's END and the next one's BEGIN, nodes trusted the second. The Rust client has the same code.

## Cause

The fix of [bug 496](496-authority-commented-out-with-dashes.md) split such a line at any ten dashes before a BEGIN.

## Fix

The BEGIN must follow the END's own five dashes.

## Cost

None.
