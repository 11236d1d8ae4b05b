# 430. `certs --revoke` revoked only the first certificate in its file

**Status:** fixed. The test is `every_certificate_in_a_file_is_revoked`.

**Found by:** an independent test of the clients and certificates.

## How it showed

The command exited 0, and the second operator could still pay.

## Cause

It read one certificate.

## Fix

It lists every certificate that names a role, and fails if there is none, as in an authority's file.

## Cost

None.
