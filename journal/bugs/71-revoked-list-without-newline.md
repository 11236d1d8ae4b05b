# 71. `--revoke` silently failed on a list with no final newline

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

The command and the reload both succeeded, and the certificate could still write.

## Cause

The new fingerprint was appended to the last line's comment, and only a line's first word counts.

## Fix

The command ends the last line first, if that is needed.

## Test

`a_certificate_is_revoked_though_the_list_lacks_its_last_newline`

## Cost

None.

## Review

A second reader revoked certificates onto lists that ended in nothing, a carriage return, spaces, and a blank line. Each was then refused. It held.
