# 503. Go and TypeScript passed over an authority that began on a key's last line

**Status:** fixed. The test is `no_authority_in_a_file_is_passed_over`.

**Found by:** reading.

## How it showed

If `authority.crt` had a key with no final newline between two certificates, the nodes of the second were refused as signed by an unknown authority.

## Cause

Those clients split a line only after the END of a certificate. Nodes split it after any END.

## Fix

They do so after any END. Python now does so too where the label has a digit.

## Cost

None.
