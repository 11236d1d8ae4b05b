# 854. `certs --prefix` took a prefix with a control character

**Status:** fixed in 0.4.0.

**Found by:** a trial of the features for money, as a payments company would use them.

## How it showed

A prefix that ended in a tab was accepted, as one with a Windows line end would be. Such a certificate is refused the very accounts that it was made for. It gives access to nothing else.

## Cause

The prefix was the one name on a command line that [was not checked](651-line-end-pays-twice.md).

## Fix

It is checked as a name is, but may end in a space.

## Test

`a_prefix_from_a_file_with_windows_line_ends_or_a_byte_order_mark_is_refused`.

## Cost

None.
