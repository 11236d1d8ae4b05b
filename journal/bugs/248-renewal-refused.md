# 248. An application's certificate could not be renewed as the manual says

**Status:** fixed.

**Found by** a tester, by reading. A developer reproduced it.

## How it showed

With `client.crt` and `client.key` deleted from its folder, `certs --application` said that the name already had a certificate.

## Cause

A name counted as taken if its folder existed.

## Fix

A folder that has this authority's certificate, and no client's or admin's, is given a new pair (`tls/authority.rs`). Its list of revoked certificates stays.

## Test

`an_applications_certificate_is_renewed_once_its_two_files_are_deleted`. It fails without the fix.

## Cost

None. No format changed.

## Review

A tester who did not write the fix found no fault, with the real command. An application's and an operator's certificates were renewed, and a key that was left behind was replaced by one of mode 600.
A name was still refused while its folder had a certificate of either role, or no authority's, or another file in that one's place. The renewed certificates were not presented to a node.
