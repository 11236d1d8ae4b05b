# 464. An authority that was commented out was trusted again, or kept nodes from starting

**Status:** fixed. The tests are `an_authority_that_is_commented_out_is_not_trusted` and `no_authority_in_a_file_is_passed_over`.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

With `#` before its BEGIN, its certificates could write. With `#` before every line, no node started.

## Cause

The fixes of bugs 425 and 434 took a BEGIN anywhere in a line.

## Fix

Only white space, a byte-order mark or the END of the certificate before may precede one.

## Cost

None.
